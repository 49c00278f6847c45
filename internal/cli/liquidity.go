package cli

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/local"
	"example.com/relay/protocol"
)

const shownRefusals = 10

func liquidityCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{
		Use: "liquidity CONFIG|CONNECTOR", Short: "Show who has a connector's money locked, what it earns, and what it refuses",
		Example: "  relay liquidity savanna/node.toml\n  relay liquidity savanna    # One of the network in --net.",
		GroupID: GroupFirms, Args: cobra.ExactArgs(1),
	}
	return s.atConnector(cmd, func(args []string) error {
		c, err := s.connectorConfig(args[0])
		if err != nil {
			return err
		}
		endpoint, err := admin.ClientOf(c.Path)
		if err != nil {
			return err
		}
		status, err := endpoint.Status(s.ctx)
		if err != nil {
			return err
		}
		if status.StandingBy {
			return refusal(protocol.Unavailable, "%s: %v", status.Name, errStandingBy)
		} else if status.Connector == nil {
			return refusal(protocol.NotFound, "%s is not a connector", status.Name)
		}
		return s.answer(status.Connector, func() {
			s.printAccounts(status.Connector.Accounts, status.Now)
			s.printEarnings(status.Connector, status.Now)
			s.printRefusals(status.Connector, status.Now)
		})
	})
}

// atConnector is request for a command whose first argument is for connectorConfig.
func (s *session) atConnector(cmd *cobra.Command, run func(args []string) error) *cobra.Command {
	restrict(cmd, "net", "has no use beside a CONFIG", func(args []string) bool { return protocol.ValidName(args[0]) })
	return s.request(cmd, run)
}

// connectorConfig finds a connector by the path of its configuration, or by its name in the network's folder.
func (s *session) connectorConfig(which string) (*config.Node, error) {
	if protocol.ValidName(which) {
		n, err := s.network()
		if err != nil {
			return nil, err
		}
		if !n.Directory.Is(which, config.Connector) {
			return nil, refusal(protocol.NotFound, "the network has no connector %q", which)
		}
		which = n.Path(which, local.ConfigFile)
	}
	c, err := config.Load(which)
	if err == nil {
		s.money = currenciesOf(c.Network)
	}
	return c, err
}

func (s *session) printAccounts(accounts []connector.AccountStatus, now time.Time) {
	for _, a := range accounts {
		money := func(amount protocol.Amount) string { return s.money.format(a.Ledger, int64(amount)) }
		s.say("%s %s free, %s promised, %s locked in %s.", bold.of(a.Ledger+":"),
			money(a.Free), money(a.Reserved), money(a.Locked), count(a.Payments, "payment", "payments"))
		var rows [][]string
		for _, h := range a.Holders {
			rows = append(rows, []string{
				h.Kind, h.Name, money(h.Amount), strconv.Itoa(h.Payments),
				brief(now.Sub(h.Since)), brief(h.Until.Sub(now)),
			})
		}
		if len(rows) > 0 {
			s.table("llrrrr", []string{"held by", "", "amount", "payments", "oldest", "free within"}, rows)
		}
	}
}

func (s *session) printEarnings(c *connector.Status, now time.Time) {
	var rows [][]string
	for _, e := range c.Earnings {
		rows = append(rows, []string{
			e.From + " → " + e.To, fmt.Sprint(e.Executed), fmt.Sprint(e.Refunded),
			s.money.formatTotal(e.From, e.Received.Int()), s.money.formatTotal(e.To, e.Paid.Int()), s.money.formatTotal(e.From, e.Margin.Int()),
		})
	}
	if len(rows) > 0 {
		s.say("\n%s in the %v since it started:", bold.of("Earnings"), now.Sub(c.Since).Round(time.Second))
		s.table("lrrrrr", []string{"pair", "executed", "refunded", "received", "paid", "margin"}, rows)
	}
	if c.Losses > 0 {
		s.say("\n%s %d paid out and not claimed. The log says which, and why.", bold.of("Losses:"), c.Losses)
	}
}

func (s *session) printRefusals(c *connector.Status, now time.Time) {
	if len(c.Recent) == 0 {
		return
	}
	line := "\n" + bold.of("Refusals:")
	for _, why := range slices.Sorted(maps.Keys(c.Refusals)) {
		line += fmt.Sprintf(" %d %s,", c.Refusals[why], why)
	}
	s.say("%s of which the latest are:", line)
	var rows [][]string
	for _, r := range c.Recent[:min(len(c.Recent), shownRefusals)] {
		why := string(r.Refusal)
		if r.Full != "" {
			why += fmt.Sprintf(" (%s is full for: %s)", r.Full, r.Reputation)
		}
		rows = append(rows, []string{brief(now.Sub(r.At)), s.money.format(r.Ledger, int64(r.Amount)), r.Corridor, r.Sender, why})
	}
	s.table("rrlll", []string{"ago", "amount", "corridor", "sender", "why"}, rows)
}
