package hubs

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/isotest"
	"example.com/relay/lab/testkit/slow"
)

// holds keeps a tap from passing on whatever has some texts, until it is let go.
func (t *tap) holds(texts ...string) (seen <-chan struct{}, letGo func()) {
	first, free := make(chan struct{}), make(chan struct{})
	see := sync.OnceFunc(func() { close(first) })
	t.set(func(ctx context.Context, request string, answered bool) bool {
		if !answered && hasAll(request, texts) {
			see()
			select {
			case <-ctx.Done():
				return true
			case <-free:
			}
		}
		return false
	})
	return first, func() { close(free) }
}

func hasAll(text string, parts []string) bool {
	for _, part := range parts {
		if !strings.Contains(text, part) {
			return false
		}
	}
	return true
}

func (w *world) await(what string, happened <-chan struct{}) {
	w.Helper()
	select {
	case <-happened:
	case <-time.After(patience):
		w.Fatal("gave up waiting for ", what)
	}
}

func TestAHubThatIsSilentOnOnePaymentIn20FailsNoOther(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t, options{})
	_, letGo := w.b.toHub.holds("<Ustrd>silent")
	defer letGo()
	var paying sync.WaitGroup
	for n := range 300 {
		memo, want := "heard", "ACSC"
		if n%20 == 0 {
			memo, want = "silent", "RJCT"
		}
		paying.Go(func() {
			if l := w.a.pay(fmt.Sprint(7100+n%50), fmt.Sprint(7200+n), memo); l.Status != want {
				t.Errorf("a payment that is %s ends as %+v", memo, l)
			}
		})
		time.Sleep(20 * time.Millisecond)
	}
	paying.Wait()
	w.auditBooks()
}

// Each step is caught on its way, and again once it has been taken. One process is then killed, and the connection is cut.
func (w *world) killAtEachStep(b *bank, steps map[string]func(memo string) (*tap, []string)) {
	wallet := local.Wallet(b.ledger)
	victims := map[string]func(){
		"gateway": b.gateways[0].restart, "hub": b.hub.restart,
		"wallet": func() { w.net.Kill(wallet); w.check(w.net.Start(wallet)) },
	}
	n := 0
	for name, step := range steps {
		for victim, kill := range victims {
			for _, when := range []bool{false, true} {
				n++
				memo := fmt.Sprintf("case-%d.", n)
				at, texts := step(memo)
				caught, killed := make(chan struct{}), make(chan struct{})
				var once atomic.Bool
				at.set(func(_ context.Context, request string, answered bool) bool {
					if answered != when || !hasAll(request, texts) || once.Swap(true) {
						return false
					}
					close(caught)
					<-killed
					return true
				})
				go w.a.pay(fmt.Sprint(7100+n), fmt.Sprint(7200+n), memo)
				w.await(fmt.Sprintf("%s, to kill the %s", name, victim), caught)
				kill()
				close(killed)
				b.ready()
				// An order that gets through shows that the last case does not hold up the next.
				w.eventually(func() error {
					if l := w.a.pay("7100", "7200", "between"); l.Status != "ACSC" {
						return fmt.Errorf("%+v", l)
					}
					return nil
				})
			}
		}
	}
	w.auditBooks()
}

// outcomeAt is the next ACSC, since a pacs.002 has no memo.
func outcomeAt(at *tap) func(string) (*tap, []string) {
	return func(string) (*tap, []string) { return at, []string{"<TxSts>ACSC"} }
}

func stepAt(at *tap, text string) func(string) (*tap, []string) {
	return func(memo string) (*tap, []string) { return at, []string{text, memo} }
}

func TestTheSendingBankIsKilledAtEachStep(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t, options{})
	w.killAtEachStep(w.a, map[string]func(string) (*tap, []string){
		"the pacs.008": stepAt(w.a.fromHub, "pacs.008"), "the order": stepAt(w.a.toWallet, "/payments"),
		"the reserve": stepAt(w.a.fromWallet, `"do":"reserve"`), "the commit": stepAt(w.a.fromWallet, `"do":"commit"`), "the pacs.002": outcomeAt(w.a.toHub),
	})
}

