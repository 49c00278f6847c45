package wire

import (
	"bytes"
	"encoding/hex"
	"math"
	"reflect"
	"slices"
	"testing"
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

func init() { Register[sample](1) }

func TestEncodingIsAsSpecified(t *testing.T) {
	got := Encode(&sample{Count: 300, Delta: -2, On: true, Name: "hi", Parts: [][]byte{{7}}})
	if want := "ac02" + "03" + "01" + "026869" + "010107" + "00" + "00" + "00"; hex.EncodeToString(got) != want {
		t.Errorf("got %x, want %s", got, want)
	}
}

func TestRoundTrip(t *testing.T) {
	want := sample{
		Count: math.MaxUint64, Delta: math.MinInt64, Kids: make([]sample, 40),
		Next: &sample{Delta: math.MaxInt64}, Inside: &sample{Name: "inner"},
	}
	var got sample
	if err := Decode(Encode(&want), &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestRefusesAllButTheOneEncoding(t *testing.T) {
	deep := &sample{}
	for range maxDepth + 1 {
		deep = &sample{Inside: deep}
	}
	for name, data := range map[string][]byte{
		"empty":             {},
		"cut short":         {0, 0, 0, 0, 0, 0, 0},
		"trailing byte":     {0, 0, 0, 0, 0, 0, 0, 0, 0},
		"padded varint":     {0x80, 0, 0, 0, 0, 0, 0, 0, 0},
		"65-bit varint":     append(bytes.Repeat([]byte{0xff}, 9), 2, 0, 0, 0, 0, 0, 0, 0),
		"a bool of 2":       {0, 0, 2, 0, 0, 0, 0, 0},
		"an enormous list":  {0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0x0f, 0, 0, 0},
		"an unknown kind":   {0, 0, 0, 0, 0, 0, 0, 99},
		"nested too deeply": Encode(deep),
	} {
		if Decode(data, new(sample)) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestAPeerCannotSendMillionsOfEmptyItems(t *testing.T) {
	wide := &sample{Parts: make([][]byte, 1<<20)}
	nested := &sample{Kids: slices.Repeat([]sample{{Parts: make([][]byte, 1<<10)}}, 1<<10)}
	for _, s := range []Value{wide, nested} {
		data := EncodeMessage(s)
		if _, err := DecodeMessage(data); err == nil {
			t.Error("accepted from a peer")
		}
		if err := Decode(Encode(s), new(sample)); err != nil {
			t.Errorf("refused from our own disk: %v", err)
		}
	}
}
