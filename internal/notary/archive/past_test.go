package archive_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/notary/archive"
	"example.com/relay/internal/notary/closing"
	"example.com/relay/internal/notary/store"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/memstore"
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
		executed, missing := a.Executed(part, floor, pages)
		if part.Until != archive.Edge(part.Until) || missing != 0 || len(executed) == 0 || len(executed) > pages {
			t.Fatalf("%v has %d payments, and misses page %d", part, len(executed), missing)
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
	bugs.Open(t, 2425, bugs.Always)
	const pages, most = 2000, 200
	a := archive.Open(memstore.New(), protocol.CommitteeID{1})
	for number := uint64(1); number <= pages; number++ {
		v := protocol.Verdict{Payment: protocol.PaymentID(protocol.Digest("test", &number)), Execute: true}
		a.File(&archive.Page{Number: number, Lines: []archive.Line{{Deadline: 1 << 20, Verdict: v, Acceptance: new(protocol.Proof)}}})
	}
	if executed, _ := a.Executed(closing.Span{Until: a.Cut(closing.Span{Until: protocol.Never}, most)}, 0, pages); len(executed) > 2*most {
		t.Errorf("it has %d payments", len(executed))
	}
}
