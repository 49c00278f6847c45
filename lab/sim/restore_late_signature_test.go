package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// A universal payment expires in the lost window. While A is shut its receiver signs, and c0 brings that to the origin.
func TestALateSignatureChargesNobodyButOnTheOperatorsWord(t *testing.T) {
	slow.Medium(t)
	cases := map[string]struct {
		backUp      time.Duration
		lost        string
		unforwarded bool // So no other ledger has a refund to show.
		putBack     bool // c1 pays the receiver on its restored ledger, with the same signature.
	}{
		"the slot is empty":              {lost: "A"},
		"the backup holds the escrow":    {lost: "A", backUp: 2 * time.Second},
		"c0 never forwarded it":          {lost: "A", unforwarded: true},
		"every ledger has lost it":       {lost: "ABC"},
		"the last hop is put back first": {lost: "ABC", putBack: true},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			attack(t, func(d *disaster) {
				var replay protocol.Replay
				var last protocol.Prepare
				d.listener = func(from *machine, e node.Envelope) {
					r, _ := e.Message.(*protocol.Request)
					if r == nil {
						return
					}
					switch p, ok := r.Body.(*protocol.Prepare); {
					case ok && from.Name == "A/wallet" && replay.Stub == nil:
						replay.Terms, replay.Stub = p.Terms, p.Route.Stub
					case ok && from.Name == "c0" && c.unforwarded:
						r.Body = &protocol.GetBalance{Account: "c0"}
					case ok && from.Name == "c1":
						last = *p
					}
				}
				o := d.send(time.Second, client.Universal, workload.Never, 2*time.Second)
				for _, id := range c.lost {
					d.lose(string(id), c.backUp, 40*time.Second, time.Second)
				}
				d.at(40*time.Second, d.named["dear"].pause)
				d.runUntil(d.now.Add(43 * time.Second))
				if o.answer.State != client.Refunded {
					t.Fatalf("the order is %s", o.answer.State)
				}
				replay.Proof = &protocol.Execution{Acceptance: protocol.Proof{Signature: keyOf("key of C/wallet").Sign(replay.Terms.ID().Acceptance())}}
				if c.putBack {
					if d.speak("c1", "C", &protocol.Reinstate{Prepare: last, Proof: replay.Proof}); d.available("C", "1") == customerBalance {
						t.Fatal("the last hop was not put back")
					}
				}
				p := d.named["c0"].process
				p.send(node.Envelope{To: "A/wallet", Message: &replay})
				p.roundBy(d.now)
				d.runUntil(d.now.Add(3 * time.Second))
				listed := d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks)
				if c.unforwarded { // It has ended as stalled, which the wallet remembers. So not even the operator is asked.
					if charged := customerBalance - d.available("A", "1"); charged != 0 || len(listed.Breaks) != 0 {
						t.Errorf("the sender lacks %d, and the operator is told %+v", charged, listed)
					}
					return
				}
				if charged := customerBalance - d.available("A", "1"); listed.Open || d.available("A", "c0") != 100_000 || len(listed.Breaks) != 1 || listed.Breaks[0].Cause != protocol.Expired {
					t.Fatalf("the sender lacks %d, c0 has %d, and the operator is told %+v", charged, d.available("A", "c0"), listed)
				}
				d.fundSuspense("A", 1)
				d.do("A", &protocol.Settle{Break: listed.Breaks[0].ID()})
				if charged := customerBalance - d.available("A", "1"); charged != 105 || d.available("A", "c0") != 100_105 {
					t.Errorf("on the operator's word the sender is charged %d", charged)
				}
			})
		})
	}
}

// The receiver's ledger is away while the sender's is restored. The key is held until that ledger has shown the payment.
func TestAPaymentIsPutBackWhenASilentLedgerConfirmsIt(t *testing.T) {
	var run *disaster
	counts := rehearse(t, func(d *disaster) {
		o := d.send(time.Second, client.Universal, workload.Accept, time.Minute)
		d.lose("A", 0, 4*time.Second, time.Second)
		d.at(4*time.Second, d.named["C/0"].pause)
		d.at(4500*ms, func() { startEmpty(d.named["A/wallet"]); startEmpty(d.named["C/wallet"]) }) // Either's signature would confirm it.
		d.at(6*time.Second, func() { d.order(o) })
		d.runUntil(d.now.Add(15 * time.Second))
		listed := d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks)
		if d.available("A", "1") != customerBalance || len(listed.Breaks) != 1 || listed.Breaks[0].Cause != protocol.Expired {
			t.Errorf("the sender has %d, and the operator is told %+v", d.available("A", "1"), listed)
		}
		d.at(0, d.named["C/0"].resume)
		run = d
	})
	paidOnce(t, counts, run.confirmed[run.orders[0]])
}

// c0 hands the payment back, and A loses that. c0 then locks the next hop, so as to have the first held again and claim it.
func TestAPaymentThatWasHandedBackIsNotHeldAgainOnOneHop(t *testing.T) {
	attack(t, func(d *disaster) {
		var onward *protocol.Prepare
		d.listener = func(from *machine, e node.Envelope) {
			if r, ok := e.Message.(*protocol.Request); ok && from.Name == "c0" && onward == nil {
				if onward, ok = r.Body.(*protocol.Prepare); ok {
					r.Body = &protocol.GetBalance{Account: "c0"}
				}
			}
		}
		d.send(time.Second, client.Universal, workload.Never, time.Minute)
		d.lose("A", 0, 1500*ms, 2*time.Second)
		d.runUntil(d.now.Add(1200 * ms))
		d.named["dear"].pause()
		d.named["c1"].pause()
		d.speak("c0", "A", &protocol.HandBack{Escrow: protocol.EscrowID(onward.Key)})
		d.runUntil(d.now.Add(time.Second))
		d.speak("c0", "B", onward)
		d.runUntil(d.now.Add(5 * time.Second))
		listed := d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks)
		if held := customerBalance - d.available("A", "1"); held != 0 || len(listed.Breaks) != 1 {
			t.Errorf("%d of the sender's is held again, and the operator is told %+v", held, listed)
		}
	})
}
