package replay

import (
	"slices"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/protocol"
)

// A search looks for any hop of a stuck payment that has the receiver's signature, or may yet bring it.
// It goes from the first to the last, since hops are put back in that order, and so none can move behind it.
type search struct {
	desk      *Desk
	connector string
	answer    protocol.Disclaim
	hops      []protocol.Hop
	escrows   []protocol.EscrowID
	closed    int // The connector's onward hop.
	deadline  protocol.Instant
}

// Stuck disclaims a connector's escrow if we can never have cause to claim it. Otherwise it says nothing, and the connector asks again.
func (d *Desk) Stuck(connector string, m *protocol.Stuck) {
	if d.stuck[m.Escrow] || m.Terms.Mode != protocol.Universal {
		return
	}
	first, hops := d.origin.Rebuild(&m.Terms, m.Stub)
	if first == nil {
		return
	}
	escrows := m.Terms.Escrows(first.Slot, hops)
	if in := slices.Index(escrows, m.Escrow); in >= 0 && hops[in].Payee == connector {
		d.stuck[m.Escrow] = true
		s := &search{d, connector, protocol.Disclaim{Ledger: hops[in].Ledger, Escrow: m.Escrow, Payment: m.Terms.ID()}, hops, escrows, in + 1, m.Terms.Deadline}
		s.probe(0)
	}
}

func (s *search) probe(hop int) {
	d := s.desk
	if hop >= len(s.hops) {
		delete(d.stuck, s.answer.Escrow)
		d.out.Send(s.connector, &s.answer)
		return
	}
	// These must not take the room of that connector's replays.
	ledger, party := d.ledgers.Of(s.hops[hop].Ledger), ledgerclient.Party{Member: "stuck " + s.connector}
	if ledger.QueuedWhileShut(party.Member) >= maxWaiting {
		delete(d.stuck, s.answer.Escrow)
		return
	}
	ledger.DoFor(d.now, party, &protocol.Probe{Escrow: s.escrows[hop], Payment: s.answer.Payment, Deadline: s.deadline}, func(r *protocol.Reply) {
		if seen, ok := r.Body.(*protocol.Sighting); ok && s.over(hop, seen) {
			s.probe(hop + 1)
		} else {
			delete(d.stuck, s.answer.Escrow)
		}
	})
}

// over reports whether a hop can bring no signature. A Prepare may be on its way to an empty slot, which matters only for the last.
func (s *search) over(hop int, seen *protocol.Sighting) bool {
	if hop <= s.closed {
		return seen.State != protocol.Executed
	}
	if seen.Found {
		return seen.State == protocol.Refunded
	}
	barred := seen.State == protocol.Voided
	return hop < len(s.hops)-1 || barred || seen.Now >= s.hops[hop].Expiry
}
