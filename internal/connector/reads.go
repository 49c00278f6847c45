package connector

import (
	"log/slog"
	"time"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// askAgain is how long we wait to repeat what a ledger could not answer, as when its archive is out of reach.
const askAgain = 5 * time.Second

// read repeats a request until the ledger can tell. It gives nil if there is no such thing, or if the ledger has forgotten that time for good.
func read[T any](v *venue, now *protocol.Instant, party ledgerclient.Party, request wire.Value, done func(found *T, forgotten bool)) {
	v.ledger.DoFor(*now, party, request, func(r *protocol.Reply) {
		found, refusal := ledgerclient.Found[T](r)
		if v.mayTellLater(*now, refusal) {
			v.later.Add(*now, func() { read(v, now, party, request, done) })
		} else {
			done(found, refusal != protocol.OK)
		}
	})
}

// mayTellLater reports whether a read is worth repeating. No search ends, or waits, in silence.
func (v *venue) mayTellLater(now protocol.Instant, refusal protocol.Refusal) bool {
	if refusal != protocol.OK && now.Sub(v.warned).Abs() >= time.Minute {
		v.warned = now
		slog.Warn("a ledger cannot show some of our escrows, so a loss among them is not reported until it can", "ledger", v.id, "refusal", refusal)
	}
	return !told(refusal)
}

// told reports whether a ledger has said all that it ever can.
func told(refusal protocol.Refusal) bool { return refusal == protocol.OK || refusal == protocol.TooOld }

// findOnward reads the slot in which an incoming escrow is forwarded here. It gives nil for one that is empty or forgotten.
func (v *venue) findOnward(now *protocol.Instant, in *protocol.Escrow, done func(out *protocol.Escrow)) {
	v.readOnward(now, in, func(out *protocol.Escrow, _ bool) { done(out) })
}

// readOnward is findOnward for a caller that would act on an empty slot.
func (v *venue) readOnward(now *protocol.Instant, in *protocol.Escrow, done func(out *protocol.Escrow, forgotten bool)) {
	party, find := stranger(in), &protocol.Find{Payer: in.Payee, Key: in.Terms.Onward(in.ID, in.Payee).Key, Deadline: in.Terms.Deadline} // The wait must not keep all of in.
	v.whenRebuilt(func() { read(v, now, party, find, done) })
}

// readBack reads a page of an account's history, back from a cursor and no further than a time.
func (c *Connector) readBack(a *account, from uint64, since protocol.Instant, done func(*protocol.Page)) {
	m := &protocol.History{Account: c.config.Name, From: from, Backward: true, Limit: lossPage, Since: since}
	read(&a.venue, &c.now, ledgerclient.Party{Account: m.Account}, m, func(page *protocol.Page, _ bool) { done(orEmpty(page)) })
}

func orEmpty(page *protocol.Page) *protocol.Page {
	if page == nil {
		return new(protocol.Page)
	}
	return page
}
