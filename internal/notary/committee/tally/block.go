package tally

import (
	"cmp"
	"math/bits"
	"slices"

	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/protocol"
)

// This file counts one block.

// A testimony is one member's observation in a block: a loose one, or a line of a batch.
type testimony struct {
	loose        *Observation
	part         *batch.Part
	member, line int
	id           protocol.PaymentID
}

func (v *testimony) finding() Finding {
	if v.loose != nil {
		return v.loose.Finding
	}
	return findingOf(v.part.Batch.Answers[v.line].Accept)
}

func (v *testimony) deadline() protocol.Instant {
	if v.loose != nil {
		return v.loose.Deadline
	}
	return v.part.Batch.Answers[v.line].Deadline
}

func (v *testimony) observation() Observation {
	if v.loose != nil {
		return *v.loose
	}
	o := Line(&v.part.Batch, v.line)
	o.Proof = v.part.Batch.Proof(v.line)
	return o
}

// verdict is the one that the testimony argues for, as a line by itself.
func (v *testimony) verdict() archive.Line {
	o := v.observation()
	l := archive.Line{Deadline: o.Deadline, Verdict: o.Verdict(v.id)}
	if l.Verdict.Execute {
		l.Acceptance = o.Proof
	}
	return l
}

// A block is one that is being counted.
type block struct {
	*Count
	memory   Memory
	maxOpen  int
	decided  map[protocol.PaymentID]struct{}
	verdicts []testimony // What decided each of those, in order.
	news     []testimony // Room for one entry's.
}

// Apply counts a block. Whatever is wrong in it is skipped, and harms nobody but its author.
func (c *Count) Apply(data [][]byte, m Memory) (result Effect) {
	history := c.History(c.Height)
	history = protocol.LongDigest("log", &history, &data)
	c.Height++
	c.Recent = append(c.Recent[max(len(c.Recent)+1-recentBlocks, 0):], history)
	before := slices.Clone(c.Members)

	entries := c.authentic(data)
	observed, carried := c.ration(entries)
	expected := carried + observed/(c.committee.F()+1)
	b := &block{Count: c, memory: m, decided: make(map[protocol.PaymentID]struct{}, expected), verdicts: make([]testimony, 0, expected)}
	earlier, stances := c.earlier(), false
	if b.maxOpen = MaxOpen; earlier {
		b.maxOpen = earlierMaxOpen
	}
	b.news = make([]testimony, 0, min(carried, checksAtOnce*protocol.MaxAnswers))
	said := make([]testimony, 0, observed)
	forger := make([]bool, len(c.Members)) // Whose votes for others are not worth checking, in the rest of this block.
	for _, e := range entries {
		result.Entries = append(result.Entries, e.Signature)
		if !c.admit(e) {
			continue
		}
		if e.Stance != nil {
			stances = true
			c.takeStance(e.Member, e.Stance)
		}
		forger[e.Member] = forger[e.Member] || !b.takeSeals(e) || !b.takeCarried(&e.Carried)
		had := len(said)
		if said = b.hear(said, e); len(said) > had {
			result.Spoke |= 1 << e.Member
		}
	}
	result.Open = b.count(b.believable(b.countable(said)))
	result.Pages = b.pages()
	if !slices.EqualFunc(before, c.Members, func(a, b Standing) bool { return a.Life == b.Life && a.Flushed == b.Flushed }) {
		result.Pages = append(result.Pages, new(archive.Page))
		c.Marker = c.Pages + uint64(len(result.Pages))
	}
	if stances {
		if page := c.closePast(); page != nil {
			result.Pages, result.Open = append(result.Pages, page), slices.DeleteFunc(result.Open, func(t *Tally) bool { return t.closed })
			c.ClosedOn = c.Pages + uint64(len(result.Pages))
		}
	}
	for _, p := range result.Pages {
		c.file(p)
	}
	if !earlier {
		c.Latest = cmp.Or(c.Latest, max(c.Until(), 1))
		for i := range b.verdicts {
			c.Latest = max(c.Latest, b.verdicts[i].deadline())
		}
	}
	return result
}

