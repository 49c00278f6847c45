package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/payroll"
	"example.com/relay/protocol"
)

const busyPause = 100 * time.Millisecond

// orderFlags are what pay and quote ask beyond their arguments.
type orderFlags struct {
	mode, maxCost   string
	within, maxLock time.Duration
	urgency         int
}

func (f *orderFlags) addTo(cmd *cobra.Command) {
	cmd.Args = cobra.MinimumNArgs(3)
	cmd.Flags().StringVar(&f.mode, "mode", "auto", "atomic, universal, or auto: atomic if possible")
	cmd.Flags().StringVar(&f.maxCost, "max-cost", "", "the most to pay, an `amount` in the sender's asset (default: the quote plus 1%)")
	cmd.Flags().DurationVar(&f.within, "deadline", 30*time.Second, "how long the receiver has to sign")
	cmd.Flags().IntVar(&f.urgency, "urgency", client.DefaultUrgency, "how many hundredths of a percent to pay to save a second; 0 for the cheapest route")
	cmd.Flags().DurationVar(&f.maxLock, "max-lock", 0,
		"how long after the deadline a universal payment may keep the money locked (default: the wallet's limit)")
}

// order begins one that has yet to name its receiver.
func (f orderFlags) order(sender string) (client.Order, error) {
	o := client.Order{Sender: sender, Mode: client.Mode(f.mode), Deadline: time.Now().Add(f.within)}
	if o.Mode != client.Atomic && o.Mode != client.Universal && o.Mode != client.Auto {
		return o, refusal(protocol.Malformed, "the mode is atomic, universal or auto, not %q", f.mode)
	}
	if f.maxLock != 0 && f.maxLock < time.Millisecond {
		return o, refusal(protocol.Malformed, "--max-lock must be at least 1ms")
	}
	o.MaxLockMS, o.Urgency = f.maxLock.Milliseconds(), &f.urgency
	return o, nil
}

// order reads SENDER RECEIVER AMOUNT.
func (s *session) order(args []string, f orderFlags) (o client.Order, err error) {
	if o, err = f.order(args[0]); err != nil {
		return o, err
	}
	o.Receiver = args[1]
	if _, err = parseAddress(o.Receiver); err != nil {
		return o, err
	}
	if o.Amount, err = s.money.parse(o.Receiver, args[2:]...); err != nil {
		return o, err
	}
	if f.maxCost != "" {
		o.MaxCost, err = s.money.parse(o.Sender, f.maxCost)
	}
	return o, err
}

func quoteCommand() *cobra.Command {
	var s session
	var flags orderFlags
	cmd := &cobra.Command{Use: "quote SENDER RECEIVER AMOUNT", Short: "Show what a payment would cost, and lock nothing"}
	flags.addTo(cmd)
	return s.account(cmd, func(wallet *client.Client, args []string) error {
		o, err := s.order(args, flags)
		if err != nil {
			return err
		}
		q, err := wallet.Quote(s.ctx, o)
		if err != nil {
			return err
		}
		return s.answer(q, func() {
			s.say("%s for %s would cost %s %s (%s).",
				s.money.format(o.Receiver, o.Amount), o.Receiver, o.Sender, bold.of(s.money.format(o.Sender, q.Cost)), q.Mode)
			s.printHops(o.Sender, q.Hops)
			if q.DelayMS >= 100 {
				s.say("It should take about %.1f s, if the receiver accepts at once.", float64(q.DelayMS)/1000)
			}
			if q.Mode == client.Universal {
				s.say("If a connector stalls, the money is back at most %v after the deadline, or %v on another route.",
					time.Duration(q.LockMS)*time.Millisecond, time.Duration(q.MaxLockMS)*time.Millisecond)
			}
		})
	})
}

