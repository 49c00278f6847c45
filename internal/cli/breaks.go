package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/protocol"
)

// reconcileCommands are those that an operator runs against a ledger that has been restored, and is up.
func reconcileCommands() []*cobra.Command {
	return []*cobra.Command{breaksCommand(), waiveCommand(), settleCommand()}
}

// ledgerCommand completes one whose first argument is a ledger, and first reads how far that has reconciled.
func (o *operator) ledgerCommand(cmd *cobra.Command, run func(b *protocol.Breaks, rest []string) error) *cobra.Command {
	cmd.Flags().StringVar(&o.configFile, "config", "", "act as the operator configured in this `file` (default: the ledger's operator in --net)")
	return o.request(cmd, func(args []string) error {
		if err := o.load(args[0]); err != nil {
			return err
		}
		b, err := o.readBreaks()
		if err != nil {
			return err
		}
		return run(b, args[1:])
	})
}

func (o *operator) readBreaks() (*protocol.Breaks, error) {
	var all []protocol.Break
	for m := new(protocol.GetBreaks); ; m = (&protocol.GetBreaks{After: all[len(all)-1].ID()}) {
		reply, err := o.exchange(m)
		if err != nil {
			return nil, err
		}
		page, ok := reply.Body.(*protocol.Breaks)
		if !ok {
			return nil, refusal(cmp.Or(reply.Refusal, protocol.Malformed), "%s shows its breaks only to its operator", o.ledger.ID)
		}
		if all = append(all, page.Breaks...); !page.More || len(page.Breaks) == 0 {
			page.Breaks = all
			return page, nil
		}
	}
}

func breaksCommand() *cobra.Command {
	var o operator
	var closed bool
	cmd := &cobra.Command{
		Use: "breaks LEDGER", Short: "Show how far a restored ledger has reconciled, and what does not match", Args: cobra.ExactArgs(1),
		Long: `After a restore, connectors put back the payments that the ledger has lost. This shows
who has yet to report, and lists the breaks: the hops that could not be put back.
Many mend themselves, so wait until every connector has finished before you settle any.`,
	}
	cmd.Flags().BoolVar(&closed, "closed", false, "also list the breaks that have been settled or dismissed")
	return o.ledgerCommand(cmd, func(b *protocol.Breaks, _ []string) error {
		type shown struct {
			ID protocol.Hash `json:"id"`
			protocol.Break
		}
		var owed, advanced, locked protocol.Amount
		list := []shown{}
		for _, x := range b.Breaks {
			advanced += x.Advanced
			if !x.Closed && payable(&x) {
				owed += x.Amount
			}
			if x.Frozen() {
				locked += x.Amount
			}
			if closed || !x.Closed {
				list = append(list, shown{x.ID(), x})
			}
		}
		finished := len(b.Awaited)+len(b.Unfinished) == 0
		result := map[string]any{
			"ledger": o.ledger.ID, "restored": b.Began != 0, "open": b.Open, "finished": finished, "breaks": list,
			"awaited": append([]string{}, b.Awaited...), "unfinished": append([]string{}, b.Unfinished...), "owed": owed, "from_suspense": advanced,
			"keys_wait_for":      append([]string{}, b.Stubs...),
			"unfinished_wallets": append([]string{}, b.Unchecked...), "waived": append([]string{}, b.Waived...), "locked_in_doubt": locked,
		}
		return o.answer(result, func() {
			if b.Began == 0 {
				o.say("%s has never been restored.", o.ledger.ID)
				return
			}
			o.say("%s lost what it did from %s to %s.", o.ledger.ID, b.Kept.Time().UTC().Format(time.RFC3339), b.Began.Time().UTC().Format(time.RFC3339))
			o.sayProgress(b)
			var rows [][]string
			for _, x := range list {
				rows = append(rows, []string{x.ID.String()[:breakDigits], x.Kind.String(), x.Payer, x.Payee, o.amountOf(&x.Break), x.By, o.explainBreak(&x.Break)})
			}
			if len(rows) == 0 {
				o.say("There are no open breaks.")
			} else {
				o.table("llllrll", []string{"break", "kind", "from", "to", "amount", "reported by", ""}, rows)
				o.say("Payees are owed %s.", bold.of(o.money.format(o.ledger.ID, int64(owed))))
			}
			if locked > 0 {
				o.say("Escrows in doubt keep %s locked.", bold.of(o.money.format(o.ledger.ID, int64(locked))))
			}
			if slices.ContainsFunc(b.Breaks, openDoubt) {
				o.say("Look for the payments in doubt in your own records, since one may have been told as paid. Once every restored ledger has finished")
				o.say("and has no blocked break, end the rest as unpaid: relay ledger settle %s --dismiss --in-doubt", o.ledger.ID)
			}
			if advanced > 0 {
				o.say("The suspense account has paid %s.", o.money.format(o.ledger.ID, int64(advanced)))
			}
		})
	})
}

