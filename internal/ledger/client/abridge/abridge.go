// Package abridge shortens a ledger's stream of changes, and restores it. The watcher keeps each held escrow in a numbered place
// that the ledger chooses, so a settlement need only name the place. An escrow that the watcher has itself just prepared is
// named by the tag of that request. A Reader gives back exactly what its Writer was given.
package abridge

import (
	"slices"

	"example.com/relay/internal/node/warm"
	"example.com/relay/protocol"
)

// A Change is an escrow as one watcher may see it.
type Change struct {
	protocol.Escrow
	Tag uint64 // Of the watcher's Kept request that has just prepared it, if the watcher is only its payer.
	// Unsure says that the slot may come to hold another escrow, or this one be shown otherwise. It is then sent whole, and not kept.
	Unsure bool
}

// A Writer is the ledger's end of one stream. The zero value abridges no settlement.
type Writer struct {
	Places int // How many the watcher has.
	kept   map[protocol.EscrowID]int
	free   []int
}

// Shortens reports whether a change is likely to go as a Brief.
func (w *Writer) Shortens(c *Change) bool {
	return !c.Unsure && (c.Tag != 0 || settles(&c.Escrow) && w.kept[c.ID] != 0)
}

// settles reports whether an escrow follows from what is kept of it.
func settles(e *protocol.Escrow) bool {
	return e.State == protocol.Executed || e.State == protocol.Refunded && (len(e.Route.Letters) == 1 || e.Route.Origin == "" && e.Route.Size() == 0)
}

// Write puts changes, which are in order of cursor, in a message.
func (w *Writer) Write(m *protocol.Changes, changes []Change) {
	for i := range changes {
		w.expect(warm.Next(changes, i))
		c := &changes[i]
		b := protocol.Brief{Cursor: c.Cursor, State: c.State}
		if c.State == protocol.Prepared && !c.Unsure {
			b.Place = w.keep(c.ID)
		} else if place := w.release(c.ID); !c.Unsure && settles(&c.Escrow) {
			b.Place = place
		}
		switch {
		case c.Tag != 0 && !c.Unsure:
			b.Tag, b.Escrow, b.At = c.Tag, c.ID, c.PreparedAt
		case c.State != protocol.Prepared && b.Place != 0:
			b.At, b.Acceptance = c.SettledAt, c.Acceptance
			if c.Certificate != nil {
				b.Seal, b.Path = sealIn(m, &c.Certificate.Seal), c.Certificate.Path
			}
		default:
			if m.Escrows == nil {
				m.Escrows = make([]protocol.Escrow, 0, 1+w.likelyWhole(changes[i+1:]))
			}
			m.Escrows = append(m.Escrows, c.Escrow)
		}
		if b.Place != 0 || b.Tag != 0 {
			m.Briefs = append(slices.Grow(m.Briefs, len(changes)-i), b)
		}
	}
}

// expect looks up a group with nothing in between, so that the processor waits for their memory together.
func (w *Writer) expect(changes []Change) {
	for i := range changes {
		_ = w.kept[changes[i].ID]
	}
}

func (w *Writer) likelyWhole(changes []Change) (n int) {
	for i := range changes {
		if c := &changes[i]; w.Places == 0 || c.Tag == 0 && (c.State == protocol.Prepared || c.Terms.Mode == protocol.Plain) {
			n++
		}
	}
	return n
}

// keep returns an escrow's place, or zero if all are taken.
func (w *Writer) keep(id protocol.EscrowID) int {
	place := w.kept[id]
	switch last := len(w.free) - 1; {
	case place != 0 || len(w.kept) >= w.Places:
		return place
	case last >= 0:
		place, w.free = w.free[last], w.free[:last]
	default:
		place = len(w.kept) + 1
	}
	if w.kept == nil {
		w.kept = map[protocol.EscrowID]int{}
	}
	w.kept[id] = place
	return place
}

func (w *Writer) release(id protocol.EscrowID) int {
	place := w.kept[id]
	if place != 0 {
		delete(w.kept, id)
		w.free = append(w.free, place)
	}
	return place
}

// recentSeals is how many are compared with the next. The escrows that one seal settles come together.
const recentSeals = 4

// sealIn returns a seal's number in a message.
func sealIn(m *protocol.Changes, s *protocol.Seal) int {
	for i := len(m.Seals); i > max(len(m.Seals)-recentSeals, 0); i-- {
		if sameSeal(&m.Seals[i-1], s) {
			return i
		}
	}
	m.Seals = append(m.Seals, *s)
	return len(m.Seals)
}

