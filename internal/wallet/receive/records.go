package receive

import (
	"bytes"
	"cmp"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/wallet/receive/letter"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Keys, members, trust and bounds all change, so an escrow that was judged afresh at each reading would not keep its
// meaning. We judge it once, and leave a record of that with the ledger: the note of a voided slot of the receiver's
// account, whose key is the payment's ID. A slot is filled only once, so an ID names one escrow for good.

// A record says which escrow is an incoming payment. It has nothing from the letter, which the ledger must not see.
type record struct {
	Escrow protocol.EscrowID
	Writer protocol.PublicKey // Of its letter.
	Tidy   uint64             // Every payment that had settled by this cursor had a record: see sweep.
	Asked  bool               // It came when its receiver's offers waited for an answer.

	stray   bool             // It was meant for another holder of the account. The version of the note says so.
	written protocol.Instant // By the ledger's word. It is not in the note.
}

// A strayRecord is how a stray payment's record is stored.
type strayRecord record

func (rec *strayRecord) Code(c *wire.Coder) { (*record)(rec).Code(c) }

func init() {
	wire.Stored[record]("wallet's record of an incoming payment", 1)
	wire.Stored[strayRecord]("wallet's record of a payment for another holder", 2)
}

// appendNote adds the note that has the record.
func (rec *record) appendNote(to []byte) []byte {
	if to = append(to, protocol.RecordMark); rec.stray {
		return wire.Append(to, (*strayRecord)(rec))
	}
	return wire.Append(to, rec)
}

func (rec *record) Code(c *wire.Coder) { c.Fields(&rec.Escrow, &rec.Writer, &rec.Tidy, &rec.Asked) }

// names reports whether there is a record, and it is of this escrow rather than of another with the same terms.
// One that is older than the escrow was left by a thief of our key, for use after the key's revocation.
func (rec *record) names(e *protocol.Escrow) bool {
	return rec != nil && rec.Escrow == e.ID && rec.written >= e.PreparedAt
}

func recordSlot(e *protocol.Escrow, id protocol.PaymentID) protocol.Slot {
	return id.Record(e.Payee)
}

// recordIn returns the record that a ledger has shown, or nil if it has shown something else.
func recordIn(shown wire.Value) *record {
	e, ok := shown.(*protocol.Escrow)
	if !ok || e.State != protocol.Voided {
		return nil
	}
	rec := &record{written: e.SettledAt}
	text, marked := bytes.CutPrefix(e.Note, []byte{protocol.RecordMark})
	if !marked {
		return nil
	}
	if rec.stray = wire.Decode(text, rec) != nil; rec.stray && wire.Decode(text, (*strayRecord)(rec)) != nil {
		return nil
	}
	return rec
}

// recordsAmong picks the records out of some escrows.
func recordsAmong(escrows []protocol.Escrow) map[protocol.Slot]*record {
	records := map[protocol.Slot]*record{}
	for i := range escrows {
		if rec := recordIn(&escrows[i]); rec != nil {
			records[escrows[i].Slot] = rec
		}
	}
	return records
}

// maxPassed is more than the payments that a wallet has under way at its top rate.
const maxPassed = 1 << 14

// recordsFor returns the record of each escrow in a page of history, or nil if none is at hand. A busy wallet's records come some pages
// before their escrows, and to ask for one may take a search of the archive. So the latest are kept for later pages.
func (r *Receiver) recordsFor(page []protocol.Escrow) []*record {
	shown, passed, found := recordsAmong(page), &r.records.passed, make([]*record, len(page))
	passed.Size = maxPassed
	for i := range page {
		if e := &page[i]; letter.IsLast(e) {
			slot := recordSlot(e, e.Terms.ID())
			if found[i] = shown[slot]; found[i] == nil && passed.Get(slot).names(e) {
				found[i] = passed.Get(slot)
			}
		} else if rec := shown[e.Slot]; rec != nil {
			passed.Put(e.Slot, rec)
		}
	}
	return found
}

func (r *Receiver) newRecord(e *protocol.Escrow, writer protocol.PublicKey, annex *protocol.Annex) record {
	return record{e.ID, writer, r.records.tidy, !r.automatic(e), r.strays(e, annex), e.PreparedAt}
}

// findRecord reads the record under an escrow's terms, which may be nil. If it is out of reach, there may be one all the same.
func (r *Receiver) findRecord(party ledgerclient.Party, e *protocol.Escrow, use func(_ *record, inReach bool)) {
	find := recordSlot(e, e.Terms.ID()).Find()
	find.Deadline = e.Terms.Deadline
	r.home.DoFor(r.now, party, find, func(reply *protocol.Reply) { use(recordIn(reply.Body), reached(reply)) })
}

// reached takes TooOld for absence: the ledger has then searched a thousand volumes from before the payment's deadline.
func reached(reply *protocol.Reply) bool {
	_, refusal := ledgerclient.Found[protocol.Escrow](reply)
	return refusal == protocol.OK || refusal == protocol.TooOld
}

// keepRecord records a settled escrow that was no offer of ours, unless its terms have a record already. It passes on the one that stands.
func (r *Receiver) keepRecord(party ledgerclient.Party, e *protocol.Escrow, writer protocol.PublicKey, annex *protocol.Annex, use func(*record)) {
	ours := new(r.newRecord(e, writer, annex))
	void := &protocol.Void{Slot: recordSlot(e, e.Terms.ID()), Note: ours.appendNote(nil), Deadline: e.Terms.Deadline}
	r.home.DoFor(r.now, party, void, func(reply *protocol.Reply) {
		r.records.sweep.gap = r.records.sweep.gap || reply.Refusal == protocol.DiskFull
		use(cmp.Or(recordIn(reply.Body), ours))
	})
}

// reopen reads the letter of an escrow by its record. It returns nil if the record is not this escrow's, or we have lost the key.
func (r *Receiver) reopen(e *protocol.Escrow, rec *record) *letter.Letter {
	if !rec.names(e) {
		return nil
	}
	return r.letters.Reopen(e, rec.Writer)
}
