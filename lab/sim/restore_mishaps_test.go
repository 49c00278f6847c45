package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// A replica, the sender's wallet or a connector is killed at each moment of reconciling.
func TestReconcilingOutlivesACrashAtAnyMoment(t *testing.T) {
	slow.Heavy(t)
	for _, mode := range bothModes {
		for _, victim := range []string{"A/0", "B/0", "A/wallet", "c0", "c1"} {
			for at := time.Duration(0); at < 900*ms; at += 130 * ms {
				t.Run(fmt.Sprint(mode, " ", victim, " ", at), func(t *testing.T) {
					var run *disaster
					counts := rehearse(t, func(d *disaster) {
						o := d.send(time.Second, mode, workload.Accept, 20*time.Second)
						d.lose("A", 0, 4*time.Second, time.Second)
						d.lose("B", 1500*ms, 4*time.Second, time.Second)
						d.at(5*time.Second, func() { d.order(o) })
						d.at(5010*ms+at, func() { d.named[victim].kill(synced) })
						d.at(5100*ms+at, d.named[victim].start)
						run = d
					})
					paidOnce(t, counts, run.confirmed[run.orders[0]])
				})
			}
		}
	}
}

// loseKeys starts a member again with an empty disk and one new key, as after "relay keygen --replace".
func (d *disaster) loseKeys(m *machine) {
	m.kill(empty)
	inherited := m.config.RowKeys()
	d.rekey(m, true)
	m.reload(func(next *config.Node) { next.Keys, next.Inherited = next.Keys[len(next.Keys)-1:], inherited })
	m.start()
}

// A member changes its key between the payment and the restore.
func TestAPaymentIsPutBackAfterAChangeOfKeys(t *testing.T) {
	slow.Test(t)
	for _, stolen := range []bool{false, true} {
		for _, member := range []string{"A/wallet", "c0", "c1", "C/wallet"} {
			for _, lost := range []string{"A", "AB", "BC"} {
				if stolen && member == "A/wallet" && lost != "BC" {
					continue // That takes the operator's word.
				}
				t.Run(fmt.Sprint(member, " stolen=", stolen, " ", lost), func(t *testing.T) {
					var run *disaster
					counts := rehearse(t, func(d *disaster) {
						d.send(time.Second, client.Atomic, workload.Accept, time.Minute)
						d.at(3*time.Second, func() { d.rekey(d.named[member], stolen) })
						for _, id := range lost {
							d.lose(string(id), 0, 6*time.Second, time.Second)
						}
						run = d
					})
					paidOnce(t, counts, run.confirmed[run.orders[0]])
				})
			}
		}
	}
}

// Its stubs may be a thief's, so nobody is charged until the operator says so. Meanwhile a repeat must not pay again.
func TestAWalletWhoseKeysAreLostWithItsLedgerPaysNoKeyTwice(t *testing.T) {
	fates := map[string]func(*disaster, *machine){"lost": (*disaster).loseKeys, "stolen": func(d *disaster, m *machine) { d.rekey(m, true) }}
	for _, mode := range bothModes {
		for fate, strike := range fates {
			t.Run(fmt.Sprint(mode, " ", fate), func(t *testing.T) {
				attack(t, func(d *disaster) {
					o := d.send(time.Second, mode, workload.Accept, time.Minute)
					d.at(4*time.Second, func() { strike(d, d.named["A/wallet"]) })
					d.lose("A", 0, 4*time.Second, time.Second)
					d.at(6*time.Second, func() { d.order(o) })
					d.runUntil(d.now.Add(15 * time.Second))
					b := d.readBooks()
					if charged := customerBalance - d.available("A", "1"); charged != 0 || len(b.breaks["A"]) != 1 || b.breaks["A"][0].Cause != protocol.Revoked {
						t.Fatalf("the sender is charged %d, with the breaks %+v", charged, b.breaks)
					}
					d.settleBreaks(b)
					charged, received := customerBalance-d.available("A", "1"), d.available("C", "1")-customerBalance
					if charged != 105 || received != 100 || len(d.confirmed[o]) != 1 || o.answer.State != client.Paid {
						t.Errorf("it cost %d and delivered %d, as %d payments, and is %s", charged, received, len(d.confirmed[o]), o.answer.State)
					}
				})
			})
		}
	}
}

