// Package windup decides the payments of a committee whose log is lost, from what its members' disks hold.
//
// Each member is frozen on its operator's word: it files no page and makes no observation, ever again. For each payment that
// a ledger asks about, it gathers the others' testimony, applies the rule, agrees with the others, syncs the result, and signs it.
// A quorum's signatures are an ordinary seal. A member signs one verdict for a payment, so no two of these seals conflict,
// whatever a liar tells whom. lab/models/fork.pml checks that none conflicts with an earlier certificate.
package windup

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// roundTime is how long the others have to testify, before they are asked afresh.
	roundTime = time.Second
	// patience is how many rounds a member waits for silent ones, before it leans to an abort that they cannot make wrong.
	patience = 10
	// perRound bounds the payments that a member inquires into at once. Each may cost every other the reading of a page.
	perRound = 512
	// perCaller bounds the payments that are open on one caller's account. Beyond that, a new one takes the place of one that is locked.
	perCaller = 4096
	// maxNamed bounds the payments that Locked names.
	maxNamed = 1000
)

// A Member is what a winding needs to know of its seat.
type Member struct {
	Committee *protocol.Committee
	Names     []string // Of all the members. Its owner keeps them up to date.
	Place     int
	Key       protocol.PrivateKey
	Life      protocol.Hash
	Disk      store.Store
	Out       *node.Outbox
	// AfterSync runs a function once all that has been written is durable.
	AfterSync func(func())
	// Holds returns what the frozen disk has of a payment, or nil if that cannot be read.
	Holds func(id protocol.PaymentID, deadline protocol.Instant) *Testimony
	// Affords charges a replica for a row about a payment that it may have made up, and reports whether there is space.
	Affords func(replica string) bool
	// Blocks are the last that it had of the log, and Epochs those that their votes may name.
	Blocks Blocks
	Epochs []protocol.Hash
}

// A Winding is one frozen seat's, for one life.
type Winding struct {
	Member
	id        protocol.CommitteeID
	lives     []protocol.Hash // In which each member was last heard to be frozen.
	open      map[protocol.PaymentID]*matter
	queue     []*matter // Those that are open, in the order of their turns, among some that are not.
	held      map[string]int
	spent     map[string][]*matter // By opener: those that were locked when this round began, the longest open first.
	opened    uint64
	rounds    uint64
	nextRound protocol.Instant
	answers   flow.Limit
	exhibits  flow.Limit // In bytes.
	search    search
}

// A matter is a payment that this member has yet to rule on, or whose seal a ledger is waiting for.
type matter struct {
	id     protocol.PaymentID
	terms  protocol.Terms
	opener string
	number uint64 // In order of opening.
	askers []string

	round           protocol.Hash
	lives           []protocol.Hash // As they were when the round began.
	said            []*Testimony
	stuck           error  // Why a whole round gave no verdict.
	begun, reviewed int    // Rounds.
	waited          int    // The latest rounds in a row, in which an abort would have been safe.
	leans           bool   // In this round.
	needs, shown    uint64 // The sets of members for whose yes it would like an exhibit, and has seen one.

	agreement
	acceptance *protocol.Proof
	part       Part // Its own, as far as that is durable.
	wanted     bool // Another member has asked since the last round, and has yet to rule.

	ruling     *ruling
	signatures []*protocol.Signature // Each is good for what its member has ruled. Its own is there once the ruling is durable.
}

// New returns a winding with nothing open. The member's freeze must be durable.
func New(m Member) *Winding {
	return &Winding{
		Member: m, id: m.Committee.ID(), lives: make([]protocol.Hash, len(m.Names)),
		open: map[protocol.PaymentID]*matter{}, held: map[string]int{},
		answers:  flow.Limit{PerSecond: 10 * perRound, Burst: 20 * perRound},
		exhibits: flow.Limit{PerSecond: 2 * searchBytes, Burst: 4 * searchBytes},
	}
}

// Ask has a ledger's replica sent a payment's certificate, once there is one.
func (w *Winding) Ask(replica string, terms *protocol.Terms) {
	if m := w.take(replica, terms); m != nil && !slices.Contains(m.askers, replica) {
		m.askers = append(m.askers, replica)
	}
}

