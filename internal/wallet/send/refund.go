package send

import (
	"cmp"
	"slices"
	"time"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/orders"
	"example.com/relay/internal/wallet/restore/lost"
	"example.com/relay/protocol"
)

// This file decides what follows a refund: another attempt, or the payment's end.

const (
	withdrawTime = time.Second
	minRetryTime = time.Second // The least time left for another attempt to be worth making.
	// maxWaits is how many times we wait for the last ledger to say whether the receiver was paid.
	// They cover a failover and the making of a new link, and still end an order within 5 s of its refund.
	maxWaits = 4
)

// An aftermath is what the last ledger has shown of a refunded universal attempt.
type aftermath struct {
	unpaid bool // Since the refund, it has shown that the receiver was not paid.
	paid   bool
	asking bool // It has our question about that.
	waits  int  // For its answer.
	// lastWait is when all waiting after the refund ends.
	lastWait    protocol.Instant
	heldFrom    protocol.Instant // When the first hop was prepared,
	refundedAt  protocol.Instant // and refunded.
	askedWhy    bool             // See askIfDeclined.
	unexplained bool             // That has not ruled out a decline.
}

func (p *payment) refund() *lost.Refund {
	return &lost.Refund{Route: p.Hops, Held: p.heldFrom, RefundedAt: p.refundedAt}
}

func (s *Sender) refunded(p *payment, e *protocol.Escrow) {
	s.enter(p, refunded)
	p.pursue()
	s.checkPrompt(p, e)
	s.Sweep.Loose[p.key()] = e.Cursor
	p.heldFrom, p.refundedAt = e.PreparedAt, e.SettledAt
	s.reconsider(p)
}

// reconsider decides what follows a refund. The refund means that this attempt
// can no longer charge the sender. Another also needs the receiver's word that
// it will not sign for this one. In universal mode it may have been paid already
// at some connector's expense, and have forgotten, so its ledger is asked too.
func (s *Sender) reconsider(p *payment) {
	final := s.final(p)
	mayBePaid := p.Mode == protocol.Universal && !p.unpaid
	switch {
	case p.outcome == protocol.Declined, p.outcome == protocol.UnknownAccount:
		s.abandon(p)
	case final && mayBePaid && p.culprit == "" && len(p.Hops) > 1:
		s.readReceiver(p) // A sender that is wrongly told that nobody signed would pay again.
	case final:
		s.abandon(p)
	case p.outcome == protocol.Withdrawn && mayBePaid:
		s.readReceiver(p)
	case p.outcome == protocol.Withdrawn:
		p.Failure = p.cause()
		s.nextSlot(p)
		s.begin(p)
	default:
		s.linger(s.withdrawal(p), p)
		s.investigate(p)
	}
}

// final reports whether there can be no other attempt.
func (s *Sender) final(p *payment) bool {
	return p.Deadline.Sub(s.now) < minRetryTime || s.outOfTime(p) || p.slot.Attempt+1 >= maxAttempts ||
		s.Restores.Sequel(p.refund(), p.ordered == 0, p.Deadline, p.horizon())
}

// lingered ends a wait after a refund. What stopped the attempt may be a failover or a takeover at the receiver's end, which keeps its word from us too.
func (s *Sender) lingered(p *payment) {
	switch {
	case s.inDoubt(p) && p.waits < maxWaits:
		s.readReceiver(p)
	case s.now < p.lastWait && p.calledOff() && !p.paid && !s.final(p):
		s.reconsider(p)
	case !p.paid && !p.askedWhy && !s.final(p) && s.receiverIsOut(p):
		p.lastWait, p.waits = 0, 0
		s.reconsider(p)
	default:
		s.abandon(p)
	}
}

// receiverIsOut reports whether the receiver's wallet, or its ledger, cannot be asked about an attempt that was called off.
// If an earlier process had the order, only that ledger can say whether it was.
func (s *Sender) receiverIsOut(p *payment) bool {
	receiver := s.market.WalletOf(p.Order.Receiver.Ledger)
	unseen := p.lastLook != nil && p.lastLook.Sightings[len(p.Hops)-1] == nil
	if p.outcome == protocol.Withdrawn && p.asking { // That wallet may have called it off itself, for want of approval.
		return true
	}
	return receiver != nil && (p.calledOff() && (!receiver.Reachable() || p.asking) || !p.calledOff() && p.ordered == 0 && unseen)
}

// withdrawal is how long to wait for the receiver's word after a refund.
func (s *Sender) withdrawal(p *payment) time.Duration {
	if receiver := s.market.WalletOf(p.Order.Receiver.Ledger); receiver != nil {
		return withdrawTime + s.market.RoundTrip(receiver)
	}
	return withdrawTime
}

