// Package tally is the state machine that runs on a committee's log. It counts the members' observations,
// and the first side to reach f+1 is the verdict. It does no I/O, and reads no clock.
package tally

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"example.com/relay/internal/notary/archive"
	"example.com/relay/internal/notary/statesync"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A member that has opened MaxOpen of the tallies may open no more, and if honest tries again. It may still add to
// those that are open, or members that were all full would stay so. An honest member keeps room for all that it has
// voted for, since whoever could decide its other payments may be waiting for its flush.
const MaxOpen = 24 << 10

const (
	// blockLoad is the observations that all members together keep on their way into the log, at most: one block of lapses.
	blockLoad = 14 << 10
	// Reserve is how far beyond its Window a member may go for callers that have few waiting.
	Reserve = 256
)

// Window is the most observations that a member of a committee has on their way into the log, but for its Reserve.
func Window(c *protocol.Committee) int { return blockLoad / max(len(c.Members), 4) }

// An honest member never shows a false signature, and one spoils the batch that it is checked in.
// So the signatures that its author shows are skipped, unchecked, for the next distrustBlocks.
const distrustBlocks = 1024

// recentBlocks is how far behind the log an entry's author may be. One that is further
// would soon need a snapshot. Its entry is skipped, and it says the same again.
const recentBlocks = statesync.Every * statesync.Kept

// A Count is the state machine that runs on the log. With the archive of
// verdicts, it is the same on every honest member at each height.
type Count struct {
	Height uint64
	// Recent holds the digests of the whole log up to each of the last few heights, oldest first.
	Recent       []protocol.Hash
	Epoch        uint64        // The last height at which a member began a life,
	EpochHistory protocol.Hash // and the digest of the log up to there.
	// Marker is the number of the last page without verdicts. A block in which a member
	// began a life or flushed gets one, so that it can be kept and sealed as a verdict is.
	Marker  uint64
	Pages   uint64        // How many pages of verdicts there are.
	Last    protocol.Hash // The digest of the last.
	Members []Standing
	tallies map[protocol.PaymentID]*Tally

	committee *protocol.Committee
	id        protocol.CommitteeID
}

// A Standing is what the log knows of one member.
type Standing struct {
	Life       uint64
	Nonce      protocol.Hash // Of the entry that began this life.
	Joined     uint64        // The epoch which that began.
	Flushed    uint64
	Wish       protocol.Instant
	Open       int    // Tallies that it opened.
	Distrusted uint64 // Up to this height.
}

// A Tally is the observations of an undecided payment.
type Tally struct {
	ID protocol.PaymentID
	// Evidence is the terms, with the receiver's signature if any has been seen.
	// It is an acceptance if anyone has said yes.
	Evidence Observation
	Yes, No  uint64 // Sets of members.
	Opener   int
}

// A Memory is what the count needs to know of its member. It gives the same result with any member's.
type Memory interface {
	// Signatures only saves checking one twice.
	Signatures() *protocol.Verified
	// Filed reports whether the payment is on one of the first pages.
	Filed(id protocol.PaymentID, deadline protocol.Instant, pages uint64) bool
}

// An Effect is what one block did.
type Effect struct {
	Entries []protocol.Signature // Of those that were in it.
	Spoke   uint64               // The set of members whose observations were.
	Pages   []*archive.Page
	Open    []*Tally // Those that it added to without deciding them.
}

// NewCount returns the count of an empty log.
func NewCount(c *protocol.Committee) *Count {
	return &Count{committee: c, id: c.ID(), Members: make([]Standing, len(c.Members)), tallies: map[protocol.PaymentID]*Tally{}}
}

// History returns the digest of the log up to a height. It is zero unless that is recent.
func (c *Count) History(height uint64) protocol.Hash {
	if height > c.Height || c.Height-height >= uint64(len(c.Recent)) {
		return protocol.Hash{}
	}
	return c.Recent[len(c.Recent)-1-int(c.Height-height)]
}