func TestTheReceivingBankIsKilledAtEachStep(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t, options{})
	w.killAtEachStep(w.b, map[string]func(string) (*tap, []string){
		"the reserve": stepAt(w.b.fromWallet, `"do":"reserve"`), "the pacs.008": stepAt(w.b.toHub, "pacs.008"),
		"the commit": stepAt(w.b.fromWallet, `"do":"commit"`), "the pacs.002": outcomeAt(w.b.toHub),
	})
}

// active waits until exactly one of a bank's gateways is, and has caught up.
func (b *bank) active() (found *process) {
	b.eventually(func() error {
		var all []*process
		for _, g := range b.gateways {
			if s, err := g.admin().Status(b.Context()); err != nil || !s.Ready {
				return fmt.Errorf("a gateway is not ready: %+v, %v", s, err)
			} else if !s.StandingBy {
				all = append(all, g)
			}
		}
		if len(all) != 1 {
			return fmt.Errorf("%d gateways are active", len(all))
		}
		found = all[0]
		return nil
	})
	return found
}

func TestPairsOfGatewaysAndWalletsTakeOverUnderLoad(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t, options{standbys: true, deadline: 7 * time.Second})
	faults := []func(){func() { w.postgres.Kill(); w.postgres.Start() }}
	for _, b := range w.banks() {
		faults = append(faults, b.hub.restart, func() { b.active().restart() }, func() {
			frozen := b.active() // It wakes to find that the other has been active, with whatever it had in hand.
			w.check(frozen.cmd.Process.Signal(syscall.SIGSTOP))
			w.eventually(func() error {
				for _, g := range b.gateways {
					if g != frozen {
						if s, err := g.admin().Status(t.Context()); err != nil || s.StandingBy || !s.Ready {
							return errors.New("the other gateway has not taken over")
						}
					}
				}
				return nil
			})
			time.Sleep(time.Second)
			w.check(frozen.cmd.Process.Signal(syscall.SIGCONT))
		}, func() {
			for _, n := range w.net.Nodes() { // Each is the active one when its turn comes, or the other was.
				if wallet := local.Wallet(b.ledger); n.Name == wallet || n.Partner == wallet {
					w.net.Kill(n.Name)
					time.Sleep(2 * time.Second)
					w.check(w.net.Start(n.Name))
					w.relay("admin", "wait", w.net.Path(n.Name, local.ConfigFile))
				}
			}
		})
	}
	stop := w.load(25)
	for _, i := range rand.Perm(len(faults)) {
		time.Sleep(time.Second)
		faults[i]()
	}
	stop()
	if settled, _ := w.auditBooks(); settled == 0 {
		t.Error("nothing was paid")
	}
}

func (b *bank) postgresTool(name string, args ...string) {
	b.run(name, append([]string{"-d", b.postgres.URL(b.ledger)}, args...)...)
}

// losePayments makes some payments that a loss of the database will take: one paid, one rejected, one returned, and one that is still under way.
// Once lose has run, the gateway must know them all again.
func (w *world) losePayments(lose func()) {
	paid, paidMessage := transfer()
	w.a.end(paidMessage, "ACSC")
	rejected, message := transfer()
	w.a.end(isotest.Set(message, "CdtrAcct", "<Id><Othr><Id>"+closed+"</Id></Othr></Id>"), "RJCT AC03")
	incoming := w.b.pay("7100", "7200", "incoming")
	w.audit()
	txID := w.a.hears("CdtTrfTxInf", incoming.UETR).Get("PmtId/TxId")
	back := isotest.Return("R1", incoming.UETR, txID, "EUR", "12.00", time.Now())
	w.a.end(back, "ACSC")
	w.audit()

	// This one has been accepted, and cannot end without the notaries.
	held, heldMessage := transfer()
	signalNotaries := func(signal syscall.Signal) {
		for _, name := range []string{"N0", "N1", "N2", "N3"} {
			w.check(w.net.Signal(name, signal))
		}
	}
	offered, letGo := w.b.toHub.holds(held)
	w.a.send(heldMessage)
	w.await("the offer", offered)
	signalNotaries(syscall.SIGSTOP)
	letGo()

	lose()

	otherDebtor := func(message string) string {
		return isotest.Set(isotest.Set(message, "CreDtTm", time.Now().Format(time.RFC3339)), "DbtrAcct", "<Id><Othr><Id>7999</Id></Othr></Id>")
	}
	if got := isotest.Outcome(w.a.send(isotest.Enquiry(held))); got != "PDNG" {
		w.Errorf("the payment that is under way is called %s", got)
	}
	w.a.end(isotest.Set(otherDebtor(heldMessage), "MsgId", "another"), "RJCT AM05")
	signalNotaries(syscall.SIGCONT)
	w.a.repeats(paid, paidMessage)
	w.a.end(otherDebtor(message), "RJCT MS03")
	w.a.end(back, "ACSC")
	w.a.end(isotest.Return("R2", incoming.UETR, txID, "EUR", "1.00", time.Now()), "RJCT AM09")
	w.audit()
	outcome := isotest.Outcome(w.a.send(isotest.Enquiry(held)))
	w.b.credited(held, map[bool]int{true: 1}[outcome == "ACSC"])
	w.b.credited(paid, 1)
	w.b.credited(rejected, 0)
	w.a.credited(incoming.UETR, 1)
}

