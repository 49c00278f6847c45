package intake

import (
	"math"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/protocol"
)

// A connector has paid for what it claims, so its claim must be in time however many others there are.
// Equal shares cannot promise that. So the book reserves one claim for each escrow that pays a member,
// and bounds how many fall due together. Reserved claims have a part of each entry, and go by expiry.
// docs/ledger.md has the argument.

const (
	// ReservedBytes is the part of a chunk for which an entry has one reserved claim, beside its other commands.
	// That makes 2,048, which is five times as many escrows as those others can prepare.
	ReservedBytes = 256
)

// reserving returns the held escrow whose reserved claim a command is, or nil.
func (q *Queue) reserving(m *Command) *book.Held {
	claim, ok := m.Body.(*protocol.Claim)
	if !ok {
		return nil
	}
	if e := q.book.Reserving(claim); e != nil && !e.Claimed && q.book.Holders(e.Payee).Include(m.Caller) {
		return e
	}
	return nil
}

// redeem reports whether there is one, and notes that escrow's expiry in the command.
func (q *Queue) redeem(m *Command) bool {
	e := q.reserving(m)
	if e != nil {
		e.Claimed, m.expiry = true, e.Expiry
	}
	return e != nil
}

// takeReserved returns at most n claims, from those that expire first. One that is too late already is left to its caller's turn.
func (q *Queue) takeReserved(n int) (commands []*Command) {
	for m := range q.reserved.Due(math.MaxInt64) {
		if m.taken || m.expiry <= q.book.Now() {
			continue
		}
		m.taken, commands = true, append(commands, m)
		for turns, name := &q.turns, m.Member; turns.Len(flow.Urgent, name) > 0 && turns.First(flow.Urgent, name).taken; {
			turns.Take(flow.Urgent, name)
		}
		if len(commands) == n {
			break
		}
	}
	return commands
}

// Reserved reports whether Admit would take a command as its escrow's reserved claim.
func (q *Queue) Reserved(m *Command) bool { return q.reserving(m) != nil }
