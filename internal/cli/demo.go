package cli

import (
	"context"
	_ "embed"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
)

//go:embed demo.json
var demoNetwork []byte

const (
	demoSender, demoReceiver = "kenya:1", "japan:2"
	demoMiddle, demoVictim   = "europe", "pacific"
	// demoPatience is how long a scene waits to show every hop's end. A ledger that was held still may first have to elect a leader.
	demoPatience = 30 * time.Second
)

type demo struct {
	session
	*local.Network
	wallet *client.Client
}

func demoCommand() *cobra.Command {
	var d demo
	var exit bool
	cmd := &cobra.Command{
		Use: "demo", Short: "Start a small network, and watch payments cross it",
		GroupID: GroupNetwork, Args: cobra.NoArgs,
	}
	cmd.Flags().BoolVar(&exit, "exit", false, "stop after the show, and keep nothing unless --net is given")
	d.consoleFlag(cmd)
	return d.command(cmd, func([]string) error {
		spec, err := local.ParseSpec(demoNetwork)
		if err != nil {
			return err
		}
		if exit && !cmd.Flags().Changed("net") {
			if d.net, err = os.MkdirTemp("", "relay-demo-"); err != nil {
				return err
			}
			defer os.RemoveAll(d.net)
		}
		earlier, err := local.Open(d.net)
		spec.Ledgers[0].Standby = err != nil || earlier.Spec.Ledgers[0].Standby // A folder that has none carries on without.
		if d.Network, err = d.establish(spec, local.Options{AutoAccept: true, OpenPayments: true}); err != nil {
			return err
		}
		defer d.Close()
		d.money = currenciesOf(d.Directory)
		err = d.show()
		if exit {
			return err
		}
		if err == nil {
			receipt := filepath.Join(d.net, "receipt.json")
			d.suggest(
				[]string{"pay", "europe:3", "kenya:4", "12.50", "KES", "--memo", "tea", "--receipt", receipt},
				[]string{"verify", receipt}, []string{"balance", "kenya:4"}, []string{"history", demoSender}, []string{"status"})
			err = d.serveConsole(d.Network, &d)
		}
		return d.stay(d.Network, err)
	})
}

