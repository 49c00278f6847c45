package sim

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/connector/earnings"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/cheats"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

var bothModes = []client.Mode{client.Atomic, client.Universal}

func TestRestoreSeeds(t *testing.T) {
	slow.Medium(t)
	seeds := uint64(12)
	if slow.Wanted() {
		seeds = 200
	}
	reinstated := 0
	Sweep(t.Context(), RunRestore, 1, seeds, 2, func(r Result) {
		if reinstated += r.Counts["hops reinstated, atomic"] + r.Counts["hops reinstated, universal"]; r.Err != nil {
			t.Errorf("seed %d: %v", r.Seed, r.Err)
		}
	})
	if reinstated == 0 {
		t.Error("no hop was reinstated")
	}
}

// rehearse plays a disaster on the ledgers A, B and C, and audits it. The connectors are c0 and its dearer rival from A to B, and c1 from B to C.
func rehearse(t *testing.T, script func(d *disaster)) map[string]int {
	t.Helper()
	result := playDisaster(1, nil, func(d *disaster) {
		if testing.Verbose() {
			d.trace = os.Stdout
		}
		all := trust{[]string{"N0", "N1", "N2", "N3"}, 1}
		s := &spec{
			notaries: all.notaries, bounds: protocol.Bounds{Message: 100 * ms, Commit: 250 * ms, Failover: 1500 * ms, Skew: 50 * ms},
			downtime: time.Second, latency: ms, sync: ms, block: 10 * ms,
			ledgers: []ledgerSpec{{id: "A", replicas: 1, trust: all}, {id: "B", replicas: 1, trust: all}, {id: "C", replicas: 1, trust: all}},
			connectors: []connectorSpec{
				{name: "c0", ledgers: []string{"A", "B"}, rate: [2]uint64{1, 1}, fee: 2, money: 100_000, trust: all},
				{name: "dear", ledgers: []string{"A", "B"}, rate: [2]uint64{1, 1}, fee: 50, money: 100_000, trust: all},
				{name: "c1", ledgers: []string{"B", "C"}, rate: [2]uint64{1, 1}, fee: 3, money: 100_000, trust: all},
			},
		}
		d.open(s)
		d.runUntil(d.now.Add(warmUp))
		script(d)
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	return result.Counts
}

// send orders 100 from A to C after a while. Its receiver answers a second after the offer.
func (d *disaster) send(wait time.Duration, mode client.Mode, action workload.Action, left time.Duration) *order {
	key := fmt.Sprint("p", len(d.orders))
	o := &order{action: action, wait: time.Second, Order: client.Order{
		Key: key, Memo: key, Sender: "A:1", Receiver: "C:1", Amount: 100, MaxCost: 500, Mode: mode, Deadline: d.now.Add(wait + left).Time(),
	}}
	d.orders, d.byKey[key] = append(d.orders, o), o
	d.at(wait, func() { d.order(o) })
	return o
}

// forgetAll has every connector and wallet start again with nothing.
func (d *disaster) forgetAll(wait time.Duration) {
	d.at(wait, func() {
		for _, m := range append(d.all(config.Connector), d.all(config.Wallet)...) {
			m.kill(empty)
			m.start()
		}
	})
}

// paidOnce expects one answer of paid, which the audit has found on every hop, and no break.
func paidOnce(t *testing.T, counts map[string]int, answers []client.Payment) {
	t.Helper()
	for what, n := range counts {
		if n > 0 && (strings.HasPrefix(what, "breaks") || strings.Contains(what, "no surviving hop")) {
			t.Errorf("%s: %d", what, n)
		}
	}
	if len(answers) != 1 || counts["orders, paid"] != 1 {
		t.Errorf("the sender was told of %d payments, and %d are paid", len(answers), counts["orders, paid"])
	}
}

// The order is repeated while its ledgers are down, while they reconcile, and afterwards.
func TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore(t *testing.T) {
	slow.Medium(t)
	backups := map[string]time.Duration{"before": 0, "while it is held": 1500 * ms}
	for _, mode := range bothModes {
		for _, lost := range []string{"A", "B", "C", "AB", "BC", "AC"} {
			for when, backup := range backups {
				// A long outage outlasts the deadline and every expiry.
				outage := map[bool]time.Duration{false: time.Second, true: time.Minute}[backup == 0 == (len(lost) == 1) || lost == "C"]
				t.Run(fmt.Sprintf("%s %s backed up %s", mode, lost, when), func(t *testing.T) {
					var run *disaster
					counts := rehearse(t, func(d *disaster) {
						o := d.send(time.Second, mode, workload.Accept, 20*time.Second)
						for _, id := range lost {
							d.lose(string(id), backup, 4*time.Second, outage)
						}
						d.forgetAll(4500 * ms)
						for _, again := range []time.Duration{-200 * ms, 50 * ms, 300 * ms} {
							d.at(4*time.Second+outage+again, func() { d.order(o) })
						}
						run = d
					})
					paidOnce(t, counts, run.confirmed[run.orders[0]])
				})
			}
		}
	}
}

// No hop has executed in any backup. The old verdict executes the one that is held, and the rest follow from that.
func TestAnEscrowThatIsHeldInOneBackupOnlyIsPassedOn(t *testing.T) {
	var run *disaster
	counts := rehearse(t, func(d *disaster) {
		d.send(time.Second, client.Atomic, workload.Accept, 20*time.Second)
		d.lose("A", 1500*ms, 4*time.Second, time.Minute)
		d.lose("B", 0, 4*time.Second, time.Minute)
		d.lose("C", 0, 4*time.Second, time.Minute)
		run = d
	})
	paidOnce(t, counts, run.confirmed[run.orders[0]])
}

// The first attempt meets a cheat, so the payment has a later slot and another route than a repeat would choose.
func TestARepeatFindsAPaymentOfALaterAttemptOnAnotherRoute(t *testing.T) {
	for _, mode := range bothModes {
		var run *disaster
		counts := rehearse(t, func(d *disaster) {
			repent := d.misbehave(d.named["c0"], cheats.Stall)
			o := d.send(time.Second, mode, workload.Accept, 5*time.Minute)
			if mode == client.Universal { // Nothing but its expiry would free the first escrow, so the connector refuses it instead.
				repent()
				d.listener = func(from *machine, e node.Envelope) {
					if r, ok := e.Message.(*protocol.Request); ok && from.Name == "c0" && !d.struck {
						if p, ok := r.Body.(*protocol.Prepare); ok {
							r.Body = &protocol.Void{Slot: p.Slot}
						}
					}
				}
			}
			d.lose("A", 0, 20*time.Second, time.Second)
			d.at(20500*ms, repent)
			d.forgetAll(20500 * ms)
			d.at(21*time.Second, func() { d.order(o) })
			run = d
		})
		answers := run.confirmed[run.orders[0]]
		if paidOnce(t, counts, answers); len(answers) == 1 && answers[0].Attempt == 0 {
			t.Errorf("%s: it was paid at its first attempt", mode)
		}
	}
}

// Its wallet has nothing but the order to make the terms from, and the notaries still have the old verdict.
func TestARepeatIsANewPaymentIfEveryHopIsLost(t *testing.T) {
	for _, mode := range bothModes {
		var run *disaster
		counts := rehearse(t, func(d *disaster) {
			d.send(time.Second, mode, workload.Accept, time.Minute)
			for _, id := range []string{"A", "B", "C"} {
				d.lose(id, 0, 4*time.Second, time.Second)
			}
			d.forgetAll(4500 * ms)
			run = d
		})
		if answers := run.confirmed[run.orders[0]]; len(answers) != 2 || counts["confirmed payments with no surviving hop"] != 1 {
			t.Errorf("%s: the sender was told of %d payments, with %v", mode, len(answers), counts)
		}
	}
}

// The receiver declined, and the hops before were handed back. It then accepts the escrow that the backup holds, in time.
func TestARefundedPayoutThatARestoreHoldsAgainCostsNothing(t *testing.T) {
	claimed := false
	counts := rehearse(t, func(d *disaster) {
		o := d.send(time.Second, client.Universal, workload.Decline, time.Minute)
		var claim *protocol.Claim
		d.listener = func(from *machine, e node.Envelope) {
			if r, ok := e.Message.(*protocol.Request); ok && from.Name == "c1" {
				if p, ok := r.Body.(*protocol.Prepare); ok && claim == nil {
					claim = &protocol.Claim{Escrow: p.On("C"), Signature: keyOf("key of C/wallet").Sign(p.Terms.ID().Acceptance())}
				}
			}
		}
		d.lose("C", 1500*ms, 4*time.Second, time.Second)
		d.at(4500*ms, func() {
			o.action, o.wait = workload.Accept, 0
			d.command("C", claim, func(r *protocol.Reply) { claimed = r.Refusal != protocol.AlreadyRefunded })
		})
	})
	if claimed || counts["orders, refunded"] != 1 || counts["breaks, stranded "] > 0 {
		t.Errorf("the claim was not refused: %v, and the run had %v", claimed, counts)
	}
}

// c0 is paid on A and never comes back to pay on B again. c1 has no memory of the payment, and is paid from the suspense account.
func TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack(t *testing.T) {
	for _, mode := range bothModes {
		var run *disaster
		counts := rehearse(t, func(d *disaster) {
			d.send(time.Second, mode, workload.Accept, 20*time.Second)
			d.lose("B", 0, 4*time.Second, time.Second)
			d.forgetAll(4500 * ms)
			d.keepAway(d.named["c0"], 4600*ms, 8*time.Second)
			run = d
		})
		if counts["breaks, unpaid "] != 1 || len(run.audit.reported) != 1 {
			t.Errorf("%s: it reported %v, and the run had %v", mode, run.audit.reported, counts)
		}
	}
}

// The operator settles c1's break, and then c0 comes back and pays after all. The audit sees that c1 is not paid twice.
func TestTheSuspenseAccountIsRepaidIfAHopIsPutBackLate(t *testing.T) {
	var left protocol.Amount
	rehearse(t, func(d *disaster) {
		d.send(time.Second, client.Atomic, workload.Accept, 20*time.Second)
		d.lose("B", 0, 4*time.Second, time.Second)
		d.keepAway(d.named["c0"], 4600*ms, 8*time.Second)
		d.runUntil(d.now.Add(10 * time.Second))
		d.settleBreaks(d.awaitBooks())
		d.gone = nil
		d.named["c0"].start()
		d.awaitBooks()
		left = d.do("B", &protocol.GetBalance{Account: protocol.Suspense}).Body.(*protocol.Balance).Available
	})
	if left != 103 {
		t.Errorf("the suspense account was given 103, and has %d", left)
	}
}

func TestARestoredLedgerTakesNoPaymentUntilEveryConnectorHasReported(t *testing.T) {
	rehearse(t, func(d *disaster) {
		o := d.send(time.Second, client.Atomic, workload.Accept, time.Minute)
		d.lose("A", 0, 4*time.Second, time.Second)
		d.lose("B", 0, 4*time.Second, time.Second)
		d.at(4500*ms, func() { d.named["c1"].kill(kept) }) // It has no account on A, and the only hop that is left.
		d.at(6*time.Second, func() { o.answer = nil; d.order(o) })
		d.runUntil(d.now.Add(20 * time.Second))
		var read *client.Error
		d.walletFor(o.Sender).call(func(_ *process, core *wallet.Wallet) {
			core.Payment(o.Sender, "another key", false, func(_ client.Payment, refusal *client.Error) { read = refusal })
		})
		b := d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks)
		d.runUntil(d.now.Add(time.Second))
		if o.answer != nil || b.Open || fmt.Sprint(b.Awaited) != "[c1]" || read == nil || read.Code != string(protocol.Unavailable) {
			t.Errorf("the repeat has the answer %+v, a read has %v, and the ledger says %+v", o.answer, read, b)
		}
		d.named["c1"].start()
	})
}

// Its letter asks c0 for 50,000 in return for 1. c0 refuses, and its sender signs as its receiver all the same.
func TestAnEscrowThatAsksForAFortuneIsNotPassedOnAfterARestore(t *testing.T) {
	rehearse(t, func(d *disaster) {
		thief := keyOf("key of A/wallet")
		terms := protocol.Terms{Mode: protocol.Universal, Deadline: d.now.Add(time.Minute), Receiver: thief.Public().Key()}
		in := &protocol.Prepare{Slot: protocol.SlotOf("2", "theft"), Payee: "c0", Amount: 3, Terms: terms, Expiry: d.now.Add(time.Hour)}
		leg := &protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: "2", Amount: 50_000, Expiry: terms.Deadline}}
		letter := protocol.NewPostbox(thief).Seal(keyOf("key of c0").Public(), terms.ID(), in.On("A"), leg)
		in.Route = protocol.Route{Origin: "A/wallet", Letters: [][]byte{letter, {1}}}
		d.lose("B", 0, time.Second, 3*time.Second)
		d.runUntil(d.now.Add(2 * time.Second))
		p := d.named["A/wallet"].process
		p.send(node.Envelope{To: "A/0", Message: &protocol.Request{Body: in}})
		p.roundBy(d.now)
		d.runUntil(d.now.Add(200 * ms))
		if r := d.do("A", &protocol.Claim{Escrow: in.On("A"), Signature: thief.Sign(terms.ID().Acceptance())}); r.Refusal != protocol.OK {
			t.Fatal(r.Refusal)
		}
		b := d.awaitBooks().breaks["B"]
		money := d.do("B", &protocol.GetBalance{Account: "c0"}).Body.(*protocol.Balance).Available
		if len(b) != 1 || b[0].Cause != protocol.PriceTooLow || money != 100_000 {
			t.Errorf("c0 has %d, and the breaks are %+v", money, b)
		}
	})
}

