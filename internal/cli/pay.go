package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/internal/cli/payroll"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const busyPause = 100 * time.Millisecond

// orderFlags are what pay and quote ask beyond their arguments.
type orderFlags struct {
	mode, maxCost   string
	send, minAmount string
	name, parties   string
	within, maxLock time.Duration
	urgency         int
	given           func(flag string) bool
}

func (f *orderFlags) addTo(cmd *cobra.Command) {
	f.given = cmd.Flags().Changed
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if f.send == "" && !cmd.Flags().Changed("quote") {
			return cobra.MinimumNArgs(3)(cmd, args)
		} else if len(args) != 2 {
			return errors.New("with --send or --quote, name only the sender and the receiver")
		}
		return nil
	}
	cmd.Flags().StringVar(&f.send, "send", "", "in place of AMOUNT: exactly what to pay, fees included, an `amount` in the sender's asset")
	cmd.Flags().StringVar(&f.minAmount, "min-amount", "", "if what is sent is fixed: the least to deliver, an `amount` in the receiver's asset (default: the quote less 1%)")
	cmd.Flags().StringVar(&f.name, "name", "", "refuse unless the receiver's provider has this name for the account")
	cmd.Flags().StringVar(&f.parties, "parties", "", "a JSON `file` that says who the sender and the receiver are, for their providers alone")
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
	if f.given("max-lock") && f.maxLock < time.Millisecond {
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
	amount := func(address, text string) (n int64) {
		if text != "" && err == nil {
			n, err = s.money.parse(address, text)
		}
		return n
	}
	o.Amount, o.MaxCost = amount(o.Receiver, strings.Join(args[2:], " ")), amount(o.Sender, f.maxCost)
	o.Send, o.MinAmount, o.ReceiverName = amount(o.Sender, f.send), amount(o.Receiver, f.minAmount), f.name
	if err != nil || f.parties == "" {
		return o, err
	}
	parties, err := readJSON(f.parties)
	o.Parties = client.Parties(parties)
	return o, err
}

func quoteCommand() *cobra.Command {
	var s session
	var flags orderFlags
	var firm time.Duration
	cmd := &cobra.Command{Use: "quote SENDER RECEIVER {AMOUNT | --send AMOUNT}", Short: "Show what a payment would cost, and lock nothing"}
	cmd.Flags().DurationVar(&firm, "firm", 0, "take only a route whose prices are firm for this long")
	flags.addTo(cmd)
	return s.account(cmd, func(wallet *client.Client, args []string) error {
		o, err := s.order(args, flags)
		if err != nil {
			return err
		}
		o.FirmMS = firm.Milliseconds()
		q, err := wallet.Quote(s.ctx, o)
		if err != nil {
			return err
		}
		return s.answer(q, func() {
			s.say("%s for %s would cost %s %s (%s).",
				s.money.format(o.Receiver, q.Amount), o.Receiver, o.Sender, bold.of(s.money.format(o.Sender, q.Cost)), q.Mode)
			s.printHops(o.Sender, q.Hops)
			s.printCharges(o, q)
			if q.Unchecked != nil {
				s.say("It is not known whether %s exists: %s.", o.Receiver, q.Unchecked.Message)
			}
			if q.DelayMS >= 100 {
				s.say("It should take about %.1f s, if the receiver accepts at once.", float64(q.DelayMS)/1000)
			}
			if q.Mode == client.Universal {
				s.say("If a connector stalls, the money is back at most %v after the deadline, or %v on another route.",
					time.Duration(q.LockMS)*time.Millisecond, time.Duration(q.MaxLockMS)*time.Millisecond)
			} else {
				s.say("If it fails, the notaries free the money by the deadline, which is %v after the order.", flags.within)
			}
			holds := "It is not firm, so it fails if a price rises."
			if !q.FirmUntil.IsZero() {
				holds = "It is firm until " + moment(q.FirmUntil) + "."
			}
			s.say("%s To pay exactly this:\n  %s", holds, s.pasteable("pay", o.Sender, o.Receiver, "--quote", q.ID))
		})
	})
}

func (s *session) printCharges(o client.Order, q client.Quote) {
	from, _ := s.money.of(o.Sender)
	to, _ := s.money.of(o.Receiver)
	s.say("The rate is %s %s for 1 %s, and the least that can be sent is %s.", q.Rate, to.Asset, from.Asset, from.format(q.MinSend))
	for _, fee := range q.Fees {
		s.say("%s takes a fee of %s.", fee.By, s.money.format(fee.Ledger, fee.Amount))
	}
}

// payFlags are what pay and return ask beyond an order's.
type payFlags struct {
	key, memo, receipt string
	noWait             bool
}

func (f *payFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.key, "key", "", "a name for the payment: repeating it never pays twice (default: a new one)")
	cmd.Flags().StringVar(&f.memo, "memo", "", "a note for the receiver, which becomes part of the receipt")
	cmd.Flags().StringVar(&f.receipt, "receipt", "", "save the receipt in this `file`")
	cmd.Flags().BoolVar(&f.noWait, "no-wait", false, "return once the payment has started")
	cmd.MarkFlagsMutuallyExclusive("no-wait", "receipt")
}

