package send

import (
	"testing"
	"time"

	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/send/blame"
	"example.com/relay/protocol"
)

func TestAMissingHopIsBlamedOnlyIfItsLedgersShowThatItCouldHaveBeenMade(t *testing.T) {
	const long = time.Minute
	before, after, blamed := clock.Add(-long), clock.Add(time.Millisecond), failure{protocol.Stalled, "honest"}
	lately, earlier := clock.Add(-300*time.Millisecond), clock.Add(-5*time.Second)
	for name, test := range map[string]struct {
		inSince, outSince, filled protocol.Instant
		want                      failure
	}{
		"nothing was in its way":              {before, before, 0, blamed},
		"the ledgers are of an older release": {0, 0, 0, blamed},
		"the next ledger has a new leader":    {before, after, 0, failure{protocol.LedgerSlow, "B"}},
		"our own has":                         {after, before, 0, failure{protocol.LedgerSlow, "A"}},
		"the next one had just started":       {before, lately, 0, failure{protocol.LedgerSlow, "B"}},
		"our own had":                         {lately, before, 0, failure{protocol.LedgerSlow, "A"}},
		"both had long enough before":         {earlier, earlier, 0, blamed},
		"a lost order has its slot":           {before, before, before.Add(-time.Second), failure{protocol.KeyReused, "B"}},
		"it filled its slot itself":           {before, before, after, blamed},
		"it did so beforehand":                {before, before, clock.Add(-time.Second), blamed},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCounter(t)
			c.List("1", protocol.Pair{From: "A", To: "B", Num: 1, Den: 1, Fee: 9})
			c.PayFor(nil, spaceOrder, nil)
			c.Round("")
			tag, prepare := c.agree()
			c.Round("A/0", &protocol.Reply{Tag: tag, Body: &protocol.Escrow{Prepare: *prepare, PreparedAt: clock}})
			p := c.attempts[prepare.Terms.ID()]
			l := &blame.Look{Asked: clock, Sightings: []*protocol.Sighting{{Found: true, PreparedAt: clock, Since: test.inSince}, nil}}
			c.sighted(p, l, 1, &protocol.Reply{Body: &protocol.Sighting{Now: clock.Add(10 * time.Second), Since: test.outSince, Filled: test.filled}})
			c.Round("B/0", &protocol.Leading{Term: 1})
			for tag := range requests[*protocol.GetBalance](c) {
				c.Round("B/0", &protocol.Reply{Tag: tag, Body: &protocol.Balance{}})
			}
			if got := p.cause(); got != test.want || c.Market.Peer("honest").Shunned(clock) != (got == blamed) {
				t.Errorf("the payment fails by %+v", got)
			}

			// Named or not, it does not get the next payment.
			next := spaceOrder
			next.Key = "next"
			c.PayFor(nil, next, nil)
			c.Round("")
			if _, prepare := c.agree(); prepare.Payee != "1" {
				t.Errorf("the next payment goes by %s", prepare.Payee)
			}
		})
	}
}

// The ledger has woken from a pause, and answers our probe before it has committed the connector's queued command.
func TestAConnectorHasItsLeewayAgainAfterALedgersBreak(t *testing.T) {
	c := newCounter(t)
	c.PayFor(nil, spaceOrder, nil)
	c.Round("")
	tag, prepare := c.agree()
	c.Round("A/0", &protocol.Reply{Tag: tag, Body: &protocol.Escrow{Prepare: *prepare, PreparedAt: clock}})
	p, woke := c.attempts[prepare.Terms.ID()], clock.Add(10*time.Second)
	for served, want := range map[time.Duration]int{0: 0, 10 * time.Second: 1} {
		in := &protocol.Sighting{Found: true, State: protocol.Prepared, PreparedAt: clock}
		if hop := c.wrongHop(p, []*protocol.Sighting{in, {Now: woke.Add(served), Since: woke}}); hop != want {
			t.Errorf("%v after the break, the hop that is overdue is %d", served, hop)
		}
	}
}

func TestAConnectorHasTimeToLinkAgainAfterALedgersRestart(t *testing.T) {
	c := newCounter(t)
	c.PayFor(nil, spaceOrder, nil)
	c.Round("")
	tag, prepare := c.agree()
	c.Round("A/0", &protocol.Reply{Tag: tag, Body: &protocol.Escrow{Prepare: *prepare, PreparedAt: clock}})
	p := c.attempts[prepare.Terms.ID()]
	in := &protocol.Sighting{Found: true, State: protocol.Prepared, PreparedAt: clock, Since: clock.Add(-time.Millisecond)}
	leeway := c.judge().Leeway(p.Hops[0], p.Hops[1])
	for beyond, want := range map[time.Duration]int{400 * time.Millisecond: 0, 5 * time.Second: 1} {
		if hop := c.wrongHop(p, []*protocol.Sighting{in, {Now: clock.Add(leeway + beyond)}}); hop != want {
			t.Errorf("%v beyond the leeway, the hop that is overdue is %d", beyond, hop)
		}
	}
}

