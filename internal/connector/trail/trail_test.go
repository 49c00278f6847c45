package trail

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"example.com/relay/protocol"
)

func TestANoteOpensOnlyForItsWriterAndItsEscrow(t *testing.T) {
	old, next := protocol.KeyFromSeed([32]byte{1}), protocol.KeyFromSeed([32]byte{2})
	before := &Trail{Ledger: "L03", Escrow: protocol.EscrowID{7}, Payer: "C042", Amount: 123_456, Expiry: 1e15 + 8e6, Asked: 123_000}
	for key, most := range map[protocol.Hash]int{{7}: 40, {8}: 72} {
		out := protocol.Escrow{Prepare: protocol.Prepare{Slot: protocol.Slot{Payer: "C007", Key: key}, Terms: protocol.Terms{Mode: protocol.Universal}, Expiry: 1e15}}
		out.ID = out.On("L04")
		out.Note = NewSealer(old, nil).Seal(before, out.Terms.ID(), out.ID, &out.Prepare)
		reader := NewSealer(next, []protocol.PrivateKey{old, next})
		if got := reader.Open(&out); !reflect.DeepEqual(got, before) || len(out.Note) > most || bytes.Contains(out.Note, []byte("C042")) {
			t.Errorf("the note %q opens as %+v", out.Note, got)
		}
		if NewSealer(next, nil).Open(&out) != nil {
			t.Error("it opens under another key")
		}
		moved, otherTerms := out, out
		moved.ID[0]++
		otherTerms.Terms.Deadline++
		if reader.Open(&moved) != nil || reader.Open(&otherTerms) != nil {
			t.Error("it opens in another escrow")
		}
		for i := range out.Note {
			altered, cut := out, out
			altered.Note, cut.Note = bytes.Clone(out.Note), out.Note[:i]
			if altered.Note[i]++; reader.Open(&altered) != nil || reader.Open(&cut) != nil {
				t.Errorf("it opens though it is altered or cut at byte %d", i)
			}
		}
	}
}

func TestATrailOfTheFirstVersionOpens(t *testing.T) {
	key := protocol.KeyFromSeed([32]byte{1})
	s, out := NewSealer(key, []protocol.PrivateKey{key}), protocol.Escrow{Prepare: protocol.Prepare{Terms: protocol.Terms{Mode: protocol.Universal}}}
	plain := []byte("\x01\x06ledger\x05payer\x9e\xb2\x03\xa2\x8a\x03\x03\x1d\x90\xf8")
	out.Note = s.writer.Seal([]byte{protocol.TrailMark}, plain, protocol.Binding{Payment: out.Terms.ID()})
	if got := s.Open(&out); got == nil || *got != (Trail{"ledger", protocol.EscrowID{0x1d, 0x90, 0xf8}, "payer", 27791, 25233, 0}) {
		t.Errorf("it opens as %+v", got)
	}
}

func TestAnEarlierReleasesTrailHasItsRate(t *testing.T) {
	key, id := protocol.KeyFromSeed([32]byte{1}), protocol.EscrowID{7, 31: 9}
	s, out := NewSealer(key, []protocol.PrivateKey{key}), protocol.Escrow{Prepare: protocol.Prepare{Terms: protocol.Terms{Mode: protocol.Universal}}}
	plain := slices.Concat([]byte("\x01\x01A\x05payer\xac\x02\x10\x21"), id[:], []byte{101})
	out.Note = s.writer.Seal([]byte{protocol.TrailMark}, plain, protocol.Binding{Payment: out.Terms.ID()})
	if got := s.Open(&out); got == nil || *got != (Trail{"A", id, "payer", 150, 8, 101}) {
		t.Errorf("it opens as %+v", got)
	}
}
