package receive

import (
	"encoding/base64"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// An offer must stand though we lose our disk and its connectors never speak again, so it is shown only once our ledger has its
// consents. A customer that will keep them itself need not wait for that commit. It is given them as a ticket, and hands that back to accept.

// Early is news of an offer that is told twice: at once with a ticket, and again without when our ledger has it.
type Early struct {
	client.Event
	Number uint64 // The same both times. It grows with each offer.
	Ticket *Ticket
}

// A Ticket is an offer's consents. They prove themselves, so it needs no seal. Any goroutine may read one.
type Ticket struct{ consents []protocol.Consent }

func init() { wire.Stored[Ticket]("ticket of an offer", 1) }

func (t *Ticket) Code(c *wire.Coder) { c.Fields(wire.List(&t.consents)) }

// maxTicket is more than the text of the longest consents.
const maxTicket = 16 << 10

// Append writes the ticket with no character that JSON or a URL would escape.
func (t *Ticket) Append(text []byte) []byte {
	from := len(text)
	text = wire.Append(text, t)
	to := len(text)
	text = base64.RawURLEncoding.AppendEncode(text, text[from:to])
	return append(text[:from], text[to:]...)
}

// ticketsKey names the row which says that some process has given out tickets.
const ticketsKey = "offers have tickets"

// clockSlack is far more than our clock and our ledger's differ by.
const clockSlack = 2 * time.Second

// givesTickets reports whether offers may be shown ahead of the ledger. No process that has taken over from us can have seen them yet.
func (r *Receiver) givesTickets() bool {
	return r.choosing.tickets == ticketsSaved && r.Gauge.TicketHolders.Load() > 0 && r.rows.Current()
}

// Showing says which message the next escrows come in, or with nil that it has ended.
func (r *Receiver) Showing(m *protocol.Changes) { r.display.changes = m }

// hasNoRecord reports whether our ledger has just told us so. Any other payment may have ended already, with another escrow.
func (r *Receiver) hasNoRecord(id protocol.PaymentID) bool {
	return r.display.changes != nil && !slices.Contains(r.display.changes.Recorded, id)
}

type ticketsStage uint8

const (
	noTickets ticketsStage = iota
	savingTickets
	ticketsSaved
)

// saveTicketsRow must succeed before the first ticket is given.
func (r *Receiver) saveTicketsRow() {
	if c := &r.choosing; c.tickets == noTickets && r.Gauge.TicketHolders.Load() > 0 {
		c.tickets = savingTickets // After a failure it stays so, until the rows are next loaded.
		r.rows.Update(func(t *state.Tx) error { t.Vital(); t.Put(ticketsKey, []byte{1}); return nil }, func(err error) {
			if err == nil {
				c.tickets = ticketsSaved
			}
		})
	}
}

func (r *Receiver) readTicketsRow(v state.View) {
	c := &r.choosing
	if _, found := v.Get(ticketsKey); found {
		// The ledger read that time after our term began, and stamps escrows by the same clock. A restore may have put it back.
		if c.tickets, c.ticketsBefore = ticketsSaved, v.Now(); v.Restored() {
			c.ticketsBefore = r.now.Add(clockSlack)
		}
	} else {
		c.tickets = noTickets
	}
}

// mayHaveTicket reports whether an earlier process may have shown an offer of which it left no trace. It must not be withdrawn.
func (r *Receiver) mayHaveTicket(o *offer) bool {
	if !r.readRows() {
		return true
	}
	before := r.choosing.ticketsBefore
	return before != 0 && (r.mayBeInherited(&o.escrow) || o.escrow.PreparedAt <= before)
}

// Redeem completes an offer with the ticket that its receiver has kept, if it needs that. A ticket that is no good changes nothing.
func (r *Receiver) Redeem(id protocol.PaymentID, receiver, ticket string) {
	o := r.offers[id]
	if o == nil || !o.in(incomplete) || !o.isTo(receiver) || r.mayBeBarred(o) || len(ticket) > maxTicket {
		return
	}
	var t Ticket
	data, err := base64.RawURLEncoding.DecodeString(ticket)
	if err == nil && wire.Decode(data, &t) == nil && o.requires(t.consents) && r.genuine(o, t.consents) {
		o.consents = t.consents
		r.completed(o)
	}
}
