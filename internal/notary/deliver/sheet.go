package deliver

import (
	"example.com/relay/internal/notary/archive"
	"example.com/relay/protocol"
)

// A Sheet is the verdicts under one root: a page of the archive, or a receiver's batch.
type Sheet struct {
	lines []archive.Line
	tree  protocol.Tree
	seal  *protocol.Seal // Nil until there are enough votes.

	orders []order
	wanted map[order]bool

	// The rest is for a page.
	page  *archive.Page
	votes []*protocol.Signature // By member. Not yet checked.
	old   bool                  // It was read back from the disk.
	used  protocol.Instant
	asked protocol.Instant // When this member filed it, or last asked for its votes. Zero if neither.
}

// An order is one whole certificate that one node should get.
type order struct {
	to   string
	line int
}

// Batch returns the sheet of a Submit's answers.
func Batch(m *protocol.Submit) *Sheet {
	verdicts := m.Verdicts()
	s := &Sheet{lines: make([]archive.Line, len(verdicts)), tree: protocol.NewTree(verdicts)}
	for i, v := range verdicts {
		s.lines[i] = archive.Line{Deadline: m.Responses[i].Terms.Deadline, Verdict: v}
		if v.Execute {
			s.lines[i].Acceptance = &protocol.Proof{Path: s.tree.Path(i), Signature: m.Signature}
		}
	}
	return s
}

// Root is what members vote for.
func (s *Sheet) Root() protocol.Hash { return s.tree.Root() }

// Sealed gives a batch its fast seal.
func (s *Sheet) Sealed(seal *protocol.Seal) { s.seal = seal }

// At returns the i-th verdict.
func (s *Sheet) At(i int) Place { return Place{s, i} }

// A Place is one verdict on a sheet. The zero value is none.
type Place struct {
	sheet *Sheet
	line  int
}

// Known reports whether there is a verdict here.
func (p Place) Known() bool { return p.sheet != nil }

// Fast reports whether it is in a receiver's batch, and not on a page.
func (p Place) Fast() bool { return p.sheet.page == nil }

// Verdict is what is here.
func (p Place) Verdict() protocol.Verdict { return p.sheet.lines[p.line].Verdict }

// Path leads from it to its sheet's root.
func (p Place) Path() []protocol.Hash { return p.sheet.tree.Path(p.line) }

func (p Place) leaf() protocol.Leaf {
	l := &p.sheet.lines[p.line]
	return protocol.Leaf{Payment: l.Verdict.Payment, Execute: l.Verdict.Execute, Path: p.Path(), Acceptance: l.Acceptance}
}
