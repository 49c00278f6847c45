// Package batch is a receiver's batch of answers, in the one form in which a member saves it, logs it and archives it.
// That takes some 45 bytes an answer, since the IDs and the paths to the receiver's signature follow from it.
package batch

import (
	"slices"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Batch never changes once it is open. Its committee is implied.
type Batch struct {
	Receiver  protocol.Key
	Answers   []Answer
	Signature protocol.Signature

	verdicts []protocol.Verdict // Nil until it is open.
	tree     protocol.Tree
}

func (b *Batch) Code(c *wire.Coder) { c.Fields(&b.Receiver, wire.List(&b.Answers), &b.Signature) }

// An Answer is one line of a batch: the rest of a payment's terms, and what the receiver says to them.
type Answer struct {
	Parties, Consents *protocol.Hash // Nil for zero.
	Deadline          protocol.Instant
	Details           protocol.Hash
	Prompt, Accept    bool
}

func (a *Answer) Code(c *wire.Coder) {
	c.Fields(&a.Deadline, &a.Details, wire.Optional(&a.Parties), wire.Optional(&a.Consents), &a.Prompt, &a.Accept)
}

// equal reports whether two answers have the same encoding. The same meaning is not enough, since a batch goes on a page as it is,
// and a faulty member can write out a hash of zeros.
func (a Answer) equal(b Answer) bool {
	return a.Deadline == b.Deadline && a.Details == b.Details && a.Prompt == b.Prompt && a.Accept == b.Accept &&
		same(a.Parties, b.Parties) && same(a.Consents, b.Consents)
}

func same(a, b *protocol.Hash) bool { return a == b || a != nil && b != nil && *a == *b }

func orZero(h *protocol.Hash) protocol.Hash {
	if h == nil {
		return protocol.Hash{}
	}
	return *h
}

// Of returns the open batch of a Submit that has one line or more.
func Of(m *protocol.Submit) *Batch {
	b := &Batch{Receiver: m.Receiver, Answers: make([]Answer, len(m.Lines)), Signature: m.Signature}
	for i := range m.Lines {
		l := &m.Lines[i]
		b.Answers[i] = Answer{l.Parties, l.Consents, l.Deadline, l.Details, l.Prompt, l.Accept}
	}
	b.Open(m.Committee)
	return b
}

// Open computes the verdicts and the tree of a batch that has been decoded. It must have an answer.
func (b *Batch) Open(committee protocol.CommitteeID) {
	if b.verdicts != nil {
		return
	}
	b.verdicts = make([]protocol.Verdict, len(b.Answers))
	var terms protocol.Terms
	for i := range b.Answers {
		a := &b.Answers[i]
		terms = protocol.Terms{
			Mode: protocol.Atomic, Committee: committee, Deadline: a.Deadline, Receiver: b.Receiver,
			Details: a.Details, Parties: orZero(a.Parties), Consents: orZero(a.Consents), Prompt: a.Prompt,
		}
		b.verdicts[i] = protocol.Verdict{Payment: terms.ID(), Execute: a.Accept}
	}
	b.tree = protocol.NewTree(b.verdicts)
}

// Options returns the terms of an answer that many payments do not use.
func (a *Answer) Options() (parties, consents protocol.Hash, prompt bool) {
	return orZero(a.Parties), orZero(a.Consents), a.Prompt
}

// Verdicts are what the lines ask for.
func (b *Batch) Verdicts() []protocol.Verdict { return b.verdicts }

// Tree is that of the verdicts.
func (b *Batch) Tree() protocol.Tree { return b.tree }

// Proof is the receiver's, of one line.
func (b *Batch) Proof(line int) *protocol.Proof {
	return &protocol.Proof{Path: b.tree.Path(line), Signature: b.Signature}
}

// Check is the receiver's signature.
func (b *Batch) Check() protocol.Check {
	return protocol.Check{Key: b.Receiver.Value, Hash: protocol.Answers(b.tree.Root()), Signature: b.Signature}
}

// cachedLines is how many lines a Cache takes before it ages by itself. They come to some 10 MB.
const cachedLines = 1 << 16

// A Cache has the batches that were lately opened, so that each is hashed once. It never changes an answer. The zero value is empty.
type Cache struct {
	young, old map[protocol.Signature]*Batch
	lines      int // In the young.
}

// Add remembers an open batch.
func (c *Cache) Add(b *Batch) {
	if c.lines += len(b.Answers) + 4; c.lines > cachedLines {
		c.Age()
	}
	if c.young == nil {
		c.young = map[protocol.Signature]*Batch{}
	}
	c.young[b.Signature] = b
}

// Age forgets those that were added before the last call.
func (c *Cache) Age() { c.young, c.old, c.lines = nil, c.young, 0 }

func (c *Cache) find(b *Batch) *Batch {
	known := c.young[b.Signature]
	if known == nil {
		known = c.old[b.Signature]
	}
	if known == nil || known.Receiver != b.Receiver || !slices.EqualFunc(known.Answers, b.Answers, Answer.equal) {
		return nil
	}
	return known
}

// Has reports whether it remembers the same batch.
func (c *Cache) Has(b *Batch) bool { return c.find(b) != nil }

// Open opens a batch of the cache's committee.
func (c *Cache) Open(b *Batch, committee protocol.CommitteeID) {
	if known := c.find(b); known != nil {
		*b = *known
		return
	}
	b.Open(committee)
	c.Add(new(*b))
}