// breakDigits is how many digits of a break's ID are shown to people.
const breakDigits = 12

// payable reports whether a break's amount is owed to its payee on this ledger.
func payable(x *protocol.Break) bool {
	return x.Kind != protocol.Untraced && x.Kind != protocol.Surplus && x.Kind != protocol.InDoubt
}

func openDoubt(x protocol.Break) bool { return x.Kind == protocol.InDoubt && !x.Closed }

func (o *operator) sayProgress(b *protocol.Breaks) {
	members := slices.DeleteFunc(slices.Clone(b.Awaited), func(name string) bool { return name == restore.UnknownKeys })
	switch {
	case len(members) > 0:
		o.say("It takes no new payments until these members report, or you waive them: %s.", strings.Join(members, ", "))
		o.say("A connector cannot report while any other ledger is down, and its log names that one. To go on without them, run: relay ledger waive %s %s", o.ledger.ID, strings.Join(members, " "))
		if expelled := slices.DeleteFunc(members, func(name string) bool { return o.config.Network.Member(name) != nil }); len(expelled) > 0 {
			o.say("These have been expelled, and cannot report what they carried in the lost time: %s.", strings.Join(expelled, ", "))
		}
	case len(b.Awaited) > 0:
		o.say("It takes no new payments, since it cannot tell the keys of some that it has lost, and a repeat of one would pay again.")
		o.say("Find the unpaid and untraced breaks in your own records, and stop their repeats. Then run: relay ledger waive %s --unknown-keys", o.ledger.ID)
		o.say("If it pools a bank's accounts, and the backup is from before the upgrade, first do the same for the core's postings of the lost time.")
	case len(b.Unfinished) > 0:
		o.say("It takes new payments. These members may still put back a hop or list a break: %s.", strings.Join(b.Unfinished, ", "))
	default:
		o.say("It takes new payments, and every connector has finished.")
	}
	if len(b.Stubs) > 0 {
		o.say("Keys that are not provably new stay in doubt until these wallets have shown what their customers received: %s.", strings.Join(b.Stubs, ", "))
	}
	if b.Open && len(b.Unchecked) > 0 {
		o.say("These wallets have yet to check that their customers' payments are here: %s.", strings.Join(b.Unchecked, ", "))
	}
}

func (o *operator) amountOf(x *protocol.Break) string {
	if x.Kind == protocol.Untraced || x.Kind == protocol.Surplus {
		return o.money.format(x.Other, int64(x.Amount))
	}
	return o.money.format(o.ledger.ID, int64(x.Amount))
}

