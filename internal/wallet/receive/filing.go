package receive

import (
	"slices"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// To file an offer is to leave with our ledger what a later process must know of it: its record, and its consents if it waits for
// a customer, since a connector may not give them again. One command files all of a round's offers.

const (
	// maxFiling bounds the bytes of one such command, and maxUnanswered those of all that our ledger has yet to answer.
	// Beyond that, offers wait in turn.
	maxFiling     = 256 << 10
	maxUnanswered = 8 << 20
	// recordSize is about the bytes of a record.
	recordSize = 160
)

// filing is what our ledger has of an offer.
type filing struct {
	record     record // The one under its terms, once it is recorded.
	recorded   bool
	kept       bool // It has the consents too.
	underWay   bool
	sought     bool        // See seekRecord.
	holdsStart bool        // See Recalled.
	settled    *settlement // While it is ending.
}

// records is what all offers share of that.
type records struct {
	fresh      []*offer           // Of this round.
	backlog    flow.Queue[*offer] // By origin and sender.
	unanswered int                // In bytes.
	tidy       uint64             // For new records.
	sweep      sweep
	archived   node.Timers[func()]                 // Reads to repeat, for settled escrows that are yet to be told.
	awaited    map[protocol.PaymentID]int          // Counts the settled escrows that wait for their records.
	passed     flow.Recent[protocol.Slot, *record] // In pages of this era's history.
}

// lacksConsents reports whether a later process could need consents that our ledger does not have.
func (o *offer) lacksConsents() bool {
	return len(o.consents) > 0 && !o.kept && (o.stage == unshown || o.stage == answered && o.answer == accepted && !o.automatic)
}

func (o *offer) filed() bool { return o.recorded && !o.lacksConsents() }

// filingSize counts long consents several times, so that dust which has them puts little ahead of anybody else's filing.
func (o *offer) filingSize() int {
	return (recordSize + protocol.SizeOfConsents(o.consents)) * min(o.weight(), 8)
}

// file has our ledger keep whatever it lacks of an offer.
func (r *Receiver) file(o *offer) {
	switch {
	case o.underWay, o.filed(), o.stage == gone:
	case !o.sought && r.predatesRestore(&o.escrow):
		r.seekRecord(o)
	default:
		o.underWay, r.records.fresh = true, append(r.records.fresh, o)
	}
}

// seekRecord reads a record that a backup may have. A restored ledger takes no filing until it opens.
func (r *Receiver) seekRecord(o *offer) {
	o.sought, o.underWay = true, true
	r.findRecord(o.party(), &o.escrow, func(rec *record, _ bool) { // Without one, it is filed as any offer is.
		if o.underWay = false; rec != nil {
			r.recorded(o, rec)
		}
		r.releaseStart(o) // The ledger may not open until the wallet serves, since connectors wait for its answers.
		r.file(o)
		r.afterFiling(o)
	})
}

// fileOffers ends a round. A record says what its receiver had chosen, so it waits for the rows.
func (r *Receiver) fileOffers() {
	s := &r.records
	if len(s.fresh)+s.backlog.Len() == 0 || !r.mayUseRows() {
		return
	}
	fresh, size := s.fresh, 0
	for _, o := range fresh {
		size += o.filingSize()
	}
	if s.backlog.Len() > 0 || s.unanswered+size > maxUnanswered {
		for _, o := range fresh {
			s.backlog.Push(o, o.filingSize(), o.origin(), o.sender())
		}
		fresh = nil
		for size = 0; s.backlog.Len() > 0 && s.unanswered+size < maxUnanswered; {
			o, _ := s.backlog.Pop()
			fresh, size = append(fresh, o), size+o.filingSize()
		}
	}
	s.fresh = make([]*offer, 0, min(len(fresh), protocol.MaxReceived))
	for len(fresh) > 0 {
		n := 0
		for size = 0; n < min(len(fresh), protocol.MaxReceived) && size < maxFiling; n++ {
			size += fresh[n].filingSize()
		}
		r.sendFiling(fresh[:n], size)
		fresh = fresh[n:]
	}
}

func (r *Receiver) sendFiling(offers []*offer, size int) {
	m, notes := &protocol.Receive{Records: make([]protocol.Void, 0, len(offers))}, make([]byte, 0, len(offers)*recordSize/2)
	for _, o := range offers {
		if o.stage == gone { // It went with its era.
			continue
		}
		if from := len(notes); !o.recorded {
			o.record = r.newRecord(&o.escrow, o.Writer, o.Annex)
			notes = o.record.appendNote(notes)
			m.Records = append(m.Records, protocol.Void{Slot: recordSlot(&o.escrow, o.id), Note: slices.Clip(notes[from:]), Deadline: o.terms().Deadline})
		}
		if o.lacksConsents() {
			m.Offers = append(slices.Grow(m.Offers, len(offers)-len(m.Offers)), protocol.Offered{Escrow: o.escrow.ID, Consents: o.consents})
		}
	}
	r.records.unanswered += size
	r.home.DoInEraFor(r.now, ledgerclient.Party{Member: flow.Urgent}, m, func(reply *protocol.Reply) {
		r.records.unanswered -= size
		r.filingAnswered(offers, m.Offers, reply)
	})
}

// filingAnswered goes by our own record where the ledger has no other. It may have had no space, or we may only watch the account,
// or a later release may have written the record. The payment must still end.
func (r *Receiver) filingAnswered(offers []*offer, consents []protocol.Offered, reply *protocol.Reply) {
	if reply == nil { // Only offers that have outlived their era are filed again. A lost escrow may be made anew, and its record must not come first.
		for _, o := range offers {
			o.underWay = false
			r.file(o)
		}
		return
	}
	r.records.sweep.gap = r.records.sweep.gap || reply.Refusal != protocol.OK
	var first map[protocol.Slot]*record
	var unkept []protocol.EscrowID
	if except, ok := reply.Body.(*protocol.Received); ok {
		first, unkept = recordsAmong(except.Filled), except.Unkept
	}
	for _, o := range offers {
		refused := false
		if len(consents) > 0 && consents[0].Escrow == o.escrow.ID {
			consents, refused = consents[1:], reply.Refusal != protocol.OK || slices.Contains(unkept, o.escrow.ID)
			o.kept = !refused
		}
		o.underWay = false
		if rec := first[recordSlot(&o.escrow, o.id)]; rec != nil {
			r.recorded(o, rec)
		} else {
			r.recorded(o, &o.record)
		}
		if !refused { // Or else it has settled, and there is nothing to show.
			r.file(o)
		}
		r.afterFiling(o)
	}
}

func (r *Receiver) afterFiling(o *offer) {
	switch {
	case o.stage == unshown && o.filed():
		o.heldUp, r.display.due = max(r.now.Sub(o.ready), 0), append(r.display.due, o)
	case o.stage == answered && !r.needsMoreThanARow(o):
		o.saving.Unblock()
	}
}

// recorded acts on the record under an offer's terms.
func (r *Receiver) recorded(o *offer, rec *record) {
	if o.recorded || o.stage == gone {
		return
	}
	r.releaseStart(o)
	o.record, o.recorded = *rec, true
	switch named := rec.names(&o.escrow); {
	case o.stage == ending:
		r.tellEnd(o)
	case !named: // The payment's ID is another escrow's.
		unanswered := o.stage != answered
		if r.forget(o, gone); unanswered {
			r.handBack(&o.escrow)
		}
	case o.stage == complete:
		r.choose(o)
	default:
		r.tellUnasked(o)
	}
}
