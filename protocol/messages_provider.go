package protocol

import "example.com/relay/protocol/wire"

// This file is how a ledger's own wallet keeps its customers' accounts. Only the operator may send any of these too.

func init() {
	wire.Register[Administer](170)
	wire.Register[Pool](171)
	wire.Register[ListAccounts](172)
}

// Refusals that concern an account's Standing.
const (
	AccountFrozen Refusal = "frozen"
	NotEmpty      Refusal = "not_empty" // It has money, and so cannot be closed.
)

// A Standing says what an account may do. It never touches an escrow that is already held.
type Standing uint8

const (
	Active Standing = iota
	Frozen          // It can be paid, and cannot pay.
	Closed          // To all but its holders, there is no such account.
)

func (s *Standing) Code(c *wire.Coder)          { wire.Enum(c, s, Closed) }
func (s Standing) String() string               { return [...]string{"active", "frozen", "closed"}[s] }
func (s Standing) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// An Act is what Administer does to an account.
type Act uint8

const (
	OpenAccount Act = iota // Or reopen a closed one. A frozen one stays so.
	Freeze
	Unfreeze
	CloseAccount // It must be empty, and not frozen.
)

func (a *Act) Code(c *wire.Coder)          { wire.Enum(c, a, CloseAccount) }
func (a Act) String() string               { return [...]string{"open", "freeze", "unfreeze", "close"}[a] }
func (a Act) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// Administer acts on an account of the wallet's own, and in the same step voids a slot with a note. So the
// act happens once however often it is sent, and is in the history of the slot's payer. The reply's body is the Escrow in the slot.
//
// The operator may freeze and unfreeze any account, in a slot of the Mint's. Its freeze is apart from the wallet's, and neither lifts the other.
type Administer struct {
	Slot
	Account string
	Act     Act
	Note    []byte
}

func (m *Administer) Code(c *wire.Coder) { c.Fields(&m.Slot, &m.Account, &m.Act, &m.Note) }

// Pool has every name that begins with Prefix draw on one account's money, for good. Each such name still has its own slots
// and history. The account is opened for the caller, unless it is a pool already. If it or any such name is taken, the refusal is AccountExists.
type Pool struct{ Account, Prefix string }

// MaxPrefixes is how many a ledger's pools may have in all.
const MaxPrefixes = 32

func (m *Pool) Code(c *wire.Coder) { c.Fields(&m.Account, &m.Prefix) }

// ListAccounts reads the Balances of the accounts that the wallet owns, or for the operator of all: the numbered ones by number, and then the rest by name.
type ListAccounts struct {
	After string
	// Unless both are zero, the wallet may be given an old page, with only names and amounts. Its cursor is at least From,
	// and nothing beyond that has settled before Since.
	From  uint64
	Since Instant
}

func (m *ListAccounts) Code(c *wire.Coder) { c.Fields(&m.After, &m.From, &m.Since) }