func (o *operator) explainBreak(x *protocol.Break) string {
	switch {
	case x.Closed:
		return "closed, with " + o.money.format(o.ledger.ID, int64(x.Advanced)) + " from the suspense account"
	case x.Kind == protocol.Unpaid:
		return "it says that it paid on " + x.Other + ", and nobody has put this hop back"
	case x.Kind == protocol.Stranded:
		return "it paid here, and says that its incoming escrow on " + x.Other + " expired in the outage"
	case x.Kind == protocol.Surplus:
		return "it was paid on " + x.Other + ", and its outgoing escrow was refunded"
	case x.Kind == protocol.Undelivered:
		return "it says that the sender has been charged, and this last hop has not been paid"
	case x.Frozen():
		return "it was held in the backup, and nobody has shown how it ended"
	case x.Kind == protocol.InDoubt && x.Other == o.ledger.ID:
		return "this first hop is lost and its later ones are in doubt, so its key is held"
	case x.Kind == protocol.InDoubt:
		return "its hop on " + x.Other + " was refunded, and this one may have been paid in the lost time"
	case x.Cause == protocol.AccountFrozen && x.Other == "":
		return "it met your freeze of its payer, and no other member has reported it, so it can be settled only once that is lifted"
	case x.Cause == protocol.AccountFrozen:
		return "it met your freeze of its payer, and another member reports it from " + x.Other
	case x.Kind == protocol.Untraced:
		return "its hop on " + x.Other + " has no evidence, and the other half is missing"
	}
	return cmp.Or(map[protocol.Refusal]string{
		protocol.InsufficientFunds: "the payer lacks the money",
		protocol.PriceTooLow:       "the connector was not paid enough for it",
		protocol.UnknownAccount:    "an account must be opened again",
		protocol.Revoked:           "it was ordered under a key of the wallet's that is now revoked",
		protocol.Busy:              "its payment is still under way, and its money cannot be held again",
		protocol.Expired:           "its proof may have been made late, so it may have been refunded",
		protocol.NotAuthorized:     "it came after reconciling had ended, and no other member has reported it",
		protocol.HolderChanged:     "one of its accounts has been closed since, so the suspense account pays its payee, or the provider if that has left",
		protocol.KeyReused:         "its key has paid again since",
		protocol.AttemptOutOfOrder: "another attempt under its key is still held",
	}[x.Cause], string(x.Cause))
}

func waiveCommand() *cobra.Command {
	var o operator
	var unknownKeys bool
	cmd := &cobra.Command{
		Use: "waive LEDGER {CONNECTOR... | --unknown-keys}", Short: "Let a restored ledger take new payments without a connector's report", Args: cobra.MinimumNArgs(1),
		Long: `Stop waiting for connectors that are down. Until one of them reports, a lost payment
that it carried is not found. So the ledger takes only orders whose keys are UUIDv7s
from over 5 minutes after the restore, and others get "unavailable". With --unknown-keys
the other ledgers' wallets bring back what their customers received, and it then takes any.
That also opens a ledger that has "untraced" breaks, and a repeat of one of those pays again.
A waived connector no longer keeps the escrows in doubt from being dismissed. Nor does
the ledger's own wallet, once waived, while it seeks their signatures. Another ledger's
wallet that is waived no longer keeps accounts from being closed.`,
	}
	cmd.Flags().BoolVar(&unknownKeys, "unknown-keys", false, "find lost payments' keys without the waived connectors, and open although an untraced payment may pay again")
	return o.ledgerCommand(cmd, func(b *protocol.Breaks, connectors []string) error {
		if len(connectors) == 0 && !unknownKeys {
			return refusal(protocol.Malformed, "name the connectors, or give --unknown-keys")
		}
		if b.Began == 0 {
			return refusal(protocol.NotFound, "%s has never been restored", o.ledger.ID)
		}
		for _, name := range connectors {
			if !o.config.Network.Is(name, config.Connector) && !slices.Contains(b.Awaited, name) && !o.config.Network.Is(name, config.Wallet) {
				return refusal(protocol.NotFound, "the directory has no connector or wallet %q", name)
			}
		}
		if unknownKeys {
			connectors = append(connectors, restore.UnknownKeys)
		}
		for _, name := range connectors {
			if err := o.do(&protocol.Waive{Era: b.Era, Connector: name}); err != nil {
				return err
			}
		}
		return o.answer(map[string]any{"ledger": o.ledger.ID, "waived": connectors}, func() {
			o.say("%s no longer waits for %s.", o.ledger.ID, strings.Join(connectors, ", "))
			if !unknownKeys && slices.ContainsFunc(connectors, func(name string) bool { return !o.config.Network.Is(name, config.Wallet) }) {
				o.say("Until a waived connector reports, it takes only orders whose keys are UUIDv7s from over 5 minutes after the restore, unless you also waive --unknown-keys.")
			}
		})
	})
}

