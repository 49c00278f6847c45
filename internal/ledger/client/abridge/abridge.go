// Package abridge shortens a ledger's stream of changes, and restores it. The watcher keeps each held escrow in a numbered place
// that the ledger chooses, so a settlement need only name the place. An escrow that the watcher has itself just prepared is
// named by the tag of that request. A Reader gives back exactly what its Writer was given.
package abridge

import (
	"cmp"
	"slices"

	"example.com/relay/internal/node/warm"
	"example.com/relay/protocol"
)

// A View is how one watcher may see a change.
type View struct {
	Payer, Payee bool // As for Conceal.
	Acceptance   *protocol.Proof
	Certificate  *protocol.Certificate
	Tag          uint64 // Of the watcher's Kept request that has just prepared it, if the watcher is only its payer.
	// Unsure says that the slot may come to hold another escrow, or this one be shown otherwise. It is then sent whole, and not kept.
	Unsure bool
	// Place is where the caller notes the escrow's place in this stream, which is zero while it has none. If it is nil the escrow gets none.
	Place *int32
}

// settles reports whether an escrow follows from what is kept of it.
func (v *View) settles(e *protocol.Escrow) bool {
	return e.State == protocol.Executed || e.State == protocol.Refunded && (!v.Payee || len(e.Route.Letters) == 1 || e.Route.Origin == "" && e.Route.Size() == 0)
}

// A Writer is the ledger's end of one stream. The zero value abridges no settlement.
type Writer struct {
	Places int // How many the watcher has,
	used   int // and how many of those have ever been filled.
	free   []int32

	// The rest is of the next message.
	whole      []protocol.Escrow
	briefs     protocol.BriefWriter
	seals      []protocol.Seal
	freed      []int32 // They are used again only in the message after, since this one may have to be put in order.
	last       uint64
	disordered bool
	changes    int
	usual      int // How many whole escrows the last message with any had.
}

// Len counts the changes that have been added to the next message.
func (w *Writer) Len() int { return w.changes }

// Add puts a change in the next message. If it goes whole, Add returns the copy, from which the caller may yet take more.
func (w *Writer) Add(e *protocol.Escrow, v *View) (whole *protocol.Escrow) {
	w.disordered, w.last, w.changes = w.disordered || e.Cursor <= w.last, e.Cursor, w.changes+1
	b := protocol.Brief{Cursor: e.Cursor, State: e.State}
	if e.State == protocol.Prepared && !v.Unsure {
		b.Place = w.keep(v.Place)
	} else if place := w.Release(v.Place); !v.Unsure && v.settles(e) {
		b.Place = place
	}
	switch {
	case v.Tag != 0 && !v.Unsure:
		b.Tag, b.Escrow, b.At = v.Tag, e.ID, e.PreparedAt
	case e.State != protocol.Prepared && b.Place != 0:
		b.At, b.Acceptance = e.SettledAt, v.Acceptance
		if v.Certificate != nil {
			b.Seal, b.Path = w.number(&v.Certificate.Seal), v.Certificate.Path
		}
	default:
		w.makeRoom()
		w.whole = append(w.whole, *e)
		whole = &w.whole[len(w.whole)-1]
		if whole.Acceptance, whole.Certificate = v.Acceptance, nil; v.Certificate != nil {
			whole.Certificate = new(*v.Certificate)
		}
		whole.Conceal(v.Payer, v.Payee)
	}
	if b.Place != 0 || b.Tag != 0 {
		w.briefs.Add(&b)
	}
	return whole
}

// Finish puts each of the changes in a message once, in order of cursor.
func (w *Writer) Finish(m *protocol.Changes) {
	if w.disordered {
		w.sort()
	}
	m.Briefs, m.Seals = append([]byte(nil), w.briefs.Packed...), w.seals
	if n := len(w.whole); n > 0 {
		m.Escrows, w.whole, w.usual = w.whole[:n:n], w.whole[n:], n
	}
	w.free = append(w.free, w.freed...)
	w.briefs, w.seals, w.freed, w.last, w.disordered, w.changes = protocol.BriefWriter{Packed: w.briefs.Packed[:0]}, nil, w.freed[:0], 0, false, 0
}

// mostShared bounds the room that is made for the escrows of several short messages.
const mostShared = 128

// makeRoom is for one more whole escrow. What a message leaves of its room serves the next, so only a part that must move is wasted.
func (w *Writer) makeRoom() {
	if n := len(w.whole); n == cap(w.whole) {
		likely := max(2*n, w.usual+w.usual/4+1)
		w.whole = append(make([]protocol.Escrow, 0, max(likely, min(4*likely, mostShared))), w.whole...)
	}
}

