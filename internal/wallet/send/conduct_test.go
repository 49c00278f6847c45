package send

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/protocol"
)

// A bazaar plays whole proposals against a wallet, on a clock that moves.
type bazaar struct {
	*counter
	clock  protocol.Instant
	orders int
	// answer is what a connector says to a proposal, and how much later than the receiver.
	answer func(connector string, out protocol.Hop) (protocol.Refusal, time.Duration)
}

func newBazaar(t *testing.T) *bazaar {
	b := &bazaar{counter: newCounter(t), clock: clock}
	b.Counter.Reload(func(d *config.Directory) {
		d.Ledgers = append(d.Ledgers, config.Ledger{ID: "X"}, config.Ledger{ID: "Y"})
	})
	b.List("cheap", protocol.Pair{From: "A", To: "B", Num: 1, Den: 1})
	return b
}

func (b *bazaar) quote(sender string) int64 {
	q, refusal := b.Quote(client.Order{Sender: sender, Receiver: "B:0", Amount: 10, Mode: client.Universal})
	if refusal != nil {
		b.T.Fatal(refusal)
	}
	return q.Cost
}

// order returns whom the payment's first escrow pays, if it gets that far, and how long that took.
func (b *bazaar) order(sender string, maxCost int64) (payee string, took time.Duration) {
	b.orders++
	began, key := b.clock, fmt.Sprint(b.orders)
	b.Step(b.clock, "", nil)
	b.PayFor(nil, client.Order{Key: key, Sender: sender, Receiver: "B:0", Amount: 10, MaxCost: maxCost, Mode: client.Universal}, nil)
	p := b.payments[slots.Key{Sender: sender[2:], Digest: protocol.KeyOf(key)}]
	for asked, round := b.clock, uint64(0); p.stage < preparing; b.clock = b.clock.Add(10 * time.Millisecond) {
		for _, e := range slices.Clone(b.Ready(b.clock).Send) {
			switch m := e.Message.(type) {
			case *protocol.WatchListing:
				b.Step(b.clock, e.To, b.Market.Peer(e.To).Listing())
			case *protocol.Request:
				if _, ok := m.Body.(*protocol.GetBalance); ok {
					b.Step(b.clock, "A/0", &protocol.Reply{Tag: m.Tag, Body: &protocol.Balance{Available: 1000}})
				}
			}
		}
		for tag := range b.questions {
			if tag > round {
				asked, round = b.clock, tag
			}
		}
		for _, tag := range slices.Backward(slices.Sorted(maps.Keys(b.questions))) {
			q, refusal, delay := b.questions[tag], protocol.OK, time.Duration(0)
			if q.to.Role == config.Connector {
				refusal, delay = b.answer(q.to.Name, p.Hops[q.hop+1])
			}
			if b.clock.Sub(asked) >= delay {
				b.Step(b.clock, q.to.Name, &protocol.Answer{Tag: tag, Refusal: refusal, Room: 1000, Share: 1000})
			}
		}
	}
	if b.gate.Park(&p.place); p.stage != preparing {
		return "", b.clock.Sub(began)
	}
	return p.Hops[0].Payee, b.clock.Sub(began)
}

func TestAFalsePriceLeavesTheQuotes(t *testing.T) {
	for _, excuse := range []protocol.Refusal{protocol.PriceTooLow, protocol.NoLiquidity, protocol.OverLimit, protocol.Unavailable} {
		b := newBazaar(t)
		b.answer = func(connector string, _ protocol.Hop) (protocol.Refusal, time.Duration) {
			return map[string]protocol.Refusal{"cheap": excuse}[connector], 0
		}
		b.order("A:0", b.quote("A:0"))
		if b.quote("A:1") != 10 {
			t.Errorf("%s: one sender's refusal has raised another's quote", excuse)
		}
		if payee, _ := b.order("A:0", b.quote("A:0")); payee != "honest" {
			t.Errorf("%s: a second try goes by %q", excuse, payee)
		}
		b.order("A:1", b.quote("A:1"))
		b.clock = b.clock.Add(time.Minute)
		if payee, _ := b.order("A:2", b.quote("A:2")); payee != "honest" {
			t.Errorf("%s: a third sender's first try goes by %q", excuse, payee)
		}
	}
}

func TestAConnectorThatIsAwayOrShunnedSetsNoQuote(t *testing.T) {
	for name, offend := range map[string]func(*bazaar){
		"away":    func(b *bazaar) { b.Round("cheap", node.Down{}) },
		"shunned": func(b *bazaar) { b.Market.Peer("cheap").Penalize(clock, "0") },
	} {
		b := newBazaar(t)
		if offend(b); b.quote("A:0") != 15 {
			t.Errorf("a connector that is %s sets the quote", name)
		}
		if b.List("honest"); b.quote("A:0") != 10 {
			t.Errorf("a connector that is %s is not quoted, though there is no other way", name)
		}
	}
}

