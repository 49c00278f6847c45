package archive

import (
	"cmp"
	"encoding/binary"
	"slices"

	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file finds a payment's page. Deadlines fall into spans of 65 ms, and a page's payments mostly into a few of those.
// So the index has one row, a run, for each page in each span, and the spans in use are in memory.
// A look reads a whole span. Anyone can choose a deadline, so one that is full takes further payments in a row each.

const (
	spanBits = 16
	// A span is full with spanRuns runs, or spanPayments payments in them.
	spanRuns     = 256
	spanPayments = 8192
	// A span with more than a few runs has a sieve, which tells of nearly every new payment at once that it is not there.
	fewRuns   = 2
	sieveBits = 1 << 16
	// spansKept is about how many bytes of spans stay in memory, at least.
	spansKept = 8 << 20
)

func init() { wire.Stored[run]("notary run of the index", 1) }

// A run is the payments of one page in one span.
type run struct {
	Page     uint64
	Payments []protocol.PaymentID // In order.
}

func (r *run) Code(c *wire.Coder) { c.Fields(&r.Page, wire.List(&r.Payments)) }

type span struct {
	runs     []run
	payments int
	sieve    *[sieveBits / 64]uint64
	singles  bool // Some of its payments have rows of their own.
}

type index struct {
	disk  store.Store
	id    protocol.CommitteeID
	floor uint64

	young, old map[uint64]*span
	size       int // Of the young.
}

// spanOf numbers a span by its first instant.
func spanOf(deadline protocol.Instant) uint64 { return uint64(deadline) >> spanBits << spanBits }

func compareIDs(a, b protocol.PaymentID) int {
	if order := cmp.Compare(binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:])); order != 0 {
		return order
	}
	return a.Compare(b)
}

func (x *index) span(number uint64) *span {
	s := x.young[number]
	if s != nil {
		return s
	}
	if s = x.old[number]; s == nil {
		s = x.read(number)
	}
	if x.young == nil || x.size > spansKept {
		x.young, x.old, x.size = map[uint64]*span{}, x.young, 0
	}
	x.young[number], x.size = s, x.size+1024+s.size()
	return s
}

func (x *index) read(number uint64) *span {
	first := store.Index.Key(x.id, number)
	s := &span{singles: x.disk.Any(first[:len(first)-spanBits/8])}
	x.disk.Scan(store.Runs.Key(x.id, number), func(row []byte) { s.add(*load[run](row)) })
	return s
}

func (s *span) size() int {
	if s.sieve != nil {
		return 32*s.payments + sieveBits/8
	}
	return 32 * s.payments
}

func (s *span) add(r run) {
	s.runs, s.payments = append(s.runs, r), s.payments+len(r.Payments)
	unsifted := s.runs[len(s.runs)-1:]
	if s.sieve == nil && len(s.runs) > fewRuns && s.payments >= sieveBits/256 {
		s.sieve, unsifted = new([sieveBits / 64]uint64), s.runs
	}
	for i := 0; i < len(unsifted) && s.sieve != nil; i++ {
		for j := range unsifted[i].Payments {
			word, bits := sift(&unsifted[i].Payments[j])
			s.sieve[word] |= bits
		}
	}
}

// sift returns a payment's bits in a sieve. An ID that was chosen to get through only costs the search.
func sift(id *protocol.PaymentID) (word int, bits uint64) {
	return int(binary.BigEndian.Uint16(id[:])) % (sieveBits / 64), 1<<(id[2]%64) | 1<<(id[3]%64) | 1<<(id[4]%64)
}

func (x *index) find(id protocol.PaymentID, deadline protocol.Instant) (page uint64) {
	s := x.span(spanOf(deadline))
	if s.singles {
		page, _ = binary.Uvarint(x.disk.Get(store.Index.PaymentKey(x.id, id, deadline)))
	}
	if word, bits := sift(&id); s.sieve != nil && s.sieve[word]&bits != bits {
		return page
	}
	// Only half a snapshot from another branch can name a payment twice. The later page shows that.
	for i := range s.runs {
		if _, found := slices.BinarySearchFunc(s.runs[i].Payments, id, compareIDs); found {
			page = max(page, s.runs[i].Page)
		}
	}
	return page
}

// add returns the changes that index an open page. They must be written before the next look.
func (x *index) add(p *Page) (changes []store.Change) {
	verdicts, deadlines := p.Verdicts(), p.Deadlines()
	var numbers []uint64
	lines := map[uint64][]int{}
	for i, deadline := range deadlines {
		number := spanOf(deadline)
		if lines[number] = append(lines[number], i); len(lines[number]) == 1 {
			numbers = append(numbers, number)
		}
	}
	for _, number := range numbers {
		switch s := x.span(number); {
		case slices.ContainsFunc(s.runs, func(r run) bool { return r.Page == p.Number }): // A restart files it again.
		case len(s.runs) >= spanRuns || s.payments >= spanPayments:
			s.singles = true
			page := binary.AppendUvarint(nil, p.Number)
			for _, i := range lines[number] {
				changes = append(changes, store.Change{Key: store.Index.PaymentKey(x.id, verdicts[i].Payment, deadlines[i]), Value: page})
			}
		default:
			r := run{p.Number, make([]protocol.PaymentID, 0, len(lines[number]))}
			for _, i := range lines[number] {
				r.Payments = append(r.Payments, verdicts[i].Payment)
			}
			slices.SortFunc(r.Payments, compareIDs)
			x.size -= s.size()
			s.add(r)
			x.size += s.size()
			changes = append(changes, store.Change{Key: store.Runs.Key(x.id, number, p.Number), Value: wire.Append(make([]byte, 0, 16+32*len(r.Payments)), &r)})
		}
	}
	return changes
}
