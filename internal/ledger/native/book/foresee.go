package book

import (
	"example.com/relay/internal/node/warm"
	"example.com/relay/protocol"
)

// A command's first look at each table waits for memory. A replica therefore goes through a few commands twice: first to
// work out their IDs and ask for that memory, and then to carry them out, in the same order. The first pass changes nothing in the book.

// Foresight is how many commands that takes at a time.
const Foresight = 8

// Foresee is that first pass, for a command that is soon to be applied. A Prepare needs its Known.
func (b *Book) Foresee(c *Command) {
	switch m := c.Body.(type) {
	case *protocol.Prepare:
		if k := c.Known; k != nil {
			b.expectSlot(&k.ID)
			b.expectFunds(m.Payer)
			b.expectFunds(m.Payee)
			k.Payment = paymentOf(&m.Terms)
			b.escrows.byPayment.expect((*protocol.Hash)(&k.Payment))
		}
	case *protocol.Claim:
		b.escrows.byID.expect((*protocol.Hash)(&m.Escrow))
	}
}

// idsOf returns a Prepare's own ID, and its paymentOf.
func (b *Book) idsOf(c *Command, m *protocol.Prepare) (protocol.EscrowID, protocol.PaymentID) {
	switch k := c.Known; {
	case k == nil:
		return m.On(b.ledger), paymentOf(&m.Terms)
	case k.Payment == protocol.PaymentID{}:
		return k.ID, paymentOf(&m.Terms)
	default:
		return k.ID, k.Payment
	}
}

// upcoming are the commands of an entry that have been read and foreseen, and are yet to be applied.
type upcoming struct {
	len      int
	commands [Foresight]struct {
		Command
		known   Known
		prepare protocol.Prepare
		claim   protocol.Claim
	}
}

// putOff takes a copy of a reader's command, unless that is of a rare kind. The caller must then catch up before it applies that.
func (b *Book) putOff(c *Command) bool {
	u := &b.upcoming.commands[b.upcoming.len]
	switch m := c.Body.(type) {
	case *protocol.Prepare:
		u.Command, u.prepare, u.known = *c, *m, Known{ID: m.On(b.ledger)}
		u.Body, u.Known = &u.prepare, &u.known
	case *protocol.Claim:
		u.Command, u.claim = *c, *m
		u.Body = &u.claim
	default:
		return false
	}
	b.Foresee(&u.Command)
	if b.upcoming.len++; b.upcoming.len == Foresight {
		b.catchUp()
	}
	return true
}

// catchUp applies the commands that were put off.
func (b *Book) catchUp() {
	commands := b.upcoming.commands[:b.upcoming.len]
	for i := range commands {
		if m, ok := commands[i].Body.(*protocol.Claim); ok {
			warm.Value(b.escrows.byID.guess((*protocol.Hash)(&m.Escrow)))
		}
	}
	for i := range commands {
		b.Apply(&commands[i].Command)
		commands[i].prepare.Route, commands[i].prepare.Note = protocol.Route{}, nil // They would keep their entry in memory.
	}
	b.upcoming.len = 0
}
