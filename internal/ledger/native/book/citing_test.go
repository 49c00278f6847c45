package book

import (
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/flat"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A keptBook replays entries as a follower does whose log is kept.
type keptBook struct {
	*Book
	t         *testing.T
	log       vfs.File
	size      uint64
	committee protocol.Committee
}

var keptWallet = protocol.PublicKey{1}

func newKeptBook(t *testing.T) *keptBook {
	disk := vfs.NewMem()
	s, err := store.Open(disk, "state")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	k := &keptBook{t: t, committee: protocol.Committee{Members: make([]protocol.Member, 1)}}
	if k.log, err = disk.Create("log", vfs.WriteCategoryUnspecified); err != nil {
		t.Fatal(err)
	}
	k.Book, _ = New("L", &config.LedgerSettings{Customers: 2, CustomerBalance: 1000, CustomerOwner: keptWallet}, s)
	s.Borrow("log")
	k.replay(k.entryOf(&protocol.Charter{Committee: k.committee, Until: 1 << 40}))
	return k
}

func (k *keptBook) entryOf(bodies ...wire.Value) []byte {
	w := new(Writer)
	w.Short = true
	for _, body := range bodies {
		c := &Command{Caller: keptWallet, Verified: true, Body: body}
		k.Cite(c)
		w.Add(c)
	}
	return w.Finish(Entry{Now: k.now + 1})
}

func (k *keptBook) replay(entry []byte) {
	if _, err := k.log.Write(slices.Clone(entry)); err != nil {
		k.t.Fatal(err)
	}
	if k.Locate(k.size, entry); k.Replay(1, entry) == nil {
		k.t.Fatal(k.store.Err())
	}
	k.size += uint64(len(entry))
}

// prepare makes some escrows, all but the first in one entry, and returns their verdicts with the root of those.
func (k *keptBook) prepare(n int) (*protocol.Verdicts, protocol.Hash) {
	var prepares []wire.Value
	var verdicts []protocol.Verdict
	for i := range n {
		p := &protocol.Prepare{Slot: protocol.SlotOf("0", fmt.Sprint(k.cursor, " ", i)), Payee: "1", Amount: 1}
		p.Terms = protocol.Terms{Mode: protocol.Atomic, Committee: k.committee.ID(), Deadline: 1 << 40, Details: p.Key}
		prepares, verdicts = append(prepares, p), append(verdicts, protocol.Verdict{Payment: p.Terms.ID(), Execute: true})
	}
	k.replay(k.entryOf(prepares[0]))
	k.replay(k.entryOf(prepares[1:]...))
	tree, m := protocol.NewTree(verdicts), &protocol.Verdicts{Seal: protocol.Seal{Committee: k.committee.ID(), Votes: make([]protocol.Vote, 1)}}
	for i, v := range slices.Backward(verdicts) {
		m.Leaves = append(m.Leaves, protocol.Leaf{Payment: v.Payment, Execute: true, Path: tree.Path(i), Acceptance: &protocol.Proof{Path: tree.Path(i)}})
	}
	return m, tree.Root()
}

// Together they have more records than a block, which must not end within any of them.
func TestTheRecordsOfBatchesThatCiteHaveTheirPaths(t *testing.T) {
	k, roots := newKeptBook(t), map[protocol.PaymentID]protocol.Hash{}
	for n := 2; n <= flat.MaxBatch; n += 3 {
		m, root := k.prepare(n)
		entry := k.entryOf(m)
		if most := 100 + 2*len(root) + 6*n; n > 2 && len(entry) > most {
			t.Errorf("%d verdicts take %d bytes", n, len(entry))
		}
		for _, leaf := range m.Leaves {
			roots[leaf.Payment] = root
		}
		k.replay(entry)
	}
	var ids []protocol.EscrowID
	for r := range k.store.History("", 0, false) {
		ids = append(ids, r.ID)
	}
	if len(ids) != len(roots) {
		t.Fatalf("%d of %d have settled (%v)", len(ids), len(roots), k.store.Err())
	}
	for i := range ids {
		e := k.Escrow(ids[i*97%len(ids)], true)
		if e == nil {
			t.Fatal(k.store.Err())
		}
		if root, _ := protocol.Fold(e.Verdict().Leaf(), e.Certificate.Path); root != roots[e.Terms.ID()] || !slices.Equal(e.Acceptance.Path, e.Certificate.Path) {
			t.Fatalf("the proofs of %+v are false", e)
		}
	}
}

func TestABatchThatCitesAnEscrowThatHasGoneChangesNothing(t *testing.T) {
	k := newKeptBook(t)
	m, _ := k.prepare(3)
	entry := k.entryOf(m)
	const pinned = "04000008000000000040010000000000000000000000000000000000000000000000000000000000000058c1edfabf6b41a289e898a601b86d17f38db43ab322eeed22344f774c645e2b3828010002000000010000000000000306010070960efcaffe31a9aaf8fa31ce118d66c8490efff2f674f299ea2e7c26486634050102010304" // Histories refer to entries for good.
	if got := hex.EncodeToString(entry); got != pinned {
		t.Errorf("the entry is now %s", got)
	}
	k.replay(k.entryOf(&protocol.Verdicts{Seal: m.Seal, Leaves: m.Leaves[1:2]}))
	before := k.cursor
	if k.replay(entry); k.cursor != before || k.Balance("0").Held != 2 {
		t.Errorf("it has made %d changes, and %d are held", k.cursor-before, k.Balance("0").Held)
	}
}
