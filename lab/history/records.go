// Package history is the record of a run: all that customers sent and got
// back, and all that the ledgers showed. It is a folder of JSON lines, made to
// be checked by a program that trusts nothing else. lab/audit/README.md describes it.
package history

import (
	"path"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// Format is the version of the history's files.
const Format = 2

// The parts of a history, relative to its folder.
const (
	WorkloadFolder = "workload"
	DirectoryFile  = "directory.json"
	RunFile        = "run.jsonl"
	FaultsFile     = "faults.jsonl"
	CheatsFile     = "cheats.jsonl"
	CommitteesFile = "committees.jsonl"
	SealsFile      = "seals.jsonl"
)

func WalletFile(ledger string) string   { return path.Join("wallets", ledger+".jsonl") }
func ShownFile(ledger string) string    { return path.Join("ledgers", ledger, "shown.jsonl") }
func EscrowsFile(ledger string) string  { return path.Join("ledgers", ledger, "escrows.jsonl") }
func BalancesFile(ledger string) string { return path.Join("ledgers", ledger, "balances.jsonl") }
func ReplicasFile(ledger string) string { return path.Join("ledgers", ledger, "replicas.jsonl") }

// A Run is the one line of RunFile. It is written last, so a history that has it is whole.
type Run struct {
	Format int              `json:"format"`
	Zero   protocol.Instant `json:"zero"`
	End    protocol.Instant `json:"end"`
	Part   Part             `json:"part,omitzero"`
	// Parties is the size of the party data that each order carried. The orders are recorded without it.
	Parties int `json:"party_bytes,omitempty"`
}

// A Kind says what an Exchange is.
type Kind string

// What customers sent. Each is recorded before it leaves.
const (
	Quote   Kind = "quote"
	Order   Kind = "order"
	Accept  Kind = "accept"
	Decline Kind = "decline"
)

// What customers got back. Each is recorded as it arrives.
const (
	Quoted   Kind = "quoted"   // The answer to a quote: Quote or Error.
	Refused  Kind = "refused"  // An order was not taken in, and no other copy can have been.
	Rejected Kind = "rejected" // This copy of an order or answer was not taken in.
	Taken    Kind = "taken"    // The answer to an order that was sent by itself, as an Event with no cursor.
	Event    Kind = "event"
	Broken   Kind = "broken" // A request or the stream of events failed.
)

// NoRow is the Row of an exchange that belongs to no one payment.
const NoRow = -1

// An Exchange is a line of a WalletFile.
type Exchange struct {
	At    protocol.Instant `json:"at"`
	Kind  Kind             `json:"kind"`
	Row   int              `json:"row"`
	Order *client.Order    `json:"order,omitempty"`
	Offer string           `json:"offer,omitempty"`
	Quote *client.Quote    `json:"quote,omitempty"`
	Error *client.Error    `json:"error,omitempty"`
	Event *client.Event    `json:"event,omitempty"`
}

// Change is what a ledger says of an escrow's latest change.
type Change struct {
	Cursor  uint64             `json:"cursor"`
	ID      protocol.EscrowID  `json:"id"`
	State   protocol.State     `json:"state"`
	Payee   string             `json:"payee,omitempty"`
	Amount  protocol.Amount    `json:"amount,omitempty"`
	Payment protocol.PaymentID `json:"payment,omitzero"`
	Expiry  protocol.Instant   `json:"expiry,omitempty"`
}

// ChangeOf picks out an escrow's Change.
func ChangeOf(e *protocol.Escrow) Change {
	if e.Terms.Mode == protocol.Plain {
		return ChangeIn(e, protocol.PaymentID{})
	}
	return ChangeIn(e, e.Terms.ID())
}

// ChangeIn is ChangeOf for a caller that has the payment's ID.
func ChangeIn(e *protocol.Escrow, payment protocol.PaymentID) Change {
	return Change{Cursor: e.Cursor, ID: e.ID, State: e.State, Payee: e.Payee, Amount: e.Amount, Payment: payment, Expiry: e.Expiry}
}

// Shown is a line of a ShownFile: a change that was shown as committed during the run.
type Shown struct {
	At protocol.Instant `json:"at"`
	Change
}

// An Escrow is a line of an EscrowsFile: one slot as it stood after the run.
type Escrow struct {
	Change
	protocol.Slot
	Terms      protocol.Terms   `json:"terms,omitzero"`
	PreparedAt protocol.Instant `json:"prepared_at,omitempty"` // By the ledger's own clock.
	SettledAt  protocol.Instant `json:"settled_at,omitempty"`
	Acceptance *protocol.Proof  `json:"acceptance,omitempty"`
	Seal       int              `json:"seal,omitempty"` // A line of SealsFile, from 1.
	Path       []protocol.Hash  `json:"path,omitempty"`
}

// A Balance is a line of a BalancesFile. A customer that has none is as at genesis.
type Balance struct {
	Account   string          `json:"account"`
	Available protocol.Amount `json:"available"`
	Held      protocol.Amount `json:"held"`
}

// A Replica is a line of a ReplicasFile: what one replica held after the run.
type Replica struct {
	Name  string           `json:"name"`
	At    protocol.Instant `json:"at"`              // When the reading began.
	Error string           `json:"error,omitempty"` // Why it could not be read. The rest is then void.
	Moved bool             `json:"moved,omitempty"` // It changed while it was read, so the rest may be of different moments.

	Cursor    uint64          `json:"cursor"`
	Issued    protocol.Amount `json:"issued"`
	Available protocol.Amount `json:"available"`
	Held      protocol.Amount `json:"held"`
	// The SHA-256 of the EscrowsFile and BalancesFile that this replica's data makes.
	Escrows  protocol.Hash `json:"escrows"`
	Balances protocol.Hash `json:"balances"`
	// Empty counts the accounts without money that the file leaves out, if the driver opened them.
	Empty int `json:"empty,omitempty"`
}

// A Fault is a line of FaultsFile: one of the workload's events, as it took effect.
type Fault struct {
	Event int              `json:"event"` // Its place in events.json, from 0, or else Outside.
	Do    string           `json:"do"`
	Nodes []string         `json:"nodes"`           // Its targets, resolved. If they misbehave, they are dishonest meanwhile.
	Peers []string         `json:"peers,omitempty"` // Resolved, if the event names any.
	From  protocol.Instant `json:"from"`
	To    protocol.Instant `json:"to"`
	// Evidence counts what the fault did, such as messages dropped or payments cheated on.
	Evidence map[string]int64 `json:"evidence,omitempty"`
	Note     string           `json:"note,omitempty"`
}

// Outside is the Event of a power cut or a partition that the driver was told of, and did not make.
const Outside = -1

// DisksDiscarded is the Evidence of nodes that set their data aside as corrupt after a mere power cut.
const DisksDiscarded = "disks_discarded"

// A Cheat is a line of CheatsFile: a node's decision to cheat on one payment.
type Cheat struct {
	At      protocol.Instant   `json:"at"`
	Event   int                `json:"event"`
	Node    string             `json:"node"`
	Payment protocol.PaymentID `json:"payment"`
	How     string             `json:"how"`
}