// Until is how far the charter may reach: as far as one honest member at least has asked.
func (c *Count) Until() protocol.Instant {
	var buffer [protocol.MaxNotaries]protocol.Instant
	wishes := buffer[:len(c.Members)]
	for i, m := range c.Members {
		wishes[i] = m.Wish
	}
	slices.Sort(wishes)
	return wishes[len(wishes)-1-c.committee.F()]
}

// A testimony is one member's observation in a block.
type testimony struct {
	member int
	id     protocol.PaymentID
	*Observation
}

// line is the verdict that the testimony argues for.
func (v testimony) line() archive.Line {
	l := archive.Line{Deadline: v.Deadline, Verdict: v.Verdict(v.id)}
	if l.Verdict.Execute {
		l.Acceptance = v.Proof
	}
	return l
}

// Apply counts a block. Whatever is wrong in it is skipped, and harms nobody but its author.
func (c *Count) Apply(block [][]byte, m Memory) (result Effect) {
	history := c.History(c.Height)
	history = protocol.Digest("log", &history, &block)
	c.Height++
	c.Recent = append(c.Recent[max(len(c.Recent)+1-recentBlocks, 0):], history)
	before := slices.Clone(c.Members)
	var lines []archive.Line
	decided := map[protocol.PaymentID]bool{}
	undecided := func(id protocol.PaymentID, deadline protocol.Instant) bool {
		return c.tallies[id] != nil || !decided[id] && !m.Filed(id, deadline, c.Pages)
	}
	decide := func(l archive.Line) {
		if id := l.Verdict.Payment; !decided[id] {
			c.close(id)
			decided[id], lines = true, append(lines, l)
		}
	}

	var said []testimony
	falseSeal := make([]bool, len(c.Members)) // Whose seals are not worth checking, in the rest of this block.
	for _, e := range c.ration(c.authentic(block)) {
		result.Entries = append(result.Entries, e.Signature)
		if !c.admit(e) {
			continue
		}
		for i := 0; i < len(e.Sealed) && !falseSeal[e.Member]; i++ {
			news, genuine := c.unseal(&e.Sealed[i], undecided, m.Signatures())
			falseSeal[e.Member] = !genuine
			for _, l := range news {
				decide(l)
			}
		}
		for i := range e.Observations {
			o := &e.Observations[i]
			said = append(said, testimony{e.Member, o.Payment(c.id), o})
			result.Spoke |= 1 << e.Member
		}
	}
	for _, v := range c.believable(c.countable(said, undecided), m.Signatures()) {
		if decided[v.id] {
			continue
		}
		if t, decides := c.add(v); decides {
			decide(v.line())
		} else if t != nil {
			result.Open = append(result.Open, t)
		}
	}

	for some := range slices.Chunk(lines, archive.MaxLines) {
		result.Pages = append(result.Pages, c.file(some))
	}
	if !slices.EqualFunc(before, c.Members, func(a, b Standing) bool { return a.Life == b.Life && a.Flushed == b.Flushed }) {
		result.Pages = append(result.Pages, c.file(nil))
		c.Marker = c.Pages
	}
	result.Open = slices.DeleteFunc(result.Open, func(t *Tally) bool { return decided[t.ID] })
	return result
}

// countable drops the testimony that could not be counted, so that nobody buys a check of a signature with it.
func (c *Count) countable(said []testimony, undecided func(protocol.PaymentID, protocol.Instant) bool) []testimony {
	spoken, opened := make(map[protocol.PaymentID]uint64, len(said)), make([]int, len(c.Members))
	kept := said[:0]
	for _, v := range said {
		m, member, before := &c.Members[v.member], uint64(1)<<v.member, spoken[v.id]
		if t := c.tallies[v.id]; t != nil {
			before |= t.Yes | t.No
		}
		switch {
		case before&member != 0, !v.wellFormed(), v.Finding != Lapsed && c.Height <= m.Distrusted:
			continue
		case before == 0 && m.Open+opened[v.member] >= MaxOpen:
			continue
		case before == 0 && !undecided(v.id, v.Deadline): // This may read the disk, so it comes last.
			continue
		case before == 0:
			opened[v.member]++
		}
		spoken[v.id], kept = before|member, append(kept, v)
	}
	return kept
}