func TestAConnectorThatHasLostItsKeysListsWhatItCannotPutBack(t *testing.T) {
	for _, lost := range []string{"B", "C"} {
		for _, mode := range bothModes {
			t.Run(fmt.Sprint(lost, " ", mode), func(t *testing.T) {
				attack(t, func(d *disaster) {
					d.send(time.Second, mode, workload.Accept, 20*time.Second)
					d.at(3*time.Second, func() { d.loseKeys(d.named[map[string]string{"B": "c0", "C": "c1"}[lost]]) })
					d.lose(lost, 0, 6*time.Second, time.Second)
					d.runUntil(d.end)
					b := d.awaitBooks()
					for _, hops := range b.executed {
						if len(hops) != 3 && len(b.breaks[lost]) == 0 {
							t.Errorf("it is paid on %d of 3 hops, and there is no break", len(hops))
						}
					}
				})
			})
		}
	}
}

// The hop on B waits minutes for c0's lost deposit, so C gets its own back long after it has finished. C then loses that again.
func TestAHopThatWasPutBackLateOutlivesASecondRestore(t *testing.T) {
	attack(t, func(d *disaster) {
		d.speak("c0", "B", &protocol.Transfer{Slot: protocol.SlotOf("c0", "all"), Payee: "2", Amount: 100_000})
		d.speak("dear", "B", &protocol.Transfer{Slot: protocol.SlotOf("dear", "all"), Payee: "2", Amount: 100_000})
		d.lose("B", 0, 14*time.Second, time.Second)
		d.lose("C", 0, 14*time.Second, time.Second)
		o := d.send(11*time.Second, client.Atomic, workload.Accept, 5*time.Second)
		d.runUntil(d.now.Add(100 * ms))
		d.issue("B", "c0", 1000)
		d.runUntil(d.now.Add(3 * time.Minute))
		d.issue("C", "2", 1)
		d.lose("C", 0, 5*time.Second, time.Second)
		d.runUntil(d.now.Add(100 * ms))
		d.issue("B", "c0", 1000)
		d.runUntil(d.now.Add(3 * time.Second))
		first := d.available("C", "1") - customerBalance
		d.runUntil(d.end)
		b := d.awaitBooks()
		if got := d.available("C", "1") - customerBalance; first != 100 || got != 100 {
			t.Errorf("the order is %s, its receiver had %d and now has %d, and the breaks are %+v", o.answer.State, first, got, b.breaks)
		}
	})
}

// c1 has been paid on B. It tells C that it has finished, and does not pay the receiver again.
func TestAPayoutThatItsConnectorWithholdsIsABreak(t *testing.T) {
	attack(t, func(d *disaster) {
		d.listener = func(from *machine, e node.Envelope) {
			if r, ok := e.Message.(*protocol.Request); ok && from.Name == "c1" {
				if _, ok := r.Body.(*protocol.Reinstate); ok {
					r.Body = &protocol.GetBalance{Account: "c1"}
				}
			}
		}
		d.send(time.Second, client.Atomic, workload.Accept, 20*time.Second)
		d.lose("C", 0, 4*time.Second, time.Second)
		d.runUntil(d.end)
		if b := d.awaitBooks(); d.available("C", "1") == customerBalance && len(b.breaks["C"]) == 0 {
			t.Error("the receiver has lost its 100, and there is no break")
		}
	})
}

