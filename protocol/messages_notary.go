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
}

func (m *Charters) Code(c *wire.Coder) {
	c.Fields(wire.List(&m.Charters), &m.Willing, &m.Draining, &m.Behind)
}

// Found asks each member of a committee to start it.
type Found struct{ Committee Committee }

func (m *Found) Code(c *wire.Coder) { c.Fields(&m.Committee) }

// Submit is the receiver's answer to an atomic payment, sent to every member.
type Submit struct {
	Terms     Terms
	Accept    bool
	Signature Signature // Of the payment's Acceptance, or else of its Decline.
	// Ledgers says where to push the verdict. It only saves time: a ledger
	// left out asks when the deadline passes.
	Ledgers []string
}

func (m *Submit) Code(c *wire.Coder) { c.Fields(&m.Terms, &m.Accept, &m.Signature, &m.Ledgers) }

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

// Verdicts are some of the verdicts under one seal. Anyone may send them to a
// ledger's leader, bare or as a Request.
type Verdicts struct {
	Seal   Seal
	Proven []Proven
}

func (m *Verdicts) Code(c *wire.Coder) { c.Fields(&m.Seal, wire.List(&m.Proven)) }

// Proven is a verdict with its path to a seal's root.
type Proven struct {
	Verdict Verdict
	Path    []Hash
}

func (m *Proven) Code(c *wire.Coder) { c.Fields(&m.Verdict, wire.List(&m.Path)) }
