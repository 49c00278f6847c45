package ledger

import (
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/verdicts"
	"example.com/relay/protocol"
)

// This file joins the leader to its tally of the votes that notaries send it.

// voter returns a member's place on a committee, unless it has none or has lately sent forgeries.
func (l *leader) voter(from *config.Member, committee protocol.CommitteeID) (v verdicts.Voter, ok bool) {
	charter := l.book.Charter(committee)
	if charter == nil {
		return v, false
	}
	v = verdicts.Voter{Committee: &charter.Committee, Place: charter.Committee.Place(from.Identity())}
	return v, v.Place >= 0 && !l.forging(l.bearer(from))
}

func (l *leader) hearVotes(from *config.Member, m *protocol.Votes) {
	if voter, ok := l.voter(from, m.Committee); ok {
		l.certificates.tally.Votes(l.now, voter, m)
	}
}

func (l *leader) hearLeaves(from *config.Member, m *protocol.Leaves) {
	if voter, ok := l.voter(from, m.Committee); ok {
		l.noteStrays(l.bearer(from), m.Committee, m.Leaves)
		l.certificates.tally.Leaves(l.now, voter, m)
	}
}

// noteStrays takes verdicts on trust, since all that comes of one is a question. An execute is ahead of its escrow only if a
// connector has consented too soon. Most that match nothing are copies, so they do not use up the allowance for aborts.
func (l *leader) noteStrays(from *caller, committee protocol.CommitteeID, leaves []protocol.Leaf) {
	for _, leaf := range leaves {
		limit := &l.certificates.strayAborts
		if leaf.Execute {
			limit = &l.certificates.strayExecutes
		}
		if !l.book.Awaits(leaf.Payment, committee) && limit.Allow(l.now, from.name, 1) {
			l.certificates.strays.Put(leaf.Payment, true)
		}
	}
}

// countVotes queues the certificates that the round's votes have completed, and asks for those that are overdue.
func (l *leader) countVotes() {
	l.certificates.tally.Strain(time.Duration(l.strain))
	news := l.certificates.tally.Ready(l.now)
	for _, v := range news.Forgers {
		if c := l.bearerOf(v); c != nil {
			l.forged(c, sealForgery)
		}
	}
	var acceptances []protocol.Check
	for _, made := range news.Certified {
		acceptances = append(acceptances, l.book.Acceptances(made.Verdicts)...)
	}
	l.certificates.verified.Each(acceptances) // Each seal has one as a rule. They are checked together here, and remembered.
	for _, made := range news.Certified {
		c, m := l.bearerOf(made.Bearer), l.wanted(made.Verdicts)
		if c != nil && m != nil && l.verifyAcceptances(c, m) == protocol.OK {
			l.takeVerdicts(c, m)
		}
	}
	for _, roll := range news.Rolls {
		if l.book.Awaiting(roll.Payment) > 0 {
			l.lister.voted(l.now, l.directory, roll, l.book.FirstAwaiting(roll.Payment).Terms.Receiver)
		}
	}
	l.askAbout(append(news.Overdue, l.certificates.missed...))
	l.certificates.missed = nil
	l.out.WakeAt(news.Wake)
}

func (l *leader) bearerOf(v verdicts.Voter) *caller {
	if m := l.directory.Identified(v.Committee.Members[v.Place].Identity); m != nil {
		return l.bearer(m)
	}
	return nil
}

// askAbout asks every member about some payments, whose deadlines may be far off. So other questions go first.
func (l *leader) askAbout(payments []protocol.PaymentID) {
	if len(payments) == 0 {
		return
	}
	for _, n := range l.certificates.notaries {
		var its []protocol.Terms
		for _, id := range payments {
			if l.book.Awaiting(id) == 0 {
				continue
			}
			if terms := l.book.FirstAwaiting(id).Terms; l.sits(n, terms.Committee) {
				its = append(its, terms)
			}
		}
		l.sendAsk(n, its, true)
	}
}
