package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/prices"
	"example.com/relay/internal/node"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// startEmptyWith starts a connector again with no disk, and with one pair.
func startEmptyWith(c *machine, pair config.Pair) {
	c.kill(empty)
	c.config = withPair(c.config, pair)
	c.start()
}

func withPair(c *config.Node, pair config.Pair) *config.Node {
	next, settings := *c, *c.Connector
	pair.Rate = [2]uint64{1, 1}
	settings.Pairs, next.Connector = []config.Pair{pair}, &settings
	return &next
}

func TestAConnectorPaysAgainOnAPairThatWasLostWithItsDisk(t *testing.T) {
	wantPaidAtALostPrice(t, "C", config.Pair{From: "C", To: "B"})
}

func TestAConnectorPaysAgainThoughItsDiskAndBothItsLedgersLoseThePrice(t *testing.T) {
	wantPaidAtALostPrice(t, "BC", config.Pair{From: "B", To: "C", Fee: 9})
	wantPaidAtALostPrice(t, "BC", config.Pair{From: "C", To: "B"})
}

// Only the last hop is left, so its origin writes the stub again from what it reads there.
func TestTheFirstConnectorPaysAgainThoughItsDiskAndBothItsLedgersLoseThePrice(t *testing.T) {
	loseAPrice(t, "c0", "AB", config.Pair{From: "A", To: "B", Fee: 9}, nil, paidOnce)
}

func TestAPayoutIsListedAndPaidOnceIfItsOriginShowsNoPriceOfItsConnectors(t *testing.T) {
	for _, spoil := range []func(*protocol.TaggedPrice){
		func(p *protocol.TaggedPrice) { *p = protocol.TaggedPrice{} },
		func(p *protocol.TaggedPrice) { p.Pair.Fee-- },
		func(p *protocol.TaggedPrice) { p.Tag[0]++ },
	} {
		lie := func(_ *machine, e node.Envelope) {
			if m, ok := e.Message.(*protocol.Replayed); ok && len(m.Prices) > 0 {
				spoil(&m.Prices[0])
			}
		}
		loseAPrice(t, "c1", "BC", config.Pair{From: "B", To: "C", Fee: 9}, lie, listedAndPaidOnce)
	}
}

func TestTheTagOfAPriceFromBeforeTheLostWindowBuysNothing(t *testing.T) {
	d, pair := new(prices.Desk), protocol.Pair{From: "B", To: "C", Num: 1, Den: 1, Fee: 2}
	rehearse(t, func(run *disaster) {
		c := run.named["c1"].config
		d.Adopt(run.now, c, &protocol.Listing{Issued: run.now, Pairs: []protocol.Pair{pair}}, func(string) protocol.Bounds { return protocol.Bounds{} })
		tags, in, out := d.Tags(run.now).Prices, protocol.Hop{Ledger: "B", Amount: 102}, protocol.Hop{Ledger: "C", Amount: 100}
		for later, want := range map[time.Duration]protocol.Amount{0: 100, 10 * time.Minute: 0} {
			if got := d.Tagged(tags, in, out, run.now.Add(later), run.now.Add(later+time.Hour)); got != want {
				t.Errorf("in a window that begins %v later, it buys %d", later, got)
			}
		}
	})
}

// listedAndPaidOnce expects a payout whose price is in doubt to be a break, which the audit has had the operator settle.
func listedAndPaidOnce(t *testing.T, counts map[string]int, answers []client.Payment) {
	t.Helper()
	const listed = "breaks, blocked price_too_low"
	if counts[listed] != 1 {
		t.Errorf("the run had %v", counts)
	}
	delete(counts, listed)
	paidOnce(t, counts, answers)
}

func wantPaidAtALostPrice(t *testing.T, lost string, next config.Pair) {
	loseAPrice(t, "c1", lost, next, nil, paidOnce)
}

func loseAPrice(t *testing.T, connector, lost string, next config.Pair, listener func(*machine, node.Envelope), want func(*testing.T, map[string]int, []client.Payment)) {
	for _, mode := range bothModes {
		var run *disaster
		counts := rehearse(t, func(d *disaster) {
			d.send(time.Second, mode, workload.Accept, 20*time.Second)
			d.listener = listener
			d.at(3*time.Second, func() { startEmptyWith(d.named[connector], next) })
			for _, id := range lost {
				d.lose(string(id), 0, 5*time.Second, time.Second)
			}
			run = d
		})
		want(t, counts, run.confirmed[run.orders[0]])
	}
}

// c0's old price has a trace on A. A thief pays that price after it has been raised, and signs as its own receiver.
func TestTheTraceOfAReplacedPriceBuysNothing(t *testing.T) {
	rehearse(t, func(d *disaster) {
		c, dearer := d.named["c0"], config.Pair{From: "A", To: "B", Fee: 40}
		d.send(0, client.Atomic, workload.Accept, 20*time.Second)
		d.at(2*time.Second, func() {
			if err := c.process.connector.Configure(c.clock(), withPair(c.config, dearer)); err != nil {
				t.Error(err)
			}
			c.process.roundBy(d.now)
		})
		d.lose("B", 3*time.Second, 5*time.Second, 5*time.Second)
		d.at(8*time.Second, func() { startEmptyWith(c, dearer) })
		d.runUntil(d.now.Add(6 * time.Second))
		wantNoSaleAtTheOldPrice(t, d, "c0")
	})
}

func wantNoSaleAtTheOldPrice(t *testing.T, d *disaster, connector string) {
	thief := keyOf("key of A/wallet")
	terms := protocol.Terms{Mode: protocol.Universal, Deadline: d.now.Add(time.Minute), Receiver: thief.Public().Key()}
	in := &protocol.Prepare{Slot: protocol.SlotOf("2", "theft"), Payee: connector, Amount: 102, Terms: terms, Expiry: d.now.Add(time.Hour)}
	leg := &protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: "2", Amount: 100, Expiry: terms.Deadline}}
	letter := protocol.NewPostbox(thief).Seal(keyOf("key of "+connector).Public(), terms.ID(), in.On("A"), leg)
	in.Route = protocol.Route{Origin: "A/wallet", Letters: [][]byte{letter, {1}}}
	p := d.named["A/wallet"].process
	p.send(node.Envelope{To: "A/0", Message: &protocol.Request{Body: in}})
	p.roundBy(d.now)
	d.runUntil(d.now.Add(200 * ms))
	if r := d.do("A", &protocol.Claim{Escrow: in.On("A"), Signature: thief.Sign(terms.ID().Acceptance())}); r.Refusal != protocol.OK {
		t.Fatal(r.Refusal)
	}
	if b := d.awaitBooks().breaks["B"]; len(b) != 1 || b[0].Cause != protocol.PriceTooLow {
		t.Errorf("the breaks are %+v", b)
	}
}
