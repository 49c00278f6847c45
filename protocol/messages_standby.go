package protocol

import "example.com/relay/protocol/wire"

// A wallet or a connector may run on two nodes, of which one is active. The leader of its home ledger chooses which.
// No promise about money rests on that choice, so none of this is in the ledger's log.

func init() {
	wire.Register[StandBy](176)
	wire.Register[TakeOver](177)
	wire.Register[HandOver](178)
	wire.Register[Outranked](179)
	wire.Register[Venues](199)
	wire.Register[Callers](198)
}

// StandBy tells a leader that a waiting node is ready to be active. It holds until the link ends, or it is answered by TakeOver.
type StandBy struct{}

func (*StandBy) Code(*wire.Coder) {}

// TakeOver tells a waiting node to become active. It takes its rank from the ledger's time.
type TakeOver struct {
	Now Instant
	// Relieves says that the leader has heard from an active node, with which peers may still have links.
	Relieves bool
}

func (m *TakeOver) Code(c *wire.Coder) { c.Fields(&m.Now, &m.Relieves) }

// HandOver asks a leader to choose another node than the active one, which sends it. The answer says whether there is one.
type HandOver struct{ Taken bool }

func (m *HandOver) Code(c *wire.Coder) { c.Fields(&m.Taken) }

// Outranked is the only message on a connection that is refused because its answerer has a link with a later active node.
type Outranked struct{ Rank uint64 }

func (m *Outranked) Code(c *wire.Coder) { c.Fields(&m.Rank) }

// Venues passes between a connector's two nodes. The waiting one names the ledgers that it watches, and the active one answers with those of its pairs.
type Venues struct {
	Ledgers []string
	// Former, in an answer, are the other ledgers on which either node has had a pair. Payments that were taken over may be under way there.
	Former []string
}

func (m *Venues) Code(c *wire.Coder) { c.Fields(&m.Ledgers, &m.Former) }

// Callers tells a connector's waiting node of some wallets that have had a link with the active one, so that it greets those first if it takes over.
type Callers struct{ Wallets []string }

func (m *Callers) Code(c *wire.Coder) { c.Fields(&m.Wallets) }
