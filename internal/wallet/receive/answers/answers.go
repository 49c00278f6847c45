// Package answers saves customers' answers to offers, so that a later process gives the same.
//
// An answer leaves for the notaries or the ledger at once. Its customer is told so only when the offer has ended,
// or a row has the answer. One row has all of a beat's, and goes when their offers have ended.
package answers

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	keys     = "answers/"
	maxInRow = 4096
	// maxThwarted is far more than can end between a call's answers and its wait for them.
	maxThwarted = 1 << 14
	// A row that a process leaves behind lasts this much longer than its escrows should.
	margin = time.Hour
)

type savedAnswers struct{ Answers []savedAnswer }

type savedAnswer struct {
	Payment protocol.PaymentID
	Accept  bool
}

func init() { wire.Stored[savedAnswers]("wallet's answers to offers", 1) }

func (s *savedAnswers) Code(c *wire.Coder) { c.Fields(wire.List(&s.Answers)) }
func (a *savedAnswer) Code(c *wire.Coder)  { c.Fields(&a.Payment, &a.Accept) }

// A Keeper has the answers that are saved, or on their way to that.
type Keeper struct {
	rows    *state.Store
	earlier map[protocol.PaymentID]bool // Whether each was accepted, before we started or in an earlier era.
	unsaved []*Entry                    // For the next row,
	due     protocol.Instant            // which is written then.
	spent   []string                    // The keys of the rows whose offers have all ended. They go with the next row.

	thwarted flow.Recent[protocol.PaymentID, bool] // The offers that have ended against their answers.
}

// NewKeeper returns one that has read no rows.
func NewKeeper(rows *state.Store) *Keeper {
	return &Keeper{rows: rows, earlier: map[protocol.PaymentID]bool{}, thwarted: flow.Recent[protocol.PaymentID, bool]{Size: maxThwarted}}
}

// An Entry is one offer's part in all this. The zero value is that of an answer for which nobody has waited.
type Entry struct {
	answer  savedAnswer
	until   protocol.Instant // When its escrow should have settled.
	row     *row
	calls   []*Call
	first   [1]*Call // Room for those.
	blocked bool     // Its row is not enough.
	ended   bool
}

// A row is one that this process has written.
type row struct {
	key   string
	open  int // How many of its offers have yet to end.
	saved bool
}

// unwritten stands in for a row until that is due.
var unwritten = new(row)

// A Call waits for some answers to stand.
type Call struct {
	left int
	done func(error)
}

// NewCall returns one that ends at its first error, or once it has been passed and all that it awaits stands.
func NewCall(done func(error)) *Call { return &Call{1, done} }

// More says that one more thing is awaited.
func (c *Call) More() *Call {
	c.left++
	return c
}

// Pass says that one thing less is awaited.
func (c *Call) Pass(err error) {
	if c.left--; c.left == 0 || c.left > 0 && err != nil {
		c.left = 0
		c.done(err)
	}
}

// Await has a call wait for an answer's row. If that is blocked, the call also waits for Unblock or End.
func (k *Keeper) Await(c *Call, e *Entry, payment protocol.PaymentID, accept bool, until protocol.Instant, blocked bool) {
	if e.blocked = blocked; e.stands() {
		return
	}
	if e.row == nil {
		e.answer, e.until, e.row = savedAnswer{payment, accept}, until, unwritten
		k.unsaved = append(k.unsaved, e)
	}
	if e.calls == nil {
		e.calls = e.first[:0]
	}
	e.calls = append(e.calls, c.More())
}

func (e *Entry) stands() bool { return e.row != nil && e.row.saved && !e.blocked }

// Unblock says that its row is now enough.
func (e *Entry) Unblock() {
	if e.blocked = false; e.stands() {
		e.release(nil)
	}
}

func (e *Entry) release(err error) {
	calls := e.calls
	e.calls = nil
	for _, c := range calls {
		c.Pass(err)
	}
}

// End follows the end of an offer. If it has only been dropped, the error says why.
func (k *Keeper) End(e *Entry, err error) {
	e.ended = true
	e.release(err)
	if row := e.row; row != nil && row != unwritten && err == nil {
		if row.open--; row.open == 0 {
			k.spent = append(k.spent, row.key)
		}
	}
}

// Save ends a round, and returns when it is next needed, or zero. It is told how long a row would wait to leave for the ledger in any case.
// If the ledger has no room for a row, its customers wait for their offers to end.
func (k *Keeper) Save(now protocol.Instant, wait time.Duration) protocol.Instant {
	if len(k.unsaved) == 0 || !k.rows.Serving() {
		return 0
	}
	if k.due = min(cmp.Or(k.due, protocol.Never), now.Add(wait)); now < k.due {
		return k.due
	}
	k.due = 0
	open := slices.DeleteFunc(k.unsaved, func(e *Entry) bool { return e.ended })
	k.unsaved = make([]*Entry, 0, min(len(open), maxInRow))
	for entries := range slices.Chunk(open, maxInRow) {
		k.write(entries)
	}
	return 0
}

func (k *Keeper) write(entries []*Entry) {
	written, saved := &row{open: len(entries)}, savedAnswers{make([]savedAnswer, len(entries))}
	var last protocol.Instant
	for i, e := range entries {
		e.row, last, saved.Answers[i] = written, max(last, e.until), e.answer
	}
	value := wire.Encode(&saved)
	written.key = keys + protocol.Hash(sha256.Sum256(value)).String() // It must replace no row that has other answers.
	spent := k.spent[:min(len(k.spent), maxInRow)]
	k.spent = k.spent[len(spent):]
	k.rows.Update(func(t *state.Tx) error {
		for _, key := range spent {
			t.Delete(key)
		}
		t.Vital()
		t.Set(state.Row{Key: written.key, Value: value, Expires: last.Add(margin)})
		return nil
	}, func(err error) {
		written.saved = err == nil
		for _, e := range entries {
			switch {
			case e.stands(), err == protocol.Deposed:
				e.release(err)
			case err != nil:
				e.row = nil // The next call tries again.
			}
		}
	})
}

// Read takes in the rows' answers. It believes those of an earlier era too, since no answer is ever changed.
func (k *Keeper) Read(v state.View) {
	for row := range v.Scan(keys, "", false) {
		var saved savedAnswers
		if wire.Decode(row.Value, &saved) == nil {
			for _, a := range saved.Answers {
				k.Remember(a.Payment, a.Accept)
			}
		}
	}
}

// Remember keeps the answer to an offer that may come again.
func (k *Keeper) Remember(id protocol.PaymentID, accept bool) { k.earlier[id] = accept }

// Earlier returns what was remembered or read of an offer, if anything.
func (k *Keeper) Earlier(id protocol.PaymentID) (accept, had bool) {
	accept, had = k.earlier[id]
	return accept, had
}

// Forget is for an offer that cannot come again.
func (k *Keeper) Forget(id protocol.PaymentID) { delete(k.earlier, id) }

// NewEra keeps the rows of the offers that have ended, since their escrows may be held again.
func (k *Keeper) NewEra() { k.spent = nil }

// Thwart notes that an offer has ended against the answer that we gave it.
func (k *Keeper) Thwart(id protocol.PaymentID) { k.thwarted.Put(id, true) }

// Thwarted reports whether one has lately done so.
func (k *Keeper) Thwarted(id protocol.PaymentID) bool { return k.thwarted.Get(id) }
