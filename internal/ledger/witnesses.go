package ledger

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/native/era"
	"example.com/relay/protocol"
)

// If all a ledger's disks go back together, its replicas cannot tell. Its callers and its registrars can, and this file is how a leader hears them.

// witnessTicks is how long a ledger that has just started waits to be shown that it has gone back: time to
// dial a member, to say who leads, and to have its answer. The wait ends sooner if all have answered.
func (r *Replica) witnessTicks() int {
	const messages, least, most = 6, 500 * time.Millisecond, 1500 * time.Millisecond
	return int(min(max(messages*r.ledger.Bounds().Message, least), most) / TickEvery)
}

// witnesses is what a leader knows of its callers' heads. All of it is by the caller's name.
type witnesses struct {
	awaited  map[string]bool // The wallet and the connectors that have yet to speak. Nil once the wait is over.
	deferred map[string]bool // Those that asked for something meanwhile, and will be told to ask again.

	silent      map[string]bool                 // Those that were awaited in vain, and have not spoken since.
	silentUnder uint64                          // The serial of the ledger's entry when the wait ended.
	unowned     map[string]*protocol.SignedHead // Those about whose keys the other replicas have been asked.

	// A head that the book lacks may be a later leader's, so it is judged only after a barrier. Its caller is not served meanwhile.
	lacking          map[string]protocol.Head
	waiting, behind  []string // For the next barrier, and for this one.
	barrier          uint64
	halt             *era.Halt // Once there is proof, nobody is served.
	haltBarrier      uint64
	floor            uint64 // A lost change had a cursor that the book has yet to pass, and this is beyond it.
	proposed         uint64 // The index of the entry that has the halt or the floor.
	checks, warnings flow.Limit
}

func (l *leader) newWitnesses() witnesses {
	w := witnesses{lacking: map[string]protocol.Head{}, checks: flow.Limit{PerSecond: 1, Burst: 10}, warnings: flow.Limit{PerSecond: 1, Burst: 60}}
	w.unowned = map[string]*protocol.SignedHead{}
	l.group.Witnessed = l.group.Witnessed || l.founded
	if l.founded || l.group.Witnessed && l.appliedTicks >= l.witnessTicks() {
		return w // The operator says that nobody has seen the ledger, or it has had a leader for that long.
	}
	w.awaited, w.deferred = map[string]bool{}, map[string]bool{}
	for _, name := range l.listeners() {
		w.awaited[name] = true
	}
	return w
}

func (l *leader) awaitingWitnesses() bool { return l.witnesses.awaited != nil }

// mayServe reports whether to act on a member's input.
func (l *leader) mayServe(member *config.Member, input any) bool {
	w := &l.witnesses
	switch m := input.(type) {
	case *protocol.Witness:
		l.hearWitness(l.caller(member).Name, m)
		return false
	case *protocol.GetEras, *protocol.Watch, *protocol.Request:
	default:
		return true
	}
	if _, lacking := w.lacking[member.Name]; lacking || w.halt != nil {
		return false
	}
	if !l.awaitingWitnesses() {
		return true
	}
	delete(w.awaited, member.Name) // It would have begun with its head, if it had one.
	l.endWait()
	if !l.awaitingWitnesses() || member.Role != config.Wallet && member.Name != l.ledger.Operator && forClaims(input) {
		return true
	}
	w.deferred[l.caller(member).Name] = true
	return false
}

// forClaims reports whether a connector needs an input served if it is to claim in time. That cannot wait for other
// members, and does no harm on a ledger that has gone back: a claim only carries a signature that exists.
func forClaims(input any) bool {
	m, ok := input.(*protocol.Request)
	if !ok {
		return true
	}
	switch m.Body.(type) {
	case *protocol.Claim, *protocol.Executions, *protocol.History, *protocol.GetBalance, *protocol.Find, *protocol.GetStatus:
		return true
	}
	return false
}

func (l *leader) hearWitness(from string, m *protocol.Witness) {
	w, history := &l.witnesses, l.book.History()
	delete(w.awaited, from)
	seen, lacks := m.Seen, history.Lacks(m.Seen)
	if m.Signed != nil && len(m.Signed.Eras) > protocol.MaxSignedEras {
		m = &protocol.Witness{Seen: m.Seen}
	}
	if m.Signed != nil { // A head is no less proof for its member's having forgotten it since.
		delete(w.unowned, from)
	}
	if m.Signed != nil && l.weighShown(from, m) {
		seen, lacks = m.Signed.Head, true
	}
	delete(w.silent, from)
	switch {
	case lacks:
		if w.lacking[from] = seen; !slices.Contains(w.waiting, from) {
			w.waiting = append(w.waiting, from)
		}
	default:
		delete(w.lacking, from)
		if m.Seen != (protocol.Head{}) {
			l.sendSignedHead(from) // This ends an alarm that it may have raised.
		}
	}
}

