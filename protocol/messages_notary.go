package protocol

import "example.com/relay/protocol/wire"

// This file is the conversation with notaries. Nothing in it is acknowledged:
// whoever wants a verdict or a charter repeats itself until it has one.

func init() {
	wire.Register[Charter](40)
	wire.Register[WatchCharters](41)
	wire.Register[Charters](42)
	wire.Register[Found](43)
	wire.Register[Submit](44)
	wire.Register[WatchVerdicts](45)
	wire.Register[Ask](46)
	wire.Register[Verdicts](47)
	wire.Register[Arrivals](48)
	wire.Register[Shortage](49)
	wire.Register[Votes](70)
	wire.Register[Leaves](71)
	wire.Register[Unarchived](72)
	wire.Register[Seals](74)
	wire.Register[Reminder](75)
}

// WatchCharters asks a notary for Charters, now and at every change.
type WatchCharters struct{}

func (*WatchCharters) Code(*wire.Coder) {}

// Charters are the latest of every committee that a notary sits on.
type Charters struct {
	Charters []Charter
	Willing  bool // The notary would take another seat.
	Draining bool // It is leaving, so its committees are for want of any other.
	Behind   bool // It owes many verdicts, so wallets should take care.
	// Ended are those that can execute no new payment, whatever their charters say. Believe it of more than f members.
	Ended  []CommitteeID
	Loaded bool // It has work enough that other committees should take a share.
}

func (m *Charters) Code(c *wire.Coder) {
	c.Fields(wire.List(&m.Charters), &m.Willing, &m.Draining, &m.Behind, wire.List(&m.Ended), &m.Loaded)
}

// Found asks each member of a committee to start it.
type Found struct{ Committee Committee }

func (m *Found) Code(c *wire.Coder) { c.Fields(&m.Committee) }

// WatchVerdicts tells a notary that this replica now leads its ledger, and is
// the one to push that ledger's verdicts to.
type WatchVerdicts struct{ Term uint64 }

func (m *WatchVerdicts) Code(c *wire.Coder) { c.Fields(&m.Term) }

// Arrivals tells a notary how many atomic payments have reached a ledger's customers, or been barred, since its leader
// last said. The ledger's wallet may make that many Submits beyond the few that anyone may.
type Arrivals struct {
	Payments int
	Held     int // The escrows of any kind that the ledger holds, and so the most that can still want a Submit.
}

func (m *Arrivals) Code(c *wire.Coder) { c.Fields(&m.Payments, &m.Held) }

// A Shortage says that a disk is nearly full, and is repeated for as long as that lasts. A notary
// sends it to the other members of its committees and to ledgers' leaders, and a replica to the other replicas.
// A wallet is told only of rations.
type Shortage struct {
	Short   bool
	AtFloor bool // It has room for nothing but settling.
	// Closed are the committees that a notary takes to be short of space, whether or not it is itself.
	Closed []CommitteeID
	// Rationed are those of them for which it will take up only Ration more of this ledger's questions, or this wallet's answers, in all.
	Rationed []CommitteeID
	Ration   int
}

func (m *Shortage) Code(c *wire.Coder) {
	c.Fields(&m.Short, &m.AtFloor, wire.List(&m.Closed), wire.List(&m.Rationed), &m.Ration)
}

// MaxAsk bounds the payments in one Ask.
const MaxAsk = 1024

// MaxQuestions bounds the overdue payments that a ledger has asked a committee about, and has no answer on.
const MaxQuestions = 8192

// Ask asks a member for Verdicts. It sends those that exist. For a payment
// whose deadline has passed or is about to, it sets about reaching one and
// sends that when it exists. Of any other it keeps no trace.
type Ask struct {
	Payments []Terms
	// Bulk lets the asker's other questions go first. A ledger sets it for payers that have many overdue.
	Bulk bool
}

func (m *Ask) Code(c *wire.Coder) { c.Fields(wire.List(&m.Payments), &m.Bulk) }

// Unarchived answers an Ask about payments whose deadlines are closed, when the notary cannot read their closing.
// It is no verdict: the ledger keeps the escrows, raises an alarm, and goes on asking.
type Unarchived struct {
	Committee CommitteeID
	Payments  []PaymentID
}

func (m *Unarchived) Code(c *wire.Coder) { c.Fields(&m.Committee, wire.List(&m.Payments)) }

// Verdicts are some of the verdicts under one seal. Anyone may send them to a
// ledger's leader, bare or as a Request.
type Verdicts struct {
	Seal   Seal
	Leaves []Leaf
}