// The payment is under way at the restore, and then expires. Long after, its receiver signs, and a connector brings that to the origin.
func TestARefundAfterARestoreIsNotUndoneByALateSignature(t *testing.T) {
	attack(t, func(d *disaster) {
		var replay protocol.Replay
		d.listener = func(_ *machine, e node.Envelope) {
			if m, ok := e.Message.(*protocol.Replay); ok {
				replay = *m
			}
		}
		o := d.send(time.Second, client.Universal, workload.Never, 10*time.Second)
		d.lose("A", 0, 4*time.Second, time.Second)
		d.runUntil(d.end)
		d.awaitBooks()
		told := o.answer.State
		d.runUntil(d.now.Add(time.Minute))
		replay.Proof = &protocol.Execution{Acceptance: protocol.Proof{Signature: keyOf("key of C/wallet").Sign(replay.Terms.ID().Acceptance())}}
		p := d.named["c0"].process
		p.send(node.Envelope{To: "A/wallet", Message: &replay})
		p.roundBy(d.now)
		d.runUntil(d.now.Add(time.Second))
		if charged := customerBalance - d.available("A", "1"); told != client.Refunded || charged != 0 {
			t.Errorf("the sender was told %s after the restore, and has since been charged %d", told, charged)
		}
	})
}

// As below, but the receiver declines, so the key must be free again.
func TestAKeyIsFreedWhenItsPaymentEndsUnpaid(t *testing.T) {
	for _, mode := range bothModes {
		attack(t, func(d *disaster) {
			d.speak("A/wallet", "A", &protocol.Transfer{Slot: protocol.SlotOf("1", "all"), Payee: "2", Amount: customerBalance})
			d.lose("A", 0, 4*time.Second, time.Second)
			o := d.send(time.Second, mode, workload.Decline, time.Minute)
			o.wait = 15 * time.Second
			d.runUntil(d.now.Add(100 * ms))
			d.issue("A", "1", 200)
			d.runUntil(d.end)
			if b := d.awaitBooks(); len(b.breaks["A"]) != 0 || len(b.executed) != 0 || o.answer.State == client.Paid {
				t.Errorf("%s: it is %s, with the breaks %+v", mode, o.answer.State, b.breaks)
			}
		})
	}
}

// Its first hop cannot be held again, since the deposit is lost too. The rest of its route stands, and its receiver then accepts.
func TestAPaymentUnderWayThatWaitsForALostDepositIsNotCalledRefused(t *testing.T) {
	for _, mode := range bothModes {
		t.Run(string(mode), func(t *testing.T) {
			attack(t, func(d *disaster) {
				d.speak("A/wallet", "A", &protocol.Transfer{Slot: protocol.SlotOf("1", "all"), Payee: "2", Amount: customerBalance})
				d.lose("A", 0, 4*time.Second, time.Second)
				o := d.send(time.Second, mode, workload.Accept, time.Minute)
				o.wait = 15 * time.Second
				d.runUntil(d.now.Add(100 * ms))
				d.issue("A", "1", 200)
				d.runUntil(d.now.Add(12 * time.Second))
				early := o.answer
				d.runUntil(d.now.Add(12 * time.Second))
				if received := d.available("C", "1") - customerBalance; early != nil && received > 0 {
					t.Errorf("the sender was told %s, and its receiver has since had %d", early.State, received)
				}
				d.issue("A", "1", 200)
				d.order(o)
				d.awaitBooks()
				if left := d.available("A", "1"); left != 95 || o.answer.State != client.Paid || len(d.confirmed[o]) != 1 {
					t.Errorf("after the deposit the sender has %d, and was last told %s", left, o.answer.State)
				}
			})
		})
	}
}

// c1's payout has no note, as if from before the upgrade, and c1 looks before c0 has paid it again.
func TestAnUntracedBreakEndsWhenItsHopIsPutBack(t *testing.T) {
	attack(t, func(d *disaster) {
		d.listener = func(from *machine, e node.Envelope) {
			if r, ok := e.Message.(*protocol.Request); ok && from.Name == "c1" {
				if p, ok := r.Body.(*protocol.Prepare); ok {
					p.Note = nil
				}
			}
		}
		d.send(time.Second, client.Universal, workload.Accept, 20*time.Second)
		d.lose("B", 0, 4*time.Second, time.Second)
		d.at(4500*ms, d.named["c0"].pause)
		d.at(8*time.Second, d.named["c0"].resume)
		d.runUntil(d.end)
		if b := d.awaitBooks(); d.available("B", "c1") != 100_103 || len(b.breaks["B"]) != 0 {
			t.Errorf("c1 has %d, and the ledger lists %+v", d.available("B", "c1"), b.breaks["B"])
		}
	})
}

