package openpayments_test

import (
	"testing"

	"example.com/relay/lab/bugs"
	"example.com/relay/lab/pocket"
)

// The wallet's disk goes back to a moment at which a grant had been asked for, and not yet allowed.
func TestAGrantThatCanSpendIsListedAfterAnOldDisk(t *testing.T) {
	bugs.Open(t, 60, bugs.Always)
	c := newApp(t)
	pending := c.askToSpend(nil).want(200)
	old := c.Backup("A/wallet")
	grant := c.proceed(pending, c.consent(pending, "A:1", "allow", "same-origin").want(303).redirected("interact_ref")).want(200)
	if listed, err := c.Wallet("A").Grants(t.Context(), "A:1"); err != nil || len(listed) != 1 {
		t.Fatal(listed, err) // The control.
	}
	c.Restart("A/wallet", func(n *pocket.Node) { n.Disk = old })

	// The holder ends every grant that it is shown.
	listed, err := c.Wallet("A").Grants(t.Context(), "A:1")
	c.Check(err)
	for _, g := range listed {
		c.Check(c.Wallet("A").RevokeGrant(t.Context(), "A:1", g.ID))
	}
	if payment := c.pay(grant, c.quoteFor(50000)); payment.status == 201 {
		t.Errorf("the holder was shown %d grants, and one that it was not shown has then spent %s cents",
			len(listed), c.outcome(grant, payment).at("sentAmount.value"))
	}
}
