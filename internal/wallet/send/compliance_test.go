package send

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/internal/wallet/policy"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

var free = protocol.Pair{From: "A", To: "B", Num: 1, Den: 1}

func (c *counter) write(change func(*state.Tx)) {
	c.rows.Update(func(t *state.Tx) error { change(t); return nil }, nil)
	c.shelf.commit()
}

func (c *counter) chooseConnectors(l client.List) {
	c.write(func(t *state.Tx) { policy.Change(t, func(p *policy.Policy) { p.Connectors = l }) })
}

func (c *counter) quotedVia(sender, receiver string) string {
	q, refusal := c.Quote(client.Order{Sender: sender, Receiver: receiver, Amount: 10, Mode: client.Universal})
	if refusal != nil {
		return refusal.Code
	}
	return q.Hops[0].Payee
}

func TestAQuoteKeepsToTheProvidersListOfConnectors(t *testing.T) {
	c := newCounter(t)
	c.List("cheap", free)
	for _, step := range []struct {
		client.List
		want string
	}{
		{client.List{}, "cheap"}, {client.List{Refuse: []string{"cheap"}}, "honest"}, {client.List{Allow: []string{"cheap"}}, "cheap"},
		{client.List{Allow: []string{}}, "no_route"}, {client.List{}, "cheap"},
	} {
		if c.chooseConnectors(step.List); c.quotedVia("A:0", "B:0") != step.want {
			t.Errorf("with %+v the quote has %s", step.List, c.quotedVia("A:0", "B:0"))
		}
	}
}

func TestAConnectorThatIsRefusedAfterItHasAgreedIsNotPaid(t *testing.T) {
	c := newCounter(t)
	c.List("cheap", free)
	c.pay("A:0", "rent", "B:0")
	c.Round("")
	c.chooseConnectors(client.List{Refuse: []string{"cheap"}})
	for tag, q := range c.questions {
		c.Step(clock, q.to.Name, &protocol.Answer{Tag: tag, Room: 1000, Share: 1000})
	}
	if c.Round(""); len(requests[*protocol.Prepare](c)) > 0 {
		t.Fatal("it locks on the route that was agreed")
	}
	if _, prepare := c.agree(); prepare.Payee != "honest" {
		t.Errorf("it pays %s", prepare.Payee)
	}
}

func TestAConnectorThatDoesNotServeUsIsNotQuoted(t *testing.T) {
	c := newCounter(t)
	for _, step := range []struct {
		limits []protocol.Limit
		want   string
	}{{nil, "cheap"}, {[]protocol.Limit{{}}, "honest"}, {nil, "cheap"}} {
		c.Round("cheap", &protocol.Limits{Pairs: step.limits})
		if c.List("cheap", free); c.quotedVia("A:0", "B:0") != step.want {
			t.Errorf("with the limits %v the quote has %s", step.limits, c.quotedVia("A:0", "B:0"))
		}
	}
}

func TestATreasurysPaymentNeverGoesThroughItsOwnConnector(t *testing.T) {
	c := newCounter(t)
	c.List("cheap", free)
	got := []string{c.quotedVia("A:0", "B:0"), c.quotedVia("A:cheap-treasury", "B:0"), c.quotedVia("A:0", "B:cheap-treasury"), c.quotedVia("A:honest-treasury", "B:0")}
	if !slices.Equal(got, []string{"cheap", "honest", "honest", "cheap"}) {
		t.Error(got)
	}
}

func TestTheCoreSeesEachRouteBeforeMoneyIsLockedOnIt(t *testing.T) {
	c := newCounter(t)
	c.Home.Screens = true
	c.List("cheap", free)
	c.pay("A:0", "rent", "B:0")
	first := c.approval()
	c.chooseConnectors(client.List{Refuse: []string{"cheap"}})
	first.Decide(protocol.OK)
	second := c.approval()
	if first.Route.Connectors[0] != "cheap" || second.Route.Connectors[0] != "honest" || !second.OnlyScreen || !slices.Equal(second.Route.Ledgers, []string{"A", "B"}) {
		t.Fatalf("it is shown %+v, and then %+v", first.Route, second.Route)
	}
	second.Decide(protocol.OK)
	c.Round("")
	if _, prepare := c.agree(); prepare.Payee != "honest" {
		t.Errorf("it pays %s", prepare.Payee)
	}
}

