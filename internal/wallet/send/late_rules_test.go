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
	c.write(identifyAs(amina))
	c.PayFor(nil, payroll(1)[0], nil)
	first := c.approval()
	c.write(identifyAs(otieno))
	first.Decide(protocol.OK)
	if second := c.approval(); first.Parties != amina || second.Parties != otieno {
		t.Errorf("it is shown %s, and then %s", first.Parties, second.Parties)
	}
}