// take returns the matter of a payment, or nil if it is new and the caller has too many.
func (w *Winding) take(caller string, terms *protocol.Terms) *matter {
	id := terms.ID()
	if m := w.open[id]; m != nil || !w.makeRoom(caller) {
		return m
	}
	w.opened++
	m := &matter{id: id, terms: *terms, opener: caller, number: w.opened, signatures: make([]*protocol.Signature, len(w.Names))}
	w.open[id], w.queue = m, append(w.queue, m)
	w.held[caller]++
	m.agreement = newAgreement(len(w.Names), w.Place)
	if row := w.Disk.Get(store.Parts.PaymentKey(w.id, id, terms.Deadline)); row != nil {
		var part Part
		mustDecode(row, &part)
		m.hear(w.Place, part.Rounds)
		m.learn(part.Acceptance)
		w.AfterSync(func() { m.part = part })
	}
	if r := w.load(id, terms.Deadline); r != nil {
		w.adopt(m, r)
	}
	return m
}

// makeRoom reports whether a caller may open another matter. To close one loses nothing, since its ledger asks again.
func (w *Winding) makeRoom(caller string) bool {
	for w.held[caller] >= perCaller && len(w.spent[caller]) > 0 {
		if m := w.spent[caller][0]; m.locked() != nil {
			w.close(m)
		}
		w.spent[caller] = w.spent[caller][1:]
	}
	return w.held[caller] < perCaller
}

// locked says why a matter that has had time to get a seal has none, or is nil.
func (m *matter) locked() error {
	if m.ruling != nil && m.begun > 4 {
		return errUnsigned
	}
	return m.stuck
}

// load returns the member's ruling on a payment, or nil.
func (w *Winding) load(id protocol.PaymentID, deadline protocol.Instant) *ruling {
	row := w.Disk.Get(store.Rulings.PaymentKey(w.id, id, deadline))
	if row == nil {
		return nil
	}
	r := new(ruling)
	mustDecode(row, r)
	return r
}

func mustDecode(row []byte, v wire.Value) {
	if err := wire.Decode(row, v); err != nil {
		panic(err) // The member stored it itself, under the store's checksums.
	}
}

// testify counts a ruling as a page. One with a seal is on f+1 sound disks too, and those who rule later must follow it,
// though a disk that it rested on has been lost. No sound member's ruling contradicts a certificate, so that is safe.
func (w *Winding) testify(id protocol.PaymentID, deadline protocol.Instant) *Testimony {
	t := w.Holds(id, deadline)
	if r := w.load(id, deadline); r != nil && (t == nil || !t.Lost) {
		return &Testimony{Filed: true, Acceptance: r.Acceptance, Clear: r.Acceptance != nil && t != nil && t.Clear}
	}
	return t
}

func (w *Winding) close(m *matter) {
	if w.open[m.id] != m {
		return
	}
	delete(w.open, m.id)
	if w.held[m.opener]--; w.held[m.opener] == 0 {
		delete(w.held, m.opener)
	}
}

// Chores begins a round for the payments whose turn it is. None is decided before its deadline, by the wall clock.
func (w *Winding) Chores(steady, wall protocol.Instant) {
	if steady < w.nextRound {
		return
	}
	w.nextRound = steady.Add(roundTime)
	w.exhibit()
	var waiting, taken []*matter
	for _, m := range w.queue {
		w.review(m)
		switch {
		case m.askers == nil && !m.wanted && m.signatures[w.Place] != nil && m.begun > 2: // The member that asked has had its chance.
			w.close(m)
		case w.open[m.id] != m:
		case len(taken) < perRound && m.terms.Deadline < wall:
			w.beginRound(m)
			taken = append(taken, m)
		default:
			waiting = append(waiting, m)
		}
	}
	w.queue, w.spent = append(waiting, taken...), map[string][]*matter{}
	for _, m := range slices.SortedFunc(slices.Values(w.queue), func(a, b *matter) int { return cmp.Compare(a.number, b.number) }) {
		if m.locked() != nil {
			w.spent[m.opener] = append(w.spent[m.opener], m)
		}
	}
}

