package replay

import (
	"example.com/relay/internal/ledgerclient"
	"example.com/relay/protocol"
)

// Signed takes a signature from a receiver's wallet that has lost its ledger, and claims the hops before the last.
// If that ledger is restored, they bring the last one back. It is too late once any of them has expired.
func (d *Desk) Signed(receiver string, first *protocol.Prepare, hops []protocol.Hop, signature protocol.Signature) {
	if len(hops) > 1 && d.now < hops[len(hops)-2].Expiry && first.Terms.Accepted(&protocol.Proof{Signature: signature}) {
		d.claim(d.now, ledgerclient.Party{Member: receiver}, first, hops, signature)
	}
}
