package flat

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand"
	"slices"
	"testing"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func noise(r *rand.Rand, n int) []byte {
	data := make([]byte, n)
	r.Read(data)
	return data
}

// traffic makes commands whose texts end alike in every way, or nearly.
func traffic(r *rand.Rand, n int) (bodies []wire.Value) {
	grants := [][]byte{noise(r, 150), noise(r, 150), noise(r, 150), make([]byte, 150)}
	grants = append(grants, slices.Concat(noise(r, 146), grants[0][146:]), slices.Concat(noise(r, 130), grants[1][130:]))
	text := func() []byte {
		grant := grants[r.Intn(len(grants))]
		return slices.Concat(noise(r, []int{0, 1, 47, 48, 99}[r.Intn(5)]), grant[len(grant)-[]int{0, 15, 16, 63, 64, 78, 150}[r.Intn(7)]:])
	}
	for range n {
		if r.Intn(5) == 0 {
			m := new(protocol.Receive)
			for range r.Intn(4) {
				v := protocol.Void{Slot: protocol.Slot{Payer: fmt.Sprint(r.Intn(99)), Key: protocol.Hash(noise(r, 32))}, Deadline: protocol.Instant(r.Int63n(1 << 52))}
				v.Note = slices.Concat(noise(r, keyAt), grants[r.Intn(4)][:wordSize], noise(r, 4))[:keyAt+wordSize+4-r.Intn(6)]
				v.Time, v.Attempt = protocol.Instant(r.Intn(20)/19), r.Intn(20)/19
				m.Records = append(m.Records, v)
			}
			m.Offers = make([]protocol.Offered, r.Intn(10)/9)
			bodies = append(bodies, m)
			continue
		}
		p := &protocol.Prepare{Slot: protocol.SlotOf(fmt.Sprint(r.Intn(9)), fmt.Sprint(r.Int())), Note: text(), Route: protocol.Route{Stub: text()}}
		p.Attempt, p.Terms.Mode, p.Terms.Deadline, p.Terms.Prompt = r.Intn(4)/3, protocol.Mode(r.Intn(3)), protocol.Instant(r.Int63n(1<<52)), r.Intn(2) == 0
		if r.Intn(4) > 0 {
			p.Terms.Receiver = protocol.PublicKey{1}.Key()
		}
		bodies = append(bodies, p)
	}
	return bodies
}

func TestShortFormsGiveBackTheirCommands(t *testing.T) {
	r, w, read := rand.New(rand.NewSource(1)), new(Writer), new(Reader)
	same := func(got *Command, want wire.Value) bool {
		return got != nil && bytes.Equal(wire.EncodeMessage(got.Body), wire.EncodeMessage(want))
	}
	for range 100 {
		bodies := traffic(r, 1+r.Intn(200))
		for _, body := range bodies {
			w.Short = r.Intn(10) > 0
			w.Add(&Command{Body: body})
		}
		data := w.Take()
		data = Contents{slices.Clone(data.Words), slices.Clone(data.Commands)}
		read.Begin(data)
		var got, want [][]byte // These must outlast their commands.
		for i, body := range bodies {
			c := read.Next()
			if !same(c, body) {
				t.Fatalf("command %d, a %T, does not come back", i, body)
			}
			got, want = append(got, textsOf(c.Body)...), append(want, textsOf(body)...)
		}
		if read.Next() != nil || read.Bad() || !slices.EqualFunc(got, want, bytes.Equal) {
			t.Fatal("the entry does not end after its commands, or has written over their texts")
		}
		index := NewIndex(data)
		for range 2 * len(bodies) {
			if i := r.Intn(len(bodies)); !same(index.Command(uint32(i+1)), bodies[i]) {
				t.Fatalf("command %d, a %T, does not come back out of turn", i, bodies[i])
			}
		}
		for range 20 { // Damage must not make it panic.
			data.Commands[r.Intn(len(data.Commands))] = byte(r.Int())
			NewIndex(data).Command(uint32(len(bodies)))
		}
	}
}

func textsOf(body wire.Value) (texts [][]byte) {
	if p, ok := body.(*protocol.Prepare); ok {
		return [][]byte{p.Note, p.Route.Stub}
	}
	for _, v := range body.(*protocol.Receive).Records {
		texts = append(texts, v.Note)
	}
	return texts
}

func TestAnEntryHasAGrantAndAnOriginsKeyOnce(t *testing.T) {
	const n, stubHead, noteHead = 100, 99, 130
	r, w := rand.New(rand.NewSource(1)), &Writer{Short: true}
	grant, key, m := noise(r, 150), noise(r, wordSize), new(protocol.Receive)
	each := func() int {
		c := w.Take()
		return (len(c.Words) + len(c.Commands)) / n
	}
	for range n {
		w.Add(&Command{Body: &protocol.Prepare{
			Terms: protocol.Terms{Mode: protocol.Atomic, Receiver: protocol.PublicKey{1}.Key()},
			Note:  slices.Concat(noise(r, noteHead), grant), Route: protocol.Route{Stub: slices.Concat(noise(r, stubHead), grant[72:])},
		}})
		m.Records = append(m.Records, protocol.Void{Note: slices.Concat(noise(r, keyAt), key), Deadline: 1 << 50})
	}
	if rest := each() - stubHead - noteHead - 2*wordSize; rest > 24 {
		t.Errorf("a first hop takes %d bytes beside what is its own", rest)
	}
	if w.Add(&Command{Body: m}); each() > wordSize+keyAt+4 {
		t.Error("a record repeats its origin's key")
	}
}

// Histories refer to entries for good.
func TestTheBytesOfTheShortForms(t *testing.T) {
	w := &Writer{Short: true}
	for _, body := range traffic(rand.New(rand.NewSource(2)), 200) {
		w.Add(&Command{Body: body})
	}
	c := w.Take()
	if got := fmt.Sprintf("%x", sha256.Sum256(slices.Concat(c.Words, c.Commands))); got != "d63efb0752cb0beb92e770d1c54566970f92805d322a97ed1836bf758d87475b" {
		t.Errorf("their digest is now %s", got)
	}
}
