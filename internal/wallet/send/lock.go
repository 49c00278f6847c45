package send

import (
	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

// This file decides how an attempt's hops are locked, and asks connectors to lock early.
//
// A Lock ties up a connector's money on our word, and we answer for it with our allowance there.
// So none leaves until the sender's own money is locked, or we have just seen that it is about to be.

const (
	// longestEarly is the furthest deadline for which connectors lock early, unless they are set otherwise.
	longestEarly = config.EarlyBriefs * config.DefaultBrief
	// brief is the furthest that can stand in for a key's time. For as long after a restart, no such order can be called refused.
	brief = config.DefaultBrief
)

// locking is what an attempt has yet to do about its Locks, and what it has done.
type locking struct {
	how     market.Locking
	writer  protocol.Key   // Of its letters. Zero if it was made before we started.
	agreed  []*market.Edge // Those whose connectors said yes to a proposal.
	unsent  []*protocol.Lock
	unread  int              // Reads of our ledger that must come out well before they may leave.
	sent    bool             // Some have left.
	started protocol.Instant // When the attempt's first command left. Zero if its time would say nothing of its route.
}

// chooseLocking picks the quickest way to lock that is open to an attempt, and with it the early connectors.
func (s *Sender) chooseLocking(p *payment) {
	p.locking, p.Early = locking{started: s.now}, 0
	if p.Mode != protocol.Atomic || p.serial || p.Deadline.Sub(s.now) > longestEarly {
		return
	}
	allowed := market.SenderFirst
	if s.mayLockAtOnce(p) {
		allowed = market.AtOnce
	}
	how := p.plan.Delay.Quickest(allowed)
	if how == market.HopByHop {
		return
	}
	for i, e := range p.plan.Edges {
		switch {
		case i == 0 && how == market.SenderFirst:
		case e.Connector.Consents(s.now, p.Order.Receiver.Ledger):
			p.how, p.Early = how, p.Early|1<<i
		default:
			p.started = 0 // The estimate does not hold, so nobody is judged by it.
		}
	}
}

// mayLockAtOnce reports whether Locks may leave before the sender's escrow has committed.
// If we crashed in between, the ledger would show nothing of them. So the order must carry a
// time, by which a later process can tell that we may have had it: see mayPredate.
func (s *Sender) mayLockAtOnce(p *payment) bool {
	bounds := s.home.Ledger.Bounds()
	switch {
	case s.shares.unproven.has(s.now, p.Order.Sender), s.cursor == 0, s.shortOfSpace():
		return false
	case p.Deadline.Sub(s.now) <= bounds.Message+bounds.Commit+bounds.Skew:
		return false // Our ledger may refuse the escrow as expired.
	case p.slot.Attempt > 0:
		return true
	case !s.alone(p):
		return false // Another process may have refused it, and its Void may yet commit.
	case p.slot.Time != 0:
		return p.slot.Time <= s.now.Add(bounds.Skew)
	}
	return p.Order.Deadline != 0 && p.Deadline.Sub(s.now) <= brief
}

// mayPredate reports whether another process of this wallet may have sent Locks for an order, and left no trace.
func (s *Sender) mayPredate(p *payment) bool { return !s.first && s.mayBeOlder(p, s.started) }

// mayBeOlder reports whether a process could have locked an order at once by some time.
// Each of the two clocks may be a skew out, and a key's time may be a skew ahead.
func (s *Sender) mayBeOlder(p *payment, than protocol.Instant) bool {
	o, latest := &p.Order, than.Add(3*s.home.Ledger.Bounds().Skew)
	switch {
	case o.Mode == client.Universal, o.Receiver.Ledger == s.home.Ledger.ID:
		return false
	case p.slot.Time != 0:
		return p.slot.Time <= latest
	}
	return o.Deadline != 0 && o.Deadline <= latest.Add(brief)
}

// readBeforeLocking asks our ledger whether the Prepare that follows will succeed. It answers sooner than it commits,
// but only if the reads may be stale: for a leader to check that it leads takes as long as a commit.
func (s *Sender) readBeforeLocking(p *payment) {
	p.unread = 2
	find := p.slot.Find()
	find.Stale = true
	s.home.Request(&protocol.GetBalance{Account: p.Order.Sender, Stale: true}, p.ticket().reply(func(p *payment, r *protocol.Reply) { s.readOne(p, s.covers(p, r)) }))
	s.home.Request(find, p.ticket().reply(func(p *payment, r *protocol.Reply) { s.readOne(p, p.vacant(r)) }))
}

// covers reports whether a balance is enough for all the sender's unanswered commands, this one included.
func (s *Sender) covers(p *payment, r *protocol.Reply) bool {
	balance, ok := r.Body.(*protocol.Balance)
	return ok && balance.Standing == protocol.Active && balance.Available >= p.place.Account.Covered
}

// vacant reports whether the payment's slot is the next under its key. Otherwise a customer could replay an old order, and lock money for nothing.
func (p *payment) vacant(r *protocol.Reply) bool {
	if latest, ok := r.Body.(*protocol.Escrow); ok {
		return latest.Attempt+1 == p.slot.Attempt && latest.State == protocol.Refunded
	}
	return r.Refusal == protocol.NotFound && p.slot.Attempt == 0
}

// readOne sends the Locks if both reads have come out well. If not, they wait for the sender's escrow.
func (s *Sender) readOne(p *payment, well bool) {
	if well {
		p.unread--
	}
	if p.unread == 0 && (p.slot.Attempt > 0 || s.alone(p)) { // The reads may have been answered in a later session.
		s.sendLocks(p)
	}
}

func (s *Sender) sendLocks(p *payment) {
	for _, lock := range p.unsent {
		// Once the sender's escrow is there, the first connector has that.
		if p.stage == preparing || lock.In != p.Hops[0] {
			p.sent, p.Locked, p.locksLeft = true, true, true
			s.out.Send(lock.In.Payee, lock)
		}
	}
	if p.stage != preparing && len(p.unsent) > 0 {
		p.how = market.SenderFirst
	}
	p.unsent = nil
}

// retract follows a Prepare that came to nothing. It frees whatever its Locks have tied up.
func (s *Sender) retract(p *payment) {
	if p.sent {
		s.withdraw(p)
		s.doubt(p)
	}
	p.locking = locking{}
}

// withheld follows an attempt that was locked and never offered. Nobody can prove which consent was
// missing, so none of its connectors is asked for one to that ledger for a while, and this payment goes on hop by hop.
func (s *Sender) withheld(p *payment) {
	p.serial = true
	for i, hop := range p.Hops {
		if connector := s.market.Peer(hop.Payee); connector != nil && p.Early>>i&1 == 1 {
			connector.MayHaveWithheld(s.now, p.Order.Receiver.Ledger)
		}
	}
}

// attempt writes the letters and Locks. It returns nil if a payee has left the directory.
func (s *Sender) attempt(p *payment, terms protocol.Terms) *protocol.Attempt {
	return s.scribe.Attempt(s.now, &p.note, p.slot, &terms)
}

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
