package settled

import (
	"iter"

	"example.com/relay/protocol"
)

// This file serves searches. They go through the marks of an account's blocks, and decode only what those let through.

const (
	// maxSifted is how many bytes a search reads before it pauses, which takes a few milliseconds.
	maxSifted = 4 << 20
	// peekBytes is enough for the marks of any usual block.
	peekBytes = 4 << 10
)

// A search is one walk through a sieve.
type search struct {
	*protocol.Sieve
	wanted mark   // The prints of what it asks for.
	narrow bool   // It has something to judge marks by.
	named  uint64 // The cursor of the escrow that has its ID, if any.
	beside uint64 // No later block that is yet to be seen has the account With.

	marks []mark // Of one block.
	room  []byte
}

// Sift is History for the records that get through a sieve, which may be nil.
func (s *Records) Sift(account string, sieve *protocol.Sieve, from uint64, backward bool) iter.Seq[*Record] {
	if sieve == nil {
		return s.History(account, from, backward)
	}
	return func(yield func(*Record) bool) {
		q := &search{Sieve: sieve, narrow: *sieve != protocol.Sieve{Brief: sieve.Brief, Bare: sieve.Bare}, beside: protocol.Present}
		q.wanted = mark{id: printOfID(sieve.ID), ledger: byte(printOf([]byte(sieve.Party.Ledger))), account: printOf([]byte(sieve.Party.Account))}
		start := from
		if sieve.ID != (protocol.Hash{}) {
			q.wanted.has = withID
			// A transfer's ID is its escrow's, so there is no need to read the blocks that come before it.
			if r := s.Find(protocol.EscrowID(sieve.ID)); r != nil {
				if q.named = r.Cursor; backward {
					start = min(from, r.Cursor+1)
				}
			}
		}
		s.walk(selection{account: account, search: q}, start, backward)(yield)
	}
}

// admits judges a record by its mark, and by whether the account With may be at one end of it.
func (q *search) admits(m *mark, with bool) bool {
	switch {
	case m.has == unknown:
		return true
	case q.wanted.has == withID && (m.has&withID == 0 || m.id != q.wanted.id):
		return false
	case m.amount+m.fee < q.Least, q.Most != 0 && m.amount > q.Most, m.has == 0 && m.amount == 0:
		return false
	case with, q.Party.Ledger == "" && q.With == "":
		return true
	}
	return m.has&withLedger != 0 && m.ledger == q.wanted.ledger && (m.has&withAccount == 0 || q.Party.Account == "" || m.account == q.wanted.account)
}

// spares reports whether a search that goes backward has no need of a block. Any doubt is left to a reading of the whole.
func (s *Records) spares(q *search, number uint64) bool {
	if q == nil || !q.narrow { // The escrow that it names is in the block that it begins with.
		return false
	}
	if q.With != "" && number < q.beside {
		var room [1]uint64
		_, err := s.log.Lookup(selection{account: q.With}.key(), s.from+1, number, true, room[:0])
		if q.beside = room[0]; !s.check(err) {
			return false
		}
	}
	s.loaded += peekBytes
	marks, ok := soundMarks(number, s.log.Peek(number, peekBytes, &q.room))
	var m mark
	for ok && len(marks) > 0 {
		if marks[0] == 0 { // Half of a busy wallet's are of its records.
			marks = marks[1:]
		} else {
			marks = m.read(marks)
			ok = !q.admits(&m, number == q.beside)
		}
	}
	return ok
}

// enter is called before a block's records are judged.
func (q *search) enter(b *block) {
	if q == nil || !q.narrow && !q.Bare {
		return
	}
	q.marks = q.marks[:0]
	for rest := b.marks; len(rest) > 0; {
		q.marks = append(q.marks, mark{})
		rest = q.marks[len(q.marks)-1].read(rest)
	}
}

// passes reports whether a record gets through. One that is malformed does, so that its decoding reports that.
func (s *Records) passes(q *search, b *block, i int) bool {
	entry := &b.entries[i]
	state := protocol.State(entry.flags & stateBits)
	switch {
	case q == nil:
		return true
	case q.Brief && state != protocol.Executed, entry.flags.any(inscription):
		return false
	case !q.narrow && state != protocol.Voided, entry.cursor == q.named:
		return true
	}
	with := q.With != "" && state != protocol.Voided && (string(b.name(entry.payer)) == q.With || string(b.name(entry.payee)) == q.With)
	if len(q.marks) == len(b.entries) {
		return q.admits(&q.marks[i], with)
	}
	var r Record // An earlier release wrote the block.
	if s.decodeInto(&r, b, i, false) != nil {
		return true
	}
	return q.admits(new(markOf(b.ledger, protocol.PaymentID{}, &r.Escrow)), with)
}

// decodeFor returns as much of a record as a search asks for.
func (s *Records) decodeFor(q *search, b *block, i int) *Record {
	if e := &b.entries[i]; q != nil && q.Brief && q.Bare && len(q.marks) == len(b.entries) && q.marks[i].has != unknown {
		r := &Record{Escrow: protocol.Escrow{State: protocol.Executed, Cursor: e.cursor, SettledAt: e.at}}
		r.Payer, r.Payee, r.Amount = string(b.name(e.payer)), string(b.name(e.payee)), q.marks[i].amount
		return r
	}
	if q == nil || !q.Brief || !b.entries[i].flags.any(accepted|proofIsLent) {
		return s.decode(b, i)
	}
	record := new(Record)
	if b.entries[i].flags.any(lent) {
		if !s.check(s.decodeLent(b, i, record, false)) {
			return nil
		}
	} else if r := b.decodeHead(i, &record.Escrow); !s.check(r.err()) {
		return nil
	}
	return record
}
