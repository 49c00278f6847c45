package cli

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/link"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// An operator speaks to a ledger directly, with a member's own key.
type operator struct {
	session
	configFile, key string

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
	if member := o.config.Network.Member(name); member != nil {
		return member.Identity(), nil
	}
	return protocol.PublicKey{}, refusal(protocol.NotFound, "the directory has no member %q", name)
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
	o.key = cmp.Or(o.key, client.NewKey())
	slot := protocol.SlotOf(from, o.key)
	if err := o.do(&protocol.Transfer{Slot: slot, Payee: to, Amount: protocol.Amount(amount)}); err != nil {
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
	turn, err := o.awaitTurn()
	if err != nil {
		return nil, err
	}
	defer turn.Close()
	reply, err := o.attempt(command)
	for pause := firstPause; reply == nil && err == nil && node.Sleep(o.ctx, pause+rand.N(pause)); pause *= 2 {
		reply, err = o.attempt(command)
	}
	switch {
	case err != nil:
		return nil, err
	case reply == nil && o.key != "":
		return nil, &unknownOutcome{refusal(protocol.Unavailable,
			"%s did not answer, and may or may not have done it: repeat the command with --key %s", o.ledger.ID, o.key), o.key}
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
	case reply.Refusal != protocol.OK:
		return refusal(reply.Refusal, "%s refused %s, and changed nothing", o.ledger.ID, o.config.Name)
	}
	return nil
}

// firstPause is how long a command keeps silent after it is first cut off, at least.
const firstPause = 250 * time.Millisecond

// attempt gives no reply if time runs out, or if most of the replicas cut it off. They do that when
// another machine dials with the same key, and to dial again at once would cut off that one in turn.
func (o *operator) attempt(command wire.Value) (reply *protocol.Reply, err error) {
	ctx, stop := context.WithCancel(o.ctx)
	defer stop()
	e, world := &errand{answered: map[string]bool{}, cut: map[string]bool{}, giveWay: stop}, node.Real()
	e.Client, e.majority = ledgerclient.New(o.ledger, &e.out), len(o.ledger.Replicas)/2+1
	e.Do(world.Now(), command, func(r *protocol.Reply) { reply = r; stop() })
	shell := node.NewShell(o.config, world)
	e.otherRelease = shell.OtherRelease
	if err = shell.Run(ctx, e); err == nil && reply == nil && e.shutOut() {
		err = refusal(protocol.Unsupported, "%v: use the program that runs %s", link.OtherReleaseError(shell.OtherRelease()), o.ledger.ID)
	}
	return reply, err
}

// awaitTurn waits until no other command on this machine is using the key. The turn lasts until the file is closed.
func (o *operator) awaitTurn() (*os.File, error) {
	key, err := files.AwaitKey(o.ctx, o.config.Resolve(o.config.KeyFile))
	if err != nil && o.ctx.Err() != nil {
		return nil, refusal(protocol.Busy, "another command is still using the key of %s, so this one was not sent", o.config.Name)
	}
	return key, err
}

// An errand is a core that is nothing but a ledger's client.
type errand struct {
	*ledgerclient.Client
	out           node.Outbox
	answered, cut map[string]bool // The replicas that have answered, and those of them whose links have ended since.
	majority      int
	giveWay       func()
	otherRelease  func() []string
}

// shutOut reports whether no replica can have had the request, since every one runs another release.
func (e *errand) shutOut() bool {
	return len(e.answered) == 0 && len(e.otherRelease()) >= len(e.Ledger.Replicas)
}

func (e *errand) Step(now protocol.Instant, from string, input any) {
	switch m := input.(type) {
	case node.Reload:
		e.Relist(m.Config.Network.Ledger(e.Ledger.ID))
	case *protocol.Leading:
		e.answered[from] = true
	case node.Down:
		if e.answered[from] {
			e.cut[from] = true
		}
	}
	if len(e.cut) >= e.majority || e.shutOut() {
		e.giveWay()
	}
	e.Client.Step(now, from, input)
}

func (e *errand) Ready(now protocol.Instant) node.Effects {
	e.Client.Ready(now)
	return e.out.Take()
}
