package tally

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/relay/lab/testkit/firms"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A filer remembers which payments have been decided.
type filer struct {
	nosy
	filed map[protocol.PaymentID]bool
}

func (m *filer) Filed(id protocol.PaymentID, _ protocol.Instant, _ uint64) bool { return m.filed[id] }

// An oldLog makes up entries of version 1, sound and unsound, about a few batches.
type oldLog struct {
	*Count
	random   *rand.Rand
	keys     []protocol.PrivateKey
	receiver protocol.PrivateKey
}

func newOldLog(seed uint64) *oldLog {
	l, committee := &oldLog{random: rand.New(rand.NewPCG(seed, 0)), receiver: protocol.KeyFromSeed(protocol.Hash{9})}, new(protocol.Committee)
	for i := range byte(4 + 3*(seed%2)) {
		l.keys = append(l.keys, protocol.KeyFromSeed(protocol.Hash{i}))
	}
	slices.SortFunc(l.keys, func(a, b protocol.PrivateKey) int { return a.Public().Compare(b.Public()) })
	for _, key := range l.keys {
		committee.Members = append(committee.Members, firms.Member(key.Public()))
	}
	l.Count = NewCount(committee)
	l.Members[0].Open = 24<<10 - 3 // It is nearly out of room.
	return l
}

func (l *oldLog) oneIn(n int) bool { return l.random.IntN(n) == 0 }

// batch returns three answers under a seal, and their tree.
func (l *oldLog) batch() (s Sealed, tree protocol.Tree) {
	var verdicts []protocol.Verdict
	for range 3 {
		n := int(l.Height) + l.random.IntN(12)
		terms := protocol.Terms{Deadline: protocol.Instant(n), Receiver: l.receiver.Public().Key(), Prompt: n%2 == 0, Parties: protocol.Hash{byte(n % 3)}}
		o := Observe(&terms, Accepted+Finding(l.random.IntN(2)), nil)
		s.Observations, verdicts = append(s.Observations, o), append(verdicts, o.Verdict(o.Payment(l.id)))
	}
	tree = protocol.NewTree(verdicts)
	s.Signature, s.Seal = l.receiver.Sign(protocol.Answers(tree.Root())), protocol.Seal{Committee: l.id, Fast: true}
	if l.oneIn(60) {
		s.Signature[0]++
	}
	return s, tree
}

func (l *oldLog) entry() []byte {
	member := l.random.IntN(len(l.keys))
	e := Entry{Committee: l.id, Member: member, Life: l.Members[member].Life, Seen: l.Height, History: l.History(l.Height)}
	switch l.random.IntN(20) {
	case 0:
		e.Life, e.Nonce = e.Life+1, protocol.Hash{1}
	case 1:
		e.Flushed = l.Height
	case 2:
		e.History[0]++
	case 3, 4:
		s, tree := l.batch()
		for i, key := range l.keys {
			if !l.oneIn(20) {
				s.Seal.Votes = append(s.Seal.Votes, protocol.Vote{Member: i, Signature: key.Sign(s.Seal.Statement(tree.Root()))})
			}
		}
		e.Sealed = append(e.Sealed, s)
	}
	s, tree := l.batch()
	for i, o := range s.Observations {
		if o.Proof = (&protocol.Proof{Path: tree.Path(i), Signature: s.Signature}); l.oneIn(4) {
			o = o.AsLapsed()
		}
		e.Observations = append(e.Observations, o)
	}
	e.Signature = l.keys[member].Sign(e.Digest())
	return asVersion1(wire.Encode(&e))
}

// asVersion1 drops an entry's last four fields, unless it has that version already.
func asVersion1(data []byte) []byte {
	if signature := len(data) - len(protocol.Signature{}); data[0] != 1 {
		return slices.Concat([]byte{1}, data[1:signature-4], data[signature:])
	}
	return data
}

// The digest covers every block's checkpoint, and so every page. It is what this very test gives at 701b10d5.
func TestOldBlocksCountAsTheyDid(t *testing.T) {
	const logs, want = 10, "302 verdicts, e5e568fc56559938"
	var sum protocol.Hash
	verdicts := 0
	for seed := range uint64(logs) {
		l, memory := newOldLog(seed), &filer{filed: map[protocol.PaymentID]bool{}}
		for range 30 {
			block := [][]byte{l.entry(), l.entry(), l.entry(), l.entry()}
			for _, page := range l.Apply(append(block, block[0]), memory).Pages {
				for _, line := range page.Lines {
					memory.filed[line.Verdict.Payment] = true
				}
			}
			sum = protocol.Digest("test", &sum, new(l.Checkpoint()))
		}
		verdicts += len(memory.filed)
	}
	if got := fmt.Sprintf("%d verdicts, %x", verdicts, sum[:8]); got != want {
		t.Errorf("%s, and it was %s", got, want)
	}
}

// 701b10d5 skips this block, since its entry is of version 2. The replay after an upgrade must file no page for it either.
func TestAnEntryThatTheLastReleaseSkippedIsSkippedAgain(t *testing.T) {
	l := newOldLog(0)
	begin := func(member int, life uint64, nonce protocol.Hash) []byte {
		e := Entry{Committee: l.id, Member: member, Life: life, Nonce: nonce}
		e.Signature = l.keys[member].Sign(e.Digest())
		return wire.Encode(&e)
	}
	for member := range l.keys {
		l.Apply([][]byte{asVersion1(begin(member, 1, protocol.Hash{1}))}, new(nosy))
	}
	l.Apply([][]byte{asVersion1(begin(3, 2, Nonce(protocol.Hash{})))}, new(nosy)) // The liar says that it has upgraded.
	if pages := l.Apply([][]byte{begin(3, 3, protocol.Hash{1})}, new(nosy)).Pages; len(pages) > 0 {
		t.Error("the replay files a page that the disk does not have, so the next will contradict it")
	}
}
