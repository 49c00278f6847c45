package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// Only the receiver's wallet can show the payment. While that is down too, no old key pays.
func TestAKeyPaysOnceThoughTheOperatorWaivesUnknownKeys(t *testing.T) {
	for _, mode := range bothModes {
		for _, walletDown := range []bool{false, true} {
			attack(t, func(d *disaster) {
				o, receivers := d.send(time.Second, mode, workload.Accept, 5*time.Minute), d.named["B/wallet"]
				o.Receiver = "B:1"
				d.lose("A", 0, 4*time.Second, time.Second)
				d.keepAway(d.named["c0"], 4*time.Second, 7*time.Second)
				repeat := func() client.State {
					o.answer = nil
					d.order(o)
					if d.runUntil(d.now.Add(time.Minute)); o.answer == nil {
						return ""
					}
					return o.answer.State
				}
				if walletDown {
					d.at(4*time.Second, func() { receivers.kill(kept) })
					if d.runUntil(d.now.Add(time.Minute)); repeat().Final() {
						t.Errorf("in %s mode, with nobody to show the payment, its repeat is %s", mode, o.answer.State)
					}
					startEmpty(receivers)
				}
				d.runUntil(d.now.Add(time.Minute))
				told := repeat()
				if got, paid := d.available("B", "1")-customerBalance, customerBalance-d.available("A", "1"); told != client.Paid || got != 100 || paid != 102 {
					t.Errorf("in %s mode an order of 100 is told %q, has paid its receiver %d, and has cost %d", mode, told, got, paid)
				}
				fresh := d.send(time.Second, mode, workload.Accept, time.Minute)
				fresh.Receiver = "A:2"
				if d.runUntil(d.now.Add(time.Minute)); fresh.answer == nil || fresh.answer.State != client.Paid {
					t.Errorf("in %s mode a new order is told %+v", mode, fresh.answer)
				}
			})
		}
	}
}

// The connector's note names the lost slot, though nothing names the order.
func TestAKeyWithNoStubStaysUnavailableThoughTheOperatorOpensItsLedger(t *testing.T) {
	for _, mode := range bothModes {
		attack(t, func(d *disaster) {
			d.leaveOutStubs(true)
			o := d.send(time.Second, mode, workload.Accept, 5*time.Minute)
			d.lose("A", 0, 6*time.Second, time.Second)
			d.waiveKeys("A", 10*time.Second)
			d.runUntil(d.now.Add(time.Minute))
			o.answer = nil
			d.order(o)
			fresh := d.send(time.Second, mode, workload.Accept, time.Minute)
			fresh.Receiver = "C:2"
			d.runUntil(d.now.Add(time.Minute))
			if got := d.available("C", "1") - customerBalance; got != 100 || o.answer != nil && o.answer.State.Final() {
				t.Errorf("in %s mode an order of 100 has paid its receiver %d, and is told %+v", mode, got, o.answer)
			}
			if fresh.answer == nil || fresh.answer.State != client.Paid {
				t.Errorf("in %s mode a new order is told %+v", mode, fresh.answer)
			}
		})
	}
}

// It has a quote, and the longest names, key and memo.
func TestALongOrderIsPutBackFromItsLastHop(t *testing.T) {
	for _, mode := range bothModes {
		attack(t, func(d *disaster) {
			long := strings.Repeat("n", protocol.MaxName)
			for _, ledger := range []string{"A", "C"} {
				d.do(ledger, &protocol.Open{Account: long, Owner: d.named[ledger+"/wallet"].Identity()})
			}
			d.do("A", &protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, "funds"), Payee: long, Amount: 1000})
			o := d.send(2*time.Second, mode, workload.Accept, 5*time.Minute)
			o.Sender, o.Receiver, o.Key, o.Memo = "A:"+long, "C:"+long, strings.Repeat("k", 128), strings.Repeat("m", protocol.MaxMemo)
			d.byKey[o.Key], d.byKey[o.Memo] = o, o
			d.at(1900*ms, func() {
				d.walletFor(o.Sender).call(func(_ *process, core *wallet.Wallet) {
					q, refusal := core.Quote(o.Order)
					if refusal != nil {
						t.Errorf("set-up: %v", refusal)
					}
					o.Quote, o.Amount, o.MaxCost = q.ID, 0, 0
				})
			})
			d.lose("A", time.Second, 7*time.Second, time.Second)
			d.lose("B", time.Second, 7*time.Second, time.Second)
			if d.runUntil(d.now.Add(6 * time.Second)); o.answer == nil || o.answer.State != client.Paid {
				t.Fatalf("set-up: the sender was told %+v, %v", o.answer, o.refusal)
			}
			first := o.answer.ID
			d.runUntil(d.now.Add(time.Minute))
			o.answer = nil
			d.order(o)
			d.runUntil(d.now.Add(time.Minute))
			if got := d.available("C", long); got != 100 || o.answer == nil || o.answer.ID != first || d.available("A", long) > 900 {
				t.Errorf("in %s mode its receiver has %d and its sender %d, and a repeat is told %+v", mode, got, d.available("A", long), o.answer)
			}
		})
	}
}