func (w *Writer) sort() {
	briefs := (&protocol.Changes{Briefs: w.briefs.Packed}).EveryBrief()
	slices.SortStableFunc(briefs, func(a, b protocol.Brief) int { return cmp.Compare(a.Cursor, b.Cursor) })
	briefs = slices.CompactFunc(briefs, func(a, b protocol.Brief) bool { return a.Cursor == b.Cursor })
	w.briefs.Packed = protocol.AppendBriefs(w.briefs.Packed[:0], briefs)
	slices.SortStableFunc(w.whole, func(a, b protocol.Escrow) int { return cmp.Compare(a.Cursor, b.Cursor) })
	w.whole = slices.CompactFunc(w.whole, func(a, b protocol.Escrow) bool { return a.Cursor == b.Cursor })
	w.whole = slices.DeleteFunc(w.whole, func(e protocol.Escrow) bool {
		i, found := slices.BinarySearchFunc(briefs, e.Cursor, func(b protocol.Brief, cursor uint64) int { return cmp.Compare(b.Cursor, cursor) })
		return found && (briefs[i].Tag != 0 || briefs[i].State != protocol.Prepared)
	})
}

// keep returns an escrow's place, or zero if it can have none.
func (w *Writer) keep(place *int32) int {
	switch last := len(w.free) - 1; {
	case place == nil:
		return 0
	case *place != 0:
	case last >= 0:
		*place, w.free = w.free[last], w.free[:last]
	case w.used < w.Places:
		w.used++
		*place = int32(w.used)
	}
	return int(*place)
}

// Release takes an escrow's place from it, and returns which that was. It is for one that has settled, if Add will not be told its place.
func (w *Writer) Release(place *int32) (was int) {
	if place != nil && *place != 0 {
		was, w.freed, *place = int(*place), append(w.freed, *place), 0
	}
	return was
}

// recentSeals is how many are compared with the next. The escrows that one seal settles come together.
const recentSeals = 4

// number returns a seal's in the next message.
func (w *Writer) number(s *protocol.Seal) int {
	for i := len(w.seals); i > max(len(w.seals)-recentSeals, 0); i-- {
		if w.seals[i-1].Equal(s) {
			return i
		}
	}
	w.seals = append(w.seals, *s)
	return len(w.seals)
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
	var room [warm.Group]protocol.Brief
	whole, briefs := m.Escrows, protocol.ReadBriefs(m.Briefs)
	for group := briefs.Next(room[:]); len(group) > 0; group = briefs.Next(room[:]) {
		r.expect(group)
		for i := range group {
			b := &group[i]
			for ; len(whole) > 0 && whole[0].Cursor <= b.Cursor; whole = whole[1:] {
				r.add(&whole[0])
			}
			if b.State != protocol.Prepared {
				r.settle(b, m.Seals)
				continue
			}
			if b.Tag != 0 && !r.addOwn(b, own.Prepared(b.Tag)) {
				return false
			}
			r.keep(b)
		}
	}
	for i := range whole {
		r.add(&whole[i])
	}
	return true
}

func (r *Reader) addOwn(b *protocol.Brief, p *protocol.Prepare) bool {
	if p == nil {
		return false
	}
	r.Escrows, r.Payments = append(r.Escrows, protocol.Escrow{}), append(r.Payments, paymentOf(&p.Terms))
	e := &r.Escrows[len(r.Escrows)-1]
	e.ID, e.Prepare, e.Cursor, e.PreparedAt = b.Escrow, *p, b.Cursor, b.At
	e.Conceal(true, false)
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
	r.Escrows, r.Payments = append(r.Escrows, *e), append(r.Payments, paymentOf(&e.Terms))
}

func paymentOf(t *protocol.Terms) (payment protocol.PaymentID) {
	if t.Mode != protocol.Plain {
		payment = t.ID()
	}
	return payment
}

// keep puts the last escrow in its place. A ledger that lies can only leave the place empty, and so keep a change from us.
func (r *Reader) keep(b *protocol.Brief) {
	if b.Place < 1 || b.Place > r.Places {
		return
	}
	if r.kept = append(r.kept, make([]*kept, max(b.Place-len(r.kept), 0))...); r.kept[b.Place-1] == nil {
		r.kept[b.Place-1] = new(kept)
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
	if b.Place < 1 || b.Place > len(r.kept) || r.kept[b.Place-1] == nil || r.kept[b.Place-1].Cursor == 0 {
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
	k.Cursor, k.Route, k.Note, k.Acceptance, k.Certificate = 0, protocol.Route{}, nil, nil, nil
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
