// Package replay is a wallet's part when a ledger has been restored. Connectors bring back the
// stubs of its customers' payments, and it reinstates the first hop of each if that is lost.
package replay

import (
	"log/slog"

	"example.com/relay/internal/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// maxWaiting bounds one connector's replays. It sends any that are dropped again.
const maxWaiting = 4096

// Rebuild returns the command for the first escrow, with no proof, and the route of the attempt that a stub was sealed for, or nil if it is not ours.
type Rebuild func(terms *protocol.Terms, stub []byte) (*protocol.Reinstate, []protocol.Hop)

// A Desk takes connectors' replays.
type Desk struct {
	home    string
	ledgers *ledgerclient.Set
	out     *node.Outbox
	rebuild Rebuild
	now     protocol.Instant
	waiting map[string]map[uint64]*inquiry // By connector and tag.
	stuck   map[protocol.EscrowID]bool     // Those whose later hops are being probed.
}

// New returns one for the wallet of a ledger.
func New(home string, ledgers *ledgerclient.Set, out *node.Outbox, rebuild Rebuild) *Desk {
	return &Desk{home: home, ledgers: ledgers, out: out, rebuild: rebuild, waiting: map[string]map[uint64]*inquiry{}, stuck: map[protocol.EscrowID]bool{}}
}

// SetTime comes before each step of the wallet.
func (d *Desk) SetTime(now protocol.Instant) { d.now = now }

// Take acts on a connector's replay. The stub shows that the customer ordered the payment, and the ledger checks the proof
// that it was made. So a connector that lies can charge nobody for a payment that has no receipt, and nobody twice.
func (d *Desk) Take(now protocol.Instant, connector string, m *protocol.Replay) {
	tags := d.waiting[connector]
	if tags == nil {
		tags = map[uint64]*inquiry{}
		d.waiting[connector] = tags
	}
	if q := tags[m.Tag]; q != nil {
		q.reinstate(false) // A ledger is slow to answer. The key must be safe, and the connector free to go on, without it.
		return
	}
	if len(tags) >= maxWaiting {
		return
	}
	answer := func(refusal protocol.Refusal) {
		delete(tags, m.Tag)
		if refusal != protocol.OverLimit { // Then nothing holds the key, so the connector must keep the ledger shut, and try again.
			d.out.Send(connector, &protocol.Replayed{Tag: m.Tag})
		}
	}
	first, hops := d.rebuild(&m.Terms, m.Stub)
	if first == nil {
		slog.Warn("a connector has brought back a stub that this wallet cannot read", "connector", connector, "payment", m.Terms.ID())
		d.out.Send(connector, &protocol.Replayed{Tag: m.Tag, Unread: true})
		return
	}
	first.Proof, first.Charter = m.Proof, m.Charter
	party := ledgerclient.Party{Member: connector}
	if m.Terms.Mode == protocol.Universal && m.Proof != nil && now < first.Expiry && m.Terms.Accepted(&m.Proof.Acceptance) {
		d.claim(now, party, &first.Prepare, hops, m.Proof.Acceptance.Signature)
	}
	tags[m.Tag] = &inquiry{desk: d, party: party, first: first, hops: hops, answer: answer}
	tags[m.Tag].begin()
}

// claim carries a signature past a lost hop, to those before it that are still held. They would
// otherwise be handed back, and the suspense account would pay for what the receiver has had.
func (d *Desk) claim(now protocol.Instant, party ledgerclient.Party, first *protocol.Prepare, hops []protocol.Hop, signature protocol.Signature) {
	for i, id := range first.Terms.Escrows(first.Slot, hops) {
		if ledger := d.ledgers.Of(hops[i].Ledger); i < len(hops)-1 && now < hops[i].Expiry && ledger.Queued(party.Member) < maxWaiting {
			ledger.DoFor(now, party, &protocol.Claim{Escrow: id, Signature: signature, Payment: new(first.Terms.ID())}, nil)
		}
	}
}
