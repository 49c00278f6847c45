package audit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/history"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// A payment is one row, with all that the history holds of it.
type payment struct {
	*workload.Row
	*sender
	a               *auditor
	number          int
	start, deadline protocol.Instant

	attempts []*step // Each begins with an escrow of the sender's.
	steps    []*step // Of all attempts.
	closed   protocol.Instant
	overdue  time.Duration
}

// A step is an escrow in its place on a route.
type step struct {
	*hop
	first    *step
	before   *step // Nil for the first, or if unbacked.
	onward   []*step
	unbacked bool // It was locked early, and the sender's money does not lead to it.
}

// A fate is what became of a row.
type fate struct {
	outcome  workload.Outcome
	atomic   bool
	involved bool          // One of its own parties was flooding.
	latency  time.Duration // Until paid, less the receiver's wait; otherwise until it ended.
	overdue  time.Duration // How much too late the last of its escrows settled.
	course                 // If it was paid.
}

func (a *auditor) judge(row int) fate {
	p := &payment{Row: &a.Rows[row], sender: &a.senders[row], a: a, number: row}
	p.start, p.deadline = p.StartMS.After(a.Zero), p.Deadline(a.Zero)
	if p.trace(); p.hidden() {
		return p.fate()
	}
	for _, first := range p.attempts {
		p.checkTerms(first)
		if first.terms.Mode == protocol.Atomic {
			p.checkAtomic(first)
		}
	}
	for _, s := range p.steps {
		p.checkStep(s)
	}
	p.checkCharges()
	p.checkDeliveries()
	p.checkTimely()
	p.checkAnswer()
	p.checkNews()
	p.checkRefunds()
	f := p.fate()
	f.involved, f.overdue = !p.bystander(), p.overdue
	return f
}

// trace follows the money: each escrow's ID gives the key of the next one's slot.
func (p *payment) trace() {
	from := p.a.ledgers[p.a.Ledger(p.Sender).ID]
	p.attempts = p.follow(nil, from, protocol.SlotOf(p.Sender.Account(), p.a.Key(p.number, p.StartMS.After(p.a.Zero))))
	p.traceOnward()
	p.traceUnbacked()
}

func (p *payment) traceOnward() {
	for i := 0; i < len(p.steps); i++ {
		s := p.steps[i]
		p.closed = max(p.closed, s.seenSettled)
		if connector := p.a.connectors[s.payee]; connector != nil {
			for ledger := range connector.Accounts {
				s.onward = append(s.onward, p.follow(s, p.a.ledgers[ledger], s.terms.Onward(s.id, s.payee))...)
			}
		}
	}
}

// follow adds the escrows of every attempt under one key.
func (p *payment) follow(before *step, l *ledger, slot protocol.Slot) (found []*step) {
	for last := (*hop)(nil); ; slot.Attempt++ {
		h := l.hops[slot.On(l.ID)]
		if h == nil {
			return found
		} else if h.state == protocol.Voided {
			continue
		}
		if last != nil && (last.state != protocol.Refunded || last.settledAt > h.preparedAt) {
			p.breach(AttemptsOverlap, "%s was prepared before the attempt before it had refunded", h)
		}
		s := &step{hop: h, before: before}
		s.first = s
		if before != nil {
			s.first = before.first
		}
		h.claimed.Store(true)
		last, found, p.steps = h, append(found, s), append(p.steps, s)
	}
}

// delivers reports whether an escrow is the receiver's.
func (p *payment) delivers(s *step) bool {
	return s.ledger.LedgerSpec == p.a.Ledger(p.Receiver) && s.payee == p.Receiver.Account()
}

// delivered reports whether any attempt paid the receiver.
func (p *payment) delivered() bool {
	return slices.ContainsFunc(p.steps, func(s *step) bool { return s.executed() && p.delivers(s) })
}

// delivery returns the escrow that paid the receiver under some terms, or nil.
func (p *payment) delivery(id protocol.PaymentID) *step {
	for _, s := range p.steps {
		if s.executed() && s.terms.id == id && p.delivers(s) {
			return s
		}
	}
	return nil
}

