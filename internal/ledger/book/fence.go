package book

import (
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func init() { wire.Register[fenced](149) }

// fenced is how the log holds a command with a term. Most commands have none, and so take no room for one.
type fenced struct {
	Term uint64
	Body wire.Value
}

func (m *fenced) Code(c *wire.Coder) { c.Fields(&m.Term, wire.Message(&m.Body)) }

// Logged returns a command as an entry must hold it.
func (c Command) Logged() Command {
	if c.Term != 0 && protocol.Fenced(c.Body) {
		c.Body, c.Term = &fenced{c.Term, c.Body}, 0
	}
	return c
}

// command is the reverse of Logged.
func (m *fenced) command(logged *Command) *Command {
	c := *logged
	c.Body, c.Term = m.Body, m.Term
	return &c
}

func (b *Book) deposed(c *Command) bool {
	return c.Term != 0 && protocol.Fenced(c.Body) && c.Term != b.Rows.Term(c.Caller)
}
