// Package replay is a wallet's part when a ledger has been restored. Connectors bring back the
// stubs of its customers' payments, and it reinstates the first hop of each if that is lost.
package replay

import (
	"log/slog"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// maxWaiting bounds one connector's replays. It sends any that are dropped again.
const maxWaiting = 4096

// An Origin knows its wallet's attempts.
type Origin interface {
	// Rebuild returns the command for the first escrow, with no proof, and the route of the attempt that a stub was sealed for, or nil if it is not ours.
	Rebuild(terms *protocol.Terms, stub []byte) (*protocol.Reinstate, []protocol.Hop)
	// RouteOf returns the route in a first escrow's note, or nil.
	RouteOf(first *protocol.Escrow) []protocol.Hop
	// RefundedInDoubt returns the last attempt of the order that a slot has ended as refunded, if that was universal and may have paid its receiver.
	RefundedInDoubt(*protocol.Escrow) (protocol.PaymentID, bool)
}

// A Desk takes connectors' replays.
type Desk struct {
	Bank       Bank // It may be nil.
	Signatures Signatures
	Refunds    Refunds
	// Refunded takes the stub of a refunded hop, and calls done when its order can no longer be paid.
	Refunded func(party ledgerclient.Party, terms *protocol.Terms, stub []byte, done func())

	home    string
	ledgers *ledgerclient.Set
	out     *node.Outbox
	origin  Origin
	now     protocol.Instant
	waiting map[string]map[uint64]*inquiry // By connector and tag.
	stuck   map[protocol.EscrowID]bool     // Those whose later hops are being probed.

	recalls   map[protocol.PaymentID]recall
	witnessed flow.Recent[protocol.PaymentID, protocol.Signature]
	unsure    map[protocol.PaymentID]bool // Those with a refunded hop, whose signatures are being sought.
	searching int                         // Questions about signatures that our ledger, disk or bank has yet to answer.
	doubts    doubts
}

// New returns one for the wallet of a ledger.
func New(home string, ledgers *ledgerclient.Set, out *node.Outbox, origin Origin) *Desk {
	d := &Desk{home: home, ledgers: ledgers, out: out, origin: origin, waiting: map[string]map[uint64]*inquiry{}, stuck: map[protocol.EscrowID]bool{}}
	d.witnessed.Size, d.recalls = maxWitnessed, map[protocol.PaymentID]recall{}
	d.Refunds.told.Size, d.unsure = maxRefunds, map[protocol.PaymentID]bool{}
	return d
}

// SetTime comes before each step of the wallet.
func (d *Desk) SetTime(now protocol.Instant) { d.now = now }

// Take acts on a connector's replay. The stub shows that the customer ordered the payment, and the ledger checks the proof
// that it was made. So a connector that lies can charge nobody for a payment that has no receipt, and nobody twice.
func (d *Desk) Take(now protocol.Instant, connector string, m *protocol.Replay) {
	if m.Refunded {
		if d.ledgers.Of(d.home).QueuedWhileShut(connector) < maxWaiting {
			d.takeRefund(connector, m)
		}
		return
	}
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
	q := &inquiry{desk: d, party: ledgerclient.Party{Member: connector}}
	tags[m.Tag] = q
	d.recall(q.party, m, func(first *protocol.Reinstate, hops []protocol.Hop) {
		if first == nil {
			slog.Warn("a connector has brought back a stub that this wallet cannot read", "connector", connector, "payment", m.Terms.ID())
			delete(tags, m.Tag)
			d.out.Send(connector, &protocol.Replayed{Tag: m.Tag, Unread: true})
			return
		}
		d.ifToldRefunded(q.party, &first.Prepare, func(refunded bool) {
			if refunded { // It ends so again, and the connector lists what it lacks.
				delete(tags, m.Tag)
				d.Refunded(q.party, &m.Terms, m.Stub, func() { d.out.Send(connector, &protocol.Replayed{Tag: m.Tag}) })
				return
			}
			first.Proof, first.Charter = m.Proof, m.Charter
			if m.Terms.Mode == protocol.Universal && m.Proof != nil && d.now < first.Expiry && m.Terms.Accepted(&m.Proof.Acceptance) {
				d.claim(d.now, q.party, &first.Prepare, hops, m.Proof.Acceptance.Signature, maxWaiting)
			}
			q.first, q.hops, q.answer = first, hops, answer
			q.begin()
		})
	})
}

// recall finds the attempt that a replay is of. A first hop that the backup has shows the customer's order as well as a stub does.
func (d *Desk) recall(party ledgerclient.Party, m *protocol.Replay, done func(*protocol.Reinstate, []protocol.Hop)) {
	if m.First == nil || m.Terms.Mode != protocol.Universal || len(m.First.Payer) > protocol.MaxName {
		done(d.origin.Rebuild(&m.Terms, m.Stub))
		return
	}
	read := &protocol.ReadHops{Account: m.First.Payer, Escrow: new(m.First.On(d.home)), Since: m.Terms.Deadline}
	d.ledgers.Of(d.home).DoFor(d.now, party, read, func(r *protocol.Reply) {
		if page, _ := ledgerclient.Found[protocol.Hops](r); page != nil && len(page.Hops) == 1 {
			e := &page.Hops[0]
			if hops := d.origin.RouteOf(&e.Escrow); hops != nil && e.Terms == m.Terms {
				done(&protocol.Reinstate{Prepare: e.Prepare}, hops)
				return
			}
		}
		done(nil, nil) // The connector lists a break.
	})
}

// claim carries a signature past a lost hop, to those before it that are still held. They would
// otherwise be handed back, and the suspense account would pay for what the receiver has had.
func (d *Desk) claim(now protocol.Instant, party ledgerclient.Party, first *protocol.Prepare, hops []protocol.Hop, signature protocol.Signature, mostQueued int) {
	for i, id := range first.Terms.Escrows(first.Slot, hops) {
		if ledger := d.ledgers.Of(hops[i].Ledger); i < len(hops)-1 && now < hops[i].Expiry && ledger.QueuedWhileShut(party.Member) < mostQueued {
			ledger.DoFor(now, party, &protocol.Claim{Escrow: id, Signature: signature, Payment: new(first.Terms.ID())}, nil)
		}
	}
}
