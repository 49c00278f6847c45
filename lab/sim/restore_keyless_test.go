package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// withoutStubs are the ways in which a payment that locks in the first two seconds comes to have no stub that its origin can read.
var withoutStubs = map[string]func(*disaster){
	"lost keys": func(d *disaster) {
		d.at(3*time.Second, func() { d.loseKeys(d.named["c0"]); d.loseKeys(d.named["c1"]) })
	},
	"a long order":       func(d *disaster) { d.leaveOutStubs(true) },
	"before the upgrade": func(d *disaster) { d.leaveOutStubs(false) },
	"a stub that its origin cannot open": func(d *disaster) {
		d.listener = func(_ *machine, e node.Envelope) {
			if m, ok := e.Message.(*protocol.Replay); ok {
				m.Stub = []byte("under another key")
			}
		}
	},
}

// leaveOutStubs takes them out of the letters that A's wallet writes to c0 and c1.
func (d *disaster) leaveOutStubs(trails bool) {
	rewrite := func(from *machine, terms protocol.Terms, route *protocol.Route, id protocol.EscrowID, payee string) {
		route.Letters = slices.Clone(route.Letters)
		for rest := *route; len(rest.Letters) > 1; rest = rest.Rest() {
			var leg protocol.Leg
			key := keyOf("key of " + payee)
			if _, ok := protocol.NewPostbox(key).OpenFrom(from.Firm, &protocol.Escrow{ID: id, Prepare: protocol.Prepare{Terms: terms, Route: rest}}, &leg); !ok {
				panic("the letter to " + payee + " does not open")
			}
			rest.Letters[0] = protocol.NewPostbox(keyOf("key of A/wallet")).Seal(key.Public(), terms.ID(), id, &leg)
			id, payee = terms.Onward(id, payee).On(leg.Out.Ledger), leg.Out.Payee
		}
		route.Stub = nil
	}
	d.listener = func(from *machine, e node.Envelope) {
		switch m := e.Message.(type) {
		case *protocol.Lock:
			rewrite(from, m.Terms, &m.Route, m.Incoming, m.In.Payee)
		case *protocol.Request:
			if p, ok := m.Body.(*protocol.Prepare); ok && from.Name == "A/wallet" {
				rewrite(from, p.Terms, &p.Route, p.On("A"), p.Payee)
			} else if ok && !trails {
				p.Note = nil
			}
		case *protocol.Reply:
			if page, ok := m.Body.(*protocol.Hops); ok && !trails { // Nor did a settled escrow keep its route.
				for i := range page.Hops {
					if page.Hops[i].State != protocol.Prepared {
						page.Hops[i].Route = protocol.Route{}
					}
				}
			}
		}
	}
}

func forEachLackOfStubs(t *testing.T, story func(*testing.T, *disaster, client.Mode)) {
	for _, mode := range bothModes {
		for how, arrange := range withoutStubs {
			t.Run(fmt.Sprint(mode, ", ", how), func(t *testing.T) {
				attack(t, func(d *disaster) {
					arrange(d)
					story(t, d, mode)
				})
			})
		}
	}
}

// staysShut repeats an order whose first hop A has lost. Its receiver must be paid once, and A must wait for its operator and then open.
func (d *disaster) staysShut(t *testing.T, o *order) {
	t.Helper()
	d.at(12*time.Second, func() { d.order(o) })
	d.runUntil(d.end.Add(30 * time.Second))
	if got := d.available("C", "1") - customerBalance; got != 100 {
		t.Errorf("one key has paid its receiver %d", got)
	}
	shut := d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks)
	if shut.Open || !slices.Equal(shut.Awaited, []string{restore.UnknownKeys}) {
		t.Fatalf("the operator is told %+v", shut)
	}
	d.do("A", &protocol.Waive{Era: shut.Era, Connector: restore.UnknownKeys})
	d.runUntil(d.now.Add(time.Second))
	if b := d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks); !b.Open {
		t.Errorf("after the waiver the operator is told %+v", b)
	}
}

// The later hops are held when the connectors report, and the receiver accepts after that.
func TestAKeyWhosePaymentIsInFlightWithNoStubDoesNotPayAgain(t *testing.T) {
	slow.Medium(t)
	forEachLackOfStubs(t, func(t *testing.T, d *disaster, mode client.Mode) {
		o := d.send(time.Second, mode, workload.Accept, 5*time.Minute)
		o.wait = 15 * time.Second
		d.lose("A", 0, 6*time.Second, time.Second)
		d.staysShut(t, o)
	})
}

