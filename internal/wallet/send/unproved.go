package send

import (
	"example.com/relay/protocol"
)

// A receipt names its committee, which only our ledger's stream shows, and a reply can overtake that stream.
// So a read that finds a payment whose committee we lack is made again when the stream has moved.

// maxUnproved bounds the customers' reads that wait so. A payment under way has one at most.
const maxUnproved = 4096

// provable is false while an escrow's receipt would lack its committee.
func (s *Sender) provable(e *protocol.Escrow) bool {
	return e.State != protocol.Executed || e.Terms.Mode != protocol.Atomic || s.market.Recorded(e.Terms.Committee) != nil
}

// readLatest asks our ledger for the latest slot under a key. Any escrow in the reply is provable.
func (s *Sender) readLatest(find *protocol.Find, done func(*protocol.Reply)) {
	s.home.Do(s.now, find, func(r *protocol.Reply) {
		if e, ok := r.Body.(*protocol.Escrow); ok && !s.provable(e) {
			s.unproved = append(s.unproved, func() { s.readLatest(find, done) })
		} else {
			done(r)
		}
	})
}

func (s *Sender) readUnproved() {
	waiting := s.unproved
	s.unproved = nil
	for _, again := range waiting {
		again()
	}
}
