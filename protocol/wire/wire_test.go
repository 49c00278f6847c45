package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

type sample struct {
	Count  uint64
	Delta  int64
	On     bool
	Name   string
	Parts  [][]byte
	Kids   []sample
	Next   *sample
	Inside Value
}

func (s *sample) Code(c *Coder) {
	c.Fields(&s.Count, &s.Delta, &s.On, &s.Name, &s.Parts, List(&s.Kids), Optional(&s.Next), Message(&s.Inside))
}

// Like the protocol's structures, and unlike a sample, a crate cannot hold itself.
type crate struct {
	Hash, Sig, Key [32]byte
	Wait           time.Duration
	Boxes          []box
	Names          []string
}

type box struct {
	Ballast [600]byte
	Lid     *lid
}

type lid struct{ Ballast [600]byte }

func (m *crate) Code(c *Coder) {
	c.Array(m.Hash[:])
	c.Sized(m.Sig[:])
	c.Ed25519(&m.Key)
	c.Fields(&m.Wait, List(&m.Boxes), &m.Names)
}

func (m *box) Code(c *Coder) { c.Fields(Optional(&m.Lid)) }
func (*lid) Code(*Coder)     {}

type row struct{ sample }

func init() {
	Register[sample](1)
	Register[crate](2)
	Stored[row]("row", 2)
}

func unhex(text string) []byte {
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		panic(err)
	}
	return data
}

func TestEncodingIsAsSpecified(t *testing.T) {
	s := &sample{Count: 300, Delta: -2, On: true, Name: "hi", Parts: [][]byte{{7}}}
	for want, got := range map[string][]byte{
		"ac02 03 01 026869 010107 00 00 00": Encode(s),
		"000000000000012c fffffffffffffffe 01 000000026869 000000010000000107 00000000 00 0000000000000000": AppendCanonical(nil, s),
		"0a17 08ac02 10feffffffffffffffff01 1801 22026869 2a0107":                                           EncodeMessage(s),
	} {
		if !bytes.Equal(got, unhex(want)) {
			t.Errorf("got %x, want %s", got, want)
		}
	}
}

