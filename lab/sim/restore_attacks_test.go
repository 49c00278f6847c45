package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/client"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// speak sends a command to a lone replica in a member's name, and gives it time to be carried out.
func (d *disaster) speak(member, ledger string, command wire.Value) {
	p := d.named[member].process
	p.send(node.Envelope{To: ledger + "/0", Message: &protocol.Request{Body: command}})
	p.roundBy(d.now)
	d.runUntil(d.now.Add(200 * ms))
}

func (d *disaster) available(ledger, account string) protocol.Amount {
	return d.do(ledger, &protocol.GetBalance{Account: account}).Body.(*protocol.Balance).Available
}

func (d *disaster) issue(ledger, account string, amount protocol.Amount) {
	d.do(ledger, &protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, fmt.Sprint(d.now)), Payee: account, Amount: amount})
}

func (d *disaster) fundSuspense(ledger string, amount protocol.Amount) {
	d.do(ledger, &protocol.Open{Account: protocol.Suspense, Owner: d.named[operator].Identity()})
	d.issue(ledger, protocol.Suspense, amount)
}

// attack plays a disaster to the end of its script, where the audit would take a cheat's gain or a break for a fault.
func attack(t *testing.T, script func(d *disaster)) {
	t.Helper()
	rehearse(t, func(d *disaster) {
		script(d)
		d.unaudited = true
	})
}

// c0 has been paid on A, and puts back its hop on B with less money, or to another payee.
func TestAConnectorIsNotCheatedByAHopThatIsPutBackAltered(t *testing.T) {
	alterations := map[string]func(*protocol.Reinstate){
		"for less":   func(m *protocol.Reinstate) { m.Amount, m.Short = 1, 0 },
		"to another": func(m *protocol.Reinstate) { m.Payee = "2" },
	}
	for _, mode := range bothModes {
		for how, alter := range alterations {
			t.Run(fmt.Sprint(mode, " ", how), func(t *testing.T) {
				attack(t, func(d *disaster) {
					d.listener = func(from *machine, e node.Envelope) {
						if r, ok := e.Message.(*protocol.Request); ok && from.Name == "c0" {
							if m, ok := r.Body.(*protocol.Reinstate); ok {
								alter(m)
							}
						}
					}
					d.send(time.Second, mode, workload.Accept, 20*time.Second)
					d.lose("B", 0, 4*time.Second, time.Second)
					d.runUntil(d.end)
					b := d.awaitBooks()
					d.settleBreaks(b)
					if gained := d.available("B", "c1") - 100_000; gained < 103 {
						t.Errorf("c1 paid out for 103 and has %d of that, after the breaks %+v", gained, b.breaks["B"])
					}
				})
			})
		}
	}
}

// The backup of C holds c1's payout of 100. c0 puts back the hop before it for 1, and c1 must not pay 100 for that.
func TestAFrozenPayoutIsNotReleasedForLessThanWasAgreed(t *testing.T) {
	attack(t, func(d *disaster) {
		d.listener = func(from *machine, e node.Envelope) {
			if r, ok := e.Message.(*protocol.Request); ok && from.Name == "c0" {
				if m, ok := r.Body.(*protocol.Reinstate); ok {
					m.Amount, m.Short = 1, 0
				}
			}
		}
		d.send(time.Second, client.Universal, workload.Accept, 20*time.Second)
		d.lose("B", 0, 4*time.Second, time.Second)
		d.lose("C", 1500*ms, 4*time.Second, time.Second)
		d.runUntil(d.end)
		b := d.awaitBooks()
		d.settleBreaks(b)
		if in, out := d.available("B", "c1")-100_000, 100_000-d.available("C", "c1"); in < out {
			t.Errorf("c1 got %d and paid %d, after the breaks %+v", in, out, b.breaks)
		}
	})
}

// The operator reads a break of 1, and settles it by its ID. Its connector has meanwhile listed it again, for a fortune.
func TestABreakIsSettledForNoMoreThanTheOperatorSaw(t *testing.T) {
	attack(t, func(d *disaster) {
		d.lose("B", 0, time.Second, time.Second)
		d.runUntil(d.end)
		d.awaitBooks()
		d.fundSuspense("B", 50_000)
		lie := protocol.Break{Kind: protocol.Unpaid, Payment: protocol.PaymentID{1}, Escrow: protocol.EscrowID{1}, Payer: "c0", Payee: "c1", Amount: 1, Other: "C"}
		d.speak("c1", "B", new(lie))
		seen := d.awaitBooks().breaks["B"][0]
		back, more := lie, lie
		back.Closed, more.Amount = true, 50_000
		d.speak("c1", "B", &back)
		d.speak("c1", "B", &more)
		d.do("B", &protocol.Settle{Break: seen.ID()})
		if paid := 50_000 - d.available("B", protocol.Suspense); paid > seen.Amount {
			t.Errorf("the operator settled a break of %d, and paid %d", seen.Amount, paid)
		}
	})
}

