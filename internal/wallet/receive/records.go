package receive

import (
	"bytes"
	"slices"

	"example.com/relay/internal/ledgerclient"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Keys, members, trust and bounds all change, so an escrow that was judged afresh at each reading would not keep its
// meaning. We judge it once, and leave a record of that with the ledger: the note of a voided slot of the receiver's
// account, whose key is the payment's ID. A slot is filled only once, so an ID names one escrow for good.

// recordMark starts such a note. No version of an attempt's note is this high.
const recordMark = 0xfd

// A record says which escrow is an incoming payment. It has nothing from the letter, which the ledger must not see.
type record struct {
	Escrow protocol.EscrowID
	Writer protocol.PublicKey // Of its letter.
	Tidy   uint64             // Every payment that had settled by this cursor had a record: see sweep.
	Asked  bool               // It came when its receiver's offers waited for an answer.

	written protocol.Instant // By the ledger's word. It is not in the note.
}

func init() { wire.Stored[record]("wallet's record of an incoming payment", 1) }

func (rec *record) Code(c *wire.Coder) { c.Fields(&rec.Escrow, &rec.Writer, &rec.Tidy, &rec.Asked) }

// names reports whether there is a record, and it is of this escrow rather than of another with the same terms.
// One that is older than the escrow was left by a thief of our key, for use after the key's revocation.
func (rec *record) names(e *protocol.Escrow) bool {
	return rec != nil && rec.Escrow == e.ID && rec.written >= e.PreparedAt
}

func recordSlot(e *protocol.Escrow) protocol.Slot {
	return protocol.Slot{Payer: e.Payee, Key: protocol.Hash(e.Terms.ID())}
}

// recordIn returns the record that a ledger has shown, or nil if it has shown something else.
func recordIn(shown wire.Value) *record {
	e, ok := shown.(*protocol.Escrow)
	if !ok || e.State != protocol.Voided {
		return nil
	}
	rec := &record{written: e.SettledAt}
	if text, marked := bytes.CutPrefix(e.Note, []byte{recordMark}); !marked || wire.Decode(text, rec) != nil {
		return nil
	}
	return rec
}

// findRecord reads the record under an escrow's terms, which may be nil.
func (r *Receiver) findRecord(party ledgerclient.Party, e *protocol.Escrow, use func(*record)) {
	r.home.DoFor(r.now, party, recordSlot(e).Find(), func(reply *protocol.Reply) { use(recordIn(reply.Body)) })
}

// keepRecord records an escrow unless its terms have a record already, and passes on the one that stands.
func (r *Receiver) keepRecord(party ledgerclient.Party, e *protocol.Escrow, l *letter, use func(*record)) {
	ours := &record{e.ID, l.writer, r.tidy, !r.automatic(e), e.PreparedAt}
	void := &protocol.Void{Slot: recordSlot(e), Note: wire.Append([]byte{recordMark}, ours)}
	r.home.DoFor(r.now, party, void, func(reply *protocol.Reply) {
		r.sweep.gap = r.sweep.gap || reply.Refusal == protocol.DiskFull
		if first := recordIn(reply.Body); first != nil {
			use(first)
		} else {
			use(ours) // The ledger has no space, we only watch the account, or a later release wrote the record. The payment must still end.
		}
	})
}

// LearnRecords takes the records among some changes, before Changed has them. A claim and
// its payment's record often commit together, and the end can then be told in its turn.
func (r *Receiver) LearnRecords(changes []protocol.Escrow) {
	for i := range changes {
		e := &changes[i]
		if rec, o := recordIn(e), r.offers[protocol.PaymentID(e.Key)]; rec != nil && o != nil && o.escrow != nil && o.escrow.Payee == e.Payer {
			r.recorded(o, rec)
		}
	}
}

// recordOffer begins the record of a new offer. Nothing is told to its receiver until the ledger has that.
func (r *Receiver) recordOffer(o *offer) {
	done := r.holdStart()
	r.withRows(func() {
		if r.offers[o.id] != o && len(o.untold) == 0 { // It went with its era.
			done()
			return
		}
		o.automatic = r.automatic(o.escrow)
		r.keepRecord(o.party(), o.escrow, &o.letter, func(rec *record) {
			r.recorded(o, rec)
			done()
		})
	})
}

// recorded acts on the record under an offer's terms.
func (r *Receiver) recorded(o *offer, rec *record) {
	if o.record != nil {
		return
	}
	o.record = rec
	if !rec.names(o.escrow) && r.offers[o.id] == o {
		r.forget(o)
		if o.answer == nil {
			r.handBack(o.escrow)
		}
	}
	for _, next := range o.untold {
		next()
	}
	o.untold = nil
}

// whenRecorded calls next once we have the record under an offer's terms. Those that wait keep their order.
func (o *offer) whenRecorded(next func()) {
	if o.record != nil {
		next()
	} else {
		o.untold = append(o.untold, next)
	}
}

// recollect deals with a held escrow that we would turn away, but that an earlier process may have taken.
func (r *Receiver) recollect(e *protocol.Escrow, id protocol.PaymentID) {
	u := &unread{escrow: *e, serial: r.serialOf(e.Route.Origin), asking: true, stale: !r.rebuilt}
	r.unread[id] = append(r.unread[id], u)
	done := r.holdStart()
	part := r.relisting.of(e.Payee)
	r.relisting.reading++
	part.reading++
	r.findRecord(payerOf(e), e, func(rec *record) {
		r.findMark(&u.escrow, rec, func(rec *record) {
			defer done()
			if slices.Contains(r.unread[id], u) { // Or else it has settled, or has been shown again.
				r.dropUnread(&u.escrow, id)
				r.recollected(u, id, rec)
			}
			r.relisting.reading--
			part.reading--
		})
	})
}

func (r *Receiver) recollected(u *unread, id protocol.PaymentID, rec *record) {
	e := &u.escrow
	if o := r.offers[id]; rec.names(e) && o != nil && o.escrow != nil {
		r.recorded(o, rec) // Its twin was shown to us first.
	}
	if l := r.reopen(e, rec); l != nil && !r.spokenFor(id) && r.canAnswer(&e.Terms) {
		r.arrived(e, l, id, u.stale)
		return
	}
	switch l, refusal := r.assess(e, id); {
	case refusal == protocol.OK: // Our directory has changed while we asked.
		r.arrived(e, l, id, u.stale)
	case l != nil || !r.keepUnread(e, id):
		r.turnAway(e, id, refusal)
	}
}

// canAnswer reports whether we have the key, and know the committee, that an answer needs.
func (r *Receiver) canAnswer(terms *protocol.Terms) bool {
	return r.signsWith(terms) && (terms.Mode == protocol.Universal || r.market.Recorded(terms.Committee) != nil)
}

// findMark passes on an escrow's record. Releases that kept none marked the offers
// whose committees they had ceased to trust, and such a mark will do in its place, unless it is older than the escrow.
func (r *Receiver) findMark(e *protocol.Escrow, rec *record, use func(*record)) {
	l := r.letterIn(e)
	if rec != nil || l == nil || r.market.Trusts(&e.Terms) {
		use(rec)
		return
	}
	mark := protocol.Slot{Payer: e.Payee, Key: protocol.Digest("trusted", &e.ID)}
	r.home.DoFor(r.now, payerOf(e), mark.Find(), func(reply *protocol.Reply) {
		if found, ok := reply.Body.(*protocol.Escrow); ok && found.State == protocol.Voided {
			rec = &record{Escrow: e.ID, Writer: l.writer, written: found.SettledAt}
		}
		use(rec)
	})
}
