package ledger

import "example.com/relay/protocol"

// payouts vouches for the universal last hops that have executed, among the changes that our wallet is about to be sent.
// If this ledger is destroyed, that word lets their origins claim the earlier hops.
func (l *leader) payouts(c *caller) *protocol.Payouts {
	if !c.wallet || c.waits {
		return nil
	}
	var leaves []protocol.Hash
	for i := range c.stream.escrows {
		e := &c.stream.escrows[i].Escrow
		if e.State == protocol.Executed && e.Terms.Mode == protocol.Universal && len(e.Route.Letters) == 1 && e.Route.Origin != c.name {
			leaves = append(leaves, protocol.PayoutLeaf(e.ID, e.Terms.ID()))
		}
	}
	if leaves == nil {
		return nil
	}
	return l.key.SignPayouts(leaves)
}
