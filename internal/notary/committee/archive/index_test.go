package archive

import (
	"testing"

	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// The deadlines fill one span by its runs and another by its payments, and are scattered over more spans than memory keeps.
func TestTheIndexFindsEachPaymentAndNoOther(t *testing.T) {
	slow.Medium(t)
	disk := memstore.New()
	a := Open(disk, protocol.CommitteeID{1})
	var pages []*Page
	for number := range uint64(2 * spanRuns) {
		p := &Page{Number: number + 1}
		for i := range 100 {
			deadline := protocol.Instant(min(i, 1)) << spanBits
			if i > 50 {
				deadline = protocol.Instant(100*int(number)+i) << spanBits
			}
			p.Lines = append(p.Lines, Line{Deadline: deadline + 7, Verdict: protocol.Verdict{Payment: protocol.PaymentID(protocol.Digest("test", &number, &i))}})
		}
		a.File(p)
		a.File(p) // As after a restart.
		pages = append(pages, p)
	}
	for _, a := range []Archive{a, Open(disk, a.id)} {
		for _, p := range pages {
			for _, l := range p.Lines {
				other := l.Verdict.Payment
				other[31]++
				if found, stray := a.Find(l.Verdict.Payment, l.Deadline), a.Find(other, l.Deadline); found != p.Number || stray != 0 {
					t.Fatalf("a payment of page %d is found on %d, and its neighbour on %d", p.Number, found, stray)
				}
			}
		}
		if s := a.span(1 << spanBits); s.payments > spanPayments+MaxLines || len(a.span(0).runs) > spanRuns {
			t.Error("a span has outgrown its bounds")
		}
	}
}
