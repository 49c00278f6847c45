package send

import "example.com/relay/protocol"

// RouteOf returns the route in a first escrow's note, or nil if that is not ours, or names a ledger that the directory lacks.
func (s *Sender) RouteOf(first *protocol.Escrow) []protocol.Hop {
	if n := s.noteOf(first); n != nil && s.knowsLedgers(n.Hops) {
		return n.Hops
	}
	return nil
}