// unseal returns the verdicts that a fast seal is the first to bring, or reports that it is false. One that brings none is not checked.
func (c *Count) unseal(s *Sealed, undecided func(protocol.PaymentID, protocol.Instant) bool, verified *protocol.Verified) (news []archive.Line, ok bool) {
	if !s.Seal.Fast || len(s.Observations) == 0 || len(s.Observations) > protocol.MaxAnswers {
		return nil, false
	}
	verdicts := make([]protocol.Verdict, len(s.Observations))
	for i, o := range s.Observations {
		verdicts[i] = o.Verdict(o.Payment(c.id))
	}
	tree := protocol.NewTree(verdicts)
	for i, o := range s.Observations {
		if id := verdicts[i].Payment; undecided(id, o.Deadline) {
			o.Proof = &protocol.Proof{Path: tree.Path(i), Signature: s.Signature}
			news = append(news, testimony{id: id, Observation: &o}.line())
		}
	}
	if news == nil {
		return nil, true
	}
	// No vote covers the receiver's signature, and with a false one on file no ledger
	// would ever execute. Members vote only for a batch that has one receiver.
	signed := protocol.Check{Key: s.Observations[0].Receiver.Value, Hash: protocol.Answers(tree.Root()), Signature: s.Signature}
	if checks, ok := s.Seal.Checks(tree.Root(), c.committee); !ok || !verified.All(append(checks, signed)) {
		return nil, false
	}
	return news, true
}

// file makes some verdicts the next page.
func (c *Count) file(lines []archive.Line) *archive.Page {
	c.Pages++
	p := &archive.Page{Number: c.Pages, Previous: c.Last, Height: c.Height, History: c.History(c.Height), Lines: lines}
	c.Last = p.Digest()
	return p
}

// authentic returns the entries that a member of this committee signed.
func (c *Count) authentic(block [][]byte) (entries []*Entry) {
	var checks []protocol.Check
	for _, data := range block {
		e := new(Entry)
		if decodeEntry(data, e) && e.Committee == c.id && 0 <= e.Member && e.Member < len(c.Members) {
			entries = append(entries, e)
			checks = append(checks, protocol.Check{Key: c.committee.Members[e.Member].Key, Hash: e.Digest(), Signature: e.Signature})
		}
	}
	for i, ok := range protocol.VerifyEach(checks) {
		if !ok {
			entries[i] = nil
		}
	}
	return slices.DeleteFunc(entries, func(e *Entry) bool { return e == nil })
}

// ration cuts each member's observations in a block down to what an honest one has on their way, so that a faulty one
// cannot make a block long to count. A proposer can repeat anyone's entries, so copies get nothing, and the newest come first.
func (c *Count) ration(entries []*Entry) []*Entry {
	taken, copied := make([]int, len(c.Members)), map[protocol.Signature]bool{}
	for _, e := range slices.SortedStableFunc(slices.Values(entries), func(a, b *Entry) int { return cmp.Compare(b.Seen, a.Seen) }) {
		if copied[e.Signature] {
			e.Observations = nil
		}
		e.Observations = e.Observations[:min(len(e.Observations), Window(c.committee)+Reserve-taken[e.Member])]
		taken[e.Member] += len(e.Observations)
		copied[e.Signature] = true
	}
	return entries
}

