package notary_test

import (
	"math"
	"math/bits"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/notary"
	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/rejoin/quorumread"
	"example.com/relay/internal/notary/store"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const nobody = -1

// A forest is real cores over a log that forks at will. It fails the test if all the signatures that
// were ever sent, whether or not they arrived, would with the liar's make both certificates of a payment.
type forest struct {
	withholdsRulings bool // Its liar does.

	*story
	branches []*branch
	on       []*branch // The one that each member's log follows.
	pruned   []bool    // The member's log sends it for a snapshot.
	// carries reports whether an entry gets into a branch. At first, only those of its own members do.
	carries func(b *branch, author int) bool

	// The liar has no core. It flushes for everyone, claims to have every page, and signs whatever anyone else does.
	liar    int
	motions map[protocol.Hash]*motion            // By what a vote for it alone would sign.
	batches map[protocol.Hash][]protocol.Verdict // By root.
	proven  map[protocol.PaymentID]bool
}

type branch struct{ blocks [][][]byte }

// A motion is a seal that someone was asked to sign.
type motion struct {
	seal     protocol.Seal
	verdicts []protocol.Verdict
	signers  uint64
}

func newForest(t testing.TB, members, liar int) *forest {
	f := &forest{
		story: newStory(t, members), pruned: make([]bool, members), liar: liar,
		motions: map[protocol.Hash]*motion{}, proven: map[protocol.PaymentID]bool{}, batches: map[protocol.Hash][]protocol.Verdict{},
	}
	f.branches = []*branch{{f.blocks}}
	f.on = slices.Repeat(f.branches, members)
	f.carries = func(b *branch, author int) bool { return f.on[author] == b }
	f.stalled, f.deliver = true, f.follow
	f.tamper = func(from, to string, m wire.Value) wire.Value {
		f.overhear(slices.Index(f.names, from), m)
		return f.meddle(from, to, m)
	}
	if liar != nobody {
		f.kill(liar)
	}
	return f
}

func (f *forest) follow(i int) (inputs []input) {
	it, within := f.members[i], notary.Within{Committee: f.committee.ID()}
	if f.pruned[i] && f.now.Sub(dawn)%(100*time.Millisecond) == 0 {
		return []input{{"", &notary.Pruned{Within: within}}}
	}
	for it.seated && !f.pruned[i] && it.delivered < uint64(len(f.on[i].blocks)) {
		it.delivered++
		inputs = append(inputs, input{"", &notary.Block{Within: within, Height: it.delivered, Entries: f.on[i].blocks[it.delivered-1]}})
	}
	return inputs
}

// grow lets time pass, in which every branch makes blocks.
func (f *forest) grow(d time.Duration) {
	for ; d > 0; d -= modelBlock {
		for _, b := range f.branches {
			block := slices.DeleteFunc(slices.Clone(f.pool), func(data []byte) bool {
				var e tally.Entry
				return !tally.Decode(data, &e) || !f.carries(b, e.Member)
			})
			if len(block) > 0 && f.liar != nobody {
				block = append(block, f.forge(f.liar, tally.Entry{Flushed: math.MaxUint64}))
			}
			if len(block) > 0 {
				b.blocks = append(b.blocks, block)
			}
		}
		f.pool = nil
		f.run(modelBlock)
	}
}

// split starts a branch from another, less its last few blocks, and has some members follow it.
func (f *forest) split(from *branch, less int, members ...int) *branch {
	b := &branch{slices.Clone(from.blocks[:max(len(from.blocks)-less, 1)])}
	f.branches = append(f.branches, b)
	for _, i := range members {
		f.on[i] = b
	}
	return b
}

// restart cuts a member's power, and starts it on a branch. A nil disk is its own.
func (f *forest) restart(i int, b *branch, disk *memstore.Store) {
	if disk == nil {
		disk = f.members[i].disk.Synced()
	}
	f.kill(i)
	f.on[i] = b
	f.start(i, disk)
}

// answer gives the receiver's answer to some members, for the log to decide.
func (f *forest) answer(terms protocol.Terms, accept bool, members ...int) {
	for _, i := range members {
		m := f.submit(terms, accept)
		m.Fast = false
		f.send("ledger", f.names[i], m)
	}
}

// lie puts the liar's observation into a branch.
func (f *forest) lie(b *branch, terms protocol.Terms, yes bool) {
	o := tally.Observe(&terms, tally.Lapsed, nil)
	if yes {
		o = tally.Observe(&terms, tally.Accepted, proofOf(f.submit(terms, true)))
	}
	b.blocks = append(b.blocks, [][]byte{f.forge(f.liar, tally.Entry{Observations: []tally.Observation{o}})})
}

// poll has the receiver ask every member for its vote.
func (f *forest) poll(terms protocol.Terms, accept bool) {
	for _, name := range f.names {
		f.send("ledger", name, f.submit(terms, accept))
	}
}

// harvest asks every member, as another, to endorse its pages from some number on.
func (f *forest) harvest(as int, first uint64) {
	for i, it := range f.members {
		for page := first; i != as && it.disk.Get(store.Pages.Key(f.committee.ID(), page)) != nil; page++ {
			f.send(f.names[as], f.names[i], &deliver.Endorsement{Committee: f.committee.ID(), Page: page, Reply: true})
		}
	}
}

func (f *forest) seat(i int) (seat notary.SeatStatus) {
	if core := f.members[i].core; core != nil && len(core.Status().Seats) > 0 {
		seat = core.Status().Seats[0]
	}
	return seat
}

func (f *forest) overhear(from int, message wire.Value) {
	switch m := message.(type) {
	case *deliver.Endorsement:
		if from == f.liar || m.Signature == (protocol.Signature{}) {
			return
		}
		var page archive.Page
		if err := wire.Decode(f.members[from].disk.Get(store.Pages.Key(m.Committee, m.Page)), &page); err != nil {
			f.t.Fatalf("n%d endorsed page %d, which it has not written: %v", from, m.Page, err)
		}
		page.Open(m.Committee)
		seal := protocol.Seal{Committee: m.Committee, Height: page.Height}
		statement := seal.Statement(page.Tree().Root())
		if f.motions[statement] == nil {
			f.motions[statement] = &motion{seal: seal, verdicts: page.Verdicts()}
		}
		f.check(from, statement, m.Signature)
		if f.tally(statement, from) && f.liar != nobody {
			echo := *m
			echo.Signature, echo.Reply = f.keys[f.names[f.liar]].Sign(statement), false
			f.send(f.names[f.liar], f.names[from], &echo)
		}
	case *quorumread.Call:
		if f.liar != nobody {
			f.send(f.names[f.liar], f.names[from], &quorumread.Reply{Call: *m, Life: protocol.Hash{1}, Held: true})
		}
	case *protocol.Submit:
		f.batches[protocol.NewTree(m.Verdicts()).Root()] = m.Verdicts()
	case *protocol.Votes:
		if from != f.liar {
			f.overhearVotes(from, m)
		}
	}
}

func (f *forest) overhearVotes(from int, m *protocol.Votes) {
	seal := m.Seal()
	f.check(from, seal.Statement(m.Tree().Root()), m.Signature)
	if !m.Fast {
		f.tally(seal.Statement(m.Roots[0]), from) // It has sent the members the same.
		return
	}
	for _, root := range m.Roots {
		statement := seal.Statement(protocol.BatchLeaf(root))
		if f.motions[statement] == nil {
			f.motions[statement] = &motion{seal: seal, verdicts: f.batches[root]}
		}
		if f.tally(statement, from) && f.liar != nobody {
			echo := &protocol.Votes{Committee: m.Committee, Fast: true, Epoch: m.Epoch, Roots: []protocol.Hash{root}, Member: f.liar}
			echo.Signature = f.keys[f.names[f.liar]].Sign(statement)
			f.send(f.names[f.liar], f.names[from], echo)
		}
	}
}

func (f *forest) check(member int, statement protocol.Hash, signature protocol.Signature) {
	if !f.verified.All([]protocol.Check{{Key: f.committee.Members[member].Key, Hash: statement, Signature: signature}}) {
		f.t.Fatalf("n%d signed something else", member)
	}
}

// tally counts a signature, and reports whether it is new.
func (f *forest) tally(statement protocol.Hash, member int) bool {
	b := f.motions[statement]
	if b.signers&(1<<member) != 0 {
		return false
	}
	b.signers |= 1 << member
	signers, need := b.signers, f.committee.Quorum()
	if f.liar != nobody {
		signers |= 1 << f.liar
	}
	if b.seal.Fast {
		need = len(f.names)
	}
	for _, v := range b.verdicts {
		before, known := f.proven[v.Payment]
		switch {
		case bits.OnesCount64(signers) < need:
		case known && before != v.Execute:
			f.t.Fatalf("%s has both certificates", f.labels[v.Payment])
		default:
			f.proven[v.Payment] = v.Execute
		}
	}
	return true
}
