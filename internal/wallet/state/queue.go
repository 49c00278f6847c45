package state

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/relay/protocol"
)

// One request at a time is with the ledger, and serves all who asked before it left: a Write if any
// of them changed a row, and otherwise a GetTenure. So turns commit in the order in which they ran.

const (
	// maxWrite leaves room, within the largest command that a ledger takes, for the keyring and for maxJunk deletions.
	maxWrite = MaxTurn + MaxTurn/2
	maxJunk  = 1024
	// maxQueued bounds the Writes that wait for a ledger which is slow or down.
	maxQueued = 32

	sweepEvery = 10 * time.Second
	maxSwept   = 256 // In one turn.
)

// A queue has the turns that are yet to commit.
type queue struct {
	sealer   *sealer
	latest   table    // With all their changes.
	groups   []*group // In order.
	sent     bool     // The first is with the ledger.
	tenure   protocol.Tenure
	sequence uint64 // Of the last Write that was sent. One that is refused is not used again.
}

// A group is those who share one request.
type group struct {
	changes       map[string]protocol.Row
	after         table // The rows once those are committed.
	bytes, growth int
	reserve       bool
	undo          []func()
	turns, checks *outcome // A turn falls with any Write before it, since it may have read that. A check does not.
}

func newGroup(checks *outcome) *group {
	return &group{changes: map[string]protocol.Row{}, turns: newOutcome(), checks: checks}
}

// An outcome is shared by all who wait for it, so a goroutine that gives up leaves nothing behind.
type outcome struct {
	known chan struct{} // Closed once err is set.
	err   error
	calls []func(error) // The core's.
}

func newOutcome() *outcome { return &outcome{known: make(chan struct{})} }

// settle gives some outcomes their error, in order.
func settle(err error, all ...*outcome) {
	for _, o := range all {
		o.err = err
		close(o.known)
		for _, done := range o.calls {
			done(err)
		}
	}
}

// open returns the group that has room for some more bytes.
func (q *queue) open(bytes int) *group {
	n := len(q.groups)
	if n == 0 || n == 1 && q.sent || q.groups[n-1].bytes+bytes > maxWrite {
		q.groups = append(q.groups, newGroup(newOutcome()))
	}
	return q.groups[len(q.groups)-1]
}

// refusal says why there is no room for a turn. The ledger has the last word, but it would refuse the turn's whole group.
func (q *queue) refusal(t *Tx, bytes int) error {
	growth, room := t.growth, q.tenure.Room
	for _, g := range q.groups {
		growth += max(g.growth, 0)
	}
	if t.vital {
		room = q.tenure.Reserve
	}
	switch {
	case bytes > MaxTurn:
		return fmt.Errorf("%w: a turn changes %d bytes of rows", protocol.OverLimit, bytes)
	case bytes > 0 && len(q.groups) >= maxQueued && (!t.vital || len(q.groups) >= 2*maxQueued):
		return protocol.Busy
	case t.growth <= 0 || growth <= room:
		return nil
	case q.tenure.Short:
		return protocol.DiskFull
	}
	return protocol.OverLimit
}

// undo drops every turn, and returns those who wait for them.
func (q *queue) undo() (waiting []*outcome) {
	for _, g := range slices.Backward(q.groups) {
		undo(g.undo)
	}
	for _, g := range q.groups {
		waiting = append(waiting, g.turns)
		*g = *newGroup(g.checks)
	}
	return waiting
}

func undo(steps []func()) {
	for _, step := range slices.Backward(steps) {
		step()
	}
}

// refusal says why the rows are not for a caller now. An importer gives its life.
func (s *Store) refusal(importer *life) error {
	switch at := s.at(); {
	case at == deposed:
		return protocol.Deposed
	case importer == nil && at != serving, importer != nil && importer != s.life:
		return protocol.Unavailable
	}
	return nil
}

// take runs a turn, and returns why its changes were dropped, if they were. That stands only if the outcome is no error.
// With no outcome, the turn has not run.
func (s *Store) take(importer *life, f func(*Tx) error) (*outcome, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.refusal(importer); err != nil {
		return nil, err
	}
	q := &s.queue
	t := &Tx{View: s.Peek(), sealer: q.sealer, importing: importer != nil, short: q.tenure.Short, changes: map[string]protocol.Row{}}
	t.table = q.latest.clone()
	failure := cmp.Or(f(t), t.err)
	size := t.bytes()
	if failure == nil {
		failure = q.refusal(t, size)
	}
	if failure != nil {
		undo(t.undo)
		t, size = new(Tx), 0
	}
	g := q.open(size)
	g.undo = append(g.undo, t.undo...)
	if size > 0 {
		maps.Copy(g.changes, t.changes)
		q.latest, g.after = t.table.clone(), t.table
		g.bytes, g.growth, g.reserve = g.bytes+size, g.growth+t.growth, g.reserve || t.vital || t.growth <= 0
	}
	s.due.Store(true)
	return g.turns, failure
}