// The receiver declines instead, and so the ledger needs no word from its operator. The connectors forget what they had listed.
func TestALedgerOpensWhenAPaymentWithNoStubEndsUnpaid(t *testing.T) {
	slow.Test(t)
	forEachLackOfStubs(t, func(t *testing.T, d *disaster, mode client.Mode) {
		d.send(time.Second, mode, workload.Decline, 30*time.Second).wait = 15 * time.Second
		d.lose("A", 0, 6*time.Second, time.Second)
		d.at(10*time.Second, func() {
			d.named["c0"].kill(empty)
			d.named["c0"].start()
		})
		d.runUntil(d.end)
		if b := d.awaitBooks(); len(b.breaks["A"]) != 0 || len(b.executed) != 0 {
			t.Errorf("%d payments have executed, and the breaks are %+v", len(b.executed), b.breaks)
		}
	})
}

// Only c1's payout is left, and c1 does not trade on A. B's operator opens B.
func TestAKeyWhoseOnlyHopIsFarAwayWithNoStubDoesNotPayAgain(t *testing.T) {
	slow.Medium(t)
	forEachLackOfStubs(t, func(t *testing.T, d *disaster, mode client.Mode) {
		o := d.send(time.Second, mode, workload.Accept, 5*time.Minute)
		d.lose("A", 0, 6*time.Second, time.Second)
		d.lose("B", 0, 6*time.Second, time.Second)
		d.waiveKeys("B", 10*time.Second)
		d.staysShut(t, o)
	})
}

func (d *disaster) waiveKeys(ledger string, wait time.Duration) {
	d.at(wait, func() {
		d.command(ledger, &protocol.GetBreaks{}, func(r *protocol.Reply) {
			d.command(ledger, &protocol.Waive{Era: r.Body.(*protocol.Breaks).Era, Connector: restore.UnknownKeys}, nil)
		})
	})
}

// When c1 looks, c0's payout stands, so it is for c0 to speak. B loses that before c0 has looked.
func TestAKeyWithNoStubDoesNotPayAgainIfASecondLedgerIsLostBetweenTwoReports(t *testing.T) {
	slow.Test(t)
	forEachLackOfStubs(t, func(t *testing.T, d *disaster, mode client.Mode) {
		o := d.send(time.Second, mode, workload.Accept, 5*time.Minute)
		d.lose("A", 0, 6*time.Second, time.Second)
		d.at(6500*ms, d.named["c0"].pause)
		d.lose("B", 0, 10*time.Second, time.Second)
		d.at(11500*ms, d.named["c0"].resume)
		d.waiveKeys("B", 14*time.Second)
		d.staysShut(t, o)
	})
}

// The backup holds the first hop. An atomic one executes by its verdict. A universal one lapses, and is a break,
// unless a stub puts it back. A connector that has lost its keys still has that, since it is outside its letter.
func TestAKeyWhoseSlotIsFilledInTheBackupDoesNotPayAgain(t *testing.T) {
	slow.Test(t)
	forEachLackOfStubs(t, func(t *testing.T, d *disaster, mode client.Mode) {
		o := d.send(time.Second, mode, workload.Accept, 5*time.Minute)
		d.lose("A", 1500*ms, 6*time.Second, time.Second)
		whole := mode == client.Atomic || strings.HasSuffix(t.Name(), "lost_keys")
		d.at(12*time.Second, func() { d.order(o) })
		d.runUntil(d.end.Add(30 * time.Second))
		d.order(o)
		d.runUntil(d.now.Add(6 * time.Minute))
		open := d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks).Open
		if got := d.available("C", "1") - customerBalance; got != 100 || !open {
			t.Errorf("one key has paid its receiver %d, and the ledger is open: %v", got, open)
		}
		if charged := customerBalance - d.available("A", "1"); whole && (charged != 105 || len(d.confirmed[o]) != 1 || len(d.awaitBooks().breaks["A"]) != 0) {
			t.Errorf("it cost %d, as %d payments, or has left a break", charged, len(d.confirmed[o]))
		}
	})
}

// As above, but C has lost the last hop, which comes back only when c1's lost deposit does. Till then the receiver seems unpaid.
func TestALapsedFirstHopWithNoStubIsNotTriedAgainWhileItsLastIsInDoubt(t *testing.T) {
	attack(t, func(d *disaster) {
		d.leaveOutStubs(true)
		d.speak("c1", "C", &protocol.Transfer{Slot: protocol.SlotOf("c1", "all"), Payee: "2", Amount: 100_000})
		d.lose("C", 0, 16*time.Second, time.Second)
		d.lose("A", 11500*ms, 16*time.Second, time.Second)
		o := d.send(11*time.Second, client.Universal, workload.Accept, 5*time.Minute)
		d.runUntil(d.now.Add(100 * ms))
		d.issue("C", "c1", 1000)
		tried, listener := false, d.listener
		d.listener = func(from *machine, e node.Envelope) {
			listener(from, e)
			if r, ok := e.Message.(*protocol.Request); ok && from.Name == "A/wallet" {
				p, prepares := r.Body.(*protocol.Prepare)
				tried = tried || prepares && p.Attempt > 0
			} else if _, ok := e.Message.(*protocol.Propose); ok && d.struck {
				tried = true
			}
		}
		if d.runUntil(d.end.Add(time.Minute)); tried {
			t.Error("the wallet has begun another attempt")
		}
		d.issue("C", "c1", 1000)
		d.order(o)
		d.runUntil(d.now.Add(6 * time.Minute))
		if got := d.available("C", "1") - customerBalance; got != 100 {
			t.Errorf("one key has paid its receiver %d", got)
		}
	})
}