// authentic returns the entries that a member of this committee signed.
func (c *Count) authentic(block [][]byte) (entries []*Entry) {
	var checks []protocol.Check
	earlier := c.earlier()
	for _, data := range block {
		e := new(Entry)
		if !Decode(data, e) || earlier && (data[0] != 1 || !e.plain()) {
			continue
		}
		if e.Committee == c.id && 0 <= e.Member && e.Member < len(c.Members) {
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
// It returns how many observations are left, and how many lines are carried.
func (c *Count) ration(entries []*Entry) (observed, carried int) {
	taken, copied := make([]int, len(c.Members)), map[protocol.Signature]bool{}
	for _, e := range slices.SortedStableFunc(slices.Values(entries), func(a, b *Entry) int { return cmp.Compare(b.Seen, a.Seen) }) {
		most := Window(c.committee) + Reserve - taken[e.Member]
		if copied[e.Signature] {
			most = 0
		}
		e.Observations = e.Observations[:min(len(e.Observations), most)]
		n := len(e.Observations)
		e.Parts = slices.DeleteFunc(e.Parts, func(p batch.Part) bool {
			if !p.Dense() || n+p.Lines.Len() > most {
				return true
			}
			n += p.Lines.Len()
			return false
		})
		for i := range e.Carried.Batches {
			carried += len(e.Carried.Batches[i].Answers)
		}
		taken[e.Member], observed = taken[e.Member]+n, observed+n
		copied[e.Signature] = true
	}
	return observed, carried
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

func (b *block) isDecided(id protocol.PaymentID) bool {
	_, decided := b.decided[id]
	return decided
}

// undecided may read the disk.
func (b *block) undecided(id protocol.PaymentID, deadline protocol.Instant) bool {
	return b.tallies[id] != nil || !b.IsClosed(deadline) && !b.isDecided(id) && !b.memory.Filed(id, deadline, b.Pages)
}

func (b *block) decide(v *testimony) {
	if b.decided[v.id] = (struct{}{}); len(b.decided) > len(b.verdicts) {
		b.close(v.id)
		b.verdicts = append(b.verdicts, *v)
	}
}

// hear adds an entry's observations to what has been said.
func (b *block) hear(said []testimony, e *Entry) []testimony {
	for i := range e.Observations {
		o := &e.Observations[i]
		said = append(said, testimony{member: e.Member, id: o.Payment(b.id), loose: o})
	}
	for i := range e.Parts {
		part := &e.Parts[i]
		b.memory.Batches().Open(&part.Batch, b.id)
		for line := range part.Lines.Each() {
			said = append(said, testimony{member: e.Member, id: part.Batch.Verdicts()[line].Payment, part: part, line: line})
		}
	}
	return said
}

// countable drops the testimony that could not be counted, so that nobody buys a check of a signature with it.
func (b *block) countable(said []testimony) []testimony {
	spoken, opened := make(map[protocol.PaymentID]uint64, len(said)/2), make([]int, len(b.Members))
	kept := said[:0]
	for i := range said {
		v := &said[i]
		m, member, before := &b.Members[v.member], uint64(1)<<v.member, spoken[v.id]
		if t := b.tallies[v.id]; t != nil {
			before |= t.Yes | t.No
		}
		switch {
		case before&member != 0, v.loose != nil && !v.loose.wellFormed(), v.finding() != Lapsed && b.Height <= m.Distrusted:
			continue
		case before == 0 && m.Open+opened[v.member] >= b.maxOpen:
			continue
		case before == 0 && !b.undecided(v.id, v.deadline()):
			continue
		case before == 0:
			opened[v.member]++
		}
		spoken[v.id], kept = before|member, append(kept, *v)
	}
	return kept
}

// believable drops whatever shows a signature which the receiver never made, and distrusts its author.
func (b *block) believable(said []testimony) []testimony {
	var checks []protocol.Check
	needs := make([]int, len(said)) // The place of each one's check, from 1.
	for i := range said {
		switch v := &said[i]; {
		case v.finding() == Lapsed:
			continue
		case v.loose != nil:
			checks = append(checks, v.loose.check(v.id))
		case i == 0 || said[i-1].part != v.part:
			checks = append(checks, v.part.Batch.Check())
		}
		needs[i] = len(checks)
	}
	valid, kept := b.memory.Signatures().Each(checks), said[:0]
	for i, v := range said {
		if needs[i] == 0 || valid[needs[i]-1] {
			kept = append(kept, v)
		} else {
			b.Members[v.member].Distrusted = b.Height + distrustBlocks
		}
	}
	return kept
}

// count returns the tallies that it has added to, and left open. Only those are worth the making of their evidence.
func (b *block) count(said []testimony) (open []*Tally) {
	type addition struct {
		*Tally
		evidence *testimony // Nil if the tally's own stands.
	}
	added := make([]addition, 0, len(said)/2)
	for i := range said {
		if v := &said[i]; b.isDecided(v.id) {
			continue
		} else if t, evident := b.add(v); evident {
			added = append(added, addition{t, v})
		} else if t != nil {
			added = append(added, addition{t, nil})
		}
	}
	for _, a := range added {
		if a.closed {
			continue
		}
		if open = append(open, a.Tally); a.evidence != nil {
			a.Evidence = a.evidence.observation()
		}
	}
	return open
}

// add counts a member's first observation of a payment. Unless that decides it, it returns the tally, and whether this is now its evidence.
func (b *block) add(v *testimony) (open *Tally, evident bool) {
	t, member, finding := b.tallies[v.id], uint64(1)<<v.member, v.finding()
	if t == nil {
		t = &Tally{ID: v.id, Opener: v.member}
	}
	side, first := &t.No, t.Yes|t.No == 0
	if finding == Accepted {
		side = &t.Yes
	}
	switch {
	case (t.Yes|t.No)&member != 0:
		return nil, false
	case bits.OnesCount64(*side) == b.committee.F():
		b.decide(v)
		return nil, false
	case first && b.Members[v.member].Open >= b.maxOpen:
		return nil, false
	case first:
		b.Members[v.member].Open++
		b.tallies[v.id] = t
	}
	evident = first || finding != Lapsed && t.Yes == 0
	*side |= member
	return t, evident
}

// pages lays out the block's verdicts. Those that one batch brought stay together, if they are enough of it.
func (b *block) pages() (pages []*archive.Page) {
	var lines []archive.Line
	var parts []batch.Part
	for rest := b.verdicts; len(rest) > 0; {
		n, from, part := 1, rest[0].part, batch.Part{}
		if from != nil {
			part.Batch = from.Batch
			for n = 0; n < len(rest) && rest[n].part == from; n++ {
				part.Lines.Add(rest[n].line)
			}
		}
		if part.Dense() {
			parts = append(parts, part)
		} else {
			for i := range n {
				lines = append(lines, rest[i].verdict())
			}
		}
		rest = rest[n:]
	}
	room := 0 // On the last page. A batch takes that of all its lines, since all are hashed to prove one.
	for some := range slices.Chunk(lines, archive.MaxLines) {
		pages, room = append(pages, &archive.Page{Lines: some}), archive.MaxLines-len(some)
	}
	for _, part := range parts {
		if len(part.Batch.Answers) > room {
			pages, room = append(pages, new(archive.Page)), archive.MaxLines
		}
		last := pages[len(pages)-1]
		last.Batches, room = append(last.Batches, part), room-len(part.Batch.Answers)
	}
	return pages
}

// file makes some verdicts the next page.
func (c *Count) file(p *archive.Page) {
	c.Pages++
	p.Number, p.Previous, p.Height, p.History = c.Pages, c.Last, c.Height, c.History(c.Height)
	p.Open(c.id)
	c.Last = p.Digest()
}
