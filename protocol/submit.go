package protocol

import (
	"slices"

	"example.com/relay/protocol/wire"
)

// MaxAnswers bounds the lines of one Submit, and MaxAnswerPath is the longest path in a tree of so many.
const (
	MaxAnswerPath = 8
	MaxAnswers    = 1 << MaxAnswerPath
)

// Submit is a batch of a receiver's answers to atomic payments. The same one goes to every member.
type Submit struct {
	Committee CommitteeID
	Receiver  Key
	Lines     []Line
	Given     []Given // In the order of their lines. An acceptance needs all the consents that its terms require.
	// Audiences say where to send the votes. They only save time: a ledger left out asks when the deadline passes.
	Audiences []Audience
	Signature Signature // Of the Answers of its tree's root.
	Fast      bool      // Members should vote for the root, and not wait for the log.
	Carrier   int       // The member who sends the ledgers their Leaves, and the log a batch that gets no seal.
	Gather    bool      // One member sends the ledgers all the votes together, as Seals or Verdicts, so the others need send them none.
}

func (m *Submit) Code(c *wire.Coder) {
	c.Fields(&m.Committee, &m.Receiver, wire.List(&m.Lines), wire.List(&m.Given), wire.List(&m.Audiences), &m.Signature, &m.Fast, &m.Carrier, &m.Gather)
}

// A Line is the rest of one payment's terms, and what the receiver says to them.
type Line struct {
	Deadline          Instant
	Details           Hash
	Parties, Consents *Hash // Nil for zero.
	Prompt, Accept    bool
}

func (l *Line) Code(c *wire.Coder) {
	c.Fields(&l.Deadline, &l.Details, wire.Optional(&l.Parties), wire.Optional(&l.Consents), &l.Prompt, &l.Accept)
}

// Given are the consents for one line, in the order of its route.
type Given struct {
	Line     int
	Consents []Consent
}

func (g *Given) Code(c *wire.Coder) { c.Fields(&g.Line, wire.List(&g.Consents)) }

// An Audience is a ledger, and the lines whose payments cross it.
type Audience struct {
	Ledger string
	Lines  []byte // In order.
}

func (a *Audience) Code(c *wire.Coder) { c.Fields(&a.Ledger, &a.Lines) }

// Has reports whether a line is among those.
func (a *Audience) Has(line int) bool {
	_, found := slices.BinarySearch(a.Lines, byte(line))
	return found
}

// Terms returns those of a line.
func (m *Submit) Terms(line int) Terms {
	l := &m.Lines[line]
	t := Terms{Mode: Atomic, Committee: m.Committee, Deadline: l.Deadline, Receiver: m.Receiver, Details: l.Details, Prompt: l.Prompt}
	if l.Parties != nil {
		t.Parties = *l.Parties
	}
	if l.Consents != nil {
		t.Consents = *l.Consents
	}
	return t
}

// Verdicts lists what the lines ask for.
func (m *Submit) Verdicts() []Verdict {
	verdicts := make([]Verdict, len(m.Lines))
	for i := range m.Lines {
		terms := m.Terms(i)
		verdicts[i] = Verdict{terms.ID(), m.Lines[i].Accept}
	}
	return verdicts
}

// A Response is the receiver's answer to one payment, by itself.
type Response struct {
	Terms    Terms
	Accept   bool
	Consents []Consent
	Ledgers  []string
}

// Submit signs from one response to MaxAnswers as a batch. All must be atomic, with one committee and one receiver.
func (k PrivateKey) Submit(responses ...Response) *Submit {
	m := new(Submit)
	m.Fill(responses)
	m.Signature = k.Sign(Answers(NewTree(m.Verdicts()).Root()))
	return m
}

// Fill makes some responses the batch's, and leaves its signature as it is.
func (m *Submit) Fill(responses []Response) {
	m.Committee, m.Receiver = responses[0].Terms.Committee, responses[0].Terms.Receiver
	m.Lines, m.Given, m.Audiences = make([]Line, len(responses)), nil, nil
	const together = 16 // Audiences whose room is made at once. Even a small batch has about so many.
	places, room := map[string]int{}, []byte(nil)
	for i := range responses {
		r := &responses[i]
		m.Lines[i] = Line{r.Terms.Deadline, r.Terms.Details, r.Terms.Parties.UnlessZero(), r.Terms.Consents.UnlessZero(), r.Terms.Prompt, r.Accept}
		if len(r.Consents) > 0 {
			m.Given = append(m.Given, Given{i, r.Consents})
		}
		for _, ledger := range r.Ledgers {
			at, known := places[ledger]
			if !known {
				n := min(len(responses)-i, 64)
				if len(room) < n {
					room, m.Audiences = make([]byte, together*n), slices.Grow(m.Audiences, together)
				}
				at, m.Audiences, room = len(m.Audiences), append(m.Audiences, Audience{ledger, room[:0:n]}), room[n:]
				places[ledger] = at
			}
			if a := &m.Audiences[at]; !known || a.Lines[len(a.Lines)-1] != byte(i) {
				a.Lines = append(a.Lines, byte(i))
			}
		}
	}
}