func TestRoundTrip(t *testing.T) {
	want := sample{
		Count: math.MaxUint64, Delta: math.MinInt64, Kids: make([]sample, 40),
		Next: &sample{Delta: math.MaxInt64, Next: new(sample)}, Inside: &sample{Name: strings.Repeat("inner", 5000)},
	}
	var got sample
	if err := Decode(Encode(&want), &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	if got, err := DecodeMessage(EncodeMessage(&want)); !reflect.DeepEqual(got, &want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func tooDeep() *sample {
	deep := &sample{}
	for range maxDepth + 1 {
		deep = &sample{Inside: deep}
	}
	return deep
}

func TestRefusesAllButTheOneEncoding(t *testing.T) {
	for name, data := range map[string][]byte{
		"empty":             {},
		"cut short":         {0, 0, 0, 0, 0, 0, 0},
		"trailing byte":     {0, 0, 0, 0, 0, 0, 0, 0, 0},
		"padded varint":     {0x80, 0, 0, 0, 0, 0, 0, 0, 0},
		"65-bit varint":     append(bytes.Repeat([]byte{0xff}, 9), 2, 0, 0, 0, 0, 0, 0, 0),
		"a bool of 2":       {0, 0, 2, 0, 0, 0, 0, 0},
		"an enormous list":  {0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0x0f, 0, 0, 0},
		"an unknown kind":   {0, 0, 0, 0, 0, 0, 0, 99},
		"nested too deeply": Encode(tooDeep()),
	} {
		if Decode(data, new(sample)) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestRefusesBadProtobuf(t *testing.T) {
	zeros := strings.Repeat("00", 32)
	for name, text := range map[string]string{
		"no message":                 "",
		"two messages":               "0a00 1200",
		"one message twice":          "0a00 0a00",
		"a number for a message":     "0801",
		"cut short":                  "0a03 2205 68",
		"a field twice":              "0a04 0801 0802",
		"a field twice, apart":       "0a06 0801 1801 0802",
		"a structure twice":          "0a04 3a00 3a00",
		"the wrong wire type":        "0a02 0a00",
		"a bool of 2":                "0a02 1802",
		"text that is not UTF-8":     "0a03 2201ff",
		"a group":                    "0a02 7b7c",
		"field 0":                    "0a02 0000",
		"a short hash":               "1203 0a0101",
		"a signature of zeros":       "1222 1220" + zeros,
		"a key of another kind":      "1226 1a24 0802 1220 01" + zeros[2:],
		"a key of no kind":           "1224 1a22 1220 01" + zeros[2:],
		"a kind with no key":         "1204 1a02 0801",
		"a duration that overflows":  "120a 20ffffffffffffffff7f",
		"messages nested too deeply": hex.EncodeToString(EncodeMessage(tooDeep())),
	} {
		if m, err := DecodeMessage(unhex(text)); err == nil {
			t.Errorf("%s: accepted as %+v", name, m)
		}
	}
}

func TestAnUnknownMessageKeepsItsNumber(t *testing.T) {
	m, err := DecodeMessage(unhex("0a09 0805 4205 fa01020801"))
	if want := (&sample{Count: 5, Inside: &Unrecognized{31}}); !reflect.DeepEqual(m, want) {
		t.Errorf("got %+v, %v", m, err)
	}
}

func TestBadTextIsNotSent(t *testing.T) {
	if m, err := DecodeMessage(EncodeMessage(&sample{Name: "a\xffb"})); err != nil || m.(*sample).Name != "a?b" {
		t.Errorf("got %+v, %v", m, err)
	}
}

func TestALaterVersionIsNotMalformed(t *testing.T) {
	data := Encode(new(row))
	for version, want := range map[byte]error{1: ErrMalformed, 2: nil, 3: ErrTooNew} {
		data[0] = version
		if err := Decode(data, new(row)); !errors.Is(err, want) {
			t.Errorf("version %d: %v", version, err)
		}
	}
}

func TestAPeerCannotSendMillionsOfEmptyItems(t *testing.T) {
	wide := &sample{Parts: make([][]byte, 1<<20)}
	nested := &sample{Kids: slices.Repeat([]sample{{Parts: make([][]byte, 1<<10)}}, 1<<10)}
	for _, s := range []Value{wide, nested} {
		if _, err := DecodeMessage(EncodeMessage(s)); err == nil {
			t.Error("accepted from a peer")
		}
		if err := Decode(Encode(s), new(sample)); err != nil {
			t.Errorf("refused from our own disk: %v", err)
		}
	}
}

// The input is a crate of some records, many times over, and then some more.
func FuzzAPeerPaysForWhatItMakesUsAllocate(f *testing.F) {
	for _, times := range []uint16{1, 100, 3000, 6000, 65535} {
		for _, records := range []string{"2a00", "2a020a00", "3200", "32002a00", "2a00321e" + strings.Repeat("61", 30), "7800", "320161"} {
			f.Add(unhex(records), times, []byte{})
			f.Add(unhex(records), times, unhex("2001")) // Out of order.
		}
	}
	f.Fuzz(func(t *testing.T, records []byte, times uint16, rest []byte) {
		data := protowire.AppendBytes([]byte{0x12}, append(bytes.Repeat(records[:min(len(records), 60)], int(times)), rest...))
		var items int
		var err error
		got, allowed := allocated(func() { _, items, err = DecodeCounting(data) }), 4<<20+5*len(data)
		if err == nil {
			allowed = min(allowed, itemSize*items+5*len(data))
		}
		if got > allowed {
			t.Errorf("%d bytes, counted as %d items, took %d (%v)", len(data), items, got, err)
		}
		if got := allocated(func() { _, _ = DecodeMessage(data) }); got > 4<<10+33*len(data) {
			t.Errorf("%d bytes took %d, and nobody was charged", len(data), got)
		}
	})
}

// allocated returns the bytes that a decoder took.
func allocated(decode func()) int {
	const slack = 64 << 10 // For the test's own goroutines.
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	decode()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc-before.TotalAlloc) - slack
}

func TestRecordsThatAreSteppedOverAreCharged(t *testing.T) {
	junk := bytes.Repeat(unhex("7800"), 10000)
	_, items, err := DecodeCounting(protowire.AppendBytes([]byte{0x12}, slices.Concat(unhex("2a00 3200"), junk)))
	if err != nil || items < 1000 {
		t.Errorf("three passes counted as %d items (%v)", items, err)
	}
}

func TestFieldsComeInAnyOrder(t *testing.T) {
	m, err := DecodeMessage(unhex("0a0e 2a0107 22026869 2a0108 0805 3a00"))
	if want := (&sample{Count: 5, Name: "hi", Parts: [][]byte{{7}, {8}}, Next: new(sample)}); !reflect.DeepEqual(m, want) {
		t.Errorf("got %+v, %v", m, err)
	}
}

type choice struct {
	Named bool
	Name  string
}

func (*choice) Varies() {}

func (m *choice) Code(c *Coder) {
	if c.Fields(&m.Named); m.Named {
		c.Fields(&m.Name)
	}
}

func TestWhatVariesIsAskedEachTime(t *testing.T) {
	want := []choice{{}, {true, "hi"}}
	var got []choice
	data := Encode(List(&want))
	if err := Decode(data, List(&got)); err != nil || !slices.Equal(got, want) || !bytes.Equal(data, unhex("02 00 01026869")) {
		t.Errorf("got %+v from %x, %v", got, data, err)
	}
}

func TestOnlyDecodingInPlaceSharesTheBytes(t *testing.T) {
	data := Encode(&sample{Parts: [][]byte{{7}}})
	var own, shared sample
	if err := errors.Join(Decode(data, &own), DecodeInPlace(data, &shared)); err != nil {
		t.Fatal(err)
	}
	clear(data)
	if own.Parts[0][0] != 7 || shared.Parts[0][0] != 0 || cap(shared.Parts[0]) != 1 {
		t.Errorf("%v and %v", own.Parts, shared.Parts)
	}
}

// Padding is dropped when a message is read. If only padding made one acceptable, a node that passed it on would lose its link.
func TestALinkTakesWhatAnHonestPeerPassesOn(t *testing.T) {
	padded := protowire.AppendBytes(append(bytes.Repeat(unhex("2a00"), 1024), 0x7a), make([]byte, 1<<20))
	m, _, err := DecodeCounting(protowire.AppendBytes([]byte{0x12}, padded))
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := DecodeCounting(EncodeMessage(m)); err != nil {
		t.Error(err)
	}
	if _, err := DecodeMessage(EncodeMessage(m)); err == nil {
		t.Error("a reader that charges only for bytes took it too")
	}
}

func TestNamesThatAreAlikeStayApart(t *testing.T) {
	var names Names
	for length := range 20 {
		for differs := range length + 1 {
			name := bytes.Repeat([]byte{'a'}, length+1)
			name[differs] = 'b'
			if name = name[:length]; names.Of(name) != string(name) {
				t.Errorf("%q came back as %q", name, names.Of(name))
			}
		}
	}
}
