// Package clearing has all that a gateway decides. It does no I/O: a Round is given the rows that some inputs need,
// and changes them. Nothing that it says may leave the gateway until those changes are durable.
//
// These rules make a UETR pay at most once, and both hubs hear one outcome:
//
//   - The first message that names a UETR makes its Payment, even if that is a refusal or a request for its status. No later one replaces it.
//   - The wallet locks money only with the gateway's approval, which only a pending Payment gets.
//   - So the gateway may reject by itself a payment that has no approval. One that has is ended only by the wallet's word.
//   - A message for the hub is saved in its Payment, with the change that causes it.
package clearing

import (
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/config"
)

// A Status is where a payment stands, as a pacs.002 has it.
type Status string

const (
	Pending  Status = "PDNG"
	Accepted Status = "ACCP" // It is incoming, and the hub has agreed to it.
	Settled  Status = "ACSC"
	Rejected Status = "RJCT"
)

// A Payment is one transaction, as the hub knows it. It is kept for good.
type Payment struct {
	// Name is an outgoing payment's key, which is its UETR. For a return that is followed by returnMark and its RtrId.
	// An incoming one's is "in-" and its TxId, since each attempt at it has the same UETR.
	Name         string    `json:"name"`
	Since        time.Time `json:"since"`
	Status       Status    `json:"status"`
	Reason       string    `json:"reason,omitempty"` // A code from reasons.go.
	Words        string    `json:"words,omitempty"`
	Incoming     bool      `json:"incoming,omitempty"`
	Account      string    `json:"account,omitempty"`
	Counterparty string    `json:"counterparty,omitempty"`
	Amount       int64     `json:"amount,omitempty"`
	ID           string    `json:"id,omitempty"`      // The network's.
	Returns      string    `json:"returns,omitempty"` // The ID of the payment that it sends back.
	Refs

	Digest   string `json:"digest,omitempty"`   // Of what the hub asked for. It is empty if that is not known.
	Order    *Order `json:"order,omitempty"`    // While it is outgoing and pending. It is never changed.
	Approved bool   `json:"approved,omitempty"` // The wallet may have locked its money, and has not released it.
	Owed     string `json:"owed,omitempty"`     // A message that the hub has yet to take. A later one says all that it did.
}

// Refs are what a message calls a transaction.
type Refs struct {
	Kind       string `json:"kind,omitempty"` // Of the message that brought it, such as "pacs.008.001.08".
	MessageID  string `json:"message_id,omitempty"`
	InstrID    string `json:"instr_id,omitempty"`
	EndToEndID string `json:"end_to_end_id,omitempty"`
	TxID       string `json:"tx_id,omitempty"` // For a return, its RtrId.
	UETR       string `json:"uetr,omitempty"`  // For a return, its original's.
}

const returnMark = "-return-"

func incomingName(txID string) string { return "in-" + txID }

// Final reports whether it has ended.
func (p *Payment) Final() bool { return p.Status == Settled || p.Status == Rejected }

// Open reports whether anything is left to do.
func (p *Payment) Open() bool { return !p.Final() || p.Owed != "" }

// Alias is another name by which it is found, which several may have. It may be empty.
func (p *Payment) Alias() string {
	switch {
	case !p.Incoming && strings.Contains(p.Name, returnMark):
		return returnsOf(p.UETR)
	case p.Incoming && p.Status == Settled && p.Returns == "":
		return credited(p.UETR)
	}
	return ""
}

// Paid is the ID by which a return finds it. It is empty unless the payment is outgoing and settled.
func (p *Payment) Paid() string {
	if p.Incoming || p.Status != Settled {
		return ""
	}
	return p.ID
}

func returnsOf(uetr string) string { return "returns of " + uetr }
func credited(uetr string) string  { return "credited " + uetr }

// MaxAliased is the most payments that a round is given for one alias.
const MaxAliased = 100

// An End is where one ID of the bank's contract stands.
type End struct {
	ID     string        `json:"id"`
	State  banking.State `json:"state"`
	Ticket string        `json:"ticket"`
	Cursor uint64        `json:"cursor"` // The greatest that its commits have had.
}

// The Book is what a gateway has only one of.
type Book struct {
	Ledger client.Ledger `json:"ledger"`
	// Founded says that the pool's history is the gateway's own, and so may be told to the hub.
	Founded bool   `json:"founded"`
	Cursor  uint64 `json:"cursor"` // Every payment that ended before this one has been posted.
	Mirror  int64  `json:"mirror"` // The incoming commits, less the outgoing.

	Day      string `json:"day"`      // On which entries are made, in UTC. It never goes back.
	Entries  int64  `json:"entries"`  // How many that has.
	Unstated string `json:"unstated"` // The first day whose statement the hub has not taken.
}

// Needs names the rows that an input may read.
type Needs struct{ Ends, Payments, Aliases, Paid []string }

// A Round decides some inputs, one after another.
type Round struct {
	Settings *config.Gateway
	Now      time.Time
	// Current says that the rows have every payment that the wallet has made or is making. Until then they may be a backup's.
	Current bool
	// Full says that so many payments are open that no more are taken.
	Full bool

	Book     Book
	Ends     map[string]End
	Payments map[string]*Payment
	Entries  []Entry // Those that it has made.
}

// TurnDay must begin each round.
func (r *Round) TurnDay() {
	if today := r.Now.UTC().Format(time.DateOnly); today > r.Book.Day {
		r.Book.Day, r.Book.Entries = today, 0
	}
	if r.Book.Unstated == "" {
		r.Book.Unstated = r.Book.Day
	}
}

func (r *Round) add(p Payment) *Payment {
	p.Since = r.Now
	r.Payments[p.Name] = &p
	return &p
}

func (r *Round) aliased(alias string) (all []*Payment) {
	for _, p := range r.Payments {
		if p.Alias() == alias {
			all = append(all, p)
		}
	}
	return all
}

// end makes a payment final. It is settled if there is no cause.
func (p *Payment) end(cause *client.Error) {
	p.Status, p.Reason, p.Words, p.Order, p.Approved = Settled, "", "", nil, false
	if cause != nil {
		p.Status, p.Reason, p.Words = Rejected, reasonFor(cause.Code), cause.Error()
	}
}

// tell ends a payment, and owes the hub its status.
func (r *Round) tell(p *Payment, cause *client.Error) {
	p.end(cause)
	p.Owed = r.report(p)
}

// Delivered notes that the hub has taken a payment's message.
func (r *Round) Delivered(name, message string) {
	if p := r.Payments[name]; p.Owed == message {
		p.Owed = ""
	}
}
