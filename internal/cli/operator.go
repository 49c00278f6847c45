package cli

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	operating "example.com/relay/internal/operator"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// An operator speaks to a ledger directly, with a member's own key.
type operator struct {
	session
	configFile, key, reference string

	config *config.Node
	ledger *config.Ledger
}

// command completes one whose first argument is an account.
func (o *operator) command(cmd *cobra.Command, run func(account string, rest []string) error) *cobra.Command {
	cmd.GroupID = GroupOperator
	cmd.Flags().StringVar(&o.configFile, "config", "",
		"act as the member configured in this `file` (default: the ledger's operator in --net)")
	return o.request(cmd, func(args []string) error {
		address, err := parseAddress(args[0])
		if err != nil {
			return err
		}
		if err := o.load(address.Ledger); err != nil {
			return err
		}
		return run(address.Account, args[1:])
	})
}

// request is the session's, for a command that has a --config.
func (o *operator) request(cmd *cobra.Command, run func(args []string) error) *cobra.Command {
	restrict(cmd, "net", "has no use beside --config", func([]string) bool { return o.configFile == "" })
	return o.session.request(cmd, run)
}

func (o *operator) load(ledger string) (err error) {
	if o.configFile == "" {
		n, err := o.networkOf(ledger)
		if err != nil {
			return err
		}
		o.configFile = n.Path(local.Operator(ledger), local.ConfigFile)
	}
	if o.config, err = config.Load(o.configFile); err != nil {
		return err
	}
	if o.config.Listen != "" { // A connector that has stopped may take its money out.
		port, err := net.Listen("tcp", o.config.Listen)
		if err != nil {
			return refusal(protocol.NotAuthorized,
				"%s is a node, and while it runs a second link with its key would cut off its own", o.config.Name)
		}
		port.Close()
		o.config.Listen = ""
	}
	o.ledger, o.money = o.config.Network.Ledger(ledger), currenciesOf(o.config.Network)
	_, err = o.money.of(ledger)
	return err
}

func openCommand() *cobra.Command {
	var o operator
	var owner, watcher string
	var alike bool
	cmd := &cobra.Command{
		Use: "open ACCOUNT", Short: "Open an account", Args: cobra.ExactArgs(1),
		Example: "  relay open kenya:amina\n  relay open kenya:treasury --owner kenya/operator",
	}
	cmd.Flags().StringVar(&owner, "owner", "", "the `member` that may spend from it (default: the ledger's wallet)")
	cmd.Flags().StringVar(&watcher, "watcher", "", "a `member` that may read it")
	// This gains no speed. It is off because a payer's slip, such as a capital letter, would then pay a stranger. Give it
	// only for names that no person types. See journal/safe-defaults.md.
	cmd.Flags().BoolVar(&alike, "allow-lookalike", false, "open it even if its name can be mistaken for another account's")
	return o.command(cmd, func(account string, _ []string) (err error) {
		open, owner := &protocol.Open{Account: account}, cmp.Or(owner, o.ledger.Wallet)
		if open.Owner, err = o.keyOf(owner); err != nil {
			return err
		}
		if watcher != "" {
			if open.Watcher, err = o.keyOf(watcher); err != nil {
				return err
			}
		}
		command := wire.Value(open)
		if alike {
			command = (*protocol.OpenAlike)(open)
		}
		if err := o.do(command); err != nil {
			return err
		}
		address := o.ledger.ID + ":" + account
		return o.answer(map[string]any{"account": address, "owner": owner}, func() {
			o.say("%s is open, and %s owns it.", address, owner)
		})
	})
}

func (o *operator) keyOf(name string) (protocol.PublicKey, error) {
	member := o.config.Network.Member(name)
	if member == nil {
		member = o.newcomer(name)
	}
	if member == nil {
		return protocol.PublicKey{}, refusal(protocol.NotFound, "the directory has no member %q: a new firm becomes known once its node has started", name)
	}
	return member.Identity(), nil
}

// newcomer asks the ledger about a firm that has joined since this machine last heard from it.
func (o *operator) newcomer(name string) *config.Member {
	ctx, cancel := context.WithTimeout(o.ctx, 5*time.Second)
	defer cancel()
	line := operating.NewLine(o.config, o.ledger)
	release, err := line.Hold(ctx)
	if err != nil {
		return nil
	}
	defer release()
	if _, _, err := line.Ask(ctx, new(protocol.GetStatus)); err != nil {
		return nil
	}
	return line.Find(ctx, name)
}

func issueCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{Use: "issue ACCOUNT AMOUNT", Short: "Create money in an account", Args: cobra.MinimumNArgs(2)}
	return o.mover(cmd, func(account string, amount []string) error { return o.move("Issued", protocol.Mint, account, amount) })
}

func redeemCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{
		Use: "redeem ACCOUNT AMOUNT", Short: "Destroy money in an account that the operator owns",
		Args: cobra.MinimumNArgs(2),
	}
	return o.mover(cmd, func(account string, amount []string) error { return o.move("Redeemed", account, protocol.Mint, amount) })
}

func transferCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{
		Use: "transfer FROM TO AMOUNT", Short: "Move money out of an account that you own, within its ledger",
		Args: cobra.MinimumNArgs(3),
	}
	return o.mover(cmd, func(from string, rest []string) error {
		to, err := parseAddress(rest[0])
		if err != nil {
			return err
		} else if to.Ledger != o.ledger.ID {
			return refusal(protocol.Malformed, "a transfer stays within %s: to reach %s, use \"relay pay\"", o.ledger.ID, to.Ledger)
		}
		return o.move("Moved", from, to.Account, rest[1:])
	})
}

func (o *operator) mover(cmd *cobra.Command, run func(string, []string) error) *cobra.Command {
	cmd.Flags().StringVar(&o.key, "key", "", "a name for the transfer: repeating it never moves money twice (default: a new one)")
	cmd.Flags().StringVar(&o.reference, "reference", "", "a `text` that both sides see, such as a bank transfer's number")
	return o.command(cmd, run)
}

func (o *operator) move(verb, from, to string, words []string) error {
	amount, err := o.money.parse(o.ledger.ID, words...)
	if err != nil {
		return err
	}
	if from == to {
		return refusal(protocol.Malformed, "the money would go from %s:%s to that same account, so nothing was moved", o.ledger.ID, from)
	}
	if len(o.reference) > protocol.MaxMemo {
		return refusal(protocol.Malformed, "the reference must be at most %d bytes", protocol.MaxMemo)
	}
	o.key = cmp.Or(o.key, client.NewKey())
	slot := protocol.SlotOf(from, o.key)
	if err := o.do(&protocol.Transfer{Slot: slot, Payee: to, Amount: protocol.Amount(amount), Note: protocol.ReferenceNote(o.reference)}); err != nil {
		return err
	}
	result := map[string]any{"ledger": o.ledger.ID, "from": from, "to": to, "amount": amount, "key": o.key}
	return o.answer(result, func() {
		line := []string{verb, bold.of(o.money.format(o.ledger.ID, amount))}
		if from != protocol.Mint {
			line = append(line, "from", o.ledger.ID+":"+from)
		}
		if to != protocol.Mint {
			line = append(line, "to", o.ledger.ID+":"+to)
		}
		o.say("%s.", strings.Join(line, " "))
	})
}

// exchange sends one request to the ledger's leader, and waits for its reply.
func (o *operator) exchange(command wire.Value) (*protocol.Reply, error) {
	line := operating.NewLine(o.config, o.ledger)
	release, err := line.Hold(o.ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	reply, _, err := line.Ask(o.ctx, command)
	switch {
	case err != nil && err != operating.ErrSilent:
		return nil, err
	case reply == nil && o.key != "":
		return nil, keyed(o.key, fmt.Errorf("%s did not answer", o.ledger.ID))
	case reply == nil:
		return nil, refusal(protocol.Unavailable, "%s did not answer: it is safe to repeat the command", o.ledger.ID)
	}
	return reply, nil
}

// do waits until a command is committed or refused.
func (o *operator) do(command wire.Value) error {
	reply, err := o.exchange(command)
	switch {
	case err != nil:
		return err
	case reply.Refusal == protocol.Lookalike:
		return refusal(reply.Refusal, "%s has an account whose name differs only in case, in - and _, in zeros in front, "+
			"or in characters that look alike. A slip would pay a stranger, so choose another name", o.ledger.ID)
	case reply.Refusal == protocol.OK:
		return nil
	}
	if doubt := refusal(reply.Refusal, "%s cannot say whether that key has moved money", o.ledger.ID); o.key != "" && client.ClassOf(doubt) == client.Unknown {
		return keyed(o.key, doubt)
	}
	return refusal(reply.Refusal, "%s refused %s, and changed nothing", o.ledger.ID, o.config.Name)
}
