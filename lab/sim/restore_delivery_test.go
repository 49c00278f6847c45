package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// alterPayouts has a connector send something else in place of each Reinstate.
func (d *disaster) alterPayouts(cheat string, alter func(*protocol.Request, *protocol.Reinstate)) {
	d.listener = func(from *machine, e node.Envelope) {
		if r, ok := e.Message.(*protocol.Request); ok && from.Name == cheat {
			if m, ok := r.Body.(*protocol.Reinstate); ok {
				alter(r, m)
			}
		}
	}
}

func withholdPayout(r *protocol.Request, m *protocol.Reinstate) {
	r.Body = &protocol.GetBalance{Account: m.Payer}
}

// wantUndelivered expects C to list the one payment, and its receiver to have that once the break is settled.
func wantUndelivered(t *testing.T, d *disaster) {
	t.Helper()
	listed := d.awaitBooks().breaks["C"]
	if len(listed) != 1 || listed[0].Kind != protocol.Undelivered || listed[0].Payer != "c1" || listed[0].Payee != "1" || listed[0].Amount != 100 {
		t.Fatalf("the receiver has lost its 100, and the breaks are %+v", listed)
	}
	before := d.available("C", "1")
	d.fundSuspense("C", 100)
	d.do("C", &protocol.Settle{Break: listed[0].ID()})
	if got := d.available("C", "1") - before; got != 100 {
		t.Errorf("settling the break has paid the receiver %d", got)
	}
}

func TestTheSendersWalletListsAPaymentThatHasNotArrived(t *testing.T) {
	slow.Medium(t)
	for _, c := range []struct {
		name, cheat, lost string
		alter             func(*protocol.Request, *protocol.Reinstate)
	}{
		{"withheld", "c1", "C", withholdPayout},
		{"withheld, and the sender's ledger lost", "c1", "AC", withholdPayout},
		{"withheld by the first connector", "c0", "BC", withholdPayout},
		{"for less", "c1", "C", func(_ *protocol.Request, m *protocol.Reinstate) { m.Amount = 1 }},
		{"to another", "c1", "C", func(_ *protocol.Request, m *protocol.Reinstate) { m.Payee = "2" }},
	} {
		for _, mode := range bothModes {
			t.Run(fmt.Sprint(c.name, " ", mode), func(t *testing.T) {
				attack(t, func(d *disaster) {
					d.alterPayouts(c.cheat, c.alter)
					d.send(time.Second, mode, workload.Accept, 2*time.Second)
					for _, id := range c.lost {
						d.lose(string(id), 0, 4*time.Second, time.Second)
					}
					d.runUntil(d.end)
					wantUndelivered(t, d)
				})
			})
		}
	}
}

// The sender is charged only when its lost deposit is made again, long after C's connectors have finished. Its wallet restarts meanwhile.
func TestAPaymentThatIsChargedLateIsCheckedToo(t *testing.T) {
	attack(t, func(d *disaster) {
		d.alterPayouts("c1", withholdPayout)
		d.speak("A/wallet", "A", &protocol.Transfer{Slot: protocol.SlotOf("1", "all"), Payee: "2", Amount: customerBalance})
		d.lose("A", 0, 4*time.Second, time.Second)
		d.lose("C", 0, 4*time.Second, time.Second)
		d.send(time.Second, client.Atomic, workload.Accept, 2*time.Second)
		d.runUntil(d.now.Add(100 * ms))
		d.issue("A", "1", 200)
		d.runUntil(d.now.Add(20 * time.Second))
		d.named["A/wallet"].kill(empty)
		d.issue("A", "1", 200)
		d.named["A/wallet"].start()
		wantUndelivered(t, d)
	})
}

// The wallet is away while C is restored, and again from a much later backup. C opens without it.
func TestAWalletThatMissesARestoreChecksItAfterTheNext(t *testing.T) {
	attack(t, func(d *disaster) {
		d.alterPayouts("c1", withholdPayout)
		d.send(time.Second, client.Atomic, workload.Accept, 2*time.Second)
		d.at(3*time.Second, func() { d.named["A/wallet"].kill(synced) })
		d.lose("C", 0, 4*time.Second, time.Second)
		d.runUntil(d.now.Add(90 * time.Second))
		if b := d.do("C", &protocol.GetBreaks{}).Body.(*protocol.Breaks); !b.Open || len(b.Unfinished) > 0 || fmt.Sprint(b.Unchecked) != "[A/wallet]" {
			t.Fatalf("the operator is told %+v", b)
		}
		d.issue("C", "2", 1)
		d.lose("C", 100*ms, time.Second, time.Second)
		d.runUntil(d.now.Add(5 * time.Second))
		d.named["A/wallet"].start()
		wantUndelivered(t, d)
	})
}

// c1 has its own Reinstate take the break's place, and then sees to it that this can never go through.
func TestAConnectorCannotEndTheBreakOfAPayoutThatItWithholds(t *testing.T) {
	attack(t, func(d *disaster) {
		var payout protocol.Reinstate
		d.alterPayouts("c1", func(r *protocol.Request, m *protocol.Reinstate) {
			if m.By == "" {
				payout = *m
				withholdPayout(r, m)
			}
		})
		d.send(time.Second, client.Universal, workload.Accept, 20*time.Second)
		d.lose("C", 0, 4*time.Second, time.Second)
		d.runUntil(d.now.Add(9 * time.Second))
		d.named["C/wallet"].pause()
		trifle := payout.Prepare
		trifle.Amount, trifle.Note, payout.By = 1, nil, "c1" // With no trail, its refund is final.
		d.speak("c1", "C", &trifle)
		d.runUntil(d.now.Add(time.Second))
		d.speak("c1", "C", &payout)
		d.runUntil(d.now.Add(time.Second))
		if listed := d.readBooks().breaks["C"]; len(listed) != 1 || listed[0].Kind != protocol.Blocked {
			t.Fatalf("the cheat has not begun: the breaks are %+v", listed)
		}
		d.runUntil(d.now.Add(20 * time.Second))
		d.named["C/wallet"].resume()
		wantUndelivered(t, d)
	})
}
