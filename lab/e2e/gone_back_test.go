package e2e

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// A payroll pays B:1 one yen under each key, in both modes, and remembers which it was told were paid.
type payroll struct {
	wallet *client.Client
	mu     sync.Mutex
	orders []client.Order
	paid   []client.Order
}

func (p *payroll) pay(ctx context.Context, o client.Order) (client.State, error) {
	if _, err := p.wallet.Pay(ctx, o); err != nil {
		return "", err
	}
	payment, err := p.wallet.Wait(ctx, o.Sender, o.Key)
	if err != nil {
		return "", err
	}
	return payment.State, nil
}

func (p *payroll) run(ctx context.Context, payer int) {
	for n := 0; ctx.Err() == nil; n++ {
		mode := []client.Mode{client.Atomic, client.Universal}[n%2]
		o := client.Order{Key: fmt.Sprint(payer, "-", n), Sender: fmt.Sprint("A:", payer%5), Receiver: "B:1", Amount: 1, MaxCost: 2, Mode: mode}
		state, err := p.pay(ctx, o)
		p.mu.Lock()
		if p.orders = append(p.orders, o); state == client.Paid {
			p.paid = append(p.paid, o)
		}
		p.mu.Unlock()
		if err != nil {
			time.Sleep(50 * time.Millisecond)
		}
	}
}

func (p *payroll) confirmed() []client.Order {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.paid
}

// Under load, every replica of the sender's ledger is given an old disk or an empty one. The wallet's folder goes back with them,
// the connector restarts, and for old disks the notaries are down, so all that shows that loss is the connector's file of heads. No key may pay twice.
func TestDisksThatArePutBackWithoutAWordAreRefused(t *testing.T) {
	slow.Test(t)
	for _, replicas := range []int{1, 3} {
		for _, disks := range []string{"old", "empty"} {
			t.Run(fmt.Sprint(replicas, " ", disks), func(t *testing.T) { putBackWithoutAWord(newTerminal(t), replicas, disks == "old") })
		}
	}
}

func putBackWithoutAWord(t terminal, replicas int, old bool) {
	network := strings.Replace(drainingNetwork, `"replicas": 1, "customers": 5, "balance": 1000,`, fmt.Sprintf(`"replicas": %d, "customers": 5, "balance": 1000000,`, replicas), 1)
	t.write("network.json", network)
	t.run("relay init network.json")
	b := bank{t, t.network()}
	t.check(b.net.Up(t.Context()))
	b.net.OnCrash(func(string, error) {}) // A lone replica exits if it finds no ledger.
	ledger := b.net.Directory.Ledger("A").Replicas
	firm := append([]string{"A/wallet"}, ledger...)
	each := func(names []string, command string) {
		for _, name := range names {
			t.run(strings.ReplaceAll(command, "DATA", b.data(name)))
		}
	}
	status := func(name string) string { return "relay admin status " + b.net.Path(name, local.ConfigFile) }
	p := new(payroll)
	var err error
	p.wallet, err = b.net.Client("A")
	t.check(err)
	receiver, err := b.net.Client("B")
	t.check(err)
	received := func() int {
		account, err := receiver.Account(t.Context(), "B:1")
		t.check(err)
		return int(account.Available)
	}
	load, stop := context.WithCancel(t.Context())
	var payers sync.WaitGroup
	defer payers.Wait()
	defer stop()
	for payer := range 16 {
		payers.Go(func() { p.run(load, payer) })
	}
	payMore := func() {
		n := len(p.confirmed())
		t.eventually("more payments", func() bool { return len(p.confirmed()) >= n+200 })
	}

	payMore()
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		for _, name := range firm {
			t.check(b.net.Signal(name, signal))
		}
		if signal == syscall.SIGSTOP {
			each(firm, "cp -a DATA DATA.old")
		}
	}
	kept := len(p.confirmed())
	payMore()
	time.Sleep(1500 * time.Millisecond) // So that a head from after the copy is signed.
	payMore()
	b.down("K")
	for _, name := range firm {
		b.net.Kill(name)
	}
	each(firm, "mv DATA DATA.right")
	if old {
		each(firm, "cp -a DATA.old DATA")
	}
	stop()
	payers.Wait()
	lost := p.confirmed()[kept+16:]
	b.up("K")
	b.wait("B/wallet")
	notaries := b.net.Directory.Names(config.Notary)
	if old { // A registrar's head would stop it before the connector's.
		b.down(notaries...)
	}
	b.up(firm...)
	before := received()
	repeats, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	for _, o := range lost[:16] {
		payers.Go(func() {
			for ; repeats.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if state, err := p.pay(repeats, o); err == nil {
					t.Errorf("%s was paid, and is now answered %s", o.Key, state)
					return
				}
			}
		})
	}
	payers.Wait()
	for _, name := range ledger {
		if old {
			t.await(status(name), `"halted_by": "K"`, "K showed", "The ledger has gone back")
		} else {
			t.await("cat "+b.net.Path(name, local.LogFile), "A replica finds no ledger")
		}
	}
	if old {
		t.await(status("K"), `"ready": false`, "ledger A has gone back")
	}
	if after := received(); after > before+16 { // As many were under way.
		t.Fatalf("the receiver had %d, and now has %d", before, after)
	}

	// The right disks are found. Nothing is lost, and the era goes on.
	b.down(firm...)
	if old {
		b.up(notaries...)
	}
	each(ledger, "rm -r DATA && cp -a DATA.right DATA")
	b.up(firm...)
	b.wait(append(firm, "K")...)
	paid := 0
	for _, o := range p.orders {
		var state client.State
		t.eventually("an answer for "+o.Key, func() bool { state, err = p.pay(t.Context(), o); return err == nil })
		if state == client.Paid {
			paid++
		}
	}
	t.Logf("%d payments were confirmed, %d of them after the copy; %d of %d keys are paid in the end", len(p.paid), len(lost), paid, len(p.orders))
	t.eventually("the receiver's ledger to settle them", func() bool { return received() >= paid })
	if paid < len(p.paid) || received() > paid+16 { // The outage may have cost the connector those that were under way.
		t.Fatalf("%d keys are paid, %d were confirmed, and the receiver has %d", paid, len(p.paid), received())
	}

	// Had they not been, the way out is to declare the loss.
	b.down(firm...)
	each(ledger, "rm -r DATA")
	t.run("relay ledger restore "+b.net.Path("A/0", local.ConfigFile)+" "+b.data("A/0")+".old", "chosen", "begins era", "Lost: whatever else it did from")
	b.up(firm...)
	b.wait(append(firm, "K")...)
	t.await("relay suspended A", "freezes")
	t.run("relay confirm A freezes")
	t.eventually("a new payment", func() bool {
		state, _ := p.pay(t.Context(), client.Order{Key: time.Now().String(), Sender: "A:1", Receiver: "B:2", Amount: 1, MaxCost: 2})
		return state == client.Paid
	})
}