func (m *Verdicts) Code(c *wire.Coder) { c.Fields(&m.Seal, wire.List(&m.Leaves)) }

// A Leaf is a verdict with its path to a root.
type Leaf struct {
	Payment    PaymentID
	Execute    bool
	Path       []Hash
	Acceptance *Proof // The receiver's, if it executes. No vote covers it, so a ledger checks it.
}

func (m *Leaf) Code(c *wire.Coder) {
	c.Fields(&m.Payment, &m.Execute, wire.List(&m.Path), wire.Optional(&m.Acceptance))
}

// Verdict is what the leaf says.
func (m *Leaf) Verdict() Verdict { return Verdict{m.Payment, m.Execute} }

// Root returns where the leaf's path leads, unless that is too long.
func (m *Leaf) Root() (root Hash, ok bool) { return Fold(m.Verdict().Leaf(), m.Path) }

// MaxRoots bounds the batches that a member votes for with one signature.
const (
	roundDepth = 6
	MaxRoots   = 1 << roundDepth
)

// Votes is one member's signature towards some seals: those of a round's batches, or that of one page.
type Votes struct {
	Committee CommitteeID
	Fast      bool
	Epoch     Hash
	Height    uint64
	Roots     []Hash
	Member    int
	Signature Signature
	// Payments are those under the roots that concern the ledger which it is sent to. So that
	// ledger knows what to Ask for, should a faulty member keep a vote or a leaf from it.
	Payments []PaymentID
	Gathered bool // Those are all to come in Seals too, or else in a Reminder, so it need not ask.
}

func (m *Votes) Code(c *wire.Coder) {
	c.Fields(&m.Committee, &m.Fast, &m.Epoch, &m.Height, wire.List(&m.Roots), &m.Member, &m.Signature, wire.List(&m.Payments), &m.Gathered)
}

// Seal returns what the votes are towards, with none in it yet.
func (m *Votes) Seal() Seal {
	return Seal{Committee: m.Committee, Fast: m.Fast, Epoch: m.Epoch, Height: m.Height}
}

// Valid reports whether the votes have the form of either kind.
func (m *Votes) Valid() bool {
	if m.Fast {
		return m.Height == 0 && 0 < len(m.Roots) && len(m.Roots) <= MaxRoots
	}
	return m.Epoch == Hash{} && len(m.Roots) == 1
}

// Tree returns the one whose root is signed. The vote for each of Roots has the path from that place.
func (m *Votes) Tree() Tree {
	if !m.Fast {
		return TreeOf(m.Roots)
	}
	leaves := make([]Hash, len(m.Roots))
	for i, root := range m.Roots {
		leaves[i] = BatchLeaf(root)
	}
	return TreeOf(leaves)
}

// Leaves are the verdicts under one root that concern a ledger. With enough Votes they make certificates.
type Leaves struct {
	Committee CommitteeID
	Root      Hash
	Leaves    []Leaf
	// Signature is the receiver's, if the root is that of its batch. With its path, that is the Acceptance of a leaf that has none.
	Signature *Signature
}

func (m *Leaves) Code(c *wire.Coder) {
	c.Fields(&m.Committee, &m.Root, wire.List(&m.Leaves), wire.Optional(&m.Signature))
}

// Seals are every member's votes for some batches, and the lines of those that concern one ledger.
type Seals struct {
	Committee CommitteeID
	Epoch     Hash
	Rounds    []Round
	Batches   []Excerpt
}

// MaxSealed bounds the batches of one Seals, and also the votes in all its rounds.
const MaxSealed = 256

func (m *Seals) Code(c *wire.Coder) {
	c.Fields(&m.Committee, &m.Epoch, wire.List(&m.Rounds), wire.List(&m.Batches))
}

// A Round is the fast Votes of those members that voted for the very same batches.
type Round struct {
	Roots []Hash
	Votes []Vote // With no paths.
}

func (r *Round) Code(c *wire.Coder) { c.Fields(wire.List(&r.Roots), wire.List(&r.Votes)) }

// A Reminder names the payments that were decided a while ago, and whose Seals one carrier should have sent a ledger.
// If the ledger still waits for any, it asks the sender for those, and returns the Reminder without its payments.
// The sender then sends that carrier's Seals too, for a while.
type Reminder struct {
	Committee CommitteeID
	Carrier   int
	Payments  []PaymentID
}

func (m *Reminder) Code(c *wire.Coder) { c.Fields(&m.Committee, &m.Carrier, wire.List(&m.Payments)) }
