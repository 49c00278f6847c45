package cli

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// gather reads up to so many payments of a history, or all if that is zero.
func gather(cmd *cobra.Command, limit uint, read func(before uint64) (client.History, error)) ([]client.Payment, error) {
	payments, limit := []client.Payment{}, cmp.Or(limit, math.MaxUint)
	for before, more := uint64(0), true; more && uint(len(payments)) < limit; {
		page, err := read(before)
		if refused(err, protocol.Archived) && len(payments) > 0 {
			cmd.PrintErrln("Any older payments are in a part of the ledger's archive that is out of reach (archived).")
			break
		} else if err != nil {
			return nil, err
		}
		for _, e := range page.Events {
			payments = append(payments, e.Payment)
		}
		before, more = page.Before, page.Before != 0
	}
	return payments[:min(limit, uint(len(payments)))], nil
}

// filterFlags are how a command is given a filter.
type filterFlags struct {
	client.Filter
	least, most string
}

func (f *filterFlags) addTo(cmd *cobra.Command) {
	periodFlags(cmd, &f.From, &f.Until)
	cmd.Flags().StringVar(&f.least, "least", "", "list only payments of at least this `amount`, in the account's own asset and with fees")
	cmd.Flags().StringVar(&f.most, "most", "", "list only those of at most this `amount`")
	cmd.Flags().StringVar(&f.Counterparty, "with", "", "list only those with this `address`, or with anybody on this ledger")
}

func (f *filterFlags) filter(money currencies, account string) (_ client.Filter, err error) {
	if f.least != "" {
		f.Least, err = money.parse(account, f.least)
	}
	if f.most != "" && err == nil {
		f.Most, err = money.parse(account, f.most)
	}
	return f.Filter, err
}

func findCommand() *cobra.Command {
	var s session
	var period client.Filter
	cmd := &cobra.Command{Use: "find LEDGER|ACCOUNT ID", Short: "Find a payment by the id on a statement or a receipt, and explain it", Args: cobra.ExactArgs(2), GroupID: GroupPayments}
	periodFlags(cmd, &period.From, &period.Until)
	return s.unhurried(s.provider(cmd, func(wallet *client.Client, args []string) error {
		if !strings.Contains(args[0], ":") {
			args[0] = ""
		}
		return s.find(wallet, args[0], args[1], period)
	}))
}

// find prints the sender's end of a payment if it can, since that has the most to say.
func (s *session) find(wallet *client.Client, account, id string, period client.Filter) error {
	found, err := wallet.FindBetween(s.ctx, account, id, period.From, period.Until)
	if err != nil {
		return err
	}
	p := found[0]
	if !p.Incoming && p.Mode != "" {
		if traced, err := wallet.Trace(s.ctx, p.Sender, p.Key); err == nil && traced.ID == p.ID { // The key may be a later holder's.
			p = traced
		}
		s.say("It is the payment of %s with the key %s.", p.Sender, printable(p.Key))
		return s.printPayment(p)
	}
	return s.answer(p, func() {
		s.table("lllrl", nil, [][]string{{moment(p.Updated), stateOf(p.State), cmp.Or(p.Sender, "an unknown sender") + " → " + p.Receiver, s.money.format(p.Receiver, p.Amount), memoOf(p.Memo)}})
	})
}

// printTimeline says where the time went before the first lock, and between attempts. Its times count from the order.
func (s *session) printTimeline(p client.Payment) {
	t := p.Timeline
	if t == nil {
		return
	}
	if !t.Ordered.IsZero() {
		s.say("%s", faint.of("Ordered at "+moment(t.Ordered)+", from which the times count."))
	}
	for _, w := range t.Waits {
		what := printable(w.For)
		if w.By != "" && !strings.Contains(w.For, w.By) {
			what += " (" + w.By + ")"
		}
		if w.Until.IsZero() {
			s.say("%s It has waited %s for %s.", yellow.of("Waiting."), brief(time.Since(w.From)), what)
		} else {
			s.say("It waited %s for %s.", brief(w.Until.Sub(w.From)), what)
		}
	}
}
