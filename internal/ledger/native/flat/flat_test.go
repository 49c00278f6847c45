package flat

import (
	"bytes"
	"math/rand"
	"reflect"
	"slices"
	"testing"
	"testing/quick"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// random fills every field, so a test fails if a message gains one that an entry would lose.
func random[T any](r *rand.Rand) *T {
	v, _ := quick.Value(reflect.TypeFor[T](), r)
	return new(v.Interface().(T))
}

func readerOf(c Contents) *Reader {
	r := new(Reader)
	r.Begin(c)
	return r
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
		charged.Note, charged.Route.Stub = slices.Concat(prepare.Note, prepare.Key[:]), slices.Concat(prepare.Route.Stub, prepare.Key[:20])
		var commands []Command
		for i, body := range []wire.Value{prepare, charged, verdicts, claim, charged, verdicts, random[protocol.Void](r), new(protocol.Verdicts), new(protocol.Prepare)} {
			commands = append(commands, Command{Caller: protocol.PublicKey{0, 0, byte(i / 2)}, Operator: i%2 == 0, Verified: i%3 == 0, Term: uint64(i), Body: body})
			w.Add(&commands[i])
		}
		data := w.Take()
		read := readerOf(data)
		for _, want := range commands {
			got := read.Next()
			if got == nil || !bytes.Equal(wire.EncodeMessage(got.Body), wire.EncodeMessage(want.Body)) {
				t.Fatalf("a %T does not come back", want.Body)
			}
			if want.Body = got.Body; *got != want {
				t.Fatalf("%+v comes back as %+v", want, *got)
			}
		}
		index := NewIndex(data)
		for range 2 * len(commands) {
			want := commands[r.Intn(len(commands))]
			if got := index.Command(want.Number); got == nil || !bytes.Equal(wire.EncodeMessage(got.Body), wire.EncodeMessage(want.Body)) {
				t.Fatalf("a %T does not come back out of turn", want.Body)
			}
		}
		if read.Next() != nil || read.bad || index.Command(uint32(len(commands))+1) != nil {
			t.Fatal("the entry does not end after its commands")
		}
		for _, harm := range []func(*Reader){func(r *Reader) { r.rest = r.rest[:len(r.rest)-1] }, func(r *Reader) { r.words = r.words[wordSize:] }} {
			read = readerOf(data)
			for harm(read); read.Next() != nil; {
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
	c := w.Take()
	if each := (len(c.Words) + len(c.Commands)) / n; each > 38 {
		t.Errorf("a verdict takes %d bytes", each)
	}
}