// admit reports whether an entry is of this log and of its author's present life, and notes its standing.
func (c *Count) admit(e *Entry) bool {
	m, rejoin := &c.Members[e.Member], e.Nonce != protocol.Hash{}
	switch {
	case e.History != protocol.Hash{} && e.History != c.History(e.Seen):
		return false // On another branch the same number is another life, and a flush is of other tallies.
	case rejoin && e.Life == m.Life+1:
		m.Life, m.Nonce, m.Joined = e.Life, e.Nonce, c.Height
		c.Epoch, c.EpochHistory = c.Height, c.History(c.Height)
	case rejoin || e.Life != m.Life:
		return false
	}
	m.Wish, m.Flushed = max(m.Wish, e.Renew), max(m.Flushed, min(e.Flushed, c.Epoch))
	return true
}

// believable drops whatever shows a signature which the receiver never made, and distrusts its author.
func (c *Count) believable(said []testimony, verified *protocol.Verified) []testimony {
	var checks []protocol.Check
	for _, v := range said {
		if v.Finding != Lapsed {
			checks = append(checks, v.check(v.id))
		}
	}
	valid, kept := verified.Each(checks), said[:0]
	for _, v := range said {
		genuine := true
		if v.Finding != Lapsed {
			genuine, valid = valid[0], valid[1:]
		}
		if genuine {
			kept = append(kept, v)
		} else {
			c.Members[v.member].Distrusted = c.Height + distrustBlocks
		}
	}
	return kept
}

// add counts a member's first observation of a payment, and reports whether that decides it.
func (c *Count) add(v testimony) (open *Tally, decided bool) {
	t, member := c.tallies[v.id], uint64(1)<<v.member
	if t == nil {
		t = &Tally{ID: v.id, Evidence: *v.Observation, Opener: v.member}
	}
	side := &t.No
	if v.Finding == Accepted {
		side = &t.Yes
	}
	decides := bits.OnesCount64(*side) == c.committee.F()
	switch {
	case (t.Yes|t.No)&member != 0:
		return nil, false
	case decides:
		c.close(v.id)
		return nil, true
	case t.Yes|t.No == 0 && c.Members[v.member].Open >= MaxOpen:
		return nil, false
	case t.Yes|t.No == 0:
		c.Members[v.member].Open++
	}
	if v.Finding != Lapsed && t.Yes == 0 {
		t.Evidence = *v.Observation
	}
	*side |= member
	c.tallies[v.id] = t
	return t, false
}

func (c *Count) close(id protocol.PaymentID) {
	if t := c.tallies[id]; t != nil {
		c.Members[t.Opener].Open--
		delete(c.tallies, id)
	}
}

// Tally returns that of a payment, or nil if it is decided or nobody has spoken of it.
func (c *Count) Tally(id protocol.PaymentID) *Tally { return c.tallies[id] }

// Position is how far the count has got.
func (c *Count) Position() statesync.Position {
	return statesync.Position{Height: c.Height, Pages: c.Pages, Last: c.Last}
}

// Tallies lists those that are open, in order.
func (c *Count) Tallies() []*Tally {
	return slices.SortedFunc(maps.Values(c.tallies), func(a, b *Tally) int { return a.ID.Compare(b.ID) })
}

// Code is the form of a checkpoint.
func (c *Count) Code(w *wire.Coder) {
	var tallies []Tally
	for _, t := range c.Tallies() {
		tallies = append(tallies, *t)
	}
	w.Fields(&c.Height, wire.List(&c.Recent), &c.Epoch, &c.EpochHistory, &c.Marker, &c.Pages, &c.Last, wire.List(&c.Members), wire.List(&tallies))
	if len(c.tallies) == 0 { // Any that there are now were just decoded.
		for i := range tallies {
			tallies[i].ID = tallies[i].Evidence.Payment(c.id)
			c.tallies[tallies[i].ID] = &tallies[i]
		}
	}
}

func (*Count) Varies() {}

func (m *Standing) Code(c *wire.Coder) {
	c.Fields(&m.Life, &m.Nonce, &m.Joined, &m.Flushed, &m.Wish, &m.Open, &m.Distrusted)
}
func (t *Tally) Code(c *wire.Coder) { c.Fields(&t.Evidence, &t.Yes, &t.No, &t.Opener) }