// review takes note if a matter's last round gave no verdict. A first round may only have shown who is frozen.
func (w *Winding) review(m *matter) {
	if m.ruling != nil || m.begun == m.reviewed || m.begun == 1 && !slices.Equal(m.lives, w.lives) {
		return
	}
	h := hear(w.Committee.F(), w.Names, m.said, m.shown)
	if m.needs = 0; h.takesExhibits() && !h.mayAbort() {
		m.needs = h.absent &^ m.shown
	}
	if m.waited++; !h.mayAbort() {
		m.waited = 0
	}
	executes, why := h.rule()
	if len(m.own().rounds) > 0 {
		why = cmp.Or(why, errUnagreed)
	} else if !executes || !m.leans {
		why = cmp.Or(why, errNoSpace)
	}
	if m.reviewed == 0 && m.askers != nil {
		slog.Error("a payment of a committee that is wound up stays locked", "committee", w.id, "payment", m.id, "cause", why)
	}
	m.stuck, m.reviewed = why, m.begun
}

func (w *Winding) beginRound(m *matter) {
	m.begun++
	w.rounds++
	m.round, m.lives = protocol.Digest("round of inquiry", &w.Life, &w.rounds), slices.Clone(w.lives)
	m.said, m.leans = make([]*Testimony, len(w.Names)), m.waited >= patience
	wanted := m.wanted
	if m.wanted = false; m.ruling == nil {
		m.ticks++
		if own := w.Holds(m.id, m.terms.Deadline); own != nil {
			m.said[w.Place], own.Leans = own, m.leans
		}
		w.deliberate(m)
		w.search.add(w.Place, m.id, m.needs)
	} else if m.askers == nil && !wanted {
		return
	}
	for member, name := range w.Names {
		if member != w.Place {
			w.Out.Send(name, &Inquiry{m.terms, m.round, m.leans, m.needs, m.ruling == nil})
		}
	}
}

// Inquire answers another member, who will need this one's signature too. But it may have made the payment up,
// and a ruling costs a row. So one of which the disk holds nothing is taken up only when a ledger asks.
func (w *Winding) Inquire(steady protocol.Instant, from int, q *Inquiry) {
	if !w.answers.Allow(steady, w.Names[from], 1) {
		return
	}
	id := q.Terms.ID()
	m, t := w.open[id], w.testify(id, q.Terms.Deadline)
	if t.known() {
		m = w.take(w.Names[from], &q.Terms)
	}
	if t == nil {
		return
	}
	if t.known() {
		w.search.add(from, id, q.Needs)
	}
	t.Committee, t.Payment, t.Round, t.Life = w.id, id, q.Round, w.Life
	if m != nil {
		t.Signature, t.Leans, t.Part = m.signatures[w.Place], m.leans, m.part
		m.wanted = m.wanted || q.Undecided
		if m.begun > 0 && m.said[from] != nil && !q.Leans {
			m.said[from].Leans = false
		}
	}
	w.Out.Send(w.Names[from], t)
}

// Hear takes another member's testimony. It counts only if that member was known to be frozen, in the same life, before the round
// began. So all that count were frozen at one instant. Words that were true only one after another would not do: a member
// can lose its disk, forget that it was frozen, and catch up with those that are not yet.
func (w *Winding) Hear(steady protocol.Instant, from int, t *Testimony) {
	m := w.open[t.Payment]
	if m == nil || m.begun == 0 || !w.answers.Allow(steady, w.Names[from], 1) {
		return
	}
	w.lives[from] = t.Life
	if m.acceptance == nil && t.Part.Acceptance != nil && m.terms.Accepted(t.Part.Acceptance) {
		m.learn(t.Part.Acceptance)
	}
	m.hear(from, t.Part.Rounds)
	w.hearRuling(m, from, t.Signature)
	if m.ruling == nil && t.Round == m.round && t.Life == m.lives[from] && t.Life != (protocol.Hash{}) && (t.Acceptance == nil || m.terms.Accepted(t.Acceptance)) {
		m.said[from] = t
	}
	w.deliberate(m)
}

func (w *Winding) hearRuling(m *matter, from int, signature *protocol.Signature) {
	if signature == nil || m.signatures[from] != nil && *m.signatures[from] == *signature {
		return
	}
	for _, verdict := range []choice{abort, execute} {
		if w.Committee.Members[from].Key.Signed(w.statement(m, verdict), *signature) {
			m.signatures[from], m.voices[from].ruled = signature, verdict
			w.seal(m)
			return
		}
	}
}