func TestTheDatabaseIsRestoredUnderARunningGateway(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t, options{})
	g := w.a.gateways[0]
	backUp := func() { w.a.postgresTool("pg_dump", "-Fc", "-f", w.a.path("dump")) }
	restore := func() {
		w.check(g.cmd.Process.Signal(syscall.SIGSTOP))
		w.check(w.a.sql(`SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()`))
		w.a.postgresTool("pg_restore", "--clean", w.a.path("dump"))
		w.check(g.cmd.Process.Signal(syscall.SIGCONT))
	}
	// The backup has payments at every step.
	stop := w.load(25)
	time.Sleep(2 * time.Second)
	backUp()
	time.Sleep(2 * time.Second)
	restore()
	time.Sleep(2 * time.Second)
	stop()
	w.auditBooks()

	backUp()
	w.losePayments(restore)
}

func TestALostDatabaseIsRebuiltOnlyOnItsOperatorsWord(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t, options{})
	g := w.a.gateways[0]
	w.losePayments(func() {
		g.kill()
		w.check(w.a.sql(`DROP TABLE book, payments, ends, entries`))
		g.start()
		w.eventually(func() error {
			if err := g.admin().Ready(t.Context()); err == nil {
				t.Fatal("it serves with an empty database")
			} else if !strings.Contains(err.Error(), "--rebuild") {
				return err
			}
			return nil
		})
		g.kill()
		g.start("--rebuild")
	})
}

func TestALedgerIsRestoredUnderItsGateway(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t, options{})
	replica, backup := w.net.Path("A/0", local.ConfigFile), filepath.Join(t.TempDir(), "backup")
	stop := w.load(25)
	time.Sleep(time.Second)
	w.relay("ledger", "backup", replica, backup)
	paid := w.a.pay("7100", "7200", "lost")
	record := w.a.fromHub.record()
	uetr, message := paid.UETR, record[slices.IndexFunc(record, func(m string) bool { return strings.Contains(m, paid.UETR) })]
	time.Sleep(2 * time.Second)

	w.net.Kill("A/0")
	w.a.gateways[0].kill() // It must catch up with a wallet that needs it in order to reconcile.
	stop()
	lost, _ := filepath.Glob(w.net.Path("A/0", local.DataFolder) + "/replica*")
	for _, path := range lost {
		w.check(os.RemoveAll(path))
	}
	w.relay("ledger", "restore", replica, backup)
	w.check(w.net.Start("A/0"))
	w.a.gateways[0].start()
	w.eventually(func() error {
		if said := w.relay("ledger", "breaks", "A"); strings.Contains(said, "takes no new payments") {
			return errors.New(said)
		}
		return nil
	})
	w.a.repeats(uetr, message)
	w.relay("confirm", "A", "freezes")
	w.relay("confirm", "A", "auto-accept")
	for _, b := range w.banks() {
		w.eventually(func() error {
			if l := b.pay("7100", "7200", "afterwards"); l.Status != "ACSC" {
				return fmt.Errorf("%+v", l)
			}
			return nil
		})
	}
	w.a.repeats(uetr, message)
	w.auditBooks()
}
