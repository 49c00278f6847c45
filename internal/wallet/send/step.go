package send

import (
	"cmp"
	"fmt"
	"time"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// This file is the life of an outgoing payment. Each attempt is planned and
// proposed (propose.go), prepared in the next slot under the order's key (slot.go), and
// followed until it settles (follow.go). The payment ends when an attempt
// executes, or when we void the next slot. Every answer to the customer comes
// from what the ledger has in those slots, never from our own memory.

// A stage is what a payment is waiting for.
type stage uint8

const (
	queued    stage = iota // A place in the admission window.
	approving              // One of the checks of approval.go, before that.
	funding                // The sender's balance, before a proposal.
	proposing              // Answers to a proposal.
	pausing                // The end of a passing obstacle.
	waiting                // Its turn at a connector.
	preparing              // Our ledger, to make the first escrow.
	held                   // That escrow's settlement.
	refunded               // Whether another attempt is safe and worthwhile.
	closing                // Our ledger, to void the next slot.
	ended
)

func (s stage) String() string {
	return [...]string{"queued", "approving", "funding", "proposing", "pausing", "waiting", "preparing", "held", "refunded", "closing", "ended"}[s]
}

const (
	// planning is every stage in which planning an attempt can leave a payment.
	planning = 1<<funding | 1<<proposing | 1<<pausing | 1<<waiting | 1<<preparing | 1<<closing
	// filled is those that only the ledger's word leads to. That can come at any stage, about a slot filled before we started.
	filled = 1<<held | 1<<refunded | 1<<ended
)

// successors has, for each stage, the set of those that may follow it. Nothing is planned while
// an escrow is held, or once a payment is closing: either could pay the order twice.
var successors = [...]uint{
	queued:    filled | planning | 1<<approving,
	approving: filled | 1<<approving | 1<<pausing | 1<<queued | 1<<closing,
	funding:   filled | planning,
	proposing: filled | planning,
	pausing:   filled | planning | 1<<queued | 1<<approving,
	waiting:   filled | planning | 1<<queued,
	preparing: filled | planning, // Once the ledger has refused the escrow.
	held:      filled,
	refunded:  filled | planning,
	closing:   filled,
	ended:     0,
}

// enter moves a payment on, and ends whatever it was waiting for.
func (s *Sender) enter(p *payment, next stage) {
	if successors[p.stage]>>next&1 == 0 {
		panic(fmt.Sprintf("the payment in slot %+v goes from %v to %v", p.slot, p.stage, next))
	}
	if (1<<p.stage|1<<next)&delaying != 0 {
		s.noteWait(p, next)
	}
	if p.stage == waiting {
		s.shares.waiting[p.prompt].Free(p.Order.Sender, 1)
	}
	if p.stage == pausing || p.stage == waiting {
		s.shares.heldUp.Free(p.heldUpTo, 1)
	}
	if next == pausing || next == waiting {
		p.heldUpTo = p.Order.Receiver.Ledger
		s.shares.heldUp.Take(p.heldUpTo, 1)
	}
	p.stage, p.wake, p.minded = next, 0, false
	s.gate.Leave(&p.place)
	if next != held {
		p.freeLines()
	}
	p.visits++
	s.hangUp(p)
	if next > preparing {
		p.cover(0)
	}
}

// A ticket names what a reply or a timer is for.
type ticket struct {
	payment *payment
	attempt uint32
	visit   uint32 // To a stage. Zero if any stage of the attempt will do.
}

// ticket is good until the payment next enters a stage.
func (p *payment) ticket() ticket { return ticket{p, p.attempts, p.visits} }

// attemptTicket is good while the payment has this slot, these hops and these terms.
func (p *payment) attemptTicket() ticket { return ticket{p, p.attempts, 0} }

func (t ticket) stale() bool {
	return t.attempt != t.payment.attempts || t.visit != 0 && t.visit != t.payment.visits
}

// reply is what a ledger's client calls with the reply to a request. It passes that on unless the ticket is stale.
func (t ticket) reply(use func(*payment, *protocol.Reply)) func(*protocol.Reply) {
	return func(r *protocol.Reply) {
		if !t.stale() {
			use(t.payment, r)
		}
	}
}

func (s *Sender) timedOut(p *payment) {
	switch p.stage {
	case queued:
		s.turnAway(p)
	case approving:
		s.unconfirmed(p)
	case proposing:
		s.unanswered(p)
	case pausing:
		if p.check != noCheck {
			p.giveUp = cmp.Or(p.giveUp, s.lastChance(p))
			s.runCheck(p)
			return
		}
		s.rejoin(p)
	case waiting:
		s.turnDue(p)
	case held:
		s.investigate(p)
	case refunded:
		s.lingered(p)
	case closing:
		s.void(p)
	default:
		panic(fmt.Sprintf("a payment has a timer while %v", p.stage))
	}
}

// A timer is stale too once its payment has set another.
type timer struct {
	ticket
	at protocol.Instant
}

func (t timer) stale() bool { return t.ticket.stale() || t.payment.wake != t.at }

// after sets a payment's one timer.
func (s *Sender) after(d time.Duration, p *payment) {
	p.wake = s.now.Add(d)
	s.timers.Add(p.wake, timer{p.ticket(), p.wake})
	s.mindExpiry(p)
}

// wakePayments serves the timers that are due, each sender's in turn: one may have thousands due at once.
func (s *Sender) wakePayments() {
	for t := range s.timers.Due(s.now) {
		if !t.stale() {
			s.woken.Push(t, 1, t.payment.Order.Sender)
		}
	}
	for range min(s.woken.Len(), customer.MaxChores) {
		if t, _ := s.woken.Pop(); !t.stale() {
			t.payment.wake = 0
			s.timedOut(t.payment)
		}
	}
	if s.woken.Len() > 0 {
		s.out.WakeAt(s.now)
	}
}