func TestAConnectorPaysAgainAtThePriceThatItHadThen(t *testing.T) { raisePriceAndRestore(t) }

func TestAConnectorPaysAgainAtAPriceFromBeforeItsRestart(t *testing.T) {
	raisePriceAndRestore(t, kept)
	raisePriceAndRestore(t, synced, synced)
}

func TestAConnectorPaysAgainAtAPriceThatWasLostWithItsDisk(t *testing.T) {
	raisePriceAndRestore(t, empty)
	raisePriceAndRestore(t, empty, empty)
}

// raisePriceAndRestore has a connector's price on B rise between a payment and a restore. It then restarts once for each fate of its disk.
func raisePriceAndRestore(t *testing.T, restarts ...fate) {
	var run *disaster
	counts := rehearse(t, func(d *disaster) {
		d.keepsFiles = true
		d.send(time.Second, client.Atomic, workload.Accept, 20*time.Second)
		d.at(3500*ms, func() {
			c := d.named["c1"]
			next, settings := *c.config, *c.config.Connector
			settings.Pairs = []config.Pair{{From: "B", To: "C", Rate: [2]uint64{1, 1}, Fee: 9}}
			next.Connector = &settings
			if err := c.process.connector.Configure(c.clock(), &next); err != nil {
				t.Error(err)
			}
			c.config = &next
		})
		for i, disk := range restarts {
			d.at(time.Duration(5+2*i)*time.Second, func() { d.named["c1"].kill(disk); d.named["c1"].start() })
		}
		d.lose("C", 0, 10*time.Second, time.Second)
		run = d
	})
	paidOnce(t, counts, run.confirmed[run.orders[0]])
}

