package protocol

import "example.com/relay/protocol/wire"

// This file is how a ledger's wallet keeps its own state there. The rows belong to the firm's
// identity, and one of its processes at a time may write them, so they need no compare-and-swap.

func init() {
	wire.Register[Lead](140)
	wire.Register[GetTenure](141)
	wire.Register[Tenure](142)
	wire.Register[Write](143)
	wire.Register[List](144)
	wire.Register[Rows](145)
}

const (
	// MaxTermStep bounds how far one Lead can raise the term, so that no thief of a key can use all the terms up.
	MaxTermStep = 1 << 32
	// MaxRowKey bounds the bytes of a row's key.
	MaxRowKey = 64
	// RowCost is what a row counts for in its firm's quota, beyond its key and value.
	RowCost = 64
	// Shelf begins the keys of the rows that take none of the quota, and that only a List with a Before reads.
	Shelf = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"
)

// Lead is the command by which a process becomes its firm's one writer. It takes effect only if After is the
// term in force, so a late copy deposes nobody. The reply is the Tenure in force, whether or not it did.
type Lead struct {
	After uint64
	// Term is above After by a random step. That tells it from a rival's, and from any term that a restore has lost.
	Term uint64
}

func (m *Lead) Code(c *wire.Coder) { c.Fields(&m.After, &m.Term) }

// Fenced reports whether a ledger refuses a command as Deposed, if its Request has a term that is not in force.
// No command that settles an escrow is fenced.
func Fenced(command wire.Value) bool {
	switch command.(type) {
	case *Prepare, *Void, *Transfer, *Bar, *Receive, *Administer:
		return true
	}
	return false
}

// GetTenure reads the caller's firm's Tenure. It is linearizable, so it shows whether a cache of the rows is current.
type GetTenure struct{}

func (*GetTenure) Code(*wire.Coder) {}

// A Tenure says who writes a firm's rows, and how far they have got.
type Tenure struct {
	Term     uint64  // Zero until the first Lead.
	Sequence uint64  // Of the last Write, in any term.
	Now      Instant // The ledger's time.
	// Room is how many bytes a Write may add, and Reserve how many one that asks for the reserve may.
	Room, Reserve int
	Short         bool // It is the ledger's disk that limits those, and not the firm's quota.
}

func (m *Tenure) Code(c *wire.Coder) {
	c.Fields(&m.Term, &m.Sequence, &m.Now, &m.Room, &m.Reserve, &m.Short)
}

// Write is the command that changes some rows, all or none. Its reply has the Tenure, even if it is a refusal.
type Write struct {
	Term uint64
	// After must be the Sequence of the last Write, and Sequence must be higher. A repeat of the last succeeds.
	After, Sequence uint64
	Rows            []Row // In order of key, each at most once.
	// Reserve lets it use the room that is kept for what must not be refused, such as a revocation.
	Reserve bool
}

func (m *Write) Code(c *wire.Coder) {
	c.Fields(&m.Term, &m.After, &m.Sequence, wire.List(&m.Rows), &m.Reserve)
}

// A Row is opaque to the ledger. Its firm seals it.
type Row struct {
	Key   []byte
	Value []byte // Empty to delete the row.
}

func (r *Row) Code(c *wire.Coder) { c.Fields(&r.Key, &r.Value) }

// Size is what a row counts for in its firm's quota.
func (r Row) Size() int {
	if len(r.Value) == 0 {
		return 0
	}
	return RowCost + len(r.Key) + len(r.Value)
}

// List reads some of the caller's firm's Rows, in order of key.
type List struct {
	After []byte
	// Since, unless it is zero, asks instead for the rows that Writes have changed since the one with this Sequence. Those that
	// are deleted come empty. The answer's Sequence is that of the last Write that it covers. It is NotFound if the ledger has forgotten them.
	Since uint64
	// Before, unless it is empty, asks instead for at most Limit of the rows between After and itself, the last first if Backward.
	Before   []byte
	Backward bool
	Limit    int
}

func (m *List) Code(c *wire.Coder) { c.Fields(&m.After, &m.Since, &m.Before, &m.Backward, &m.Limit) }

// Shelved reports whether a row's key is on the Shelf.
func Shelved(key []byte) bool { return len(key) > len(Shelf) && string(key[:len(Shelf)]) == Shelf }

// Rows answers List.
type Rows struct {
	Tenure // When they were read.
	Rows   []Row
	More   bool
}

func (m *Rows) Code(c *wire.Coder) { c.Fields(&m.Tenure, wire.List(&m.Rows), &m.More) }