func (d *demo) show() (err error) {
	if err := d.startAll(d.Network); err != nil {
		return err
	}
	if d.wallet, err = d.Client("kenya"); err != nil {
		return err
	}
	d.say("\n  kenya (KES) ── savanna ── europe (EUR) ── pacific ── japan (JPY)\n")
	d.say("The ledgers know nothing of each other. The connectors savanna and pacific have")
	d.say("accounts on two each, and nobody has to trust them.")
	for _, scene := range []func() error{d.atomic, d.universal, d.crash, d.takeover} {
		if err := scene(); err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) scene(title string, lines ...string) {
	d.say("\n%s", bold.of(title))
	for _, line := range lines {
		d.say("%s", faint.of(line))
	}
	d.say("")
}

func (d *demo) atomic() error {
	d.scene("1. An atomic payment",
		"Money is locked on each hop. The receiver signs, and one verdict from a committee",
		"of notaries releases every hop, or none.")
	p, err := d.pay(demoOrder(client.Atomic, 1500, 30*time.Second))
	if err != nil {
		return err
	}
	receipt, err := d.wallet.Receipt(d.ctx, p.Sender, p.Key)
	if err != nil {
		return err
	}
	d.say("\n%s", faint.of("The sender holds a receipt, which anyone can check offline."))
	return d.verify(receipt, filepath.Join(d.Dir, local.TrustFile), d.Directory)
}

func (d *demo) universal() error {
	d.scene("2. A universal payment",
		"No notaries. The receiver's signature releases the last hop, and travels back.",
		"Each hop expires later than the next, so that each connector has time to claim.")
	_, err := d.pay(demoOrder(client.Universal, 2400, 30*time.Second))
	return err
}

func (d *demo) crash() error {
	d.scene("3. A connector dies in mid-payment",
		"pacific agrees to forward a payment, and is killed before it can. There is no other",
		"way to japan, and the refund needs nothing from pacific. When it returns, the order is paid.")
	before, err := d.wallet.Account(d.ctx, demoSender)
	if err != nil {
		return err
	}
	// A payment is over in milliseconds. Holding the middle ledger still keeps it
	// from reaching the victim, so the kill always lands after the first lock and
	// before the last. With so far a deadline, no connector locks early.
	if err := d.signalMiddle(syscall.SIGSTOP); err != nil {
		return err
	}
	kill := func(p client.Payment) error {
		d.say("%s with %s locked on kenya: kill -9 %d (%s)",
			red.of("Now,"), d.money.format(p.Sender, p.Cost), d.PID(demoVictim), demoVictim)
		d.Kill(demoVictim)
		return d.signalMiddle(syscall.SIGCONT)
	}
	p, err := d.start(d.wallet, demoOrder(client.Atomic, 9000, time.Minute))
	if err != nil {
		return err
	}
	if err := kill(p); err != nil {
		return err
	}
	d.printHops(p.Sender, d.settled(d.wallet, p, demoPatience).Hops)
	d.say("%s The order stays open, in case %s comes back before its deadline.", red.of("Refunded."), demoVictim)
	after, err := d.wallet.Account(d.ctx, demoSender)
	if err != nil {
		return err
	}
	d.say("%s had %s before, and has %s now.", demoSender,
		d.money.format(demoSender, before.Available), bold.of(d.money.format(demoSender, after.Available)))
	if after.Available != before.Available {
		return errors.New("the refund was not in full")
	}
	if err := d.revive(); err != nil {
		return err
	}
	d.say("")
	_, err = d.conclude(p)
	return err
}

func (d *demo) takeover() error {
	if !d.Spec.Ledgers[0].Standby {
		return nil
	}
	first := local.Wallet("kenya")
	second := config.SecondOf(first)
	d.scene("4. A wallet dies, and its standby takes over",
		"kenya's wallet has a second node. The ledger finds the first one gone, and tells the",
		"second to take over. The customer's client follows, and nobody is called.")
	d.say("%s kill -9 %d (%s)", red.of("Now,"), d.PID(first), first)
	d.Kill(first)
	killed := time.Now()
	ctx, cancel := context.WithTimeout(d.ctx, startTimeout)
	defer cancel()
	if err := d.WaitReady(ctx); err != nil {
		return err
	}
	d.say("%s serves, after %s.", second, bold.of(brief(time.Since(killed))))
	if _, err := d.pay(demoOrder(client.Atomic, 700, 30*time.Second)); err != nil {
		return err
	}
	if err := errors.Join(d.Start(first), d.WaitFor(ctx, first)); err != nil {
		return err
	}
	d.Stop(second)
	if err := errors.Join(d.WaitReady(ctx), d.Start(second), d.WaitFor(ctx, second)); err != nil {
		return err
	}
	d.say("\n%s is running again. The second node has handed back, and stands by. To do it yourself: kill -9 %d", first, d.PID(first))
	return nil
}

// Ambush is the start of the third scene, for the console.
func (d *demo) Ambush() (client.Payment, error) {
	ctx, cancel := context.WithTimeout(d.ctx, 5*time.Second)
	defer cancel()
	o := demoOrder(client.Atomic, 9000, 10*time.Second)
	q, err := d.wallet.Quote(ctx, o)
	if err != nil {
		return client.Payment{}, err
	}
	o.MaxCost = q.Cost
	_ = d.signalMiddle(syscall.SIGSTOP) // A replica that is down is still enough.
	defer func() { _ = d.signalMiddle(syscall.SIGCONT) }()
	p, err := d.wallet.Pay(ctx, o)
	if err == nil && !p.State.Final() {
		d.Kill(demoVictim)
	}
	return p, err
}

func (d *demo) signalMiddle(signal os.Signal) (err error) {
	for _, replica := range d.Directory.Ledger(demoMiddle).Replicas {
		err = errors.Join(err, d.Signal(replica, signal))
	}
	return err
}

func (d *demo) revive() error {
	ctx, cancel := context.WithTimeout(d.ctx, startTimeout)
	defer cancel()
	if err := d.Start(demoVictim); err != nil {
		return err
	}
	if err := d.WaitReady(ctx); err != nil {
		return err
	}
	d.say("\n%s is running again, and has found all that it needs to know on its ledgers.", demoVictim)
	return nil
}

func demoOrder(mode client.Mode, amount int64, within time.Duration) client.Order {
	return client.Order{
		Key: client.NewKey(), Sender: demoSender, Receiver: demoReceiver, Amount: amount, Mode: mode, Deadline: time.Now().Add(within),
	}
}

// pay makes and shows a payment, which must be paid.
func (d *demo) pay(o client.Order) (client.Payment, error) {
	p, err := d.start(d.wallet, o)
	if err != nil {
		return p, err
	}
	return d.conclude(p)
}

func (d *demo) conclude(p client.Payment) (_ client.Payment, err error) {
	if p, err = d.finish(d.wallet, p); err != nil {
		return p, err
	}
	d.printHops(p.Sender, d.settled(d.wallet, p, demoPatience).Hops)
	d.printOutcome(p)
	if p.State != client.Paid {
		return p, errors.New("the payment should have been paid")
	}
	return p, nil
}