// learn takes an acceptance that is known to be good, or nil.
func (m *matter) learn(acceptance *protocol.Proof) {
	if acceptance != nil {
		m.acceptance, m.known = acceptance, either
	}
}

// proposal is the verdict that the rule gives on this round's testimony, or none.
func (w *Winding) proposal(m *matter) choice {
	for _, t := range m.said {
		if t != nil {
			m.learn(t.Acceptance)
		}
	}
	switch executes, err := hear(w.Committee.F(), w.Names, m.said, m.shown).rule(); {
	case m.ruling != nil, err != nil, executes && m.leans:
		return 0
	case executes:
		return execute
	}
	return abort
}

// deliberate takes the agreement as far as it can go, and tells the others once that is durable.
func (w *Winding) deliberate(m *matter) {
	own := m.own()
	first := len(own.rounds) == 0 && m.ruling == nil
	if !m.advance(w.proposal(m)) {
		return
	}
	if first && !m.said[w.Place].known() && !w.Affords(m.opener) {
		*own = voice{}
		return
	}
	part := Part{slices.Clone(own.rounds), m.acceptance}
	w.Disk.Write(store.Change{Key: store.Parts.PaymentKey(w.id, m.id, m.terms.Deadline), Value: wire.Encode(&part)})
	if own.ruled != 0 && m.ruling == nil {
		r := new(ruling)
		if own.ruled == execute {
			r.Acceptance = m.acceptance
		}
		w.Disk.Write(store.Change{Key: store.Rulings.PaymentKey(w.id, m.id, m.terms.Deadline), Value: wire.Encode(r)})
		w.adopt(m, r)
	}
	w.AfterSync(func() {
		m.part = part
		for member, name := range w.Names {
			if member != w.Place {
				w.Out.Send(name, &Testimony{Committee: w.id, Payment: m.id, Life: w.Life, Signature: m.signatures[w.Place], Part: part})
			}
		}
	})
}

// adopt signs a ruling that is in the store, once no power cut can take it away.
func (w *Winding) adopt(m *matter, r *ruling) {
	m.ruling, m.stuck, m.needs, m.begun = r, nil, 0, min(m.begun, 1)
	if m.own().ruled = abort; r.Acceptance != nil {
		m.own().ruled = execute
		m.learn(r.Acceptance)
	}
	w.AfterSync(func() {
		m.signatures[w.Place] = new(w.Key.Sign(w.statement(m, m.own().ruled)))
		w.seal(m)
	})
}

// statement is that of a page with one verdict, at a height that no block has.
func (w *Winding) statement(m *matter, verdict choice) protocol.Hash {
	seal := protocol.Seal{Committee: w.id}
	return seal.Statement(protocol.Verdict{Payment: m.id, Execute: verdict == execute}.Leaf())
}

// seal answers those who asked, if a quorum has signed.
func (w *Winding) seal(m *matter) {
	if m.ruling == nil {
		return
	}
	verdicts := &protocol.Verdicts{Seal: protocol.Seal{Committee: w.id}, Leaves: []protocol.Leaf{m.ruling.leaf(m.id)}}
	for member, signature := range m.signatures {
		if signature != nil && m.voices[member].ruled == m.own().ruled {
			verdicts.Seal.Votes = append(verdicts.Seal.Votes, protocol.Vote{Member: member, Signature: *signature})
		}
	}
	if len(verdicts.Seal.Votes) < w.Committee.Quorum() {
		return
	}
	for _, replica := range m.askers {
		w.Out.Send(replica, verdicts)
	}
	m.askers = nil // It stays open a little, for members that still need its signature.
}

// A Locked is a payment that a ledger is waiting for, and that has no seal.
type Locked struct {
	Payment protocol.PaymentID `json:"payment"`
	Why     string             `json:"why"`
}

// Locked names the first few of those that have had time to get one.
func (w *Winding) Locked() (locked []Locked) {
	for _, id := range slices.SortedFunc(maps.Keys(w.open), protocol.PaymentID.Compare) {
		if m := w.open[id]; m.askers != nil && m.locked() != nil && len(locked) < maxNamed {
			locked = append(locked, Locked{id, m.locked().Error()})
		}
	}
	return locked
}