func sameSeal(a, b *protocol.Seal) bool {
	return a.Committee == b.Committee && a.Fast == b.Fast && a.Epoch == b.Epoch && a.Height == b.Height &&
		slices.EqualFunc(a.Votes, b.Votes, func(x, y protocol.Vote) bool {
			return x.Member == y.Member && x.Signature == y.Signature && slices.Equal(x.Path, y.Path)
		})
}

// A Reader is the watcher's end of one stream.
type Reader struct {
	Places int
	// Escrows are the changes of the last message, and Payments has the ID of each one's terms, or zero if it has none.
	Escrows  []protocol.Escrow
	Payments []protocol.PaymentID
	kept     []*kept // By place, less one.
}

type kept struct {
	protocol.Escrow // Its cursor is zero if the place is empty.
	payment         protocol.PaymentID
}

// Requests finds the Prepare that a watcher has sent under a tag, or nil.
type Requests interface {
	Prepared(tag uint64) *protocol.Prepare
}

// Read restores a message's changes. If it names a request that is no longer known, Read returns false, and the stream must begin again.
func (r *Reader) Read(m *protocol.Changes, own Requests) bool {
	r.Clear()
	whole := m.Escrows
	for i := range m.Briefs {
		r.expect(warm.Next(m.Briefs, i))
		b := &m.Briefs[i]
		for ; len(whole) > 0 && whole[0].Cursor <= b.Cursor; whole = whole[1:] {
			r.add(&whole[0])
		}
		switch {
		case b.State != protocol.Prepared:
			r.settle(b, m.Seals)
			continue
		case b.Tag != 0:
			p := own.Prepared(b.Tag)
			if p == nil {
				return false
			}
			e := protocol.Escrow{ID: b.Escrow, Prepare: *p, Cursor: b.Cursor, PreparedAt: b.At}
			e.Conceal(true, false)
			r.add(&e)
		}
		r.keep(b)
	}
	for i := range whole {
		r.add(&whole[i])
	}
	return true
}

func (r *Reader) expect(briefs []protocol.Brief) {
	for i := range briefs {
		if place := briefs[i].Place; 1 <= place && place <= len(r.kept) {
			warm.Value(r.kept[place-1])
		}
	}
}

func (r *Reader) add(e *protocol.Escrow) {
	var payment protocol.PaymentID
	if e.Terms.Mode != protocol.Plain {
		payment = e.Terms.ID()
	}
	r.Escrows, r.Payments = append(r.Escrows, *e), append(r.Payments, payment)
}

// keep puts the last escrow in its place. A ledger that lies can only leave the place empty, and so keep a change from us.
func (r *Reader) keep(b *protocol.Brief) {
	if b.Place < 1 || b.Place > min(r.Places, len(r.kept)+1) {
		return
	}
	if b.Place > len(r.kept) {
		r.kept = append(r.kept, new(kept))
	}
	k, last := r.kept[b.Place-1], len(r.Escrows)-1
	if last < 0 || r.Escrows[last].Cursor != b.Cursor || !withinLimits(&r.Escrows[last]) {
		*k = kept{}
		return
	}
	k.Escrow, k.payment = r.Escrows[last], r.Payments[last]
	k.State, k.Barred, k.Consents, k.Acceptance, k.Certificate = protocol.Executed, false, nil, nil, nil
	k.Conceal(true, true)
}

func withinLimits(e *protocol.Escrow) bool {
	return max(len(e.Payer), len(e.Payee)) <= protocol.MaxName && len(e.Note) <= protocol.MaxNote && e.Route.Valid()
}

func (r *Reader) settle(b *protocol.Brief, seals []protocol.Seal) {
	if b.Place < 1 || b.Place > len(r.kept) || r.kept[b.Place-1].Cursor == 0 {
		return
	}
	k := r.kept[b.Place-1]
	warm.Text(k.Payer) // For the watcher.
	warm.Text(k.Payee)
	k.State, k.Cursor, k.SettledAt, k.Acceptance = b.State, b.Cursor, b.At, b.Acceptance
	if 1 <= b.Seal && b.Seal <= len(seals) {
		k.Certificate = &protocol.Certificate{Seal: seals[b.Seal-1], Path: b.Path}
	}
	r.Escrows, r.Payments = append(r.Escrows, k.Escrow), append(r.Payments, k.payment)
	*k = kept{}
}

// mostSpare is more changes than an honest message has.
const mostSpare = 2048

// Clear lets go of the last message's changes.
func (r *Reader) Clear() {
	clear(r.Escrows)
	r.Escrows, r.Payments = r.Escrows[:0], r.Payments[:0]
	if cap(r.Escrows) > mostSpare {
		r.Escrows, r.Payments = nil, nil
	}
}

// Restart empties every place, for a new stream.
func (r *Reader) Restart(places int) { r.Places, r.kept = places, nil }
