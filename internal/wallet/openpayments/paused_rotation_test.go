package openpayments_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A rotationPause stops a replica for five seconds, as SIGSTOP would, when the next write reaches it.
type rotationPause struct {
	node.Core
	armed *atomic.Bool
}

func (p rotationPause) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Request); ok {
		if writes(m) && p.armed.Swap(false) {
			time.Sleep(5 * time.Second)
		}
	}
	p.Core.Step(now, from, input)
}

// A standing order must rotate its token before each payment. A pause of the ledger may cost it time, but not its grant.
func TestAPausedLedgerDoesNotCostAClientItsGrant(t *testing.T) {
	slow.Test(t)
	c, armed := newApp(t), new(atomic.Bool)
	c.Restart("A/0", func(n *pocket.Node) { n.Wrap = func(core node.Core) node.Core { return rotationPause{core, armed} } })
	c.Eventually("the ledger", func() bool { _, err := c.Wallet("A").Account(t.Context(), "A:1"); return err == nil })
	grant := c.manage("POST", c.spender(object{"debitAmount": usd(1000)})).want(200) // The control.
	c.spent(grant).want(200)

	var repeat func() answer // Sends the very same bytes.
	tapped := c
	tapped.tamper = func(r *http.Request) { repeat = func() answer { return c.send(r.Clone(t.Context())) } }
	armed.Store(true)
	rotated := tapped.manage("POST", grant)
	for tries := 0; tries < 20 && (rotated.status == 429 || rotated.status == 503 || rotated.status == 504); tries++ {
		t.Logf("%d %s", rotated.status, rotated.body)
		time.Sleep(time.Second)
		rotated = repeat() // As docs/guides/application.md says.
	}
	if rotated.status == 200 {
		c.spent(rotated).want(200)
		return
	}
	if afresh := c.manage("POST", grant); afresh.status == 200 {
		c.spent(afresh).want(200)
		return
	}
	listed, err := c.Wallet("A").Grants(t.Context(), "A:1")
	c.Check(err)
	t.Errorf("nobody revoked the grant (its holder still lists %d), and its client has no token that works or can be rotated:\nthe repeat: %d %sthe old token: %s",
		len(listed), rotated.status, rotated.body, c.spent(grant).body)
}

// The official client signs each try afresh. Once the new token has been used, no disk makes the old one good for anything.
func TestATokenIsHandedOutAgainUntilItIsUsed(t *testing.T) {
	c := newApp(t)
	pending := c.askToSpend(nil).want(200)
	reference := c.consent(pending, "A:1", "allow", "same-origin").want(303).redirected("interact_ref")
	first := c.proceed(pending, reference).want(200)
	c.proceed(pending, "a guess").want(401)
	c.proceed(pending, reference).want(200, "access_token.value="+first.at("access_token.value"))

	second := c.manage("POST", first).want(200)
	c.proceed(pending, reference).want(401)
	c.spent(first).want(401)
	c.Restart("A/wallet", nil)
	c.ahead = 2 * time.Second
	c.manage("POST", first).want(200, "access_token.value="+second.at("access_token.value"))

	old := c.Backup("A/wallet")
	c.spent(second).want(200)
	c.Restart("A/wallet", func(n *pocket.Node) { n.Disk = old })
	c.manage("POST", first).want(404)
	c.spent(second).want(200)

	plain := c.ask(c.a, object{"type": "quote", "actions": []string{"read"}}, nil).want(200)
	rotated := c.manage("POST", plain).want(200)
	c.manage("POST", plain).want(200, "access_token.value="+rotated.at("access_token.value"))
	c.manage("DELETE", rotated).want(204)
	c.manage("POST", plain).want(404)
}
