package protocol

import "example.com/relay/protocol/wire"

// This file has what a provider adds to a payment. One that uses none of it carries none of it.

func init() { wire.Register[Confirm](84) }

// Refusals that concern those.
const (
	OverReturn Refusal = "over_return" // With the returns before it, it is more than the original paid, or one too many.
	NoMatch    Refusal = "no_match"    // The name is not the account's, or there is no such account.
	CloseMatch Refusal = "close_match"
	NoName     Refusal = "no_name" // The provider has no name to compare it with.
)

// Fees names the wallet's account to which fees are paid. The ledger opens it when the first is locked.
const Fees = "provider-fees"

// MaxReturns is how many returns of one payment may execute.
const MaxReturns = 16

// A Rider is what a ledger's own wallet adds to a sender's escrow.
type Rider struct {
	Fee     Amount   // Held with the amount, paid to Fees if the escrow executes, and refunded if not.
	Returns EscrowID // Unless zero, an executed escrow that paid this one's payer. The amounts of its returns may add up to its own.
}

func (r *Rider) Code(c *wire.Coder) { c.Fields(&r.Fee, &r.Returns) }

// Added returns the escrow's rider, or zeros.
func (p *Prepare) Added() Rider {
	if p.Rider == nil {
		return Rider{}
	}
	return *p.Rider
}

// Total is all that the escrow takes from its payer.
func (p *Prepare) Total() Amount { return p.Amount + p.Added().Fee }

// LedgersAttempt is the attempt of a slot that no caller can fill.
const LedgersAttempt = MaxAttempts

// feeMark starts the note of a fee's transfer, and the payment's ID follows.
const feeMark = 0xfb

// FeeTransfer is how a ledger records the fee of an escrow that has executed, in its next record.
// So every record still moves one amount between two accounts.
func (e *Escrow) FeeTransfer() *Prepare {
	payment := e.Terms.ID()
	return &Prepare{
		Slot:  Slot{Payer: e.Payer, Key: Hash(e.ID), Attempt: LedgersAttempt},
		Payee: Fees, Amount: e.Added().Fee, Note: append([]byte{feeMark}, payment[:]...),
	}
}

// FeeFor reports whether a record is of that kind, and for which payment.
func (e *Escrow) FeeFor() (payment PaymentID, ok bool) {
	if ok = e.Attempt == LedgersAttempt && e.Payee == Fees; ok && len(e.Note) > 0 {
		copy(payment[:], e.Note[1:])
	}
	return payment, ok
}

// Limits in bytes.
const (
	MaxParties   = 2048
	MaxPayeeName = 256
)

// Parties says who the sender and the receiver are, as the travel rule asks.
type Parties struct {
	Salt Hash   `json:"salt"` // Keeps the digest from being guessed.
	Data string `json:"data"` // A JSON object, such as one of IVMS 101.
}

func (p *Parties) Code(c *wire.Coder) { c.Fields(&p.Salt, &p.Data) }

// Digest is what the Terms hold of the parties. It is zero if there are none.
func (p *Parties) Digest() Hash {
	if p == nil {
		return Hash{}
	}
	return sum(measured(append(tagged(make([]byte, 0, 128+MaxParties), "parties"), p.Salt[:]...), p.Data))
}

// An Original shows between whom the payment was that a return names.
type Original struct {
	Terms   Terms
	Details Details
}

func (o *Original) Code(c *wire.Coder) { c.Fields(&o.Terms, &o.Details) }

// An Annex is the part of an Invitation that few payments have.
type Annex struct {
	Parties  *Parties
	Original *Original
	Name     string // Unless empty, the payment is only for a holder of that name.
	Sent     *Sent  // Only beside Parties.
}

// A Sent is what a receiver's provider needs for its regulator, and cannot see from the last hop. It is only the origin's word.
type Sent struct {
	Amount     Amount   // What the sender paid on its own ledger, with fees.
	Connectors []string // Those between the Invitation's ledgers.
}

func (s *Sent) Code(c *wire.Coder) { c.Fields(&s.Amount, &s.Connectors) }

func (a *Annex) Code(c *wire.Coder) {
	c.Fields(wire.Optional(&a.Parties), wire.Optional(&a.Original), &a.Name, wire.Optional(&a.Sent))
}

// Proves reports whether an annex, which may be nil, has the party data that a payment commits to,
// and shows that any payment which it returns went the other way between the same two accounts.
func (a *Annex) Proves(t *Terms, d *Details) bool {
	if a == nil {
		return t.Parties == Hash{} && d.Returns == PaymentID{}
	}
	o := a.Original
	return t.Parties == a.Parties.Digest() && (d.Returns == PaymentID{} ||
		o != nil && o.Terms.ID() == d.Returns && o.Terms.Details == o.Details.Digest() && o.Details.Sender == d.Receiver && o.Details.Receiver == d.Sender)
}

// Confirm asks a wallet about one of its accounts, before a payment has any terms. It binds nobody. The Answer has only a refusal, if any.
type Confirm struct {
	Tag      uint64
	Sender   string // An account of the asker's.
	Receiver string
	Name     string // Unless empty, what the sender takes the receiver's to be.
	// An order has an amount, and may be screened. A mere question has none.
	Amount  Amount
	Memo    string
	Parties string
}

func (m *Confirm) Code(c *wire.Coder) {
	c.Fields(&m.Tag, &m.Sender, &m.Receiver, &m.Name, &m.Amount, &m.Memo, &m.Parties)
}
