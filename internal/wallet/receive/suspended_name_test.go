package receive

import (
	"testing"
	"time"

	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/accounts/payee"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/protocol"
)

// A thief may have given its own account a shop's name.
func TestANamedPaymentWaitsWhileItsReceiversNameIsSuspended(t *testing.T) {
	c, settings := accepting(t), statetest.Settings
	c.write(func(t *state.Tx) { holders.Begin(t, "0", 1, 1); payee.SetName(t, "0", "Ada Obi") })
	settings.Theft = state.Theft{1}
	c.Rows.Reload(settings)
	c.Rows.Settle(clock)
	c.write(func(t *state.Tx) { holders.Begin(t, "0", 1, 1) })
	e := withAnnex(&protocol.Annex{Name: "Ada Obi"})
	c.Show(e)
	if o := c.offers[e.Terms.ID()]; o.stage != vetting {
		t.Fatalf("while the name is suspended, the offer reaches stage %d", o.stage)
	}
	c.write(func(t *state.Tx) { payee.SetName(t, "0", "Ada Obi") })
	c.At(nameAgain + time.Millisecond)
	if c.keepRecords(); len(c.Offers("")) != 1 {
		t.Errorf("once the provider has set it again, the offer is at stage %d", c.offers[e.Terms.ID()].stage)
	}
}
