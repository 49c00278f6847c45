package sim

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// A flight is one universal payment along a line of ledgers, some of which lose every trace of it while it is under way.
// It is ordered after a second, and its times count from then.
type flight struct {
	ledgers, lost string
	answer        time.Duration // How long the receiver takes.
	down, outage  time.Duration
	lag           time.Duration // Each lost ledger is restored so much later than the one before it.
	paired        []string      // The members that have standbys.
}

const flightDeadline = 3 * time.Second

// play runs and audits it, with any more that a script adds.
func (f flight) play(t *testing.T, script func(*disaster)) (*disaster, map[string]int) {
	t.Helper()
	var run *disaster
	result := playDisaster(1, nil, func(d *disaster) {
		if run = d; testing.Verbose() {
			d.trace = os.Stdout
		}
		all := trust{[]string{"N0"}, 0}
		s := &spec{
			notaries: all.notaries, bounds: protocol.Bounds{Message: 100 * ms, Commit: 250 * ms, Failover: 1500 * ms, Skew: 50 * ms},
			downtime: time.Second, latency: ms, sync: ms, block: 10 * ms, paired: f.paired,
		}
		ids := strings.Split(f.ledgers, "")
		for i, id := range ids {
			s.ledgers = append(s.ledgers, ledgerSpec{id: id, replicas: 1, trust: all})
			if i > 0 {
				s.connectors = append(s.connectors, connectorSpec{name: fmt.Sprint("c", i), ledgers: ids[i-1 : i+1], rate: [2]uint64{1, 1}, fee: 2, money: 100_000, trust: all})
			}
		}
		d.open(s)
		d.runUntil(d.now.Add(warmUp))
		o := d.send(time.Second, client.Universal, workload.Accept, flightDeadline)
		o.Receiver, o.wait = ids[len(ids)-1]+":1", f.answer
		for i, id := range f.lost {
			d.lose(string(id), 0, time.Second+f.down, f.outage+time.Duration(i)*f.lag)
		}
		if script != nil {
			script(d)
		}
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	return run, result.Counts
}

// wantPaid expects the payment to be paid on every hop, with no break.
func (f flight) wantPaid(t *testing.T) {
	t.Run(fmt.Sprintf("%s loses %s at %v for %v and %v, answered at %v", f.ledgers, f.lost, f.down, f.outage, f.lag, f.answer), func(t *testing.T) {
		t.Parallel()
		d, counts := f.play(t, nil)
		paidOnce(t, counts, d.confirmed[d.orders[0]])
	})
}

// The first connector prepares its hop again just before the deadline, and the second has too little time and hands that back.
// The origin has claimed the first hop, so the second must be put back over its refund.
func TestALostHopThatWasPreparedAgainAndHandedBackIsPutBack(t *testing.T) {
	flight{ledgers: "ABCD", lost: "CB", answer: 600 * ms, down: 500 * ms, outage: 2300 * ms}.wantPaid(t)
	flight{ledgers: "ABCD", lost: "BC", answer: 2800 * ms, down: 500 * ms, outage: 2300 * ms, lag: 700 * ms}.wantPaid(t)
}

// B opens after the deadline, and before C has had the receiver's signature sent to the origin.
func TestAnEscrowIsNotHandedBackWhileItsOnwardHopMayBeLost(t *testing.T) {
	flight{ledgers: "ABCD", lost: "BC", answer: 600 * ms, down: 500 * ms, outage: 4 * time.Second, lag: 700 * ms}.wantPaid(t)
}

// The ledgers die once the last hop is prepared. They return at each moment about the receiver's answer and the deadline, and before any hop has expired.
func TestAUniversalPaymentInFlightIsPaidOnEveryHopWheneverItsLedgersAreRestored(t *testing.T) {
	slow.Heavy(t)
	for _, loss := range [][2]string{{"ABCD", "BC"}, {"ABCD", "CB"}, {"ABCD", "ABC"}, {"ABCDE", "BD"}, {"ABCDE", "BCD"}} {
		for _, answer := range []time.Duration{600 * ms, 2800 * ms} {
			for _, lag := range []time.Duration{0, 700 * ms} {
				for _, outage := range []time.Duration{200, 1000, 2000, 2300, 2600, 4000, 12000} {
					flight{loss[0], loss[1], answer, 500 * ms, outage * ms, lag, nil}.wantPaid(t)
				}
			}
		}
	}
}

// The audit judges these, since the payment may be lost before it reaches its receiver, and be made again.
func TestTwoMiddleLedgersMayDieAtAnyStepOfAUniversalPayment(t *testing.T) {
	slow.Heavy(t)
	for down := time.Duration(0); down < 40*ms; down += 2 * ms {
		for _, outage := range []time.Duration{time.Second, flightDeadline - 200*ms, flightDeadline + time.Second} {
			t.Run(fmt.Sprint(down, " for ", outage), func(t *testing.T) {
				t.Parallel()
				_, counts := flight{ledgers: "ABCD", lost: "CB", down: down, outage: outage}.play(t, nil)
				if counts["breaks, unpaid "]+counts["breaks, surplus "] > 0 {
					t.Errorf("the run had %v", counts)
				}
			})
		}
	}
}

// The hop on B, which has lost nothing, expires, and the origin claims the first before c1 hands that back.
// c1 has no account on C, and must say there that it has the money.
func TestAConnectorListsWhatItKeepsThoughItsOwnLedgersLostNothing(t *testing.T) {
	_, counts := flight{ledgers: "ABCD", lost: "C", answer: 600 * ms, down: 500 * ms, outage: 21 * time.Second}.play(t, func(d *disaster) {
		d.spec.signedLost = true
		d.at(20*time.Second, d.named["c1"].pause)
		d.at(24*time.Second, d.named["c1"].resume)
	})
	if counts["orders, paid"] != 1 || counts["breaks, surplus "] != 1 || counts["breaks, unpaid "] != 1 {
		t.Errorf("the run had %v", counts)
	}
}

// The receiver hears that it is paid before the signature has reached a ledger that survives, and the connectors forget it.
func TestAReceiverThatWasToldOfAPaymentKeepsItWhileAnyHopIsLeft(t *testing.T) {
	slow.Medium(t)
	wantToldPaymentsKept(t, func(*disaster) {})
}

// The wallet does nothing more from the moment of the loss, but what it has sent arrives.
func TestAReceiverKeepsAPaymentThoughItsWalletDiesWithItsLedger(t *testing.T) {
	slow.Medium(t)
	wantToldPaymentsKept(t, func(d *disaster) {
		w := d.walletFor(d.orders[0].Receiver)
		w.pause()
		d.after(10*ms, func() { startEmpty(w) })
	})
}

// No link ends until the first hop has expired, as when a site loses its power.
func TestAReceiverKeepsAPaymentThoughItsSiteGoesSilent(t *testing.T) {
	for _, silence := range []time.Duration{650 * ms, 1100 * ms, 2500 * ms, 5 * time.Second} {
		_, counts := flight{ledgers: "AB", lost: "B", answer: 600 * ms, down: 40 * time.Second, outage: time.Second}.play(t, func(d *disaster) {
			c, w := d.named["c1"], d.named["B/wallet"]
			d.at(time.Second+500*ms, c.pause)
			d.at(time.Second+silence, func() { w.pause(); d.named["B/0"].pause(); startEmpty(c) })
			d.at(41*time.Second, func() { startEmpty(w) })
		})
		if counts["orders, paid"] != 1 {
			t.Errorf("with silence from %v, the run had %v", silence, counts)
		}
	}
}

func startEmpty(m *machine) {
	m.kill(empty)
	m.start()
}

// The outage outlasts the first hop, which is on a ledger that loses nothing.
var longOutage = flight{ledgers: "ABCD", lost: "BC", answer: 600 * ms, down: 500 * ms, outage: 40 * time.Second}

func TestAUniversalPaymentIsPaidOnEveryHopHoweverLongItsMiddleLedgersAreDown(t *testing.T) {
	longOutage.wantPaid(t)
}

func TestAnOriginThatLacksItsSpareAsksForAnother(t *testing.T) {
	slow.Medium(t)
	for _, away := range [][2]time.Duration{{1550 * ms, 2500 * ms}, {1700 * ms, 1800 * ms}, {1550 * ms, 8 * time.Second}} {
		for _, lost := range []string{"BC", "BCD"} {
			t.Run(fmt.Sprint(away, lost), func(t *testing.T) {
				d, counts := longOutage.play(t, func(d *disaster) {
					if d.away("A/wallet", away[0], away[1]); lost == "BCD" {
						d.lose("D", 0, 1750*ms, longOutage.outage)
					}
				})
				paidOnce(t, counts, d.confirmed[d.orders[0]])
			})
		}
	}
}

func TestASpareThatIsLostWithItsLinkIsSentAgain(t *testing.T) {
	f := flight{ledgers: "ABCD", lost: "BC", answer: 2900 * ms, down: 2800 * ms, outage: longOutage.outage}
	d, counts := f.play(t, func(d *disaster) {
		d.spec.signedLost = true
		d.at(4*time.Second, func() {
			d.spec.signedLost = false
			for _, c := range d.named["A/wallet"].process.peer(d.named["D/wallet"]).conns {
				c.reset()
			}
		})
	})
	paidOnce(t, counts, d.confirmed[d.orders[0]])
}

func wantToldPaymentsKept(t *testing.T, atTheLoss func(*disaster)) {
	for _, loss := range [][2]string{{"AB", "B"}, {"ABC", "BC"}, {"ABCD", "CD"}} {
		toldFirst := 0
		for down := 100 * ms; down < 160*ms; down += 2 * ms {
			told := false
			_, counts := flight{ledgers: loss[0], lost: loss[1], answer: 100 * ms, down: down, outage: flightDeadline + time.Second}.play(t, func(d *disaster) {
				d.at(time.Second+90*ms, d.named["c1"].pause)
				d.at(time.Second+down, func() {
					atTheLoss(d)
					for _, m := range d.all(config.Connector) {
						m.kill(empty)
						m.start()
					}
				})
				d.listener = func(_ *machine, e node.Envelope) {
					m, spare := e.Message.(*protocol.Signed)
					told = told || spare && m.Payments[0].Signature != protocol.Signature{}
				}
				d.at(2*time.Second, func() { told = told || slices.Contains(d.received[d.orders[0]], client.Paid) })
			})
			if told {
				toldFirst++
			}
			if told && counts["orders, paid"] != 1 {
				t.Errorf("%s loses %s at %v: the receiver or its wallet knew that it was paid, and the run had %v", loss[0], loss[1], down, counts)
			}
		}
		if toldFirst == 0 {
			t.Errorf("%s: neither was ever told before the loss", loss[0])
		}
	}
}
