package book

import (
	"bytes"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// random fills every field, so a test fails if a message gains one that an entry would lose.
func random[T any](r *rand.Rand) *T {
	v, _ := quick.Value(reflect.TypeFor[T](), r)
	return new(v.Interface().(T))
}

func readerOf(t *testing.T, data []byte) *reader {
	var e Entry
	if err := wire.Decode(data, &e); err != nil {
		t.Fatal(err)
	}
	return &reader{words: e.Words, rest: e.Commands}
}

func TestAnEntryGivesBackItsCommands(t *testing.T) {
	r, w := rand.New(rand.NewSource(1)), new(Writer)
	for range 30 {
		claim, verdicts := random[protocol.Claim](r), random[protocol.Verdicts](r)
		claim.Payment = nil
		prepare := random[protocol.Prepare](r)
		prepare.Terms.Receiver.Kind, prepare.Rider = protocol.Ed25519, nil
		charged := new(*prepare)
		charged.Terms.Mode, charged.Rider = protocol.Atomic, random[protocol.Rider](r)
		var commands []Command
		for i, body := range []wire.Value{prepare, charged, verdicts, claim, verdicts, random[protocol.Void](r), new(protocol.Verdicts), new(protocol.Prepare)} {
			commands = append(commands, Command{Caller: protocol.PublicKey{0, 0, byte(i / 2)}, Operator: i%2 == 0, Verified: i%3 == 0, Term: uint64(i), Body: body})
			w.Add(&commands[i])
		}
		data := w.Finish(Entry{})
		read := readerOf(t, data)
		for _, want := range commands {
			got := read.next()
			if got == nil || !bytes.Equal(wire.EncodeMessage(got.Body), wire.EncodeMessage(want.Body)) {
				t.Fatalf("a %T does not come back", want.Body)
			}
			if want.Body = got.Body; *got != want {
				t.Fatalf("%+v comes back as %+v", want, *got)
			}
		}
		if read.next() != nil || read.bad {
			t.Fatal("the entry does not end after its commands")
		}
		for _, harm := range []func(*reader){func(r *reader) { r.rest = r.rest[:len(r.rest)-1] }, func(r *reader) { r.words = r.words[wordSize:] }} {
			read = readerOf(t, data)
			for harm(read); read.next() != nil; {
			}
			if !read.bad {
				t.Fatal("an entry that was cut short passes")
			}
		}
	}
}

func TestAnEntryHasABatchsProofsOnce(t *testing.T) {
	const n = 256
	verdicts := make([]protocol.Verdict, n)
	for i := range verdicts {
		verdicts[i] = protocol.Verdict{Payment: protocol.PaymentID{byte(i)}, Execute: true}
	}
	tree, m := protocol.NewTree(verdicts), new(protocol.Verdicts)
	for i, v := range verdicts {
		acceptance := &protocol.Proof{Path: tree.Path(i), Signature: protocol.Signature{0: 1, 32: 2}}
		m.Leaves = append(m.Leaves, protocol.Leaf{Payment: v.Payment, Execute: true, Path: tree.Path(i), Acceptance: acceptance})
	}
	w := new(Writer)
	w.Add(&Command{Body: m})
	if each := len(w.Finish(Entry{})) / n; each > 38 {
		t.Errorf("a verdict takes %d bytes", each)
	}
}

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