func TestTheProvidersDataReplacesTheCustomersAndARepeatIsStillOne(t *testing.T) {
	const verified = `{"originator":{"name":"Amina"}}`
	for ordered, want := range map[client.Parties]string{
		``: verified,
		`{"beneficiary":{"name":"B"},"originator":{"name":"Else"}}`: `{"beneficiary":{"name":"B"},"originator":{"name":"Amina"}}`,
		`{"ORIGINATOR ":1,"ｏriginator":2}`:                          verified,
	} {
		c, o := pooled(newCounter(t)), payroll(1)[0]
		c.write(func(t *state.Tx) { policy.SetOriginator(t, "0", verified) })
		o.Parties = ordered
		c.PayFor(nil, o, nil)
		asked := c.approval()
		if refusal := c.PayFor(nil, *asked.Order, nil); refusal != nil || asked.Parties != want {
			t.Errorf("for %s the core is shown %s, and a repeat gets %v", ordered, asked.Parties, refusal)
		}
		asked.Decide(protocol.OK)
		c.Round("")
		_, prepare := c.agree()
		sent, _ := c.Slots.PartiesOf(slots.Note(&protocol.Escrow{Prepare: *prepare}))
		if sent == nil || sent.Data != want || sent.Digest() != prepare.Terms.Parties {
			t.Errorf("for %s it sends %+v", ordered, sent)
		}
		// A stub is all that a restore leaves. No attempt may follow without the data.
		var w notes.Writer
		sealed, grant := w.Stub(0, slots.Note(&protocol.Escrow{Prepare: *prepare}))
		_, n, _ := notes.ReadStub(sealed, grant, &prepare.Terms)
		if _, whole := c.scribe.Annex(n); whole {
			t.Errorf("for %s a stub does not show that the data is lost", ordered)
		}
	}
}

func TestAnOrderWithNoVerifiedSenderIsRefusedIfThatIsRequired(t *testing.T) {
	c := newCounter(t)
	c.write(func(t *state.Tx) { policy.Change(t, func(p *policy.Policy) { p.Requires = true }) })
	var told client.Payment
	o := payroll(1)[0]
	o.Parties = `{"originator":{"name":"Self"}}`
	c.PayFor(nil, o, func(p client.Payment, _ *client.Error) { told = p })
	c.Round("")
	if c.refuseAll(0); told.State != client.Refused || told.Failure.Code != "no_originator" {
		t.Errorf("it ends as %+v", told)
	}
}

func TestATimelineHasTheWaitForTheCore(t *testing.T) {
	c, o := pooled(newCounter(t)), payroll(1)[0]
	c.PayFor(nil, o, nil)
	asked := c.approval()
	c.At(2 * time.Second)
	asked.Decide(protocol.OK)
	got := c.withTimeline(client.Payment{Sender: o.Sender, Key: o.Key, State: client.Pending}, nil).Timeline
	if len(got.Waits) == 0 || got.Waits[0].By != "A/core" || got.Waits[0].Until.Sub(got.Ordered) != 2*time.Second {
		t.Errorf("it is %+v", got)
	}
}

func TestTheCoresDataBringsBackNoMemberOfTheCustomersThatItNeverSaw(t *testing.T) {
	c, o := pooled(newCounter(t)), payroll(1)[0]
	c.write(func(t *state.Tx) {
		policy.SetOriginator(t, "0", `{"originatingVASP":{"name":"Ours"},"originator":{"name":"Amina"}}`)
	})
	o.Parties = `{"originatingVASP":{"name":"Forged"},"purpose":"rent"}`
	c.PayFor(nil, o, nil)
	asked := c.approval()
	asked.Explain("", `{"originator":{"name":"Amina","risk":"low"}}`)
	asked.Decide(protocol.OK)
	c.Round("")
	_, prepare := c.agree()
	if got := c.partiesIn(prepare); got != `{"originatingVASP":{"name":"Ours"},"originator":{"name":"Amina","risk":"low"},"purpose":"rent"}` {
		t.Errorf("the core is shown %s, and it sends %s", asked.Parties, got)
	}
	if refusal := c.PayFor(nil, o, nil); refusal != nil {
		t.Errorf("a repeat gets %v", refusal)
	}
}

func (c *counter) partiesIn(attempt *protocol.Prepare) string {
	sent, _ := c.Slots.PartiesOf(slots.Note(&protocol.Escrow{Prepare: *attempt}))
	if sent == nil || sent.Digest() != attempt.Terms.Parties {
		return ""
	}
	return sent.Data
}
