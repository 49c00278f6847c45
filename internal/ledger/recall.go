package ledger

import (
	"iter"
	"slices"

	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/internal/ledger/server/intake"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file answers the reads that need the archive. The records are fetched first, and the read is then served as any other is.

// A source is where a read finds its settled escrows. The zero value is the store.
type source struct {
	recalled bool
	escrow   *protocol.Escrow
	page     []*settled.Record
}

// one returns the escrow that a read is of, given what the store has.
func (s source) one(atHand *protocol.Escrow) *protocol.Escrow {
	if atHand != nil {
		return atHand
	}
	return s.escrow
}

func (s source) walk(r *Replica, w archive.Walk) iter.Seq[*settled.Record] {
	if s.recalled {
		return slices.Values(s.page)
	}
	return w.In(r.store.Records, w.From)
}

func walkHistory(account string, only *protocol.Sieve, from uint64, backward bool, since protocol.Instant, limit int) archive.Walk {
	return archive.Walk{Account: account, From: from, Backward: backward, Since: since, Limit: limit, In: func(s *settled.Records, from uint64) iter.Seq[*settled.Record] {
		return s.Sift(account, only, from, backward)
	}}
}

// walkOf returns the records that a request reads, if it is for a page of them.
func walkOf(request wire.Value) (w archive.Walk, ok bool) {
	switch m := request.(type) {
	case *protocol.History:
		from := m.From
		if m.Backward && from == 0 {
			from = protocol.Present
		}
		if m.Account == "" || m.Limit <= 0 {
			return walkHistory(m.Account, m.Only, from, m.Backward, m.Since, maxPage), true
		}
		return walkHistory(m.Account, m.Only, from, m.Backward, m.Since, min(m.Limit, maxPage)), true
	case *protocol.ReadHops:
		if m.Escrow == nil && !m.Held {
			return walkHistory(m.Account, nil, m.From, true, m.Since, maxHops), true
		}
	case *protocol.Export:
		return walkHistory("", nil, m.After, false, 0, maxPage), true
	case *protocol.Executions:
		in := func(s *settled.Records, from uint64) iter.Seq[*settled.Record] { return s.Executions(m.Account, from) }
		return archive.Walk{From: m.Before, Backward: true, Since: m.Since, Limit: maxPage, In: in}, true
	}
	return w, false
}

// goesOn reports whether a walk may find more beyond a pause.
func (r *Replica) goesOn(w archive.Walk, pause *settled.Record) bool {
	return !w.Backward || pause.Cursor-1 > r.store.From() || !r.leftBefore(w.Since)
}

// leftBefore reports whether all that has left the store settled before a time.
func (r *Replica) leftBefore(t protocol.Instant) bool {
	if t == 0 || r.book.Floor().Time < t {
		return t != 0
	}
	for first := range r.store.History("", 0, false) {
		return first.SettledAt < t
	}
	return false
}

// searchFor says where the archive may have a key's records. It is not ok if the store can answer.
func (r *Replica) searchFor(m *protocol.Find) (s archive.Search, ok bool) {
	slot := protocol.Slot{Payer: m.Payer, Key: m.Key, Time: m.Time}
	first, floor := slot.On(r.ledger.ID), r.book.Floor()
	if m.Deadline != 0 {
		return r.searchForSlot(first, m.Deadline)
	}
	s.Since, s.Before = m.Time.Add(-settled.KeyLead), r.book.Used(first)
	if s.Before == 0 && !floor.Passed(m.Time) || r.book.LatestKept(m) != nil {
		return s, false
	}
	for ; slot.Attempt < protocol.MaxAttempts; slot.Attempt++ {
		s.Slots = append(s.Slots, slot.On(r.ledger.ID))
	}
	return s, true
}

func (r *Replica) searchForSlot(id protocol.EscrowID, deadline protocol.Instant) (archive.Search, bool) {
	if !r.book.Floor().Passed(deadline) || r.book.Kept(id, false) != nil {
		return archive.Search{}, false
	}
	return archive.Search{Slots: []protocol.EscrowID{id}, Since: deadline.Add(-settled.LockLead)}, true
}

func (r *Replica) searchOf(request wire.Value) (archive.Search, bool) {
	switch m := request.(type) {
	case *protocol.Find:
		return r.searchFor(m)
	case *protocol.Probe:
		return r.searchForSlot(m.Escrow, m.Deadline)
	case *protocol.ReadHops:
		if m.Escrow != nil {
			return r.searchForSlot(*m.Escrow, m.Since)
		}
	}
	return archive.Search{}, false
}

// accountRead is empty for a read that names none.
func accountRead(request wire.Value) string {
	switch m := request.(type) {
	case *protocol.Find:
		return m.Payer
	case *protocol.History:
		return m.Account
	case *protocol.ReadHops:
		return m.Account
	case *protocol.Executions:
		return m.Account
	}
	return ""
}

// fetchFor reports whether a read needs the archive. If so it later calls done, with what the read needs or with a refusal.
func (r *Replica) fetchFor(caller string, request wire.Value, done func(source, protocol.Refusal)) bool {
	from := r.store.From()
	if from == 0 {
		return false
	}
	w, paged := walkOf(request)
	search, sought := r.searchOf(request)
	if w.Backward {
		paged = paged && 1 < w.From && w.From <= from+1
	} else {
		paged = paged && w.From < from
	}
	if !paged && !sought || search.Before == 0 && r.leftBefore(max(w.Since, search.Since)) {
		return false
	}
	if m, ok := request.(*protocol.History); ok {
		w = r.skipLater(w, m.Until)
	}
	found, cursor := source{recalled: true}, r.book.Cursor()
	r.archive.Read(caller, accountRead(request), func(reader *archive.Reader) (refusal protocol.Refusal) {
		if paged {
			found.page, refusal = reader.Page(w)
		} else {
			found.escrow, refusal = reader.Find(search)
		}
		return refusal
	}, func(refusal protocol.Refusal) {
		switch {
		case refusal != protocol.OK:
			done(source{}, refusal)
		case sought && r.store.From() > cursor: // A record may have come and gone meanwhile.
			done(source{}, protocol.Busy)
		default:
			done(found, protocol.OK)
		}
	})
	return true
}

// readArchive reports whether it has taken a read over.
func (l *leader) readArchive(c *caller, m *protocol.Request) bool {
	if l.store.From() == 0 {
		return false
	}
	if list, ok := m.Body.(*protocol.ListAccounts); ok {
		return c.Wallet && l.archive.OldAccounts(c.Name, c.Key, list, l.book.Disorder().Cursor, func(page *protocol.Balances) {
			if l.leader != l || c.Gone() {
				return
			} else if page == nil {
				page = l.book.Owned(c.Key, list.After, accountsPerPage)
			}
			l.out.Send(c.Name, &protocol.Reply{Tag: m.Tag, Body: page})
		})
	}
	account := accountRead(m.Body)
	return (account == "" || c.MayRead(account, l.book) == protocol.OK) && l.fetchFor(c.Name, m.Body, func(found source, refusal protocol.Refusal) {
		if l.leader != l || c.Gone() {
			return
		}
		reply := &protocol.Reply{Tag: m.Tag, Refusal: refusal}
		if refusal == protocol.OK {
			reply.Body, reply.Refusal = l.read(c, m.Body, found, max(l.lagTime(l.group.Time(l.clock)), l.book.Now()), new(0))
		}
		l.out.Send(c.Name, reply)
	})
}

// exportArchive is the same for an operator's Export.
func (r *Replica) exportArchive(from string, m *protocol.Request) bool {
	export, ok := m.Body.(*protocol.Export)
	return ok && from == r.ledger.Operator && r.serving() && r.fetchFor(from, export, func(found source, refusal protocol.Refusal) {
		reply := &protocol.Reply{Tag: m.Tag, Refusal: refusal}
		if refusal == protocol.OK {
			reply.Body = r.export(export, found)
		}
		r.out.Send(from, reply)
	})
}

func (r *Replica) export(m *protocol.Export, in source) *protocol.Page {
	w, _ := walkOf(m)
	return r.page(&caller{Operator: true}, r.book.ChangesAmong(m.After, in.walk(r, w)), w, maxScan, maxScan, new(0))
}

// verifyVoid reports whether a command must wait for the archive. That is a Void which the book would take to be too old, though its slot
// may be empty: the end of an order whose refund or key is beyond the horizon, or a receiver's late record. The log then has the leader's word for it.
func (l *leader) verifyVoid(c *caller, m *intake.Command) bool {
	void, ok := m.Body.(*protocol.Void)
	if !ok || !l.book.NeedsArchive(&m.Command, void) {
		return false
	}
	find := void.Find()
	if void.Attempt == 0 && void.Time == 0 {
		find.Deadline = void.Deadline
	}
	l.admitAfter(c, m, find, func(last *protocol.Escrow) bool {
		return last == nil && void.Attempt == 0 || last != nil && last.Attempt+1 == void.Attempt && last.State == protocol.Refunded
	})
	return true
}

// verifyReinstate is verifyVoid for a connector's lost hop. If two ledgers are restored, the connector may be repaid on the other long after this one has finished.
func (l *leader) verifyReinstate(c *caller, m *intake.Command) bool {
	again, ok := m.Body.(*protocol.Reinstate)
	if !ok || !c.Connector || again.Payer != c.Name || !l.book.Window().Covers(&again.Terms) || !l.book.MayHaveForgotten(again) {
		return false
	}
	find := again.Find()
	find.Deadline = again.Terms.Deadline
	l.admitAfter(c, m, find, func(last *protocol.Escrow) bool {
		return again.Attempt == 0 && (last == nil || l.book.Window().Doubts(last, again.Terms.ID()))
	})
	return true
}

// admitAfter admits a command once a key's last record is known. It is Verified if that, which may be nil, does not stand in its way.
func (l *leader) admitAfter(c *caller, m *intake.Command, find *protocol.Find, allows func(last *protocol.Escrow) bool) {
	l.lastUnder(c, find, func(last *protocol.Escrow, refusal protocol.Refusal) {
		m.Verified = refusal == protocol.OK && allows(last)
		if refusal != protocol.Busy {
			refusal = l.intake.Admit(m)
		}
		if refusal != protocol.OK {
			l.callers.Refuse(c, m.Tag, refusal)
		}
	})
}

// recallTransfer reports whether a command is a Transfer whose key is too old. If the archive has it, the repeat is told what was done.
func (l *leader) recallTransfer(c *caller, m *intake.Command) bool {
	transfer, ok := m.Body.(*protocol.Transfer)
	if !ok || l.book.Floor().Cursor == 0 || l.book.TurnAway(&m.Command).Refusal != protocol.TooOld {
		return false
	}
	l.lastUnder(c, transfer.Find(), func(e *protocol.Escrow, refusal protocol.Refusal) {
		reply := &protocol.Reply{Tag: m.Tag, Refusal: protocol.TooOld}
		if refusal == protocol.Busy {
			reply.Refusal = refusal
		} else if e != nil && e.Slot == transfer.Slot {
			reply.Body, reply.Refusal = new(c.View(e, l.book)), book.Repeats(transfer, e)
		}
		l.out.Send(c.Name, reply)
	})
	return true
}

// lastUnder finds a key's last record, in the store or the archive. It does not call done if the caller or this leader has gone by then.
func (l *leader) lastUnder(c *caller, find *protocol.Find, done func(*protocol.Escrow, protocol.Refusal)) {
	fetched := func(found source, refusal protocol.Refusal) {
		if l.leader == l && !c.Gone() {
			done(found.one(l.book.LatestKept(find)), refusal)
		}
	}
	if !l.fetchFor(c.Name, find, fetched) {
		fetched(source{}, protocol.OK)
	}
}