func TestALateConnectorDelaysFewPayments(t *testing.T) {
	for _, delay := range []time.Duration{200 * time.Millisecond, answerTime - 20*time.Millisecond, time.Hour} {
		b, late := newBazaar(t), 0
		b.answer = func(connector string, _ protocol.Hop) (protocol.Refusal, time.Duration) {
			return protocol.OK, map[string]time.Duration{"cheap": delay}[connector]
		}
		const payments = 1000
		for range payments {
			if _, took := b.order("A:0", 20); took >= min(delay, answerTime) {
				late++
			}
			b.clock = b.clock.Add(500 * time.Millisecond)
		}
		t.Logf("with answers %v late, %d of %d payments waited", delay, late, payments)
		if distant := delay < 250*time.Millisecond; distant && late != payments || !distant && late > payments/100 {
			t.Error("want all to use a connector that is only distant, and at most 1% to wait for one that is late")
		}
	}
}

func TestATimeoutDoesNotExcuseAStall(t *testing.T) {
	b := newBazaar(t)
	b.answer = func(connector string, _ protocol.Hop) (protocol.Refusal, time.Duration) {
		return protocol.OK, map[string]time.Duration{"cheap": time.Hour}[connector]
	}
	b.order("A:0", 20)
	staller := b.Market.Peer("cheap")
	staller.Penalize(b.clock, "0")
	staller.Penalize(b.clock, "1")
	if !staller.Avoided(b.clock.Add(4*time.Second-time.Millisecond), "2") {
		t.Error("it hid two senders' complaints behind a second's rest")
	}
}

// The hostile connector agrees to everything. The honest one is the only way to B, and refuses what the other's prices ask of it.
func TestAConnectorCannotHaveItsRivalRefuse(t *testing.T) {
	for name, pairs := range map[string][2][]protocol.Pair{
		"a long gap": {
			{{From: "X", To: "B", Num: 1, Den: 1, Gap: 100 * time.Second}},
			{{From: "A", To: "X", Num: 1, Den: 1}, {From: "X", To: "B", Num: 1, Den: 1, Fee: 5}},
		},
		"a huge amount": {
			{{From: "A", To: "X", Num: 1, Den: 1e6}, {From: "Y", To: "B", Num: 1e6, Den: 1}},
			{{From: "X", To: "Y", Num: 1, Den: 1}, {From: "A", To: "B", Num: 1, Den: 1, Fee: 5}},
		},
	} {
		b := newBazaar(t)
		b.List("cheap", pairs[0]...)
		b.List("honest", pairs[1]...)
		b.answer = func(connector string, out protocol.Hop) (protocol.Refusal, time.Duration) {
			switch {
			case connector == "honest" && out.Amount > 1000:
				return protocol.NoLiquidity, 0
			case connector == "honest" && out.Expiry.Sub(b.clock) > time.Minute:
				return protocol.TooMuchTime, 0
			}
			return protocol.OK, 0
		}
		if payee, _ := b.order("A:0", 20); payee != "honest" {
			t.Errorf("with %s, the payment is refused", name)
		}
	}
}

func TestAStallerIsTheLastResort(t *testing.T) {
	b := newBazaar(t)
	b.answer = func(string, protocol.Hop) (protocol.Refusal, time.Duration) { return protocol.OK, 0 }
	b.Market.Peer("cheap").Penalize(clock, "0")
	b.Market.Peer("honest").Heed(clock, market.Lane{Ledger: "B", Destination: "B"}, &protocol.Answer{}) // It had no room a moment ago.
	if payee, _ := b.order("A:0", 20); payee != "honest" {
		t.Errorf("the payment goes by %q", payee)
	}
}

func TestAStallerGetsOnePaymentAtATimeUntilItHasCarriedOne(t *testing.T) {
	b := newBazaar(t)
	b.answer = func(string, protocol.Hop) (protocol.Refusal, time.Duration) { return protocol.OK, 0 }
	hops := []protocol.Hop{{Ledger: "A", Payee: "cheap"}, {Ledger: "B"}}
	for _, sender := range []string{"1", "2"} {
		b.Market.Blame(b.Market.Peer("cheap"), sender, hops)
	}
	goesBy := func(when, want string) {
		t.Helper()
		if payee, _ := b.order("A:0", 20); payee != want {
			t.Fatalf("%s, a payment goes by %q", when, payee)
		}
		b.Ready(b.clock)
	}
	goesBy("during the penalty", "honest")
	for range 2 {
		b.clock = b.clock.Add(5 * time.Second)
		goesBy("after a wait", "cheap")
		goesBy("while that one is under way", "honest")
	}
	b.Market.Carried(nil, hops, market.Carriage{})
	goesBy("once it has carried one", "cheap")
	goesBy("and again", "cheap")
}

func TestAConnectorOnACrowdedMachineIsPassedOver(t *testing.T) {
	for name, c := range map[string]struct {
		ours    node.Crowding
		after   time.Duration
		maxCost int64
		want    string
	}{
		"ours is calm":          {50, 0, 20, "honest"},
		"ours is crowded too":   {node.Crowded, 0, 20, "cheap"},
		"that was a while ago":  {50, protocol.CrowdedFor, 20, "cheap"},
		"there is no other way": {50, 0, 10, "cheap"},
	} {
		b := newBazaar(t)
		b.answer = func(string, protocol.Hop) (protocol.Refusal, time.Duration) { return protocol.OK, 0 }
		b.Market.Machine = c.ours
		b.Step(b.clock, "cheap", &protocol.Crowded{Percent: 100})
		b.clock = b.clock.Add(c.after)
		if payee, _ := b.order("A:0", c.maxCost); payee != c.want {
			t.Errorf("if %s, the payment goes by %q", name, payee)
		}
	}
}
