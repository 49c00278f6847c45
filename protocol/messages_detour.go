package protocol

import (
	"time"

	"example.com/relay/protocol/wire"
)

// This file is how a ledger's replica and a member outside the ledger find out
// that they are cut off from each other, and go round by another of its replicas.

func init() {
	wire.Register[Ping](60)
	wire.Register[Seek](61)
	wire.Register[Turn](62)
	wire.Register[Relayed](63)
	wire.Register[Echo](64)
	wire.Register[Narrow](65)
	wire.Register[Departure](73)
}

// A Ping travels among the other messages, and its answer shows that they arrive.
type Ping struct {
	Number uint64
	Answer bool
}

func (m *Ping) Code(c *wire.Coder) { c.Fields(&m.Number, &m.Answer) }

// An Echo measures a round trip, and any node answers it at once. Its number is random, so that it cannot be answered early.
type Echo struct {
	Number uint64
	Answer bool
	Clock  Instant // In an answer, the sender's. A ledger of one replica checks its own against it.
	// Padding comes back in a replica's answer, so that the round trip shows how much the line carries each way.
	Padding []byte
	// Each of so many Links has added to Way, by its Departures, and an answer starts with the question's.
	// After two, the clocks' offsets cancel, and Way is the round trip without the time spent in either node.
	Way   time.Duration
	Links int
}

func (m *Echo) Code(c *wire.Coder) {
	c.Fields(&m.Number, &m.Answer, &m.Clock, &m.Padding, &m.Way, &m.Links)
}

// A Departure ends each write to a link, and says when that left, by a steady clock of the sender's that may start anywhere.
// Ports are those of the connection as the sender sees it, the dialler's first. If the receiver sees others, something may be ending TCP between them.
type Departure struct {
	At    time.Duration
	Ports uint64
}

func (m *Departure) Code(c *wire.Coder) { c.Fields(&m.At, &m.Ports) }

// Narrow is a connector's word that it has universal money at stake, and that its news must not wait behind much.
// It asks a leader or a wallet to keep no more than Bytes on their way to it, until the link ends. Zero lifts that.
type Narrow struct{ Bytes uint64 }

func (m *Narrow) Code(c *wire.Coder) { c.Fields(&m.Bytes) }

// Limit is Bytes, or zero if that is too many to be a limit.
func (m *Narrow) Limit() int {
	if m.Bytes > 1<<30 {
		return 0
	}
	return int(m.Bytes)
}

// A Seek tries a route, and is answered by the same route.
type Seek struct {
	Number uint64
	Answer bool
	// The rest is the answerer's: its session, and whether it has lately heard anything in it.
	Session uint64
	Hearing bool
}

func (m *Seek) Code(c *wire.Coder) { c.Fields(&m.Number, &m.Answer, &m.Session, &m.Hearing) }

// A Turn begins a session on the route that it comes by, if the number is higher
// than the last. It is answered in kind. A replica picks odd numbers, and others even.
type Turn struct{ Session uint64 }

func (m *Turn) Code(c *wire.Coder) { c.Fields(&m.Session) }

// Relayed is a message that goes by way of a replica, to or from another of the
// same ledger. That replica vouches for From.
type Relayed struct {
	From, To PublicKey
	Session  uint64
	Place    uint64 // Among the session's messages, from 1. Zero for a Seek or a Turn.
	Message  []byte
}

func (m *Relayed) Code(c *wire.Coder) { c.Fields(&m.From, &m.To, &m.Session, &m.Place, &m.Message) }