// linger has a refunded payment wait, but all its waits together last no longer than those for a silent ledger.
func (s *Sender) linger(d time.Duration, p *payment) {
	p.lastWait = cmp.Or(p.lastWait, s.now.Add(s.withdrawal(p)+(maxWaits-1)*withdrawTime))
	s.after(min(d, max(p.lastWait.Sub(s.now), 0)), p)
}

// readReceiver asks the last ledger whether the receiver was paid. Unless it was not, the payment waits for the timer.
func (s *Sender) readReceiver(p *payment) {
	wait := withdrawTime
	if p.waits == 0 {
		wait = s.withdrawal(p) // The question stays open through the later waits, so its round trip counts once.
	}
	s.linger(wait, p)
	p.waits++
	if !p.asking {
		last := len(p.Hops) - 1
		question := &protocol.Probe{Escrow: p.escrows()[last], Payment: p.id, Deadline: p.Deadline}
		p.asking = s.probe(p.Order.Sender, p.Hops[last].Ledger, question, p.attemptTicket().reply(s.receiverRead))
	}
}

func (s *Sender) receiverRead(p *payment, r *protocol.Reply) {
	p.asking = false
	switch hop, ok := r.Body.(*protocol.Sighting); {
	case !ok, p.stage != refunded:
	case hop.InDoubt && (s.Restores.MayBePutBack(p.refund(), s.mayHaveExpired(p)) || s.Restores.Listed(p.refund())): // Another attempt could pay twice, as could a sender that is told that nobody signed.
	case showsUnpaid(hop):
		p.unpaid = true
		s.reconsider(p)
	case hop.State == protocol.Executed:
		p.paid = true
		s.linger(s.withdrawal(p), p)
		s.investigate(p) // Some connector did not claim, or could not.
	}
}

// showsUnpaid reports whether the last hop of a refunded attempt is missing or refunded too.
func showsUnpaid(hop *protocol.Sighting) bool { return !hop.Found || hop.State == protocol.Refunded }

// inDoubt reports whether a refunded attempt may have paid its receiver at the expense of a connector that was
// too late to claim, for all that the last ledger has shown. That cannot be before the deadline, when nothing has expired, unless that ledger has lost the hop.
func (s *Sender) inDoubt(p *payment) bool {
	explained := p.paid || p.unpaid || p.culprit != "" || p.outcome == protocol.Declined || p.outcome == protocol.UnknownAccount
	return p.Mode == protocol.Universal && len(p.Hops) > 1 && !explained && (s.mayHaveExpired(p) || s.Restores.Listed(p.refund()))
}

// mayHaveExpired reports whether a refunded attempt's deadline has passed, by our clock or by our ledger's.
func (s *Sender) mayHaveExpired(p *payment) bool {
	return max(s.now, p.refundedAt) >= p.Deadline
}

// abandon ends a payment whose last attempt was refunded.
func (s *Sender) abandon(p *payment) {
	if s.askIfDeclined(p) {
		return
	}
	why, mayBeLost := p.cause(), p.Mode == protocol.Universal && !p.paid && s.Restores.Payout(p.refund())
	switch {
	case s.inDoubt(p) && (s.mayHaveExpired(p) || !mayBeLost):
		why = failure{Refusal: protocol.Stalled}
	case mayBeLost && !slices.Contains([]protocol.Refusal{protocol.Declined, protocol.Stalled, customer.AlreadyPosted}, why.Refusal):
		why = failure{Refusal: customer.LostInRestore} // An obstacle that it has met since says nothing of how it ended before.
	case p.unexplained && p.outcome == protocol.OK && why == failure{Refusal: protocol.Withdrawn}:
		if why.Refusal = customer.ReasonUnknown; s.Restores.Original(p.Hops, p.slot.Time) {
			why.Refusal = customer.PossibleRepeat
		}
	case why.By == "" && !p.paid && s.mayHaveExpired(p) && p.Deadline.Sub(p.refundedAt) <= orders.ClocksAgree: // Our clock alone cannot say so.
		why.Refusal = protocol.DeadlinePassed
	}
	s.nextSlot(p)
	s.close(p, why)
}

// cause is why an attempt was refunded, as far as we know.
func (p *payment) cause() failure {
	switch {
	case p.postedBy != "":
		return failure{customer.AlreadyPosted, p.postedBy}
	case p.outcome == protocol.Declined:
		return failure{protocol.Declined, p.Order.Receiver.String()}
	case p.outcome == protocol.UnknownAccount:
		return p.refusal
	case p.culprit != "", p.paid:
		return failure{protocol.Stalled, p.culprit}
	}
	return cmp.Or(p.refusal, failure{Refusal: protocol.Withdrawn})
}

// nextSlot leaves a refunded attempt behind.
func (s *Sender) nextSlot(p *payment) {
	delete(s.attempts, p.id)
	p.slot.Attempt++
	p.attempts++
	p.Last, p.previous, p.pursuit, p.locking = p.id, new(p.note), nil, locking{}
}