// undecided reports whether an attempt's escrow for the receiver was still held when its ledger was read. That is
// a breach of rule 5. It shows no loss, since the escrow may yet execute.
func (p *payment) undecided(first *step) bool {
	return slices.ContainsFunc(p.steps, func(s *step) bool { return p.a.mayExecute(s.hop) && s.terms == first.terms && p.delivers(s) })
}

// mayExecute reports whether an escrow was held, and had not expired, when the run ended.
func (a *auditor) mayExecute(h *hop) bool {
	return h.held() && (h.terms.Mode == protocol.Atomic || h.expiry > a.Run.End)
}

// unheard reports whether an attempt's first escrow outlasted the run, and so the sender had stopped listening for its receipt.
func (p *payment) unheard(first *step) bool {
	return p.toldPaid == 0 && first.seenSettled > p.a.Run.End
}

// receipt returns when the sender first held a receipt for an attempt.
func (p *payment) receipt(first *step) protocol.Instant {
	for _, r := range p.receipts {
		if r.terms == first.terms && r.signature.genuine {
			return r.at
		}
	}
	return never
}

// signed returns when the receiver let go of its signature for some terms.
func (p *payment) signed(terms *condition) protocol.Instant {
	if p.Action == workload.Unasked {
		return p.start // Its consent was standing, and only its wallet knows when it signed.
	}
	if o := p.a.offer(p.number, terms.id); o != nil && o.accepted != 0 {
		return o.accepted
	}
	return never
}

// honest reports whether the payee of an escrow behaved for as long as it had a part in the payment.
func (p *payment) honest(s *step) bool {
	until := s.seenSettled
	for _, next := range s.onward {
		until = max(until, next.seen)
	}
	return !p.a.dishonest(s.payee, p.start, until) && p.a.flooding(s.payee, p.start, until) == nil
}

// excused reports whether the payment was open during an excused window.
func (p *payment) excused() bool {
	return slices.ContainsFunc(p.a.Excused, func(window [2]workload.Millis) bool {
		return p.StartMS <= window[1] && p.closed >= window[0].After(p.a.Zero)
	})
}

func (p *payment) fate() fate {
	for _, first := range p.attempts {
		last := p.delivery(first.terms.id)
		paid := p.receipt(first)
		for s := last; s != nil; s = s.before {
			paid = max(paid, s.seenSettled)
			if !s.executed() {
				paid = never
			}
		}
		if last == nil || paid == never {
			continue
		}
		offered, wait := p.start, time.Duration(0)
		if o := p.a.offer(p.number, first.terms.id); o != nil && o.at != 0 {
			offered, wait = o.at, p.Due(p.a.Zero, o.at).Sub(o.at)
		}
		latency := paid.Sub(p.start) - wait
		return fate{outcome: workload.Paid, atomic: first.terms.Mode == protocol.Atomic, latency: latency, course: p.course(last, offered, wait, latency)}
	}
	f := fate{outcome: workload.Refunded}
	toldNo := cmp.Or(p.toldRefused, p.toldRefunded, never)
	f.latency = max(p.closed, toldNo).Sub(p.start)
	if len(p.steps) == 0 && toldNo != never {
		f.outcome = workload.Refused
	} else if slices.ContainsFunc(p.steps, func(s *step) bool { return s.executed() }) {
		f.outcome = workload.Split
	}
	return f
}

func (p *payment) name() string {
	if p.number == history.NoRow {
		return "an attacker's payment"
	}
	return fmt.Sprint("row ", p.number)
}

func (p *payment) breach(check Check, format string, args ...any) {
	p.a.breaches.add(check, "%s: %s", p.name(), fmt.Sprintf(format, args...))
}

func (p *payment) warn(check Check, format string, args ...any) {
	p.a.warnings.add(check, "%s: %s", p.name(), fmt.Sprintf(format, args...))
}

// loss reports a breach of rule 3, which is the only kind that can be excused.
func (p *payment) loss(s *step, check Check, format string, args ...any) {
	if s.first.terms.Mode == protocol.Universal && p.excused() {
		p.warn(check, format+" (excused)", args...)
	} else {
		p.breach(check, format, args...)
	}
}

func modeOf(s *step) client.Mode { return client.Mode(s.first.terms.Mode.String()) }