func settleCommand() *cobra.Command {
	var o operator
	var all, unvouched, dismiss, inDoubt bool
	var receipt string
	cmd := &cobra.Command{
		Use: "settle LEDGER [BREAK...]", Short: "Close breaks, by paying what is lacking from the suspense account", Args: cobra.MinimumNArgs(1),
		Long: `Pay what is lacking for some breaks, from the operator's account "suspense".
A break rests on the word of the member that reported it, so --all takes only your own
wallet's. Check each of a connector's with the other ledger's operator, and then name it.
If its hop is put back later, the suspense account gets its money back.

A payment in doubt is paid by its sender if you give that customer's --receipt.
Closing it in any other way refunds its escrow, if that is still held.`,
		Example: `  relay open kenya:suspense --owner kenya/operator
  relay issue kenya:suspense 5000
  relay ledger settle kenya --all
  relay ledger settle kenya --receipt receipt.json
  relay ledger settle kenya --dismiss --in-doubt`,
	}
	cmd.Flags().BoolVar(&all, "all", false, "settle every open break that your own wallet has reported, and that money can mend")
	cmd.Flags().BoolVar(&unvouched, "unvouched", false, "with --all, also charge customers for payments under a revoked key, or with a late proof")
	restrict(cmd, "unvouched", "goes with --all: a break that you name is settled without it", func([]string) bool { return all })
	cmd.Flags().BoolVar(&dismiss, "dismiss", false, "close the breaks that are named, and pay nothing")
	cmd.Flags().BoolVar(&inDoubt, "in-doubt", false, "with --dismiss, close every break that is listed as in_doubt, and refund the escrows that those hold")
	cmd.Flags().StringVar(&receipt, "receipt", "", "execute the escrow in doubt whose sender has kept the receipt in this `file`")
	return o.ledgerCommand(cmd, func(b *protocol.Breaks, ids []string) error {
		switch named := len(ids) > 0; {
		case receipt != "" && (named || all || dismiss || inDoubt):
			return refusal(protocol.Malformed, "give --receipt alone, since it names its own break")
		case receipt != "":
			return o.prove(b, receipt)
		case inDoubt && (named || all || !dismiss):
			return refusal(protocol.Malformed, "--in-doubt goes with --dismiss, and with no other choice of breaks")
		case !inDoubt && (all == named || all && dismiss):
			return refusal(protocol.Malformed, "name the breaks, or settle them with --all")
		case inDoubt && (!b.Open || len(b.Unfinished) > len(b.Waived)):
			return refusal(protocol.Unavailable, "nothing was dismissed: %s", o.whyTooEarly(b))
		}
		chosen := slices.DeleteFunc(slices.Clone(b.Breaks), func(x protocol.Break) bool {
			return !all || x.Closed || !restore.Vouched(&x, o.ledger.Wallet) || x.Cause == protocol.UnknownAccount || x.Cause == protocol.AttemptOutOfOrder ||
				x.Cause == protocol.Busy || (x.Cause == protocol.Revoked || x.Cause == protocol.Expired) && !unvouched
		})
		if inDoubt {
			chosen = slices.DeleteFunc(slices.Clone(b.Breaks), func(x protocol.Break) bool { return !openDoubt(x) })
		}
		for _, id := range ids {
			named := slices.DeleteFunc(slices.Clone(b.Breaks), func(x protocol.Break) bool { return !strings.HasPrefix(x.ID().String(), id) })
			if len(named) != 1 || len(id) < breakDigits {
				return refusal(protocol.NotFound, "%s has no one break %q: give an ID as \"relay ledger breaks\" shows it", o.ledger.ID, id)
			}
			chosen = append(chosen, named[0])
		}
		closed, frozen := []protocol.Hash{}, 0
		for _, x := range chosen {
			reply, err := o.exchange(&protocol.Settle{Break: x.ID(), Dismiss: dismiss})
			if err != nil {
				return err
			}
			if all && reply.Refusal == protocol.AccountFrozen {
				frozen++
				continue
			}
			if reply.Refusal != protocol.OK && reply.Refusal != protocol.NotFound { // The last may have mended it.
				return refusal(reply.Refusal, "closed %s, but not %.*s: %s", count(len(closed), "break", "breaks"), breakDigits, x.ID(), o.whyUnsettled(b, &x, reply.Refusal))
			}
			closed = append(closed, x.ID())
		}
		unchecked := []protocol.Hash{}
		for _, x := range b.Breaks {
			if all && !x.Closed && payable(&x) && !restore.Vouched(&x, o.ledger.Wallet) {
				unchecked = append(unchecked, x.ID())
			}
		}
		return o.answer(map[string]any{"ledger": o.ledger.ID, "closed": closed, "unchecked": unchecked}, func() {
			o.say("Closed %s.", count(len(closed), "break", "breaks"))
			if frozen > 0 {
				o.say("Passed over %s whose payer you have frozen.", count(frozen, "break", "breaks"))
			}
			if len(unchecked) > 0 {
				o.say("Passed over %s that your wallet's word does not settle. Check each with the other ledger's operator, and then name it.", count(len(unchecked), "break", "breaks"))
			}
		})
	})
}