// A connector that locked early does not know who was to pay it.
func TestAKeyWhoseConnectorsLockedEarlyWithNoStubDoesNotPayAgain(t *testing.T) {
	slow.Test(t)
	for how, arrange := range withoutStubs {
		t.Run(how, func(t *testing.T) {
			attack(t, func(d *disaster) {
				d.spec.sync = 120 * ms // The quickest takes a quarter of that, and a commit of under 30 ms counts as nothing.
				for range 4 {          // Until the wallet has learned that commits are slow.
					d.send(0, client.Atomic, workload.Accept, 20*time.Second).Receiver = "C:2"
					d.runUntil(d.now.Add(25 * time.Second))
				}
				arrange(d)
				locks, listener := 0, d.listener
				d.listener = func(from *machine, e node.Envelope) {
					if _, ok := e.Message.(*protocol.Lock); ok {
						locks++
					}
					if listener != nil {
						listener(from, e)
					}
				}
				o := d.send(time.Second, client.Atomic, workload.Accept, 19*time.Second)
				d.lose("A", 0, 6*time.Second, time.Second)
				if d.staysShut(t, o); locks == 0 {
					t.Error("set-up: the payment did not lock in parallel")
				}
			})
		})
	}
}

// The receiver is paid, and the hop before is in a second ledger's backup. Its payer must not be left to speak for the key:
// it never learns that the stub is unread, or takes its own break back when the earlier hops expire.
func TestAKeyDoesNotPayAgainIfItsLastPayoutFollowsAFrozenHop(t *testing.T) {
	slow.Medium(t)
	for how, ledgers := range map[string]string{"a stub that its origin cannot open": "ABC", "before the upgrade": "ABCDE"} {
		t.Run(how, func(t *testing.T) {
			flight{ledgers: ledgers, answer: 600 * ms}.play(t, func(d *disaster) {
				withoutStubs[how](d)
				o, last := d.orders[0], len(ledgers)-1
				o.Deadline, d.unaudited = time.Time{}, true
				d.lose("A", 0, 1330*ms, time.Second)
				d.lose(ledgers[last-1:last], 1200*ms, 1330*ms, time.Second)
				d.runUntil(d.end.Add(2 * time.Minute))
				got, shut := d.available(ledgers[last:], "1")-customerBalance, d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks)
				if got != 100 || !slices.Equal(shut.Awaited, []string{restore.UnknownKeys}) {
					t.Errorf("one key has paid its receiver %d, and A waits for %v", got, shut.Awaited)
				}
			})
		})
	}
}

// One process cannot read its partner's trails. The next can, and takes back the breaks by which the first kept the ledger shut.
func TestALedgerOpensOnceAConnectorCanReadItsTrails(t *testing.T) {
	for _, mode := range bothModes {
		attack(t, func(d *disaster) {
			d.listener = func(_ *machine, e node.Envelope) {
				if m, ok := e.Message.(*protocol.Reply); ok {
					if page, ok := m.Body.(*protocol.Hops); ok {
						for i := range page.Hops {
							if hop := &page.Hops[i]; hop.HasTrail() {
								hop.Note = append(slices.Clone(hop.Note), 0)
							}
						}
					}
				}
			}
			o := d.send(time.Second, mode, workload.Accept, 5*time.Minute)
			o.Receiver = "B:1"
			d.lose("A", 0, 6*time.Second, time.Second)
			d.runUntil(d.now.Add(20 * time.Second))
			if b := d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks); b.Open || len(b.Breaks) != 1 {
				t.Fatalf("%s: while the trail cannot be read, the operator is told %+v", mode, b)
			}
			d.listener = nil
			startEmpty(d.named["c0"])
			d.runUntil(d.now.Add(30 * time.Second))
			b := d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks)
			if !b.Open || slices.ContainsFunc(b.Breaks, func(b protocol.Break) bool { return !b.Closed }) || d.available("A", "1") == customerBalance {
				t.Errorf("%s: the sender has %d, and the operator is told %+v", mode, d.available("A", "1"), b)
			}
		})
	}
}
