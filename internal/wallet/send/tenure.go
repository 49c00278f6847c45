package send

import "example.com/relay/protocol"

// An earlier process may have sent Locks for an order, left no trace, and left the repeat to us, who must not call it refused.
// It can do so no longer once we have our term, since it locks at once only while the ledger confirms its own.
type tenure struct {
	loads     int              // Of the rows, when we last looked. Each follows a new term.
	takeovers int              // Those of them before which another process may have had one.
	started   protocol.Instant // Until this time, another process may have sent Locks.
	first     bool             // Our ledger had no history then.
}

// noticeTerm must come before any order is judged under a term.
func (s *Sender) noticeTerm() {
	s.loads = s.rows.Loads()
	if n := s.rows.Takeovers(); n != s.takeovers {
		s.takeovers, s.started, s.first = n, s.now, s.first && s.cursor == 0
	}
}

// alone reports whether any other process that gets an order will know that we may have locked it, and has not refused it already.
func (s *Sender) alone(p *payment) bool { return s.rows.Current() && !s.mayPredate(p) }
