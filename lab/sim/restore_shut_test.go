package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// away has a member down from one time to another. A connector then keeps a restored ledger shut.
func (d *disaster) away(member string, from, until time.Duration) {
	d.at(from, func() { d.named[member].kill(kept) })
	d.at(until, d.named[member].start)
}

// readReceived has an order's receiver read its payment every so often, and counts the answers by their refusals.
func (d *disaster) readReceived(o *order, from, until time.Duration) map[protocol.Refusal]int {
	answers := map[protocol.Refusal]int{}
	for at := from; at < until; at += 5 * ms {
		d.at(at, func() {
			var id string
			if told := d.confirmed[o]; len(told) > 0 {
				id = told[0].ID
			}
			d.walletFor(o.Receiver).call(func(_ *process, w *wallet.Wallet) {
				if id != "" && w.Serving() {
					w.Received(o.Receiver, id, 0, func(_ customer.Received, refusal *client.Error) {
						answers[protocol.Refusal(cmp.Or(refusal, new(client.Error)).Code)]++
					})
				}
			})
		})
	}
	return answers
}

func TestAPaymentThatIsAboutToBePutBackIsNotCalledUnknown(t *testing.T) {
	slow.Medium(t)
	for _, mode := range bothModes {
		for _, backup := range []time.Duration{0, 1500 * ms} {
			var answers map[protocol.Refusal]int
			rehearse(t, func(d *disaster) {
				o := d.send(time.Second, mode, workload.Accept, time.Minute)
				d.lose("C", backup, 4*time.Second, time.Second)
				d.away("c1", 4*time.Second, 7*time.Second)
				answers = d.readReceived(o, 5*time.Second, 10*time.Second)
			})
			if answers[protocol.NotFound] > 0 || answers[protocol.OK] == 0 {
				t.Errorf("%s, backed up at %v: the answers were %v", mode, backup, answers)
			}
		}
	}
}

func TestAnOrderToAShutLedgerWaitsAndBlamesNobody(t *testing.T) {
	for _, mode := range bothModes {
		var o *order
		rehearse(t, func(d *disaster) {
			d.send(0, mode, workload.Accept, time.Minute)
			d.lose("C", 3*time.Second, 4*time.Second, time.Second)
			d.away("dear", 4*time.Second, 20*time.Second)
			o = d.send(10*time.Second, mode, workload.Accept, 50*time.Second)
		})
		if o.answer.State != client.Paid || o.answer.Attempt != 0 {
			t.Errorf("%s: attempt %d ends as %s, %v", mode, o.answer.Attempt, o.answer.State, o.answer.Failure)
		}
	}
}

func TestTheOffersInABackupAreListedAndEndWhileItsLedgerIsShut(t *testing.T) {
	listed, ended := 0, 0
	rehearse(t, func(d *disaster) {
		o := d.send(time.Second, client.Atomic, workload.Accept, time.Minute)
		o.wait = 9 * time.Second
		d.lose("C", 3*time.Second, 4*time.Second, time.Second)
		d.away("dear", 4*time.Second, 20*time.Second)
		d.at(9*time.Second, func() {
			d.walletFor(o.Receiver).call(func(_ *process, w *wallet.Wallet) {
				if w.RelistedFor("") {
					listed = len(w.Offers(""))
				}
			})
		})
		d.at(19*time.Second, func() { ended = len(d.received[o]) })
	})
	if listed != 1 || ended != 1 {
		t.Errorf("%d offers were listed, and %d ended", listed, ended)
	}
}

func TestAUniversalOfferWithinOneLedgerGoesOnAfterARestore(t *testing.T) {
	wantLocalOfferPaid(t, func(*disaster) {})
}

func TestAUniversalOfferWithinOneLedgerGoesOnAfterARestoreAndARestart(t *testing.T) {
	bugs.Open(t, 2685, bugs.Always)
	wantLocalOfferPaid(t, func(d *disaster) { d.forgetAll(4500 * ms) })
}

// Every hop is held in a backup, and every ledger that saw the payment made is restored.
func TestAnOriginPutsBackAPaymentThatItSawPaidAfterTheBackups(t *testing.T) {
	slow.Medium(t)
	wantPaidAfterTheBackups(t, []string{"A", "AB", "ABC"})
}

func TestARestartedOriginAsksItsReceiverWhatWasPaidAfterTheBackups(t *testing.T) {
	wantPaidAfterTheBackups(t, []string{"AB", "ABC"}, "A/wallet")
}

func wantPaidAfterTheBackups(t *testing.T, routes []string, restarted ...string) {
	for _, outage := range []time.Duration{time.Second, 2 * time.Minute} {
		for _, route := range routes {
			executed := ""
			d, _ := flight{ledgers: "ABC", answer: 2 * time.Second}.play(t, func(d *disaster) {
				d.orders[0].Receiver = route[len(route)-1:] + ":2"
				for _, id := range route {
					d.lose(string(id), 2500*ms, 4*time.Second, outage)
				}
				for _, name := range restarted {
					d.at(4500*ms, func() { startEmpty(d.named[name]) })
				}
				d.runUntil(d.now.Add(outage + 30*time.Second))
				for _, e := range d.awaitBooks().all {
					if e.Terms.Mode == protocol.Universal && e.State == protocol.Executed {
						executed += e.ledger
					}
				}
			})
			if told := d.received[d.orders[0]]; executed != route || slices.Contains(told, client.Refunded) {
				t.Errorf("over %s, after %v, it has executed on %q, and the receiver has been told %v", route, outage, executed, told)
			}
		}
	}
}

func wantLocalOfferPaid(t *testing.T, more func(*disaster)) {
	if o := restoreLocalOffer(t, workload.Accept, 20*time.Second, more); o.answer.State != client.Paid {
		t.Errorf("it ends as %v", o.answer.Failure)
	}
}

func TestAnOfferThatWasDeclinedInALostWindowIsNotThawed(t *testing.T) {
	var run *disaster
	o := restoreLocalOffer(t, workload.Decline, 2500*ms, func(d *disaster) {
		run = d
		d.at(4*time.Second, func() { d.orders[0].action, d.orders[0].wait = workload.Accept, 0 })
	})
	if told := run.received[o]; o.answer.State != client.Refunded || len(told) == 0 || told[len(told)-1] != client.Refunded {
		t.Errorf("the sender is told %s, and the receiver %v", o.answer.State, told)
	}
}

func restoreLocalOffer(t *testing.T, action workload.Action, wait time.Duration, more func(*disaster)) (o *order) {
	rehearse(t, func(d *disaster) {
		o = d.send(time.Second, client.Universal, action, time.Minute)
		o.Receiver, o.wait = "A:2", wait
		d.lose("A", 3*time.Second, 4*time.Second, time.Second)
		more(d)
	})
	return o
}
