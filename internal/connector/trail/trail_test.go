package trail

import (
	"bytes"
	"reflect"
	"testing"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func TestANoteOpensOnlyForItsWriterAndItsEscrow(t *testing.T) {
	old, next := protocol.KeyFromSeed([32]byte{1}), protocol.KeyFromSeed([32]byte{2})
	before := &Trail{Ledger: "L03", Escrow: protocol.EscrowID{7}, Payer: "C042", Amount: 123_456, Expiry: 1e15 + 8e6}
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

// released is the text as 4ac16274 reads it.
type released struct {
	ledger, payer string
	amount        protocol.Amount
	gap           protocol.Instant
	escrow        []byte
}

func init() { wire.Stored[released]("released trail", 1) }

func (r *released) Code(c *wire.Coder) { c.Fields(&r.ledger, &r.payer, &r.amount, &r.gap, &r.escrow) }

func TestTheReleaseBeforeReadsATrailThatHasARate(t *testing.T) {
	key := protocol.KeyFromSeed([32]byte{1})
	s, before := NewSealer(key, []protocol.PrivateKey{key}), Trail{"A", protocol.EscrowID{7, 31: 9}, "payer", 150, 8, 101}
	for _, slot := range []protocol.Hash{{}, protocol.Hash(before.Escrow)} {
		out := protocol.Escrow{Prepare: protocol.Prepare{Slot: protocol.Slot{Key: slot}, Terms: protocol.Terms{Mode: protocol.Universal}}}
		out.Note = s.Seal(&before, out.Terms.ID(), out.ID, &out.Prepare)
		plain, _ := s.writer.Open(nil, out.Note[1:], protocol.Binding{Payment: out.Terms.ID()})
		var r released
		err := wire.Decode(plain, &r)
		got := Trail{r.ledger, protocol.EscrowID(slot), r.payer, r.amount, r.gap, before.Asked}
		if copy(got.Escrow[:], r.escrow); err != nil || got != before || *s.Open(&out) != before {
			t.Errorf("it reads %+v (%v), and we read %+v", got, err, s.Open(&out))
		}
	}
}
