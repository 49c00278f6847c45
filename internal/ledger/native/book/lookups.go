package book

import (
	"slices"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// To find a settled escrow may take a block and three whole entries from the disk, however small the command that names it.
// This file lets a leader find out what a command would read before it takes that. It changes nothing.

// subject returns the escrow that a command is about, with its slot if the command names that.
func (b *Book) subject(command wire.Value) (id protocol.EscrowID, slot *protocol.Slot, ok bool) {
	switch m := command.(type) {
	case *protocol.Prepare:
		slot = &m.Slot
	case *protocol.Void:
		slot = &m.Slot
	case *protocol.Transfer:
		slot = &m.Slot
	case *protocol.Administer:
		slot = &m.Slot
	case *protocol.Reinstate:
		slot = &m.Slot
	case *protocol.Claim:
		return m.Escrow, nil, true
	case *protocol.HandBack:
		return m.Escrow, nil, true
	case *protocol.Break:
		return m.Escrow, nil, true
	case *protocol.Prove:
		return m.Escrow, nil, true
	default:
		return id, nil, false
	}
	return slot.On(b.ledger), slot, true
}

// originalOf returns the escrow that a command returns, or zero.
func originalOf(command wire.Value) protocol.EscrowID {
	switch m := command.(type) {
	case *protocol.Prepare:
		return m.Added().Returns
	case *protocol.Reinstate:
		return m.Added().Returns
	}
	return protocol.EscrowID{}
}

func (b *Book) mayHaveSettled(id protocol.EscrowID) bool {
	return !b.Holds(id) && b.store.MayHave(id, b.Floor().Cursor)
}

// MayRead reports whether a command may read any settled escrows, and whether its own may be one. It asks only the index.
func (b *Book) MayRead(command wire.Value) (known Known, some, own bool) {
	if m, ok := command.(*protocol.Receive); ok {
		known.Records = make([]protocol.EscrowID, len(m.Records))
		for i := range m.Records {
			known.Records[i] = m.Records[i].On(b.ledger)
			b.expectSlot(&known.Records[i])
		}
		return known, slices.ContainsFunc(known.Records, b.mayHaveSettled), false
	}
	id, slot, ok := b.subject(command)
	if slot != nil {
		b.store.Expect(&id) // It waits for memory beside the held escrows' index, and not after it.
	}
	own = ok && b.mayHaveSettled(id)
	return Known{ID: id}, own || slot != nil && slot.Attempt > 0 || originalOf(command) != protocol.EscrowID{}, own
}

// Rehearse reads the settled escrows that a command would, unless it is a Receive, and counts them.
// It also reports whether the command can change nothing, and TurnAway would answer it as Apply does.
func (b *Book) Rehearse(command wire.Value) (found int, repeat bool) {
	finds := func(id protocol.EscrowID, withProof bool) bool {
		e := b.Escrow(id, withProof)
		if e != nil && e.State != protocol.Prepared {
			found++
		}
		return e != nil
	}
	id, slot, _ := b.subject(command)
	finds(id, true)
	switch command.(type) {
	case *protocol.Prepare, *protocol.Void, *protocol.Transfer, *protocol.Claim, *protocol.HandBack:
		if found > 0 {
			return found, true
		}
	}
	if slot != nil {
		for other := *slot; other.Attempt > 0; {
			other.Attempt--
			finds(other.On(b.ledger), false)
		}
	}
	if m, ok := command.(*protocol.Reinstate); ok {
		later := m.Slot
		for later.Attempt++; later.Attempt < protocol.MaxAttempts && finds(later.On(b.ledger), false); {
			later.Attempt++
		}
	}
	if original := originalOf(command); original != (protocol.EscrowID{}) {
		finds(original, false)
		found += b.returned(original).count
	}
	return found, false
}

// An Answer is a repeat's, as of a cursor.
type Answer struct {
	Result
	cursor uint64
}

// Foretell returns the answer to a repeat, if that shows the escrow in its slot.
func (b *Book) Foretell(c *Command) *Answer {
	if _, slot, _ := b.subject(c.Body); slot != nil {
		if r := b.TurnAway(c); r.Escrow != nil {
			return &Answer{r, b.cursor}
		}
	}
	return nil
}

// Repeat is TurnAway for a repeat. It reads nothing if an answer was foretold, unless a restore may since have put another escrow in the slot.
func (b *Book) Repeat(c *Command, a *Answer) Result {
	if a != nil && !b.deposed(c) && !b.Holds(a.Escrow.ID) && !b.store.MayHave(a.Escrow.ID, a.cursor) {
		return a.Result
	}
	r := b.TurnAway(c)
	if r.Refusal == protocol.DiskFull {
		r.Refusal = protocol.Busy // Its escrow has since been forgotten or put back, so it must be judged again.
	}
	return r
}

// Recorded returns what a Receive would tell a caller of a record whose slot has settled. Otherwise the book must be given that record.
func (b *Book) Recorded(caller protocol.PublicKey, record *protocol.Void) (_ protocol.Escrow, ok bool) {
	if payer := b.Holders(record.Payer); payer == nil || payer.Owner != caller {
		return protocol.Escrow{}, false
	}
	e := b.Escrow(record.On(b.ledger), false)
	if e == nil || e.State == protocol.Prepared {
		return protocol.Escrow{}, false
	}
	return filled(record.Slot, e), true
}