// weighShown acts on a signed head, and reports whether it disproves the history.
func (l *leader) weighShown(from string, m *protocol.Witness) bool {
	s := m.Signed
	disproves := l.disproves(s)
	if disproves || l.awaitingWitnesses() && s.Cursor >= l.book.Cursor() && !l.book.History().Has(s.Head) {
		l.weigh(from, m)
	}
	return disproves
}

// disproves reports whether a head, if it is genuine, shows a loss that has not been declared.
func (l *leader) disproves(s *protocol.SignedHead) bool {
	return l.book.History().Lacks(s.Head) || l.book.History().Forgets(s.Eras)
}

// heed acts on a genuine head that the book lacks.
func (l *leader) heed(from string, s *protocol.SignedHead) {
	switch w := &l.witnesses; {
	case w.halt != nil:
	case l.disproves(s):
		w.halt, w.haltBarrier = &era.Halt{By: from, Proof: *s}, l.group.Barrier()
	case l.awaitingWitnesses():
		w.floor = max(w.floor, beyond(s.Cursor))
	}
}

// warn logs for each member once a minute.
func (l *leader) warn(member, what string, seen protocol.Head) {
	if w := &l.witnesses; w.warnings.Allow(l.now, member+what, w.warnings.Burst) {
		slog.Warn(what, "member", member, "era", seen.Era, "index", seen.Index, "time", seen.Time.Time())
	}
}

// judgeHeads does a round's work for the witnesses, and reports whether the leader may go on to its own.
func (l *leader) judgeHeads(now protocol.Instant) bool {
	w := &l.witnesses
	if len(w.behind) > 0 && l.group.Passed(w.barrier) {
		l.refuseLacking(w.behind)
		w.behind = nil
	}
	if len(w.behind) == 0 && len(w.waiting) > 0 {
		w.behind, w.waiting, w.barrier = w.waiting, nil, l.group.Barrier()
		l.out.WakeAt(now.Add(time.Microsecond)) // A lone replica has passed it already.
	}
	switch {
	case w.proposed > l.book.History().Head().Index:
	case w.halt != nil && l.group.Passed(w.haltBarrier):
		l.refuseLacking([]string{w.halt.By})
		e := l.newEntry(0)
		e.Halt = w.halt
		w.proposed = l.enter(now, e, nil)
	case w.halt == nil && w.floor > l.book.Cursor():
		e := l.newEntry(0)
		e.Floor = w.floor
		w.proposed = l.enter(now, e, nil)
	}
	if l.awaitingWitnesses() {
		l.endWait()
	}
	return w.halt == nil
}

func (l *leader) refuseLacking(names []string) {
	for _, name := range names {
		if seen, lacking := l.witnesses.lacking[name]; lacking {
			l.warn(name, "a member says that this ledger lacks what it saw, and is not served", seen)
			l.out.Send(name, &protocol.Lacking{Seen: seen, Have: l.book.History().Head()})
		}
	}
}

// endWait does so if it is time, and has those who were put off ask again.
func (l *leader) endWait() {
	w := &l.witnesses
	if len(w.awaited)+len(w.unowned) > 0 && l.appliedTicks < l.witnessTicks() || w.halt != nil || w.floor > l.book.Cursor() || l.unwitnessed() {
		return
	}
	l.group.Witnessed = true
	w.awaited, w.silent, w.silentUnder = nil, w.awaited, l.firm().Serial
	for _, name := range slices.Sorted(maps.Keys(w.deferred)) {
		l.announce(name)
	}
}

// unwitnessed reports whether to wait for the registrars. Without them it takes every caller, or the operator's word.
func (l *leader) unwitnessed() bool {
	return !l.group.Witnessed && !l.registrarsAgree() && (l.appliedTicks < l.witnessTicks() || len(l.witnesses.awaited) > 0 && l.vouch == nil)
}

func (w *witnesses) forget(name string) {
	delete(w.lacking, name)
	delete(w.deferred, name)
}

// refused names the callers whose heads have been judged.
func (w *witnesses) refused() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.lacking)), func(name string) bool {
		return slices.Contains(w.waiting, name) || slices.Contains(w.behind, name)
	})
}

// errHalted says why a ledger has stopped.
func errHalted(h *era.Halt) error {
	return fmt.Errorf(`the ledger has stopped, because it has gone back: %s showed that it once had entry %d of era %s, at %s, which these disks lack: see "The ledger has gone back" in the ledger's guide`,
		h.By, h.Proof.Index, h.Proof.Era, h.Proof.Time.Time().Format(time.RFC3339))
}
