package archive_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/notary/closings/closing"
	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/internal/notary/store"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// Each page has a line in each of the first spans, which fill up, so that the index has rows of both kinds.
func TestALongPastIsClosedInBoundedPartsThatMissNothing(t *testing.T) {
	const pages, most, span = 300, 200, 1 << 16
	disk, err := store.Open(vfs.NewMem(), "store", func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	a := archive.Open(disk, protocol.CommitteeID{1})
	for number := uint64(1); number <= pages; number++ {
		p := &archive.Page{Number: number}
		for i, deadline := range []uint64{span - 1, span, 2 * span, (2 + number) * span} {
			v := protocol.Verdict{Payment: protocol.PaymentID(protocol.Digest("test", &number, &i)), Execute: true}
			p.Lines = append(p.Lines, archive.Line{Deadline: protocol.Instant(deadline + 10*span), Verdict: v, Acceptance: new(protocol.Proof)})
		}
		a.File(p)
	}
	var closed protocol.Instant
	var floor uint64
	total := 0
	for closed != protocol.Never {
		part := closing.Span{From: closed, Until: a.Cut(closing.Span{From: closed, Until: protocol.Never}, most)}
		executed, more, err := a.Executed(part, floor, pages, most)(protocol.Rank{})
		if part.Until != archive.Edge(part.Until) || err != nil || more || len(executed) == 0 || len(executed) > pages {
			t.Fatalf("%v has %d payments: %v", part, len(executed), err)
		}
		closed, total = part.Until, total+len(executed)
		floor, _ = a.Floor(floor, pages, closed)
		a.Drop(floor, closed)
	}
	if total != 4*pages || floor != pages-1 || disk.Any([]byte{byte(store.Index)}) || disk.Any([]byte{byte(store.Runs)}) {
		t.Errorf("%d payments, and a floor of %d", total, floor)
	}
}

func TestAClosingIsBoundedThoughItsPaymentsShareADeadline(t *testing.T) {
	slow.Medium(t)
	const pages, most = 2000, 200
	a := archive.Open(memstore.New(), protocol.CommitteeID{1})
	for number := uint64(1); number <= pages; number++ {
		v := protocol.Verdict{Payment: protocol.PaymentID(protocol.Digest("test", &number)), Execute: true}
		a.File(&archive.Page{Number: number, Lines: []archive.Line{{Deadline: 1 << 20, Verdict: v, Acceptance: new(protocol.Proof)}}})
	}
	span := closing.Span{Until: a.Cut(closing.Span{Until: protocol.Never}, most)}
	var draft *closing.Draft
	var whole []byte
	for _, most := range []int{pages, 512, 513, most} {
		var err error
		draft, err = closing.Draw(new(protocol.Charter), span, 1, protocol.Hash{}, func(above protocol.Rank) ([]closing.Executed, bool, error) {
			part, more, err := a.Executed(span, 0, pages, most)(above)
			if len(part) > 2*most {
				t.Errorf("it holds %d payments", len(part))
			}
			return part, more, err
		}, func(float64) {})
		var file bytes.Buffer
		if err == nil {
			_, err = draft.Sealed(nil).WriteTo(&file)
		}
		if most == pages {
			whole = file.Bytes()
		}
		if err != nil || len(draft.Blocks) != 4 || !bytes.Equal(file.Bytes(), whole) {
			t.Fatalf("in parts of %d it has %d bytes of %d: %v", most, file.Len(), len(whole), err)
		}
	}
	a.Drop(pages, span.Until)
	if _, err := draft.Sealed(nil).WriteTo(io.Discard); err == nil {
		t.Error("it is written though its pages have gone")
	}
}

// BenchmarkAClosing draws one of the largest size, from pages of batches of 32.
func BenchmarkAClosing(b *testing.B) {
	const payments = 1 << 17
	a, number := archive.Open(memstore.New(), protocol.CommitteeID{1}), uint64(0)
	for first := 0; first < payments; first += archive.MaxLines {
		number++
		p := &archive.Page{Number: number}
		for i := first; i < first+archive.MaxLines; i += 32 {
			part := batch.Part{Batch: batch.Batch{Receiver: protocol.PublicKey{1}.Key()}, Lines: batch.All(32)}
			*(*protocol.Hash)(part.Batch.Signature[:]) = protocol.Digest("test", &i)
			for line := i; line < i+32; line++ {
				deadline := protocol.Instant(1 + 300*(line+line*line%1000))
				part.Batch.Answers = append(part.Batch.Answers, batch.Answer{Deadline: deadline, Details: protocol.Digest("test", &line), Accept: true})
			}
			p.Batches = append(p.Batches, part)
		}
		a.File(p)
	}
	span := closing.Span{Until: archive.Edge(protocol.Instant(0).Add(time.Minute))}
	b.ReportAllocs()
	for b.Loop() {
		a.Cut(span, payments)
		draft, err := closing.Draw(new(protocol.Charter), span, 1, protocol.Hash{}, a.Executed(span, 0, number, payments), func(float64) {})
		if err != nil {
			b.Fatal(err)
		}
		a.Floor(0, number, span.Until)
		size, _ := draft.Sealed(nil).WriteTo(io.Discard)
		b.ReportMetric(float64(size)/payments, "B/payment")
	}
}