// check is take for one who has read only what was committed.
func (s *Store) check(importer *life) (*outcome, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.refusal(importer); err != nil {
		return nil, err
	}
	s.due.Store(true)
	return s.queue.open(0).checks, nil
}

// tight reports whether the ledger had too little room for some turns, when it last answered.
func (s *Store) tight() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.queue.sealer != nil && s.queue.tenure.Room < MaxTurn
}

func (s *Store) send() {
	s.mu.Lock()
	q := &s.queue
	if q.sent || len(q.groups) == 0 {
		s.mu.Unlock()
		return
	}
	q.sent = true
	g, l := q.groups[0], s.load
	s.mu.Unlock() // No turn joins a group that is sent.

	junk := l.junk[:min(len(l.junk), maxJunk)]
	rows := slices.AppendSeq(slices.Clone(junk), maps.Values(g.changes))
	// A keyring that the rows can do without must not have them refused.
	ring := s.keyringDue()
	if l.ringOpens && q.tenure.Reserve < len(ring)+g.growth || !l.ringOpens && len(rows) == 0 {
		ring = nil
	}
	if ring != nil {
		rows = append(rows, protocol.Row{Key: keyringName, Value: ring})
	}
	keptRow, kept := s.keepsakesDue()
	if q.tenure.Reserve < keptRow.Size()+(&protocol.Row{Key: keyringName, Value: ring}).Size()+g.growth || !l.ringOpens && ring == nil {
		kept = nil
	}
	if kept != nil {
		rows = append(rows, keptRow)
	}
	if len(rows) == 0 {
		demand(s, &protocol.GetTenure{}, func(t *protocol.Tenure) { s.answered(t, q.tenure.Sequence, protocol.OK) })
		return
	}
	// A row that is written in place of junk comes after its deletion, and is the one to keep.
	slices.Reverse(rows)
	slices.SortStableFunc(rows, func(a, b protocol.Row) int { return bytes.Compare(a.Key, b.Key) })
	rows = slices.CompactFunc(rows, func(a, b protocol.Row) bool { return bytes.Equal(a.Key, b.Key) })
	q.sequence++
	m := &protocol.Write{Term: l.term, After: q.tenure.Sequence, Sequence: q.sequence, Rows: rows, Reserve: g.reserve || ring != nil || kept != nil}
	s.request(m, func(r *protocol.Reply) {
		t, ok := r.Body.(*protocol.Tenure)
		switch {
		case !ok:
			s.Restart()
		case r.Refusal != protocol.OK:
			s.answered(t, m.After, r.Refusal)
		default:
			if l.junk = l.junk[len(junk):]; ring != nil {
				l.ring, l.ringOpens = ring, true
			}
			if kept != nil {
				l.keepsakes = kept
			}
			s.answered(t, m.Sequence, protocol.OK)
			if s.load == l && len(l.junk) > 0 {
				s.doubt()
			}
		}
	})
}

// answered ends the first group, given the sequence that the ledger must now have.
func (s *Store) answered(t *protocol.Tenure, sequence uint64, refusal protocol.Refusal) {
	if !s.holds(t) {
		return
	}
	if t.Sequence != sequence { // A copy of a Write that was refused has been committed after all.
		s.Restart()
		return
	}
	s.mu.Lock()
	q, view := &s.queue, s.Peek()
	g := q.groups[0]
	var fallen []*outcome
	switch {
	case len(g.changes) == 0:
	case refusal == protocol.OK:
		view.table, view.written = g.after, t.Now
	default:
		fallen, q.latest = q.undo(), view.table.clone()
	}
	view.now, q.tenure, q.sent = t.Now, *t, false
	q.groups = slices.Delete(q.groups, 0, 1)
	s.committed.Store(&view)
	s.due.Store(len(q.groups) > 0 || len(s.fetches) > 0)
	s.mu.Unlock()
	settle(nil, g.turns, g.checks)
	settle(refusal, fallen...)
}

// sweep deletes the rows that have expired. It is the wallet that does so, so that its cache never differs from the ledger.
func (s *Store) sweep() {
	first, any := s.Peek().table.byExpiry.Min()
	if !any {
		return
	}
	s.swept = min(s.swept, s.now)
	if due := max(first.Expires, s.swept.Add(sweepEvery)); due > s.now {
		s.out.WakeAt(due)
		return
	}
	s.swept = s.now
	s.Confirm(func(error) { s.sweepOn() }) // For the ledger's time.
}

func (s *Store) sweepOn() {
	var expired []string
	s.Update(func(t *Tx) error {
		t.table.byExpiry.Ascend(func(it *item) bool {
			if it.Expires > min(t.now, s.now) || len(expired) == maxSwept {
				return false
			}
			expired = append(expired, it.Key)
			return true
		})
		for _, key := range expired {
			t.Delete(key)
		}
		return nil
	}, func(err error) {
		if err == nil && len(expired) == maxSwept {
			s.sweepOn()
		}
	})
}
