package ledger

import (
	"slices"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/server/intake"
	"example.com/relay/protocol"
)

// A command of a few bytes can name a settled escrow that takes a megabyte to read, and what is in the log is applied before any later claim.
// So a leader does a command's reading first, in its caller's turn and so much in a round. What proves to be a repeat stays out of the log.

const (
	// lookedPerRound is as much as reads have, in bytes.
	lookedPerRound = readsPerRound * loadedPerRead
	// lookCost is what an escrow counts for beside the bytes that were loaded for it. It covers a note in a reply.
	lookCost = 8 << 10
)

// lookups are the commands that wait for their reading. All the others pass them, and so does any claim of a held escrow.
type lookups struct {
	queue flow.Queue[*lookup] // By member and then kind, so that a second attempt does not wait for its wallet's repeats.
	room  flow.Room           // Their bytes, by member.
	spent int                 // In this round.
	owed  int                 // What intake.Queue.Looked had when they were last served.
}

type lookup struct {
	intake.Found
	known   book.Known
	caller  *caller
	request *protocol.Request
	kind    string
	size    int
	// Of a Receive: how many records have been looked up, and those among them that the book must be given.
	next  int
	fresh []protocol.Void
}

// takeCommand is the first that a leader does with one.
func (l *leader) takeCommand(c *caller, m *protocol.Request) {
	if refusal := book.Check(m.Body); refusal != protocol.OK {
		l.callers.Refuse(c, m.Tag, refusal)
		return
	}
	known, reads, own := l.book.MayRead(m.Body)
	if !reads {
		l.queueCommand(c, m, known, nil)
		return
	}
	w, all := &lookup{known: known, caller: c, request: m, kind: "other", size: book.Size(m.Body)}, &l.lookups
	if _, claim := m.Body.(*protocol.Claim); claim {
		w.kind = flow.Urgent
	} else if own {
		w.kind = "repeat"
	}
	switch {
	case all.queue.Len(c.Name, w.kind) == 0 && l.hasRoomToLook(w) && l.mayLook() && l.look(w):
	case !all.room.Fits(c.Name, w.size):
		l.callers.Refuse(c, m.Tag, protocol.Busy)
	default:
		all.room.Take(c.Name, w.size)
		all.queue.Push(w, 1, c.Name, w.kind)
	}
}

func (l *leader) mayLook() bool { return l.lookups.spent < l.portion.of(lookedPerRound) }

func (l *leader) hasRoomToLook(w *lookup) bool { return l.intake.Looked.Left(w.caller.Name) > 0 }

// serveLookups begins a round's reading.
func (l *leader) serveLookups() {
	all := &l.lookups
	all.spent = 0
	var unfinished *lookup
	for w := range all.queue.Serve(l.hasRoomToLook) {
		if w.caller.Gone() || l.look(w) {
			all.room.Free(w.caller.Name, w.size)
		} else {
			unfinished = w
		}
		if !l.mayLook() {
			break
		}
	}
	if w := unfinished; w != nil {
		all.queue.PushFront(w, 1, w.caller.Name, w.kind)
	}
	all.owed = l.intake.Looked.Total()
}

// wakeForLookups ends a round. Those that lack room get it back when an entry is applied, or if this round has refused a command.
func (l *leader) wakeForLookups() {
	if all := &l.lookups; all.queue.Len() > 0 && (!l.mayLook() || l.intake.Looked.Total() < all.owed) {
		l.out.WakeAt(1)
	}
}

// look does a command's reading, and queues it. It reports false if the round's share ran out first.
func (l *leader) look(w *lookup) bool {
	m, ok := w.request.Body.(*protocol.Receive)
	if !ok {
		loaded, found := l.store.Loaded(), 0
		found, w.Repeat = l.book.Rehearse(w.request.Body)
		w.Cost = l.chargeLook(w, found, loaded)
		if w.Repeat {
			w.Answer = l.book.Foretell(&book.Command{Caller: w.caller.Key, Operator: w.caller.Operator, Body: w.request.Body})
		}
		if w.Answer != nil {
			w.Cost = max(lookCost, book.Size(w.Answer.Escrow))
		}
		l.queueCommand(w.caller, w.request, w.known, &w.Found)
		return true
	}
	for ; w.next < len(m.Records); w.next++ {
		if !l.mayLook() {
			return false
		}
		loaded, record := l.store.Loaded(), &m.Records[w.next]
		if e, ok := l.book.Recorded(w.caller.Key, record); ok {
			e.Note = slices.Clone(e.Note) // It may share its memory with a route.
			w.Filled, w.Cost = append(w.Filled, e), w.Cost+lookCost
			l.chargeLook(w, 1, loaded)
		} else {
			w.known.Records[len(w.fresh)] = w.known.Records[w.next] // They must stay in step.
			w.fresh = append(w.fresh, *record)
			l.chargeLook(w, 0, loaded)
		}
	}
	rest := *w.request
	rest.Body = &protocol.Receive{Records: w.fresh, Offers: m.Offers}
	l.queueCommand(w.caller, &rest, w.known, &w.Found)
	return true
}

// chargeLook is given what the store had loaded before some escrows were found.
func (l *leader) chargeLook(w *lookup, found, loaded int) (cost int) {
	cost = found*lookCost + l.store.Loaded() - loaded
	l.lookups.spent += cost
	l.lookups.queue.Charge(cost, w.caller.Name, w.kind)
	return cost
}
