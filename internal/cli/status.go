package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/protocol"
)

func statusCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{
		Use: "status [SENDER KEY|ID]", Short: "Show the network, or with --wallet that wallet, or a payment and each of its hops",
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 0 && len(args) != 2 {
				return errors.New("a payment is named by its sender and its key")
			}
			return nil
		},
	}
	return s.customer(cmd, func(args []string) error {
		if len(args) == 0 && s.walletURL != "" {
			return s.walletStatus()
		} else if len(args) == 0 {
			return s.networkStatus()
		}
		wallet, err := s.wallet(args[0])
		if err != nil {
			return err
		}
		p, err := wallet.Trace(s.ctx, args[0], args[1])
		if refused(err, protocol.NotFound) && new(protocol.PaymentID).UnmarshalText([]byte(args[1])) == nil {
			return s.find(wallet, args[0], args[1], client.Filter{})
		} else if err != nil {
			return err
		}
		return s.printPayment(p)
	})
}

// walletStatus shows all that a wallet tells its callers of the network.
func (s *session) walletStatus() error {
	wallet, err := s.clientOf("")
	if err != nil {
		return err
	}
	info, err := s.greet(wallet, "the wallet")
	if err != nil {
		return err
	}
	return s.answer(info, func() {
		status := nodeStatus{State: "starting"}
		if info.Ready {
			status = nodeStatus{State: "up", Unheard: info.Unheard}
		}
		s.say("The wallet of %s is %s. It knows these ledgers:", printable(info.Ledger), status)
		var rows [][]string
		for _, l := range info.Ledgers {
			rows = append(rows, []string{printable(l.ID), printable(l.Asset), fmt.Sprint(l.Scale)})
		}
		s.table("llr", []string{"ledger", "asset", "decimals"}, rows)
	})
}

// A nodeStatus is what one node says of itself, or merely that it listens.
type nodeStatus struct {
	Name    string      `json:"name"`
	Role    config.Role `json:"role"`
	State   string      `json:"state"` // leader, follower, up, standby, starting or down.
	Escrows int         `json:"escrows,omitempty"`
	Partner string      `json:"partner,omitempty"` // The first node, if this is a second.
	Why     string      `json:"why,omitempty"`     // What a replica that is starting waits for, if it is on this machine.
	Unheard int         `json:"unheard,omitempty"`
}

const statusPatience = 2 * time.Second

func (s *session) networkStatus() error {
	n, err := s.network()
	if err != nil {
		return err
	}
	nodes := n.Nodes()
	statuses := make([]nodeStatus, len(nodes))
	var replicas []string
	var asking sync.WaitGroup
	for i, node := range nodes {
		statuses[i] = nodeStatus{Name: node.Name, Role: node.Role, State: "down", Partner: node.Partner}
		if node.Role == config.Replica {
			replicas = append(replicas, node.Name)
		} else {
			asking.Go(func() { statuses[i].ask(s.ctx, n) })
		}
	}
	answers, err := n.Statuses(s.ctx, replicas, statusPatience)
	asking.Wait()
	if err != nil {
		return err
	}
	for i := range statuses {
		switch status, a := &statuses[i], answers[statuses[i].Name]; {
		case a == nil:
		case !a.Serving:
			status.State = "starting"
			asking.Go(func() { status.askWhy(s.ctx, n) })
		case a.Leading:
			status.State, status.Escrows = "leader", a.Escrows
		default:
			status.State = "follower"
		}
	}
	asking.Wait()
	return s.answer(statuses, func() { s.printNetwork(n, statuses) })
}

func (status *nodeStatus) askWhy(ctx context.Context, n *local.Network) {
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	if operator, err := admin.ClientOf(n.Path(status.Name, local.ConfigFile)); err == nil && operator.Running() {
		var refusal *admin.Error
		if errors.As(operator.Ready(ctx), &refusal) {
			status.Why = refusal.Error()
		}
	}
}

func (status *nodeStatus) ask(ctx context.Context, n *local.Network) {
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	member := n.Directory.Member(cmp.Or(status.Partner, status.Name))
	address := member.Address
	if status.Partner != "" {
		address = member.Standby
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		conn.Close()
	}
	if err != nil && member.Standby != "" { // A node that waits does not listen, so only its own machine can tell.
		if operator, err := admin.ClientOf(n.Path(status.Name, local.ConfigFile)); err == nil && operator.Running() && operator.Ready(ctx) == nil {
			status.State = "standby"
		}
	} else if member.Role != config.Wallet {
		if err == nil {
			status.State = "up"
		}
	} else if wallet, err := n.CheckedClient(member.Ledger); err == nil {
		if info, err := wallet.Info(ctx); err == nil && info.Ready {
			status.State, status.Unheard = "up", info.Unheard
		} else if err == nil {
			status.State = "starting"
		}
	}
}

func (status nodeStatus) String() string {
	switch {
	case status.State == "down":
		return red.of(status.State)
	case status.State == "starting":
		return yellow.of(status.State)
	case status.Unheard > 0:
		return yellow.of(fmt.Sprintf("up, %d unheard", status.Unheard))
	}
	return green.of(status.State)
}

func (s *session) printNetwork(n *local.Network, statuses []nodeStatus) {
	byName := map[string]nodeStatus{}
	for _, status := range statuses {
		byName[status.Name] = status
	}
	var rows [][]string
	for _, l := range n.Directory.Ledgers {
		if !slices.ContainsFunc(l.Replicas, func(name string) bool { return byName[name].Name != "" }) {
			continue // It has left.
		}
		wallet, api := "none", ""
		if member := n.Directory.Member(l.Wallet); member != nil {
			wallet, api = byName[l.Wallet].String(), member.APIs()
			if member.Standby != "" {
				wallet += ", " + byName[config.SecondOf(l.Wallet)].String()
			}
		}
		replicas, escrows := "", "?"
		for _, name := range l.Replicas {
			status := byName[name]
			padding := strings.Repeat(" ", 9-len(status.State))
			replicas += fmt.Sprintf("%s %s%s", faint.of(strings.TrimPrefix(name, l.ID+"/")), status, padding)
			if status.State == "leader" {
				escrows = fmt.Sprint(status.Escrows)
			}
		}
		rows = append(rows, []string{l.ID, l.Asset, replicas, escrows, wallet, api})
	}
	s.table("lllrll", []string{"ledger", "asset", "replicas", "escrows held", "wallet", "API"}, rows)
	for _, status := range statuses {
		if status.Why != "" {
			s.say("%s: %s", status.Name, status.Why)
		}
	}
	s.say("")
	s.table("lll", nil, [][]string{tally("notaries", config.Notary, statuses), tally("connectors", config.Connector, statuses)})
}

func tally(title string, role config.Role, statuses []nodeStatus) []string {
	var all int
	var down []string
	for _, status := range statuses {
		if status.Role == role {
			all++
			if status.State == "down" {
				down = append(down, status.Name)
			}
		}
	}
	row := []string{title, fmt.Sprintf("%d of %d listening", all-len(down), all)}
	if 0 < len(down) && len(down) < all {
		row = append(row, red.of("down: "+strings.Join(down, " ")))
	}
	return row
}
