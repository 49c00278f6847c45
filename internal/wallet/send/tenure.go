package send

import (
	"encoding/binary"

	"example.com/relay/protocol"
)

// A wallet that was paused and taken for dead can wake beside its successor. Each takes the ledger's links from
// the other, and either may send Locks for an order, die, and leave the repeat to the other, which must not call it refused.
//
// So a process locks at once only after the ledger has shown a slot that it filled in its present session there.
// Any other sees that slot as it catches up, before it sends a Void, and then knows that it has not been alone.
type tenure struct {
	process uint64           // Tells our notes from another's.
	session uint64           // The latest in which we caught up with our ledger,
	resumed protocol.Instant // and when, unless it was the first.
	shown   bool             // We have filled a slot since.
	rivaled bool             // Another process has, as we find in catching up again.

	// Until this time, another process may have sent Locks.
	started protocol.Instant
	first   bool // Our ledger had no history when we started, and we have seen no other process since.
}

// processBits of each note's mark name the process that wrote it.
const (
	processBits = 24
	processMask = 1<<processBits - 1
)

func (s *Sender) nameProcess() {
	secret := s.config.Secret("process", &s.now)
	s.process = binary.BigEndian.Uint64(secret[:])&processMask | 1
	s.tidy = s.mark(0)
}

// current reports whether we have caught up since our link to the leader last ended.
func (s *Sender) current() bool { return s.session == s.home.Session() }

// witness learns who has written a note, from a change in the stream.
func (s *Sender) witness(e *protocol.Escrow, n *note) {
	ours := n.Tidy.Secret&processMask == s.process
	filled := e.State == protocol.Prepared || e.State == protocol.Voided
	switch {
	case s.current():
		s.shown = s.shown || ours && filled && e.Cursor > s.cursor
	case !ours && s.started != 0:
		// The escrows of a predecessor go on settling long after it has gone.
		s.rivaled = s.rivaled || e.PreparedAt >= s.started.Add(-2*s.home.Ledger.Bounds().Skew)
	}
}

// resumeTenure follows the first Changes of a session that have caught up.
func (s *Sender) resumeTenure() {
	s.session, s.resumed, s.shown = s.home.Session(), s.now, false
	if s.rivaled {
		s.started, s.first, s.rivaled = s.now, false, false
	}
}

// alone reports whether any other process that gets an order will know that we may have locked it, and has not refused it already.
func (s *Sender) alone(p *payment) bool {
	return s.current() && s.shown && !s.mayPredate(p) && (s.resumed == 0 || !s.mayBeOlder(p, s.resumed))
}
