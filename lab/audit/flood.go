package audit

import (
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/flood"
	"example.com/relay/lab/history"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// orderTime is how long after a flood the last of its payments may be due.
const orderTime = 2 * time.Second

// outset is how long before and after a flood's start the committee in use is judged.
const outset = 2 * time.Second

// flooding returns the flood that a node or a customer was making at any time from one instant to another, or nil.
func (a *auditor) flooding(name string, from, to protocol.Instant) *history.Fault {
	for i := range a.faults {
		if f := &a.faults[i]; f.Do == "flood" && f.From <= to && f.To >= from && slices.Contains(f.Nodes, name) {
			return f
		}
	}
	return nil
}

// bystander reports whether none of the payment's own parties was flooding while it was open.
func (p *payment) bystander() bool {
	parties := []string{
		p.a.Address(p.Sender).String(), local.Wallet(p.a.Ledger(p.Sender).ID),
		p.a.Address(p.Receiver).String(), local.Wallet(p.a.Ledger(p.Receiver).ID),
	}
	for _, s := range p.steps {
		parties = append(parties, s.payee)
	}
	// A payment that is late is not let off by a flood that began only then.
	end := min(max(p.closed, p.toldRefused, p.start), p.deadline)
	return !slices.ContainsFunc(parties, func(name string) bool { return p.a.flooding(name, p.start, end) != nil })
}

// checkRefunds holds a bystander's atomic escrows to refund_ms, if the workload has it.
func (p *payment) checkRefunds() {
	for _, s := range p.steps {
		late := s.seenSettled.Sub(p.deadline)
		if p.a.RefundMS != 0 && s.terms.Mode == protocol.Atomic && !s.executed() && late > p.a.RefundMS.Duration() && p.bystander() {
			p.breach(RefundLate, "%s was refunded %v after the deadline", s, late)
		}
	}
}

// A haul is what the ledgers show of one flood.
type haul struct {
	escrows int // That the attacker made.
	claimed int // Of honest connectors, that it then claimed.
}

// checkFloods follows the attackers' own payments, and makes sure that each attack really happened.
func (a *auditor) checkFloods() {
	if !slices.ContainsFunc(a.faults, func(f history.Fault) bool { return f.Do == "flood" }) {
		return
	}
	hauls := make([]map[int]haul, len(a.Network.Ledgers))
	inParallel(len(hauls), func(i int) { hauls[i] = a.traceFloods(a.ledgers[a.Network.Ledgers[i].ID]) })
	for _, f := range a.faults {
		if f.Do != "flood" || f.Event < 0 || f.Event >= len(a.Events) || len(f.Nodes) == 0 {
			continue
		}
		var total haul
		for _, h := range hauls {
			total = haul{total.escrows + h[f.Event].escrows, total.claimed + h[f.Event].claimed}
		}
		a.checkAttack(&f, total)
	}
}

// traceFloods judges the payments that attackers began on one ledger. They may hold their
// own money for the longer of the two settling times, and may cost no honest connector any.
func (a *auditor) traceFloods(l *ledger) map[int]haul {
	hauls := map[int]haul{}
	for _, h := range l.hops {
		if h.state == protocol.Voided {
			continue
		}
		f := a.flooder(h)
		if f == nil || h.claimed.Swap(true) {
			continue
		}
		first := &step{hop: h}
		first.first = first
		p := &payment{a: a, number: history.NoRow, Row: &workload.Row{}, start: h.preparedAt, steps: []*step{first}}
		p.StartMS = workload.Millis(h.preparedAt.Sub(a.Zero).Milliseconds())
		p.DeadlineMS = workload.Millis(max(h.terms.Deadline, h.expiry).Sub(h.preparedAt).Milliseconds())
		p.traceOnward()
		total := hauls[f.Event]
		total.escrows++
		for _, s := range p.steps {
			if s.seenSettled > a.Overdue(p.Row, client.Auto).After(a.Zero) {
				p.breach(HeldTooLong, "%s was held too long", s)
			}
			if s.executed() && (s.signature == nil || !s.signature.genuine) {
				p.breach(BadSignature, "%s executed without the receiver's signature", s)
			}
			if len(s.onward) > 0 && p.honest(s) {
				p.checkConnector(s)
			}
			if s.before != nil && s.executed() && len(s.onward) == 0 {
				total.claimed++
			}
		}
		if h.terms.Mode == protocol.Atomic && h.terms.executed && h.terms.refunded {
			p.breach(MixedOutcome, "some escrows of %s's payment executed and some refunded", h)
		}
		hauls[f.Event] = total
	}
	return hauls
}

// flooder returns the flood that an escrow's payer had begun when it made the escrow, or nil. An
// attacker's orders may be carried out after it has stopped, so it is their deadline that counts.
func (a *auditor) flooder(h *hop) *history.Fault {
	payers := []string{h.payer}
	if a.connectors[h.payer] == nil {
		payers = []string{h.ledger.ID + ":" + h.payer, local.Wallet(h.ledger.ID)}
	}
	for _, payer := range payers {
		f := a.flooding(payer, min(h.preparedAt, h.terms.Deadline.Add(-orderTime)), h.preparedAt)
		// A connector is honest again once its node is back, and what it forwards then is not its own.
		if f != nil && (a.connectors[h.payer] == nil || h.terms.Signer() == a.directory.Member(payer).Key) {
			return f
		}
	}
	return nil
}

// checkAttack holds an attacker's account of itself against its event, and against the ledgers.
func (a *auditor) checkAttack(f *history.Fault, h haul) {
	e, role := &a.Events[f.Event], flood.Customer
	if member := a.directory.Member(f.Nodes[0]); member != nil {
		role = member.Role
	}
	missed := func(what string) { a.breaches.add(AttackMissed, "event %d (%s): %s", f.Event, f.Nodes[0], what) }
	if planned := (e.Over() - e.AtMS).Duration(); f.To.Sub(f.From) < planned*9/10 {
		missed("it was cut short")
	}
	for _, kind := range flood.Kinds(role, e.How) {
		switch {
		case f.Evidence[kind.Name+".messages"] == 0 || f.Evidence[kind.Name+".bytes"] == 0:
			missed("it sent no " + kind.Name)
		case kind.Answered && !flood.Answered(f.Evidence, kind.Name):
			missed("none of its " + kind.Name + " was accepted or refused")
		case kind.Name == "dust" && h.escrows == 0:
			missed("no ledger has any of its dust")
		case kind.Name == "theft" && h.claimed == 0:
			missed("it claimed nothing from an honest connector")
		}
	}
	if role == config.Notary && !a.sat(f) {
		missed("when it began, most atomic escrows were under committees without it")
	}
}

// sat reports whether an attacking notary was on the committee in use when it began.
// Wallets that trust other notaries may then leave that committee, which is a fair defence.
func (a *auditor) sat(f *history.Fault) bool {
	var around []*hop
	dust := map[protocol.PaymentID]bool{}
	for _, l := range a.ledgers {
		for _, h := range l.hops {
			if h.terms == nil || h.preparedAt.Sub(f.From).Abs() > outset || a.committees[h.terms.Committee] == nil {
				continue
			}
			if around = append(around, h); a.flooder(h) != nil {
				dust[h.terms.ID()] = true
			}
		}
	}
	key, with, without := a.directory.Member(f.Nodes[0]).Identity(), 0, 0
	for _, h := range around {
		switch {
		case dust[h.terms.ID()]:
		case slices.Contains(a.committees[h.terms.Committee].Identities(), key):
			with++
		default:
			without++
		}
	}
	return with > without
}