// A payment that both its ledgers have lost is in neither account, and so must not be in the earnings.
func TestAConnectorsEarningsStartAgainInANewEra(t *testing.T) {
	rehearse(t, func(d *disaster) {
		d.send(time.Second, client.Atomic, workload.Accept, 2*time.Second)
		for _, id := range []string{"A", "B", "C"} {
			d.lose(id, 0, 4*time.Second, time.Second)
		}
		d.send(10*time.Second, client.Atomic, workload.Accept, 20*time.Second)
		d.runUntil(d.end)
		d.awaitBooks()
		gained := d.do("B", &protocol.GetBalance{Account: "c1"}).Body.(*protocol.Balance).Available - 100_000
		want := connector.Earnings{From: "B", To: "C", Executed: 1, Received: earnings.TotalOf(gained), Paid: earnings.TotalOf(100), Margin: earnings.TotalOf(gained - 100)}
		if got := d.named["c1"].process.connector.Status().Earnings; len(got) != 1 || got[0] != want || gained != 103 {
			t.Errorf("it has gained %d, and says %+v", gained, got)
		}
	})
}

// A wallet once had to guess at lost attempts, and asked more of each new order with every restore.
func TestANewOrderAsksNothingMoreAfterManyRestores(t *testing.T) {
	var requests [2]int
	for i, restores := range []int{0, 7} {
		rehearse(t, func(d *disaster) {
			for n := range time.Duration(restores) {
				d.lose("A", 3*n*time.Second, 3*n*time.Second+time.Second, 200*ms)
			}
			d.runUntil(d.now.Add(25 * time.Second))
			d.listener = func(from *machine, e node.Envelope) {
				if r, ok := e.Message.(*protocol.Request); ok && from.Name == "A/wallet" {
					if _, probe := r.Body.(*protocol.Probe); probe {
						requests[i]++
					}
				}
			}
			d.send(0, client.Atomic, workload.Accept, 20*time.Second).wait = 0
			d.runUntil(d.now.Add(2 * time.Second))
		})
	}
	if requests[1] > requests[0] {
		t.Errorf("it sends %d probes, and %d if there has been no restore", requests[1], requests[0])
	}
}