// The guide's "relay ledger settle --all" settles only breaks that are Vouched.
func TestSettlingEveryBreakPaysNoneThatIsMadeUp(t *testing.T) {
	attack(t, func(d *disaster) {
		d.lose("B", 0, time.Second, time.Second)
		d.runUntil(d.end)
		d.awaitBooks()
		d.speak("c1", "B", &protocol.Break{Kind: protocol.Unpaid, Payment: protocol.PaymentID{1}, Escrow: protocol.EscrowID{1}, Payer: "c0", Payee: "c1", Amount: 5000, Other: "C"})
		listed := d.awaitBooks().breaks["B"]
		if len(listed) != 1 {
			t.Fatalf("the ledger lists %+v", listed)
		}
		d.fundSuspense("B", 5000)
		if restore.Vouched(&listed[0], "B/wallet") {
			d.do("B", &protocol.Settle{Break: listed[0].ID()})
		}
		if gained := d.available("B", "c1") - 100_000; gained != 0 {
			t.Errorf("no payment was ever made, and c1 has gained %d", gained)
		}
	})
}

// Both connectors lose their key files, and so can read no stub.
func TestAKeyWhoseLostPaymentHasNoStubDoesNotPayAgain(t *testing.T) {
	slow.Medium(t)
	for _, mode := range bothModes {
		for _, wayOut := range []string{"waive", "dismiss"} {
			t.Run(fmt.Sprint(mode, " ", wayOut), func(t *testing.T) {
				attack(t, func(d *disaster) {
					o := d.send(time.Second, mode, workload.Accept, time.Minute)
					d.at(3*time.Second, func() { d.loseKeys(d.named["c0"]); d.loseKeys(d.named["c1"]) })
					d.lose("A", 0, 6*time.Second, time.Second)
					d.at(12*time.Second, func() { d.order(o) })
					d.runUntil(d.end.Add(2 * time.Minute))
					if got := d.available("C", "1") - customerBalance; got != 100 {
						t.Errorf("one key has paid its receiver %d", got)
					}
					shut := d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks)
					if shut.Open || !slices.Equal(shut.Awaited, []string{restore.UnknownKeys}) || len(shut.Breaks) != 1 {
						t.Fatalf("the operator is told %+v", shut)
					}
					if wayOut == "waive" {
						d.do("A", &protocol.Waive{Era: shut.Era, Connector: restore.UnknownKeys})
					} else {
						d.do("A", &protocol.Settle{Break: shut.Breaks[0].ID(), Dismiss: true})
					}
					d.awaitBooks() // It fails unless the ledger opens.
				})
			})
		}
	}
}

// The payment expires in the lost window. Its receiver signs while the ledger is shut, and a connector brings that to the origin.
func TestARefundThatWasLostIsNotUndoneByALateSignature(t *testing.T) {
	attack(t, func(d *disaster) {
		var replay protocol.Replay
		d.listener = func(from *machine, e node.Envelope) {
			if r, ok := e.Message.(*protocol.Request); ok && from.Name == "A/wallet" && replay.Stub == nil {
				if p, ok := r.Body.(*protocol.Prepare); ok {
					replay.Terms, replay.Stub = p.Terms, p.Route.Stub
				}
			}
		}
		o := d.send(time.Second, client.Universal, workload.Never, 2*time.Second)
		d.lose("A", 0, 20*time.Second, time.Second)
		d.at(20*time.Second, d.named["c1"].pause)
		d.runUntil(d.now.Add(23 * time.Second))
		replay.Proof = &protocol.Execution{Acceptance: protocol.Proof{Signature: keyOf("key of C/wallet").Sign(replay.Terms.ID().Acceptance())}}
		told, p := o.answer.State, d.named["c0"].process
		p.send(node.Envelope{To: "A/wallet", Message: &replay})
		p.roundBy(d.now)
		d.runUntil(d.now.Add(time.Second))
		if charged := customerBalance - d.available("A", "1"); charged != 0 {
			t.Errorf("the sender was told %s, and has since been charged %d", told, charged)
		}
	})
}
