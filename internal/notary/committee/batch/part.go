package batch

import (
	"iter"
	"math/bits"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Part is some lines of a batch.
type Part struct {
	Batch Batch
	Lines Lines
}

func (p *Part) Code(c *wire.Coder) { c.Fields(&p.Batch, &p.Lines) }

// Dense reports whether the part is well formed, and has a quarter of its batch's lines at least.
// Fewer are cheaper one by one, and would let one line buy the hashing and the space of hundreds.
func (p *Part) Dense() bool {
	n, set := len(p.Batch.Answers), p.Lines.Bits
	return 0 < n && n <= protocol.MaxAnswers && 4*p.Lines.Len() >= n && 8*(len(set)-1)+bits.Len8(set[len(set)-1]) <= n
}

// Lines is a set of lines. The zero value is empty.
type Lines struct {
	Bits []byte // From the lowest of the first byte.
}

func (s *Lines) Code(c *wire.Coder) { c.Fields(&s.Bits) }

// All returns the first n lines.
func All(n int) (s Lines) {
	for line := range n {
		s.Add(line)
	}
	return s
}

// Add puts a line in the set.
func (s *Lines) Add(line int) {
	for len(s.Bits) <= line/8 {
		s.Bits = append(s.Bits, 0)
	}
	s.Bits[line/8] |= 1 << (line % 8)
}

// Has reports whether a line is in the set.
func (s Lines) Has(line int) bool { return line/8 < len(s.Bits) && s.Bits[line/8]&(1<<(line%8)) != 0 }

// Len is the number of lines.
func (s Lines) Len() (n int) {
	for _, b := range s.Bits {
		n += bits.OnesCount8(b)
	}
	return n
}

// Each yields the lines in order.
func (s Lines) Each() iter.Seq[int] {
	return func(yield func(int) bool) {
		for line := range 8 * len(s.Bits) {
			if s.Has(line) && !yield(line) {
				return
			}
		}
	}
}

// Nth returns the line that has n before it in the set.
func (s Lines) Nth(n int) int {
	i := 0
	for ; n >= bits.OnesCount8(s.Bits[i]); i++ {
		n -= bits.OnesCount8(s.Bits[i])
	}
	b := s.Bits[i]
	for range n {
		b &= b - 1
	}
	return 8*i + bits.TrailingZeros8(b)
}