// The receivers are paid while the middle ledger is down, and the deadline passes. The senders' escrows are still held, and must not be handed back.
func TestUniversalPaymentsThatArriveDuringAnOutageAreNotHandedBack(t *testing.T) {
	for _, walletIsLate := range []bool{false, true} {
		counts := rehearse(t, func(d *disaster) {
			for range 5 {
				d.send(time.Second, client.Universal, workload.Accept, 2*time.Second)
			}
			d.lose("B", 0, 1500*ms, 2*time.Second)
			if walletIsLate {
				d.at(3*time.Second, d.named["A/wallet"].pause)
				d.at(5*time.Second, d.named["A/wallet"].resume)
			}
		})
		if counts["orders, paid"] != 5 || counts["breaks, unpaid "] > 0 {
			t.Errorf("the wallet is late: %v, and the run had %v", walletIsLate, counts)
		}
	}
}

// The origin's ledger has lost nothing, so the restored one does not wait long for that wallet.
func TestAnotherLedgersWalletCannotKeepARestoredOneShut(t *testing.T) {
	rehearse(t, func(d *disaster) {
		d.send(time.Second, client.Universal, workload.Accept, 2*time.Second)
		d.lose("B", 0, 1500*ms, 2*time.Second)
		d.at(3*time.Second, d.named["A/wallet"].pause)
		d.runUntil(d.now.Add(15 * time.Second))
		if b := d.do("B", &protocol.GetBreaks{}).Body.(*protocol.Breaks); !b.Open {
			t.Errorf("it still waits for %v", b.Awaited)
		}
		d.named["A/wallet"].resume()
	})
}

// C's backup holds the last hop, which can be put back only after the one on B. That comes just after C has opened, or long after.
func TestAReceiverIsToldThatAPaymentWhichIsPutBackIsPaid(t *testing.T) {
	for _, late := range []time.Duration{0, time.Minute} {
		var run *disaster
		rehearse(t, func(d *disaster) {
			d.send(time.Second, client.Universal, workload.Accept, 20*time.Second)
			d.at(1300*ms, func() { d.command("C", &protocol.Open{Account: "later", Owner: d.named[operator].Identity()}, nil) })
			d.at(1400*ms, func() { d.command("C", &protocol.Open{Account: "latest", Owner: d.named[operator].Identity()}, nil) })
			d.lose("B", 0, 4*time.Second, time.Second)
			d.lose("C", 1500*ms, 4*time.Second, time.Second)
			d.keepAway(d.named["c0"], 4500*ms, 7*time.Second)
			d.at(9*time.Second+late, func() {
				d.gone = nil
				d.named["c0"].start()
			})
			run = d
		})
		if got := fmt.Sprint(run.received[run.orders[0]]); got != "[paid paid]" {
			t.Errorf("c0 is %v late, and the receiver is told %s", late, got)
		}
	}
}
