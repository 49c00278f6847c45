package send

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/policy"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

const amina, otieno = `{"originator":{"name":"Amina"}}`, `{"originator":{"name":"Amina Otieno"}}`

func identifyAs(data string) func(*state.Tx) {
	return func(t *state.Tx) { policy.SetOriginator(t, "0", data) }
}

func requireData(t *state.Tx) { policy.Change(t, func(p *policy.Policy) { p.Requires = true }) }

// Each rule is switched on at each place where an order can wait with nothing locked.
func TestARuleBindsAnOrderThatWasWaitingWhenItWasMade(t *testing.T) {
	const noAttempt = "no attempt"
	rules := map[string]struct {
		before, change func(*state.Tx)
		want, retry    string // The data with which it pays, at its first attempt and at a later one.
	}{
		"data is required": {nil, requireData, noAttempt, noAttempt},
		"data is given":    {nil, identifyAs(amina), amina, amina},
		"data is changed":  {identifyAs(amina), identifyAs(otieno), otieno, amina},
		"data is removed":  {func(t *state.Tx) { identifyAs(amina)(t); requireData(t) }, identifyAs(""), noAttempt, amina},
		"the connector is refused": {nil, func(t *state.Tx) {
			policy.Change(t, func(p *policy.Policy) { p.Connectors = client.List{Allow: []string{}} })
		}, noAttempt, noAttempt},
	}
	waits := map[string]func(c *counter, order, change func()){
		"for answers": func(c *counter, order, change func()) { order(); c.Round(""); change() },
		"for its letters": func(c *counter, order, change func()) {
			order()
			c.Round("")
			for tag, q := range c.questions {
				c.hear(q.to, &protocol.Answer{Tag: tag, Room: 1000, Share: 1000})
			}
			change()
		},
		"for a peer": func(c *counter, order, change func()) {
			c.Round("B/wallet", node.Down{})
			order()
			c.At(time.Second)
			change()
			c.Step(c.now, "B/wallet", c.Market.Peer("B/wallet").Listing())
		},
		"for a refund": func(c *counter, order, change func()) {
			order()
			_, first := c.agree()
			change()
			c.handBack(first)
		},
	}
	for name, rule := range rules {
		for where, wait := range waits {
			t.Run(name+" "+where, func(t *testing.T) {
				c, o := newCounter(t), payroll(1)[0]
				if o.Parties = `{"originator":{"name":"Else"}}`; rule.before != nil {
					c.write(rule.before)
				}
				wait(c, func() { c.PayFor(nil, o, nil) }, func() { c.write(rule.change) })
				got, want := noAttempt, rule.want
				if attempt := c.nextAttempt(); attempt != nil {
					got = c.partiesIn(attempt)
				}
				if where == "for a refund" {
					want = rule.retry
				}
				if got != want {
					t.Errorf("it goes on with %s, and not %s", got, want)
				}
			})
		}
	}
}

func TestTheCoreSeesDataThatWasChangedAfterItHadAgreed(t *testing.T) {
	c := pooled(newCounter(t))
	c.Home.Screens = true
	c.write(identifyAs(amina))
	c.PayFor(nil, payroll(1)[0], nil)
	first := c.approval()
	c.write(identifyAs(otieno))
	first.Decide(protocol.OK)
	if second := c.approval(); first.Parties != amina || second.Parties != otieno {
		t.Errorf("it is shown %s, and then %s", first.Parties, second.Parties)
	}
}

// changedLate has the core agree to an order, with some data of its own, just after the provider has changed the sender's.
func (c *counter) changedLate(cores string, done func(client.Payment, *client.Error)) {
	c.write(identifyAs(amina))
	c.PayFor(nil, payroll(1)[0], done)
	first := c.approval()
	c.write(identifyAs(otieno))
	first.Explain("", cores)
	first.Decide(protocol.OK)
}

func TestAReservedOrdersChangedDataIsScreenedAndKeepsTheCores(t *testing.T) {
	const vouched, revised = `{"originator":{"name":"Vouched"}}`, `{"originator":{"name":"Revised"}}`
	for _, row := range [][3]string{{"", "", otieno}, {vouched, "", vouched}, {vouched, revised, revised}} {
		c := pooled(newCounter(t))
		c.Home.Screens = true
		c.changedLate(row[0], nil)
		second := c.approval()
		if !second.OnlyScreen || second.Parties != otieno {
			t.Errorf("the core, which decides nothing about a second reserve, is asked %+v", second)
		}
		second.Explain("", row[1])
		second.Decide(protocol.OK)
		c.Round("")
		if _, prepare := c.agree(); c.partiesIn(prepare) != row[2] {
			t.Errorf("it sends %s, and not %s", c.partiesIn(prepare), row[2])
		}
	}
}

func TestAReservedOrderWithChangedDataEndsIfItsCoreDoesNotScreen(t *testing.T) {
	c := pooled(newCounter(t))
	var told client.Payment
	c.changedLate("", func(p client.Payment, _ *client.Error) { told = p })
	c.Round("")
	if c.refuseAll(0); told.State != client.Refused || told.Failure.Code != "originator_changed" {
		t.Errorf("it ends as %+v", told)
	}
}

func TestDataThatIsRemovedDoesNotGoWithAWaitingOrder(t *testing.T) {
	for _, ordered := range []client.Parties{"", `{"originator":{"name":"Else"}}`} {
		c, o := newCounter(t), payroll(1)[0]
		o.Parties = ordered
		c.write(identifyAs(amina))
		c.PayFor(nil, o, nil)
		c.Round("")
		c.write(identifyAs(""))
		if attempt := c.nextAttempt(); attempt == nil {
			t.Error("it makes no attempt")
		} else if got := c.partiesIn(attempt); got != string(ordered) || (ordered == "") != (attempt.Terms.Parties == protocol.Hash{}) {
			t.Errorf("it was ordered with %q, and sends %q", ordered, got)
		}
	}
}

func TestAKeptOrderHasTheCoresDataAfterARestartUnlessTheProvidersHasChanged(t *testing.T) {
	const vouched = `{"originator":{"name":"Vouched"}}`
	for now, want := range map[string]string{amina: vouched, otieno: otieno, "": ""} {
		c := pooled(newCounter(t))
		c.write(identifyAs(amina))
		c.Round("B/wallet", node.Down{})
		c.Take(nil, read(payroll(1)...), func(map[int]*client.Error) {})
		first := c.approval()
		first.Explain("", vouched)
		first.Decide(protocol.OK)
		c.At(keepBatchAfter)
		c.find(keepBatchAfter)
		c.shelf.commit()
		c.write(identifyAs(now))

		next := pooled(newCounterWith(t, c.shelf.Rows))
		next.Serving(true)
		next.At(0)
		for tag := range requests[*protocol.Find](next) {
			next.Step(clock.Add(time.Millisecond), "A/0", &protocol.Reply{Tag: tag, Refusal: protocol.NotFound})
		}
		if got := next.approval().Parties; got != want {
			t.Errorf("with %q on file it has %q, and not %q", now, got, want)
		}
	}
}
