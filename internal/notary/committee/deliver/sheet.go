package deliver

import (
	"example.com/relay/internal/notary/ballot"
	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/protocol"
)

// A Sheet is the verdicts under one root: a page of the archive, or a receiver's batch.
type Sheet struct {
	verdicts  []protocol.Verdict
	batch     *batch.Batch
	audiences []protocol.Audience // Of that.
	tree      protocol.Tree       // A page has none until one is needed.
	seal      *protocol.Seal      // Nil until there are enough votes, and it is needed.
	ballots   []*ballot.Ballot
	paged     Place // Of a batch that this member has taken to all its ledgers from the log: its last verdict there.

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
func Batch(b *batch.Batch, audiences []protocol.Audience) *Sheet {
	return &Sheet{verdicts: b.Verdicts(), batch: b, audiences: audiences, tree: b.Tree()}
}

func (s *Sheet) grown() protocol.Tree {
	if s.tree == nil {
		s.tree = s.page.Tree()
	}
	return s.tree
}

// Root is what members vote for.
func (s *Sheet) Root() protocol.Hash { return s.grown().Root() }

// Sealed gives a batch the ballots of its fast seal.
func (s *Sheet) Sealed(ballots []*ballot.Ballot) { s.ballots = ballots }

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
func (p Place) Verdict() protocol.Verdict { return p.sheet.verdicts[p.line] }

// bareLeaf has no acceptance.
func (p Place) bareLeaf() protocol.Leaf {
	v := p.Verdict()
	return protocol.Leaf{Payment: v.Payment, Execute: v.Execute, Path: p.sheet.grown().Path(p.line)}
}

func (p Place) leaf() protocol.Leaf {
	s, l := p.sheet, p.bareLeaf()
	if l.Execute && p.Fast() {
		l.Acceptance = &protocol.Proof{Path: l.Path, Signature: s.batch.Signature}
	} else if l.Execute {
		l.Acceptance = s.page.Acceptance(p.line)
	}
	return l
}
