package questions

import (
	"strings"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
)

const (
	// questionRoom is shared among the payers' open questions to one committee. The rest wait here,
	// where a payer with one overdue escrow passes a payer with a million, and not at the notaries.
	questionRoom = protocol.MaxQuestions
	// A payer with more than fewQuestions overdue is asked about in bulk.
	fewQuestions = 32
	// A notary remembers who asked, so repeats are only for questions that were lost. The more are open,
	// the rarer they are, or they would bury a committee that is behind. They also grow rarer as the escrow grows later.
	AskAgain   = 500 * time.Millisecond
	askEach    = 2 * time.Millisecond
	askAtLeast = 3 * time.Second
	// One that has answered nothing for stalledAfter is behind. A message from every ledger in every round would keep it so, and it gets one in stalledGap.
	stalledAfter, stalledGap = 2 * time.Second, 250 * time.Millisecond
	// A committee that has answered nothing for silentAfter may never answer. Until it does, it gets only a few repeats at a time.
	silentAfter = 10 * time.Second
	// After desertedAfter other notaries are asked too, since any that is given a copy of its closings can answer.
	desertedAfter = 30 * time.Second
	// A question that has been open for yieldAfter makes way for one that waits. A wound-up committee may never answer it.
	yieldAfter = time.Minute
)

// questions are a leader's overdue escrows under one committee.
type questions struct {
	committee protocol.CommitteeID
	waiting   flow.Queue[*question]
	stirred   bool // Some of those may now have room.
	withheld  bool // Some have no ration. They may be very many, so they are looked over only when that is revised.
	room      flow.Room
	open      map[protocol.EscrowID]*question
	repeats   node.Timers[*question]
	heard     protocol.Instant // When it last answered, or had nothing to answer.
	repeated  protocol.Instant
	asked     protocol.Instant
	deserted  bool
	alarmed   bool // An escrow has been found stranded.
}

type question struct {
	*protocol.Escrow
	path       []string // Whose it is, from the payer's key down to the sender.
	payer      string   // The same, as one name.
	opened     protocol.Instant
	unarchived uint64 // The set of members that cannot read its closing.
}

func newQuestions(committee protocol.CommitteeID) *questions {
	return &questions{committee: committee, room: flow.Room{Size: questionRoom}, open: map[protocol.EscrowID]*question{}}
}

// add takes an escrow that has become overdue.
func (qs *questions) add(e *protocol.Escrow, path []string) {
	qs.waiting.Push(&question{Escrow: e, path: path, payer: strings.Join(path, "/")}, 1, path...)
	qs.stirred = qs.stirred || !qs.withheld
}

// answered takes an escrow that has settled.
func (qs *questions) answered(now protocol.Instant, id protocol.EscrowID) {
	if q := qs.open[id]; q != nil {
		delete(qs.open, id)
		qs.room.Free(q.payer, 1)
		qs.heard, qs.stirred = now, qs.stirred || !qs.withheld
	}
}

func (qs *questions) idle() bool { return len(qs.open) == 0 && qs.waiting.Len() == 0 }

func (qs *questions) silent(now protocol.Instant) bool { return now.Sub(qs.heard) > silentAfter }

// rested is when the committee may be sent anything more.
func (qs *questions) rested(now protocol.Instant) protocol.Instant {
	if len(qs.open) > 0 && now.Sub(qs.heard) > stalledAfter {
		return qs.asked.Add(stalledGap)
	}
	return 0
}

// next is when take may next return something, or zero.
func (qs *questions) next(now protocol.Instant) protocol.Instant {
	if due := qs.due(now); due != 0 {
		return max(due, qs.rested(now))
	}
	return 0
}

func (qs *questions) due(now protocol.Instant) protocol.Instant {
	switch next := qs.repeats.Next(); {
	case qs.stirred && qs.waiting.Len() > 0:
		return now
	case next != 0 && qs.silent(now):
		return max(next, qs.repeated.Add(AskAgain))
	default:
		return next
	}
}

// take returns what to ask now: the questions of payers that have few, and the rest.
func (qs *questions) take(now protocol.Instant, held func(protocol.EscrowID) bool, r space.Ration) (few, bulk []protocol.Terms) {
	if len(qs.open) == 0 {
		qs.heard = now
	}
	if now < qs.rested(now) {
		return nil, nil
	}
	for _, q := range append(qs.fresh(now, held, r), qs.overdue(now)...) {
		qs.asked = now
		owed := qs.room.Held(q.payer) + qs.waiting.Len(q.path...)
		wait := max(AskAgain, askEach*time.Duration(len(qs.open)), now.Sub(q.Terms.Deadline))
		due := now.Add(min(wait, askAtLeast))
		if wait >= 2*AskAgain { // These fall due together, or a ledger that has many would write to every member in every round.
			due = due.Add(-(due.Sub(0) % AskAgain))
		}
		qs.repeats.Add(due, q)
		if owed <= fewQuestions {
			few = append(few, q.Terms)
		} else {
			bulk = append(bulk, q.Terms)
		}
	}
	return few, bulk
}

// fresh opens questions for each payer in turn, as far as there is room.
func (qs *questions) fresh(now protocol.Instant, held func(protocol.EscrowID) bool, r space.Ration) (opened []*question) {
	if !qs.stirred {
		return nil
	}
	qs.stirred = false
	ready := func(q *question) bool {
		allowed := r.Allows(q.path)
		qs.withheld = qs.withheld || !allowed
		return allowed && qs.room.Fits(q.payer, 1)
	}
	for q := range qs.waiting.Serve(ready) {
		if held(q.ID) {
			r.Take(q.path)
			qs.room.Take(q.payer, 1)
			qs.open[q.ID], q.opened = q, now
			opened = append(opened, q)
		}
		if full := !qs.room.Fits("", 1); full || len(opened) == askLimit {
			qs.stirred = !full
			break
		}
	}
	return opened
}

// overdue returns open questions that are due to be repeated.
func (qs *questions) overdue(now protocol.Instant) (due []*question) {
	limit := askLimit
	if qs.silent(now) {
		limit = fewQuestions
		if now.Sub(qs.repeated) < AskAgain {
			return nil
		}
	}
	crowd := qs.waiting.Len()
	for q := range qs.repeats.Due(now) {
		if qs.open[q.ID] != q {
			continue
		}
		qs.repeated = now
		if crowd > 0 && !qs.withheld && now.Sub(q.opened) > yieldAfter {
			crowd--
			delete(qs.open, q.ID)
			qs.room.Free(q.payer, 1)
			qs.add(q.Escrow, q.path)
		} else {
			due = append(due, q)
		}
		if limit--; limit == 0 {
			break
		}
	}
	return due
}
