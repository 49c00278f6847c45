package book

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/flat"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Otherwise one parked escrow in each entry would keep the whole log in memory.
func TestAnEscrowThatIsHeldForLongLetsGoOfItsEntry(t *testing.T) {
	s, err := store.Open(vfs.NewMem(), "state")
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	wallet := protocol.PublicKey{1}
	b, err := New("L", &config.LedgerSettings{Customers: 2, CustomerBalance: 1, CustomerOwner: wallet}, s)
	if err != nil {
		t.Fatal(err)
	}
	p := &protocol.Prepare{Slot: protocol.Slot{Payer: "0"}, Payee: "1", Amount: 1, Terms: protocol.Terms{Mode: protocol.Universal}, Expiry: 1, Note: []byte("rent")}
	p.Route.Letters = [][]byte{[]byte("a letter")}
	w := new(Writer)
	w.Add(&Command{Caller: wallet, Body: p})
	entry := w.Finish(Entry{})
	b.Replay(1, entry)
	b.Save()()
	b.Save()()
	clear(entry)
	if e := b.HeldEscrow(p.On("L")); e == nil || !bytes.Equal(wire.Encode(&e.Prepare), wire.Encode(p)) {
		t.Errorf("it is now %+v", e)
	}
}

func TestAnEarlierReleasesPrepareIsRead(t *testing.T) {
	data, _ := hex.DecodeString("0400000000000000004001000000000000000000000000000000000000000000000000000000000000000a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a4a010100000102023600000001610200000000000000000000000000000000000000000000000000000000000000060801620a0c016f010109020a0a046e6f746507020101080001010000")
	want := &protocol.Prepare{
		Slot: protocol.Slot{Payer: "a", Key: protocol.Hash{2}, Time: 3, Attempt: 4}, Payee: "b", Amount: 5, Expiry: 6, Sender: 7, Note: []byte("note"),
		Terms: protocol.Terms{Mode: protocol.Universal, Deadline: 8, Receiver: protocol.PublicKey{1}.Key(), Details: protocol.Hash{1}, Prompt: true},
		Route: protocol.Route{Origin: "o", Letters: [][]byte{{9}}, Stub: bytes.Repeat([]byte{10}, 66)},
	}
	var e Entry
	if err := wire.Decode(data, &e); err != nil {
		t.Fatal(err)
	}
	if c := flat.NewIndex(e.Contents).Command(1); c == nil || !reflect.DeepEqual(c.Body, want) {
		t.Errorf("got %+v", c)
	}
}

// A leader has the paths of a batch, and a follower only their tree.
func TestEveryReplicaKeepsABatchsProofs(t *testing.T) {
	wallet, committee := protocol.PublicKey{1}, protocol.Committee{Members: make([]protocol.Member, 1)}
	for odd := range 5 {
		var books [3]*Book // The leader, a follower, and a leader that replays.
		for i := range books {
			s, err := store.Open(vfs.NewMem(), "state")
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			books[i], _ = New("L", &config.LedgerSettings{Customers: 2, CustomerBalance: 100, CustomerOwner: wallet}, s)
		}
		var shown []protocol.Escrow
		books[0].OnChange = func(*protocol.Escrow, *Held, *Holders, *Holders) {}
		books[2].OnChange = func(e *protocol.Escrow, _ *Held, _, _ *Holders) {
			if shown = append(shown, *e); e.Certificate != nil {
				shown[len(shown)-1].Certificate = new(*e.Certificate)
			}
		}
		apply := func(body wire.Value) {
			w, c := new(Writer), &Command{Caller: wallet, Verified: true, Body: body}
			w.Add(c)
			entry := w.Finish(Entry{})
			if r := books[0].Apply(c); r.Refusal != protocol.OK || books[1].Replay(1, entry) == nil || books[2].Replay(1, entry) == nil {
				t.Fatalf("a %T fails: %v", body, r.Refusal)
			}
		}
		apply(&protocol.Charter{Committee: committee, Until: 9})
		var verdicts []protocol.Verdict
		for i := range 7 {
			p := &protocol.Prepare{Slot: protocol.SlotOf("0", fmt.Sprint(i)), Payee: "1", Amount: 1}
			p.Terms = protocol.Terms{Mode: protocol.Atomic, Committee: committee.ID(), Deadline: 9, Details: p.Key}
			switch verdicts = append(verdicts, protocol.Verdict{Payment: p.Terms.ID(), Execute: true}); {
			case i == 3 && odd == 1: // It has settled already.
				continue
			case i == 3 && odd == 2:
				p.Rider = &protocol.Rider{Fee: 1}
			case i == 3 && odd == 3:
				apply(&protocol.Prepare{Slot: protocol.SlotOf("1", "twin"), Payee: "0", Amount: 1, Terms: p.Terms})
			}
			apply(p)
		}
		tree, m := protocol.NewTree(verdicts), &protocol.Verdicts{Seal: protocol.Seal{Committee: committee.ID(), Votes: make([]protocol.Vote, 1)}}
		for _, i := range []int{5, 3, 0, 2, 6, 1, 4}[:7-odd/4*3] {
			m.Leaves = append(m.Leaves, protocol.Leaf{Payment: verdicts[i].Payment, Execute: true, Path: tree.Path(i), Acceptance: &protocol.Proof{Path: tree.Path(i)}})
		}
		apply(m)
		proven := func(e *protocol.Escrow) bool {
			root, _ := protocol.Fold(e.Verdict().Leaf(), e.Certificate.Path)
			return root == tree.Root() && slices.Equal(e.Acceptance.Path, e.Certificate.Path) && e.Certificate.Seal.Equal(&m.Seal)
		}
		executed := slices.DeleteFunc(shown, func(e protocol.Escrow) bool { return e.Certificate == nil })
		if want := [...]int{7, 6, 7, 8, 4}[odd]; len(executed) != want {
			t.Fatalf("case %d: %d executed", odd, len(executed))
		}
		for _, e := range executed {
			for i, b := range books {
				if kept := b.Escrow(e.ID, true); kept.Cursor != e.Cursor || !proven(kept) || !proven(&e) {
					t.Errorf("case %d: book %d has %+v", odd, i, kept)
				}
			}
		}
	}
}

// A leader keeps an overdue escrow among its questions, and a checkpoint's job reads those that it saves, even after they have settled.
func TestAnEscrowThatOthersKeepIsNotUsedAgain(t *testing.T) {
	s, err := store.Open(vfs.NewMem(), "state")
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	wallet := protocol.PublicKey{1}
	b, _ := New("L", &config.LedgerSettings{Customers: 2, CustomerBalance: 9, CustomerOwner: wallet}, s)
	apply := func(body wire.Value) {
		w := new(Writer)
		w.Add(&Command{Caller: wallet, Body: body})
		b.Replay(1, w.Finish(Entry{}))
	}
	prepare := func(key string) *Held {
		p := &protocol.Prepare{Slot: protocol.SlotOf("0", key), Payee: "1", Amount: 1, Terms: protocol.Terms{Mode: protocol.Universal}, Expiry: 1, Note: []byte(key)}
		apply(p)
		return b.Holding(p.On("L"))
	}
	for name, keep := range map[string]func(){"nobody": func() {}, "expired": func() { b.Expired(1) }, "saved": func() { b.Save() }} {
		h := prepare(name)
		keep()
		apply(&protocol.HandBack{Escrow: h.ID})
		next := prepare("after " + name)
		if (string(h.Note) == name) == (name == "nobody") {
			t.Errorf("the escrow %q has become %q", name, h.Note)
		}
		apply(&protocol.HandBack{Escrow: next.ID})
	}
}
