package replay

import (
	"math"
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/protocol"
)

// Signed claims the hops before the last, for a receiver whose ledger may be lost. If that is restored, they bring the last one back.
// A receiver can sign and yet decline, so its ledger must have vouched for the last hop.
// Each hop goes by its own expiry, since the one after it may have executed long ago.
func (d *Desk) Signed(network *config.Directory, receiver string, first *protocol.Prepare, hops []protocol.Hop, m *protocol.PaymentSignature) {
	last := len(hops) - 1
	if last > 0 && speaksFor(network, m.Replica, hops[last].Ledger) && m.PaidOut(first.Terms.Escrows(first.Slot, hops)[last]) {
		d.PaidOut(receiver, first, hops, m.Signature)
	}
}

// PaidOut is Signed for a caller that has the last ledger's word already.
func (d *Desk) PaidOut(receiver string, first *protocol.Prepare, hops []protocol.Hop, signature protocol.Signature) {
	if first.Terms.Accepted(&protocol.Proof{Signature: signature}) {
		d.witnessed.Put(first.Terms.ID(), signature)                                              // Our own ledger may be lost too.
		d.claim(d.now, ledgerclient.Party{Member: receiver}, first, hops, signature, math.MaxInt) // There are two for each of our own attempts at most.
	}
}

func speaksFor(network *config.Directory, key protocol.PublicKey, ledger string) bool {
	replica := network.Holder(key)
	return replica != nil && slices.Contains(network.Ledger(ledger).Replicas, replica.Name) && !replica.Firm.Revoked(key.Key())
}