func payCommand() *cobra.Command {
	var s session
	var flags orderFlags
	var key, memo, receipt string
	var noWait bool
	var many payrollFlags
	cmd := &cobra.Command{
		Use:   "pay SENDER {RECEIVER AMOUNT | --file FILE --key NAME}",
		Short: "Pay someone on any ledger",
		Long:  "Pay someone on any ledger. AMOUNT is exactly what the receiver gets, in the receiver's asset.",
		Example: `  relay pay kenya:1 japan:2 1500 JPY
  relay pay japan:2 kenya:1 12.50 KES --mode universal --max-cost 40 --key rent-01
  relay pay kenya:1 --file wages.csv --key wages-2027-01 --dry-run`,
	}
	flags.addTo(cmd)
	cmd.Flags().StringVar(&key, "key", "", "a name for the payment: repeating it never pays twice (default: a new one)")
	cmd.Flags().StringVar(&memo, "memo", "", "a note for the receiver, which becomes part of the receipt")
	cmd.Flags().StringVar(&receipt, "receipt", "", "save the receipt in this `file`")
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "return once the payment has started")
	cmd.MarkFlagsMutuallyExclusive("no-wait", "receipt")
	many.addTo(cmd, &key)
	return s.account(cmd, func(wallet *client.Client, args []string) error {
		if many.file != "" {
			return s.payFile(cmd.Context(), wallet, args[0], key, flags, many)
		}
		o, err := s.order(args, flags)
		if err != nil {
			return err
		}
		o.Key, o.Memo = cmp.Or(key, client.NewKey()), memo
		p, err := s.start(wallet, o)
		if _, named := errors.AsType[*client.Error](err); named && !refused(err, protocol.Unavailable) {
			return err
		}
		if err == nil && !noWait {
			p, err = s.finish(wallet, p)
		}
		if err != nil { // Whatever its name, it says nothing of the order.
			unknown := refusal(protocol.Unavailable, "%s\nThe payment may still go through. To find out: %s",
				strings.TrimPrefix(err.Error(), string(protocol.Unavailable)+": "), s.pasteable("status", o.Sender, o.Key))
			return &unknownOutcome{unknown, o.Key}
		}
		if err := s.printPayment(p); err != nil {
			return err
		}
		switch {
		case p.State == client.Paid && receipt != "":
			return s.saveReceipt(wallet, p.Sender, p.Key, receipt)
		case p.State == client.Refunded || p.State == client.Refused:
			return &ExitError{Status: 1}
		}
		return nil
	})
}

// start hands an order to its wallet, with a limit on its cost if it has none.
func (s *session) start(wallet *client.Client, o client.Order) (client.Payment, error) {
	// A repeat must be answered even if prices have moved or the route is gone.
	if p, err := s.earlier(wallet, o); !refused(err, protocol.NotFound) {
		return p, err
	}
	asked := o
	if o.MaxCost == 0 {
		q, err := wallet.Quote(s.ctx, o)
		if err != nil {
			return client.Payment{}, err
		}
		o.Mode, o.MaxCost = q.Mode, payroll.Limit(q.Cost)
	}
	s.say("Paying %s to %s for at most %s, as %s.",
		s.money.format(o.Receiver, o.Amount), o.Receiver, s.money.format(o.Sender, o.MaxCost), o.Key)
	p, err := wallet.Pay(s.ctx, o)
	if !refused(err, protocol.KeyReused) {
		return p, err
	}
	// The same command may have got there first. Its deadline and its quote differ from ours.
	if p, again := s.earlier(wallet, asked); !refused(again, protocol.NotFound) {
		return p, again
	}
	return p, err
}

// earlier reads the payment that an order's key already has, which must be the same one.
func (s *session) earlier(wallet *client.Client, o client.Order) (client.Payment, error) {
	p, err := wallet.Payment(s.ctx, o.Sender, o.Key)
	switch {
	case err != nil:
		return p, err
	case p.Receiver != o.Receiver || p.Amount != o.Amount || p.Memo != o.Memo:
		return p, refusal(protocol.KeyReused, "%s has already used the key %s for another payment", o.Sender, o.Key)
	case o.Mode != client.Auto && p.Mode != "" && p.Mode != o.Mode:
		return p, refusal(protocol.KeyReused, "%s has already used the key %s for such a payment in %s mode, which is %s", o.Sender, o.Key, p.Mode, p.State)
	case o.MaxCost != 0 && p.Cost > o.MaxCost:
		return p, refusal(protocol.KeyReused, "%s has already used the key %s for such a payment at a cost of %s, which is %s",
			o.Sender, o.Key, s.money.format(o.Sender, p.Cost), p.State)
	}
	s.say("%s has already ordered %s, and will not pay twice.", o.Sender, o.Key)
	if o.MaxCost != 0 && p.State != client.Paid { // The wallet does not show a payment's limit, so we cannot compare.
		s.say("That order keeps its own limit on the cost, whatever --max-cost says now.")
	}
	return p, nil
}

// finish waits for a payment to end, and returns it with its hops.
func (s *session) finish(wallet *client.Client, p client.Payment) (client.Payment, error) {
	ended, err := wallet.Wait(s.ctx, p.Sender, p.Key)
	for refused(err, protocol.Busy) && node.Sleep(s.ctx, busyPause) {
		ended, err = wallet.Wait(s.ctx, p.Sender, p.Key)
	}
	if err != nil {
		return p, err
	}
	p = ended
	// Atomic hops settle side by side, so the sender's may be the first by a
	// moment. The outcome is known, so a ledger that is slow to say is not waited for.
	ctx, cancel := context.WithTimeout(s.ctx, 2*time.Second)
	defer cancel()
	held := func(hop client.Hop) bool { return hop.State == "prepared" }
	for {
		traced, err := wallet.Trace(ctx, p.Sender, p.Key)
		if err != nil {
			break
		}
		p = traced
		if !slices.ContainsFunc(p.Hops, held) || !node.Sleep(ctx, 20*time.Millisecond) {
			break
		}
	}
	return p, nil
}
