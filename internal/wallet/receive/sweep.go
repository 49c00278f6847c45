package receive

import (
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// A payment has no record if an earlier release took it, or if we died just as we accepted it unasked. It must get one
// while its letter's key is still in the directory. So each record says up to which cursor every settled
// payment had one, and a starting wallet reads its history back to there.
type sweep struct {
	from uint64           // Where the reading goes on from. Zero is the present.
	tidy uint64           // The highest such cursor that it has read.
	next protocol.Instant // When its rest ends. Zero unless it is resting.

	begun, done bool
	gap         bool // The ledger has had no space for a record, so the next process must read back that far.
}

// sweepRest comes before each page, which may cost the ledger a write for every escrow in it.
const sweepRest = 100 * time.Millisecond

// Sweep begins that reading, unless it has begun. The stream must be live, so that no change falls between the two.
func (r *Receiver) Sweep() {
	if !r.records.sweep.begun {
		r.records.sweep.begun, r.records.sweep.next = true, r.now.Add(sweepRest)
	}
}

// Tidy is the cursor that a new record would have.
func (r *Receiver) Tidy() uint64 { return r.records.tidy }

// WasTidy takes one that an earlier process of this era had. The sweep goes back no further.
func (r *Receiver) WasTidy(cursor uint64) { r.records.sweep.tidy = max(r.records.sweep.tidy, cursor) }

// sweepOn reads the next page when that is due, or when the clock has gone back. It also asks again for records that were out of reach.
func (r *Receiver) sweepOn() {
	for try := range r.records.archived.Due(r.now) {
		try()
	}
	r.out.WakeAt(r.records.archived.Next())
	switch s := &r.records.sweep; {
	case s.gap:
	case s.done:
		r.records.tidy = min(r.home.Cursor(), r.home.BeforeHolds())
	case s.next == 0:
	case r.now < s.next && s.next <= r.now.Add(sweepRest):
		r.out.WakeAt(s.next)
	default:
		s.next = 0
		r.home.Do(r.now, &protocol.History{From: s.from, Backward: true, Limit: customer.PageSize}, r.sweepPage)
	}
}

func (r *Receiver) sweepPage(reply *protocol.Reply) {
	page, ok := reply.Body.(*protocol.Page)
	if !ok {
		r.records.sweep.done = reply.Refusal == protocol.Archived // Any payment there that lacks a record gets one when it is read.
		return
	}
	s, untidy := &r.records.sweep, 0
	for ; untidy < len(page.Escrows) && page.Escrows[untidy].Cursor > s.tidy; untidy++ {
		e := &page.Escrows[untidy]
		if rec := recordIn(e); rec != nil {
			s.tidy = max(s.tidy, min(rec.Tidy, e.Cursor))
		}
	}
	r.withLostKeys(func() {
		r.viewsWithKeys("", page.Escrows[:untidy], true, func([]*client.Payment, protocol.Refusal) {
			s.from, s.done = page.Next, untidy < len(page.Escrows) || !page.More
			s.next = r.now.Add(sweepRest)
		})
	})
}