// prove executes the frozen first hop of a receipt's payment.
func (o *operator) prove(b *protocol.Breaks, file string) error {
	var r protocol.Receipt
	text, err := os.ReadFile(file)
	if err == nil {
		text, err = config.Text(text)
	}
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, &r); err != nil || !r.Terms.Valid() {
		return refusal(protocol.Malformed, "%s is not a receipt, as \"relay receipt\" prints one", file)
	}
	i := slices.IndexFunc(b.Breaks, func(x protocol.Break) bool {
		return openDoubt(x) && x.Payment == r.Terms.ID() && !o.config.Network.Is(x.Payer, config.Connector)
	})
	if i < 0 {
		return refusal(protocol.NotFound, "%s lists no customer's escrow of the payment %s as in doubt: a receipt goes to the operator of its sender's ledger", o.ledger.ID, r.Terms.ID())
	}
	x := &b.Breaks[i]
	reply, err := o.exchange(&protocol.Prove{Escrow: x.Escrow, Signature: r.Acceptance.Signature})
	switch {
	case err != nil:
		return err
	case reply.Refusal == protocol.BadSignature:
		return refusal(reply.Refusal, "the signature in %s is not its receiver's", file)
	case reply.Refusal != protocol.OK:
		return refusal(reply.Refusal, "the hop is blocked, or no longer in doubt: see \"relay ledger breaks\"")
	}
	return o.answer(map[string]any{"ledger": o.ledger.ID, "closed": []protocol.Hash{x.ID()}, "unchecked": []protocol.Hash{}}, func() {
		o.say("%s has paid %s to %s.", x.Payer, o.amountOf(x), x.Payee)
	})
}

func (o *operator) whyTooEarly(b *protocol.Breaks) string {
	if !b.Open {
		return fmt.Sprintf("%s has not opened yet: see \"relay ledger breaks %[1]s\"", o.ledger.ID)
	}
	waiting := slices.DeleteFunc(slices.Clone(b.Unfinished), func(name string) bool { return slices.Contains(b.Waived, name) })
	if len(waiting) == 0 {
		return "a member has been asked to look again, and may still prove it: try again"
	}
	return fmt.Sprintf("a proof may still come. Wait until these have finished, or run: relay ledger waive %s %s", o.ledger.ID, strings.Join(waiting, " "))
}

func (o *operator) whyUnsettled(b *protocol.Breaks, x *protocol.Break, r protocol.Refusal) string {
	suspense := o.ledger.ID + ":" + protocol.Suspense
	switch r {
	case protocol.NotAuthorized:
		return fmt.Sprintf("the operator has no suspense account: relay open %s --owner %s", suspense, o.ledger.Operator)
	case protocol.InsufficientFunds:
		if x.Cause == protocol.AccountFrozen {
			return fmt.Sprintf("its payer lacks the money, and is still frozen, or %s lacks it too", suspense)
		}
		if restore.Distrusted(x) {
			return "its payer lacks the money, and the suspense account gives none for this break: " + o.explainBreak(x)
		}
		return fmt.Sprintf("it needs up to %s, which %s lacks", o.amountOf(x), suspense)
	case protocol.AccountFrozen:
		return "you have frozen its payer: lift the freeze first"
	case protocol.UnknownAccount:
		return "an account must be opened again"
	case protocol.Unavailable:
		return o.whyTooEarly(b)
	case protocol.Unsupported:
		if x.Kind == protocol.InDoubt {
			return "the suspense account pays such a break only to a customer, and only if its hop has no other. Use --dismiss"
		}
		return "the suspense account cannot mend it. Agree on it with " + x.By + ", and then use --dismiss"
	}
	return o.explainBreak(x)
}