// overdueOnWaking is the hop that is overdue when the next ledger has just woken from a pause, some time into an order.
func overdueOnWaking(t *testing.T, deadline, woke time.Duration) int {
	c := newCounter(t)
	c.PayFor(nil, spaceOrder, nil)
	c.Round("")
	tag, prepare := c.agree()
	c.Round("A/0", &protocol.Reply{Tag: tag, Body: &protocol.Escrow{Prepare: *prepare, PreparedAt: clock}})
	p := c.attempts[prepare.Terms.ID()]
	p.terms.Deadline = clock.Add(deadline)
	in := &protocol.Sighting{Found: true, State: protocol.Prepared, PreparedAt: clock}
	return c.wrongHop(p, []*protocol.Sighting{in, {Now: clock.Add(woke), Since: clock.Add(woke)}})
}

func TestBreaksLeaveAnOrderTimeForAnotherConnector(t *testing.T) {
	for deadline, woke := range map[time.Duration]time.Duration{4 * time.Second: 1800 * time.Millisecond, time.Minute: 31 * time.Second} {
		if overdueOnWaking(t, deadline, woke) != 1 {
			t.Errorf("%v into an order of %v, it still waits for the connector", woke, deadline)
		}
	}
}

func TestOnePauseDuringAShortOrderHasNoConnectorPassedOver(t *testing.T) {
	c := newCounter(t)
	c.PayFor(nil, spaceOrder, nil)
	c.Round("")
	tag, prepare := c.agree()
	c.Round("A/0", &protocol.Reply{Tag: tag, Body: &protocol.Escrow{Prepare: *prepare, PreparedAt: clock}})
	c.List("cheap", protocol.Pair{From: "A", To: "B", Num: 1, Den: 1, Fee: 6})
	p := c.attempts[prepare.Terms.ID()]
	woke := clock.Add(1800 * time.Millisecond)
	p.terms.Deadline = clock.Add(4 * time.Second)
	seen := []*protocol.Sighting{{Found: true, State: protocol.Prepared, PreparedAt: clock}, {Now: woke, Since: woke}}
	pause := func() {
		p.pursuit = nil
		p.pursue()
		p.NoteHindrances(c.judge(), seen)
		c.missed(p, c.wrongHop(p, seen))
	}
	nextOrdersConnector := func() string {
		o, all := limits(&p.note), func(*market.Edge, protocol.Amount) bool { return true }
		return c.market.Uncrowded(c.market.Search(o, p.Mode, p.Deadline, all), o, p.Mode, p.Deadline, all).Edges[0].Connector.Name
	}
	pause()
	if pause(); nextOrdersConnector() != "honest" || !p.calledOff() {
		t.Error("one pause, which caught two payments, has the connector passed over, or the attempt goes on")
	}
	c.Step(clock.Add(5*time.Second), "", nil)
	if pause(); nextOrdersConnector() == "honest" {
		t.Error("one pause after another shields the connector")
	}
}

func TestAConnectorThatHasCarriedAPaymentSinceABreakNeedsNoTimeToLink(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		since, settled time.Duration
		want           protocol.Refusal
	}{
		"it was back":                     {-ms, 50 * ms, protocol.OK},
		"that one began before the break": {ms, 50 * ms, protocol.LedgerSlow},
		"it may have been back too late":  {-ms, 200 * ms, protocol.LedgerSlow},
	} {
		c := newCounter(t)
		c.PayFor(nil, spaceOrder, nil)
		c.Round("")
		tag, prepare := c.agree()
		p := c.attempts[prepare.Terms.ID()]
		paid := &protocol.Escrow{Prepare: *prepare, PreparedAt: clock, SettledAt: clock.Add(test.settled), State: protocol.Executed, Acceptance: new(protocol.Proof)}
		c.Round("A/0", &protocol.Reply{Tag: tag, Body: paid})
		next := &protocol.Sighting{Found: true, PreparedAt: clock.Add(100 * ms)}
		p.pursue()
		p.NoteHindrances(c.judge(), []*protocol.Sighting{next, {Since: clock.Add(test.since)}})
		if why, _ := p.Hindered(1); why.Refusal != test.want {
			t.Errorf("%s: the next payment is hindered by %+v", name, why)
		}
	}
}
