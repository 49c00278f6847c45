package receive

import (
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/protocol"
)

// thaw has a restored ledger go on with a universal offer between two of our customers, which has no connector to speak for it.
// The offer was open when we lost the ledger. Only we could have ended it, so nobody has been told that it was refunded.
// A wallet with a standby cannot know that.
func (r *Receiver) thaw(o *offer) {
	local := o.origin() == r.config.Name && o.escrow.Payer == o.sender()
	if !local || o.terms().Mode != protocol.Universal || o.answer != unanswered && o.answer != accepted || r.config.Partnered() {
		return
	}
	r.home.DoFor(r.now, o.party(), &protocol.ReadHops{Account: o.escrow.Payer, Escrow: &o.escrow.ID}, func(reply *protocol.Reply) {
		page, _ := ledgerclient.Found[protocol.Hops](reply) // If it cannot be read, it is refunded.
		if page == nil || len(page.Hops) != 1 {
			return
		}
		if e := &page.Hops[0]; e.State == protocol.Prepared && e.InDoubt && e.Terms == *o.terms() {
			r.home.DoFor(r.now, o.party(), &protocol.Reinstate{Prepare: e.Prepare}, nil)
		}
	})
}