func payCommand() *cobra.Command {
	var s session
	var flags orderFlags
	var paying payFlags
	var quote string
	var many payrollFlags
	cmd := &cobra.Command{
		Use:   "pay SENDER {RECEIVER AMOUNT | RECEIVER --send AMOUNT | --file FILE --key NAME}",
		Short: "Pay someone on any ledger",
		Long:  "Pay someone on any ledger. AMOUNT is exactly what the receiver gets, in the receiver's asset.",
		Example: `  relay pay kenya:1 japan:2 1500 JPY
  relay pay kenya:1 japan:2 --send "5000 KES" --name "Sato Hanako"
  relay pay japan:2 kenya:1 12.50 KES --mode universal --max-cost 40 --key rent-01
  relay pay kenya:1 --file wages.csv --key wages-2027-01 --dry-run`,
	}
	flags.addTo(cmd)
	paying.addTo(cmd)
	cmd.Flags().StringVar(&quote, "quote", "", "in place of AMOUNT: pay exactly the amounts of the quote with this `id`, or fail")
	many.addTo(cmd, &paying.key)
	return s.account(cmd, func(wallet *client.Client, args []string) error {
		if many.file != "" {
			return s.payFile(cmd.Context(), wallet, args[0], paying.key, flags, many)
		}
		o, err := s.order(args, flags)
		if err != nil {
			return err
		}
		o.Quote = quote
		return s.pay(wallet, o, paying)
	})
}

// pay sends an order, and tells how it ended.
func (s *session) pay(wallet *client.Client, o client.Order, f payFlags) error {
	o.Key, o.Memo = cmp.Or(f.key, client.NewKey()), f.memo
	if err := mayWriteReceipt(f.receipt); err != nil {
		return err
	}
	p, err := s.start(wallet, o)
	if err != nil && client.ClassOf(err) != client.Unknown {
		return err
	}
	if err == nil && !f.noWait {
		p, err = s.finish(wallet, p)
	}
	if client.ClassOf(err) == client.Unknown && !client.Passing(err) {
		return unknown(o.Key, err, "The key is "+printable(o.Key)+".")
	} else if err != nil { // Whatever its name, it says nothing of the order.
		return unknown(o.Key, err, "The payment may still go through. To find out: "+s.pasteable("status", o.Sender, o.Key))
	}
	if err := s.printPayment(p); err != nil {
		return err
	}
	switch {
	case p.State == client.Paid && f.receipt != "":
		return s.saveReceipt(wallet, p.Sender, p.Key, f.receipt)
	case p.State == client.Refunded || p.State == client.Refused:
		return &ExitError{Status: 1}
	}
	return nil
}

// start hands an order to its wallet, with a limit on its cost if it has none.
func (s *session) start(wallet *client.Client, o client.Order) (client.Payment, error) {
	// A repeat must be answered even if prices have moved or the route is gone.
	if p, err := s.earlier(wallet, o); !refused(err, protocol.NotFound) {
		return p, err
	}
	asked := o
	if o.MaxCost == 0 && o.MinAmount == 0 && o.Quote == "" {
		q, err := wallet.Quote(s.ctx, o)
		if err != nil { // An earlier try may have arrived since, and taken the route's money.
			if p, again := s.earlier(wallet, asked); !refused(again, protocol.NotFound) {
				return p, again
			}
			return client.Payment{}, err
		}
		if o.Mode = q.Mode; o.Send == 0 {
			o.MaxCost = payroll.Limit(q.Cost)
		} else {
			o.MinAmount = q.Amount - q.Amount/100
		}
	}
	switch {
	case o.Quote != "":
		s.say("Paying %s what was quoted, as %s.", o.Receiver, o.Key)
	case o.Send != 0:
		s.say("Paying %s to %s for at least %s, as %s.", s.money.format(o.Sender, o.Send), o.Receiver, s.money.format(o.Receiver, o.MinAmount), o.Key)
	default:
		s.say("Paying %s to %s for at most %s, as %s.", s.money.format(o.Receiver, o.Amount), o.Receiver, s.money.format(o.Sender, o.MaxCost), o.Key)
	}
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
	// The deadline is counted from now, and a default says nothing of the first order.
	if o.Deadline = (time.Time{}); o.Mode == client.Auto {
		o.Mode = ""
	}
	if o.Urgency != nil && *o.Urgency == client.DefaultUrgency {
		o.Urgency = nil
	}
	first, err := wallet.Payment(s.ctx, o.Sender, o.Key)
	if err != nil {
		return first, err
	}
	p, err := wallet.Repeat(s.ctx, o)
	switch {
	case err == nil:
		s.say("%s has already ordered %s, and will not pay twice.", o.Sender, o.Key)
		return p, nil
	case !refused(err, protocol.KeyReused): // Whatever its name, the key is not free.
		return p, refusal(protocol.Unavailable, "the key %s has a payment, which is %s, but the wallet has not said whether it is this order: %v", o.Key, first.State, err)
	}
	what := s.money.format(first.Receiver, first.Amount) + " to " + first.Receiver
	if first.Mode != "" && first.Cost != 0 {
		what += fmt.Sprintf(" in %s mode at a cost of %s", first.Mode, s.money.format(o.Sender, first.Cost))
	}
	return p, refusal(protocol.KeyReused, "%s has already used the key %s for an order that differs from this one: %s, which is %s", o.Sender, o.Key, what, first.State)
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
	return s.settled(wallet, p, 2*time.Second), nil
}

// settled traces a payment until each hop's ledger has shown that it holds nothing, or for some time.
// The last trace may outlast that, since a wallet waits for a silent ledger before it tells what the others said.
func (s *session) settled(wallet *client.Client, p client.Payment, patience time.Duration) client.Payment {
	const longestTrace = 5 * time.Second
	ctx, cancel := context.WithTimeout(s.ctx, patience+longestTrace)
	defer cancel()
	open := func(hop client.Hop) bool { return hop.State == "prepared" || hop.State == "unknown" }
	for began := time.Now(); ; {
		traced, err := wallet.Trace(ctx, p.Sender, p.Key)
		if err != nil {
			return p
		}
		if p = traced; !slices.ContainsFunc(p.Hops, open) || time.Since(began) >= patience || !node.Sleep(ctx, 20*time.Millisecond) {
			return p
		}
	}
}