// The sender had its money from a deposit that is lost too. Until that is made again, its paid order must have no other answer.
func TestAPaymentThatWaitsForALostDepositIsNotCalledFailed(t *testing.T) {
	for _, mode := range bothModes {
		t.Run(string(mode), func(t *testing.T) {
			attack(t, func(d *disaster) {
				d.do("A", &protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, "c0"), Payee: "c0", Amount: 1})
				d.speak("A/wallet", "A", &protocol.Transfer{Slot: protocol.SlotOf("1", "all"), Payee: "2", Amount: customerBalance})
				d.lose("A", 0, 4*time.Second, time.Second)
				o := d.send(time.Second, mode, workload.Accept, time.Minute)
				d.runUntil(d.now.Add(100 * ms))
				d.issue("A", "1", 200)
				d.runUntil(d.now.Add(8 * time.Second))
				if len(d.confirmed[o]) != 1 {
					t.Fatalf("the order was not paid: %+v", o.answer)
				}
				var read *client.Error
				d.walletFor(o.Sender).call(func(_ *process, core *wallet.Wallet) {
					core.Payment(o.Sender, o.Key, false, func(_ client.Payment, refusal *client.Error) { read = refusal })
				})
				d.runUntil(d.now.Add(time.Second))
				if read != nil && read.Code == string(protocol.NotFound) {
					t.Errorf("its receiver has been paid, and a read says %v", read)
				}
				d.order(o)
				d.runUntil(d.now.Add(10 * time.Second))
				if o.answer.State != client.Paid {
					t.Errorf("its receiver has been paid, and a repeat is told %s: %v", o.answer.State, o.answer.Failure)
				}
				d.issue("A", "1", 200)
				d.awaitBooks()
				if left := d.available("A", "1"); left != 95 || o.answer.State != client.Paid || len(d.confirmed[o]) != 1 {
					t.Errorf("after the deposit the sender has %d, and was last told %s", left, o.answer.State)
				}
			})
		})
	}
}

// As before, but a cheaper route has opened, which the sender can afford.
func TestAKeyWhosePaymentIsBlockedDoesNotPayAgain(t *testing.T) {
	attack(t, func(d *disaster) {
		d.speak("A/wallet", "A", &protocol.Transfer{Slot: protocol.SlotOf("1", "all"), Payee: "2", Amount: customerBalance - 110})
		d.named["c0"].kill(kept)
		d.runUntil(d.now.Add(5 * time.Second))
		d.lose("A", 0, 8*time.Second, time.Second)
		o := d.send(time.Second, client.Atomic, workload.Accept, time.Minute)
		d.at(8500*ms, d.named["c0"].start)
		d.runUntil(d.now.Add(100 * ms))
		d.issue("A", "1", 200)
		d.runUntil(d.now.Add(25 * time.Second))
		d.order(o)
		d.runUntil(d.now.Add(10 * time.Second))
		if got := d.available("C", "1") - customerBalance; got != 100 {
			t.Errorf("one key has paid its receiver %d, as %d payments", got, len(d.confirmed[o]))
		}
	})
}

// The disk that is put back holds a universal escrow, which had executed. It expires before any witness is heard.
func TestAnEscrowThatExpiredOnAnOldDiskIsPutBackByTheRestore(t *testing.T) {
	for _, lost := range []string{"A", "B", "C"} {
		t.Run(lost, func(t *testing.T) {
			attack(t, func(d *disaster) {
				replica := d.named[lost+"/0"]
				members := append(d.all("connector"), d.all("wallet")...)
				o := d.send(time.Second, client.Universal, workload.Accept, 5*time.Second)
				d.runUntil(d.now.Add(1500 * ms))
				disk := replica.disk.(*ledgerDisk)
				backup := disk.CrashClone(vfs.CrashCloneCfg{})
				d.runUntil(d.now.Add(4 * time.Second))
				replica.kill(empty)
				d.runUntil(d.now.Add(time.Minute))
				for _, m := range members {
					m.pause()
				}
				disk.Disk = backup
				replica.start()
				d.runUntil(d.now.Add(2 * time.Second))
				for _, m := range members {
					m.resume()
				}
				d.runUntil(d.now.Add(10 * time.Second))
				replica.kill(kept)
				if _, err := ledger.Restore(replica.config, disk.Disk, ledger.RestoreOptions{Now: replica.clock(), Seed: [32]byte{1}}); err != nil {
					t.Fatal(err)
				}
				replica.term = 0
				replica.start()
				b := d.awaitBooks()
				var id protocol.PaymentID
				_ = id.UnmarshalText([]byte(d.confirmed[o][0].ID))
				d.order(o)
				d.runUntil(d.now.Add(5 * time.Second))
				if n := len(b.executed[id]); n != 3 || o.answer.State != client.Paid {
					t.Errorf("it is paid on %d of 3 hops, a repeat is told %s, and the breaks are %+v", n, o.answer.State, b.breaks)
				}
			})
		})
	}
}

// One backup is restored twice, or ledgers are restored one after another, at each moment of reconciling.
func TestRestoresThatFollowEachOther(t *testing.T) {
	slow.Heavy(t)
	for _, mode := range bothModes {
		for _, pair := range []string{"AA", "BB", "CC", "AB", "BA", "BC", "CB", "AC", "CA"} {
			for _, gap := range []time.Duration{300 * ms, 700 * ms, 1200 * ms, 5 * time.Second, 100 * time.Second} {
				for _, backUp := range []time.Duration{0, 1500 * ms} {
					t.Run(fmt.Sprint(mode, " ", pair, " ", gap, " ", backUp), func(t *testing.T) {
						var run *disaster
						counts := rehearse(t, func(d *disaster) {
							o := d.send(time.Second, mode, workload.Accept, 20*time.Second)
							d.lose(pair[:1], backUp, 4*time.Second, time.Second)
							d.lose(pair[1:], backUp, 5*time.Second+gap, time.Second)
							d.at(5*time.Second, func() { d.order(o) })
							d.at(6*time.Second+gap, func() { d.order(o) })
							run = d
						})
						paidOnce(t, counts, run.confirmed[run.orders[0]])
					})
				}
			}
		}
	}
}