// Responses takes a batch apart again.
func (m *Submit) Responses() []Response {
	responses := make([]Response, len(m.Lines))
	for i := range responses {
		responses[i] = Response{Terms: m.Terms(i), Accept: m.Lines[i].Accept}
	}
	for _, g := range m.Given {
		if 0 <= g.Line && g.Line < len(responses) {
			responses[g.Line].Consents = g.Consents
		}
	}
	for _, a := range m.Audiences {
		for _, line := range a.Lines {
			if int(line) < len(responses) {
				responses[line].Ledgers = append(responses[line].Ledgers, a.Ledger)
			}
		}
	}
	return responses
}

// UnlessZero returns a copy of a hash, or nil.
func (h *Hash) UnlessZero() *Hash {
	if *h == (Hash{}) {
		return nil
	}
	return new(*h)
}

// An Excerpt is some lines of a receiver's batch, with just enough of its tree to find their paths.
type Excerpt struct {
	Size      int       // The lines in the whole batch.
	Lines     []byte    // In order.
	Verdicts  []Verdict // Of those.
	Siblings  []Hash    // The nodes beside their paths that do not follow from them, level by level from the leaves.
	Signature Signature // The receiver's.
}

func (e *Excerpt) Code(c *wire.Coder) {
	c.Fields(&e.Size, &e.Lines, wire.List(&e.Verdicts), wire.List(&e.Siblings), &e.Signature)
}

// climb calls visit for each node below the root that is on the path of some lines, but only for the first of two siblings that both are.
func climb(size int, lines []byte, visit func(level, i int, siblingKnown bool)) {
	var buffer [MaxAnswers]byte
	known := append(buffer[:0], lines...)
	for level := 0; size > 1; level, size = level+1, (size+1)/2 {
		above := known[:0]
		for k := 0; k < len(known); k++ {
			i := known[k]
			paired := k+1 < len(known) && known[k+1] == i^1
			if paired {
				k++
			}
			visit(level, int(i), paired)
			above = append(above, i/2)
		}
		known = above
	}
}

// Excerpt returns some lines of the batch whose tree this is.
func (t Tree) Excerpt(verdicts []Verdict, lines []byte, signature Signature) Excerpt {
	e := Excerpt{Size: len(verdicts), Lines: lines, Verdicts: make([]Verdict, len(lines)), Signature: signature}
	for i, line := range lines {
		e.Verdicts[i] = verdicts[line]
	}
	var buffer [MaxAnswers / 2]Hash
	siblings := buffer[:0]
	climb(e.Size, lines, func(level, i int, siblingKnown bool) {
		if !siblingKnown && i^1 < len(t[level]) {
			siblings = append(siblings, t[level][i^1])
		}
	})
	e.Siblings = slices.Clone(siblings)
	return e
}

// Leaves returns the root that an excerpt leads to, and its verdicts with their paths and acceptances. It returns none if it is malformed.
func (e *Excerpt) Leaves() (root Hash, leaves []Leaf) {
	if e.Size > MaxAnswers || len(e.Lines) == 0 || len(e.Lines) != len(e.Verdicts) {
		return root, nil
	}
	var levels [MaxAnswerPath + 1][]Hash
	tree, free := Tree(levels[:0]), make([]Hash, 2*max(e.Size, 1)+MaxAnswerPath)
	for size := max(e.Size, 1); len(tree) == 0 || len(tree[len(tree)-1]) > 1; size = (size + 1) / 2 {
		tree, free = append(tree, free[:size]), free[size:]
	}
	for i, line := range e.Lines {
		if int(line) >= e.Size || i > 0 && line <= e.Lines[i-1] {
			return root, nil
		}
		tree[0][line] = e.Verdicts[i].Leaf()
	}
	used := 0
	climb(e.Size, e.Lines, func(level, i int, siblingKnown bool) {
		row := tree[level]
		if i^1 >= len(row) {
			tree[level+1][i/2] = row[i]
			return
		}
		if !siblingKnown {
			if used++; used <= len(e.Siblings) {
				row[i^1] = e.Siblings[used-1]
			}
		}
		tree[level+1][i/2] = parent(row[i], row[i^1])
	})
	if used != len(e.Siblings) {
		return root, nil
	}
	leaves = make([]Leaf, len(e.Lines))
	paths, proofs := make([]Hash, 0, len(leaves)*(len(tree)-1)), make([]Proof, len(leaves))
	for i, v := range e.Verdicts {
		paths = tree.appendPath(paths[len(paths):], int(e.Lines[i]))
		leaves[i] = Leaf{Payment: v.Payment, Execute: v.Execute, Path: slices.Clip(paths)}
		if v.Execute {
			proofs[i], leaves[i].Acceptance = Proof{leaves[i].Path, e.Signature}, &proofs[i]
		}
	}
	return tree.Root(), leaves
}