// Only the receiver's backup has a hop of the payment. Its operator may have had the suspense account pay that before A's asks.
func TestAKeyWhoseLastHopIsInDoubtPaysOnceAfterAWaiverOfUnknownKeys(t *testing.T) {
	for _, settled := range []bool{false, true} {
		attack(t, func(d *disaster) {
			o, other := d.send(time.Second, client.Universal, workload.Accept, 5*time.Minute), d.send(time.Second, client.Universal, workload.Never, 5*time.Minute)
			o.Receiver, other.Sender, other.Receiver = "B:1", "B:2", "A:2" // The other leaves a hop in doubt that pays a connector.
			d.lose("A", 0, 4*time.Second, time.Second)
			d.lose("B", 1500*ms, 4*time.Second, time.Second)
			d.at(4*time.Second, func() { d.named["c0"].kill(kept) })
			d.runUntil(d.now.Add(8 * time.Second))
			waive := func(ledger string, names ...string) {
				for _, name := range names {
					d.do(ledger, &protocol.Waive{Era: d.do(ledger, &protocol.GetBreaks{}).Body.(*protocol.Breaks).Era, Connector: name})
				}
				d.runUntil(d.now.Add(10 * time.Second))
			}
			waive("B", "c0", restore.UnknownKeys)
			doubts := slices.DeleteFunc(d.doubts("B"), func(x protocol.Break) bool { return x.Payee != "1" })
			if len(doubts) != 1 || o.answer == nil || o.answer.State != client.Paid {
				t.Fatalf("set-up: the sender was told %+v, and the doubts are %+v", o.answer, doubts)
			}
			settle := func() {
				d.fundFor("B", doubts[0])
				d.do("B", &protocol.Settle{Break: doubts[0].ID()})
			}
			if settled {
				settle()
			}
			waive("A", "c0", restore.UnknownKeys)
			if b := d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks); !b.Open || len(b.Stubs) > 0 {
				t.Errorf("settled %v: A is open: %v, and waits for %v", settled, b.Open, b.Stubs)
			}
			told, refusal := d.read(o)
			if told != client.Paid && refusal != protocol.Unavailable {
				t.Errorf("settled %v: a key that has paid is told %q (%s)", settled, told, refusal)
			}
		})
	}
}

// The connector never returns, so nothing that A's wallet counts as unfinished changes when its first hop comes back.
func TestASenderThatIsChargedAfterAWaiverHasItsPaymentListedAsUndelivered(t *testing.T) {
	for wait := time.Duration(0); wait < time.Second; wait += 250 * ms {
		attack(t, func(d *disaster) {
			d.keepsFiles = true
			d.send(time.Second, client.Universal, workload.Accept, 5*time.Minute).Receiver = "B:1"
			d.lose("A", 0, 4*time.Second, time.Second)
			d.lose("B", 1500*ms, 4*time.Second, time.Second)
			d.at(4*time.Second, func() { d.named["c0"].kill(kept) })
			d.runUntil(d.now.Add(8 * time.Second))
			breaks := func(ledger string) *protocol.Breaks {
				return d.do(ledger, &protocol.GetBreaks{}).Body.(*protocol.Breaks)
			}
			for _, name := range []string{"c0", restore.UnknownKeys} {
				for _, ledger := range []string{"B", "A"} {
					d.do(ledger, &protocol.Waive{Era: breaks(ledger).Era, Connector: name})
				}
				d.runUntil(d.now.Add(10*time.Second + wait))
			}
			found := breaks("B").Breaks
			if charged := customerBalance - d.available("A", "1"); charged == 0 || !slices.ContainsFunc(found, func(x protocol.Break) bool { return x.Kind == protocol.Undelivered }) {
				t.Errorf("the sender is charged %d, and B lists %+v", charged, found)
			}
		})
	}
}
