package protocol

import "example.com/relay/protocol/wire"

// This file is how a firm keeps its own state on a ledger. The rows belong to the firm's
// identity, and one of its processes at a time may write them, so they need no compare-and-swap.

func init() {
	wire.Register[Lead](140)
	wire.Register[GetTenure](141)
	wire.Register[Tenure](142)
	wire.Register[Write](143)
	wire.Register[List](144)
	wire.Register[Rows](145)
}

// Lead is the command by which a process becomes its firm's one writer. From then on the ledger
// refuses an earlier term's writes, bars and commands that fill slots, as Deposed. The reply is the Tenure in force.
type Lead struct {
	Term uint64 // One more than the firm's last.
	Life uint64 // Chosen at random by the process. It tells a repeat from a rival that asks for the same term.
}

func (m *Lead) Code(c *wire.Coder) { c.Fields(&m.Term, &m.Life) }

// GetTenure reads the caller's firm's Tenure. It is linearizable, so it shows whether a cache of the rows is current.
type GetTenure struct{}

func (*GetTenure) Code(*wire.Coder) {}

// A Tenure says who writes a firm's rows, and how far they have got.
type Tenure struct {
	Lead
	Sequence uint64 // Of the last Write, in any term.
}

func (m *Tenure) Code(c *wire.Coder) { c.Fields(&m.Lead, &m.Sequence) }

// Write is the command that changes some rows, all or none, under its Request's Term.
type Write struct {
	Sequence uint64 // One more than the last. An earlier one is a repeat, and succeeds without changing anything.
	Rows     []Row
	// Reserve lets it use the room that is kept for what must not be refused, such as a revocation.
	Reserve bool
}

func (m *Write) Code(c *wire.Coder) { c.Fields(&m.Sequence, wire.List(&m.Rows), &m.Reserve) }

// A Row is opaque to the ledger. Its firm seals it.
type Row struct {
	Key     []byte
	Value   []byte  // Empty to delete the row.
	Expires Instant // By the time in the log. Zero for never.
}

func (r *Row) Code(c *wire.Coder) { c.Fields(&r.Key, &r.Value, &r.Expires) }

// List reads some of the caller's firm's Rows, in order of key.
type List struct{ After []byte }

func (m *List) Code(c *wire.Coder) { c.Fields(&m.After) }

// Rows answers List.
type Rows struct {
	Tenure // When they were read.
	Rows   []Row
	More   bool
}

func (m *Rows) Code(c *wire.Coder) { c.Fields(&m.Tenure, wire.List(&m.Rows), &m.More) }
