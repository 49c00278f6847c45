package archive

import (
	"slices"

	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func init() { wire.Stored[Page]("notary page", 2) }

// MaxLines bounds the verdicts on one page, and so the work of proving an old one.
const MaxLines = 1024

// A Page is some verdicts that one block decided. Each names the one before,
// so the digest of the last vouches for a committee's whole past.
type Page struct {
	Number   uint64 // From 1.
	Previous protocol.Hash
	Height   uint64
	// History is the digest of the log up to that height. It is the last leaf under the root,
	// so that signatures made on different branches of a forked log never add up.
	History protocol.Hash
	// The verdicts are the Lines and then those of the Batches. A payment has only one in a whole archive.
	Lines   []Line
	Batches []batch.Part
	// Closes is set on a page with no verdicts. It aborts each payment with a deadline up to then that has none yet.
	Closes protocol.Instant

	verdicts []protocol.Verdict // Nil until it is open.
}

func (p *Page) Code(c *wire.Coder) {
	c.Fields(&p.Number, &p.Previous, &p.Height, &p.History, wire.List(&p.Lines), wire.List(&p.Batches), &p.Closes)
}

// A Line is one verdict by itself.
type Line struct {
	Deadline   protocol.Instant
	Verdict    protocol.Verdict
	Acceptance *protocol.Proof // If it executes.
}

func (l *Line) Code(c *wire.Coder) { c.Fields(&l.Deadline, &l.Verdict, wire.Optional(&l.Acceptance)) }

// Digest is what the next page holds of this one.
func (p *Page) Digest() protocol.Hash {
	digest := protocol.Digest("page", &p.Number, &p.Previous, &p.Height, &p.History, wire.List(&p.Lines))
	if len(p.Batches) == 0 && p.Closes == 0 {
		return digest
	}
	return protocol.LongDigest("page with batches", &digest, wire.List(&p.Batches), &p.Closes)
}

// Open computes the verdicts of a page, for the methods below.
func (p *Page) Open(committee protocol.CommitteeID) {
	if p.verdicts != nil {
		return
	}
	n := len(p.Lines)
	for i := range p.Batches {
		n += p.Batches[i].Lines.Len()
	}
	p.verdicts = make([]protocol.Verdict, 0, n)
	for i := range p.Lines {
		p.verdicts = append(p.verdicts, p.Lines[i].Verdict)
	}
	for i := range p.Batches {
		part := &p.Batches[i]
		part.Batch.Open(committee)
		for line := range part.Lines.Each() {
			p.verdicts = append(p.verdicts, part.Batch.Verdicts()[line])
		}
	}
}

// Verdicts lists them all.
func (p *Page) Verdicts() []protocol.Verdict {
	if p.verdicts == nil {
		panic("archive: a page is read before it is open")
	}
	return p.verdicts
}

// Deadlines lists those of the verdicts' payments.
func (p *Page) Deadlines() []protocol.Instant {
	deadlines := make([]protocol.Instant, 0, len(p.verdicts))
	for i := range p.Lines {
		deadlines = append(deadlines, p.Lines[i].Deadline)
	}
	for i := range p.Batches {
		for line := range p.Batches[i].Lines.Each() {
			deadlines = append(deadlines, p.Batches[i].Batch.Answers[line].Deadline)
		}
	}
	return deadlines
}

// Acceptance returns the receiver's for the i-th verdict, which must be to execute.
func (p *Page) Acceptance(i int) *protocol.Proof {
	if i < len(p.Lines) {
		return p.Lines[i].Acceptance
	}
	i -= len(p.Lines)
	parts := p.Batches
	for ; i >= parts[0].Lines.Len(); parts = parts[1:] {
		i -= parts[0].Lines.Len()
	}
	return parts[0].Batch.Proof(parts[0].Lines.Nth(i))
}

// Tree returns the one whose root members endorse.
func (p *Page) Tree() protocol.Tree {
	return protocol.NewTree(p.Verdicts(), protocol.Digest("history", &p.History))
}

// current gives a row of version 1 its last two fields. That spares an upgrade from rewriting a committee's whole past.
func current(row []byte) []byte {
	if len(row) == 0 || row[0] != 1 {
		return row
	}
	return slices.Concat([]byte{2}, row[1:], []byte{0, 0})
}
