package formats

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file sets our codec against the real protobuf library, which knows only the committed schema.

func published(t testing.TB) protoreflect.MessageDescriptors {
	if *update {
		t.Skip("the schema is being rewritten")
	}
	text, err := os.ReadFile(filepath.Join(root, schemaFile))
	if err != nil {
		t.Fatal(err)
	}
	return compile(t, string(text)).Messages()
}

// rewrite has the library read some bytes and write them again, without whatever it does not know.
func rewrite(d protoreflect.MessageDescriptor, data []byte) ([]byte, error) {
	m := dynamicpb.NewMessage(d)
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, m); err != nil {
		return nil, err
	}
	return proto.MarshalOptions{Deterministic: true}.Marshal(m)
}

// publicSamples are each message both full and empty, and some with zeros that protobuf must not leave out.
func publicSamples() []wire.Value {
	all := []wire.Value{
		&protocol.Request{Body: &protocol.GetStatus{}},
		&protocol.Changes{Escrows: make([]protocol.Escrow, 3)},
		&protocol.Prepare{Route: protocol.Route{Letters: [][]byte{nil, make([]byte, 20000), nil}}},
		&protocol.Lock{Requirements: []protocol.Hash{{}, {1}, {}}},
	}
	for number, empty := range wire.Registered() {
		if betweenFirms(number) {
			all = append(all, empty, sampleOf(empty))
		}
	}
	return all
}

func TestTheLibraryReadsAndWritesOurBytes(t *testing.T) {
	messages := published(t)
	for _, m := range publicSamples() {
		ours := wire.EncodeMessage(m)
		theirs, err := rewrite(messages.ByName("Envelope"), ours)
		if err != nil || !bytes.Equal(ours, theirs) {
			t.Errorf("%T: we write %x, and it writes %x (%v)", m, ours, theirs, err)
		}
		if read, err := wire.DecodeMessage(theirs); !reflect.DeepEqual(read, m) {
			t.Errorf("%+v was read as %+v (%v)", m, read, err)
		}
	}
	for _, content := range letterContents {
		ours := wire.Marshal(sampleOf(content))
		theirs, err := rewrite(messages.ByName(protoreflect.Name(reflect.TypeOf(content).Elem().Name())), ours)
		if err != nil || !bytes.Equal(ours, theirs) {
			t.Errorf("%T: we write %x, and it writes %x (%v)", content, ours, theirs, err)
		}
	}
}

func TestFieldsMayBeUnknownOrInAnyOrder(t *testing.T) {
	envelope := published(t).ByName("Envelope")
	for seed := range uint64(10) {
		for _, m := range publicSamples() {
			data := disturb(rand.New(rand.NewPCG(seed, 0)), envelope, wire.EncodeMessage(m))
			if read, err := wire.DecodeMessage(data); !reflect.DeepEqual(read, m) {
				t.Fatalf("seed %d: %+v was read from %x as %+v (%v)", seed, m, data, read, err)
			}
		}
	}
}

// disturb shuffles the fields of a message and of those within it, and adds some that the schema lacks.
func disturb(random *rand.Rand, d protoreflect.MessageDescriptor, data []byte) []byte {
	fields := make([][]byte, lastPublic+1)
	for len(data) > 0 {
		number, _, size := protowire.ConsumeField(data)
		record := data[:size]
		if inner := d.Fields().ByNumber(number).Message(); inner != nil {
			value, _ := protowire.ConsumeBytes(record[protowire.SizeTag(number):])
			record = protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), disturb(random, inner, value))
		}
		fields[number], data = append(fields[number], record...), data[size:]
	}
	if d.Name() != "Envelope" {
		fields = append(fields,
			protowire.AppendString(protowire.AppendTag(nil, 40, protowire.BytesType), "new"),
			protowire.AppendFixed64(protowire.AppendTag(nil, 5000, protowire.Fixed64Type), 7))
	}
	if random.IntN(3) == 0 {
		random.Shuffle(len(fields), reflect.Swapper(fields))
	}
	return slices.Concat(fields...)
}

// Whatever we take, the library takes too, and finds the same in it.
func FuzzTheLibraryAgrees(f *testing.F) {
	envelope := published(f).ByName("Envelope")
	for i, m := range publicSamples() {
		f.Add(disturb(rand.New(rand.NewPCG(uint64(i), 0)), envelope, wire.EncodeMessage(m)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := wire.DecodeMessage(data)
		if err != nil || !public(envelope, m) {
			return
		}
		theirs, err := rewrite(envelope, data)
		if read, _ := wire.DecodeMessage(theirs); err != nil || !reflect.DeepEqual(read, m) {
			t.Errorf("we read %+v, and it read %+v (%v)", m, read, err)
		}
	})
}

func public(envelope protoreflect.MessageDescriptor, m wire.Value) bool {
	switch m := m.(type) {
	case nil:
		return true
	case *protocol.Request:
		return public(envelope, m.Body)
	case *protocol.Reply:
		return public(envelope, m.Body)
	}
	number, _, _ := protowire.ConsumeTag(wire.EncodeMessage(m))
	return envelope.Fields().ByNumber(number) != nil
}
