// Package closing is what is left of a committee's verdicts once it has forgotten them. A closing is one file, for one span of
// deadlines. It lists every payment with such a deadline that executed, and a quorum has sealed it. So any copy
// proves either verdict on any payment in its span, an abort by absence, with no member's help.
//
// A file is a header and some compressed blocks, and one verdict takes the header and one block. docs/formats.md has the bytes.
package closing

import (
	"bytes"
	"hash/crc32"
	"sync"

	"github.com/klauspost/compress/zstd"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func init() {
	wire.Stored[Header]("closing's header", 1)
	wire.Stored[block]("closing's block", 1)
}

const (
	// blockPayments bounds the work of proving one verdict, to about a quarter of a millisecond.
	blockPayments = 512
	// maxBlock is above what so many can take before they are compressed.
	maxBlock = blockPayments * 512
	// lead is the header's length and checksum, which begin the file.
	lead = 8
)

// A Span is the deadlines after From, up to Until. A committee's spans follow each other from zero, and its last ends with protocol.Never.
type Span struct{ From, Until protocol.Instant }

func (s *Span) Code(c *wire.Coder) { c.Fields(&s.From, &s.Until) }

// Has reports whether a deadline is in the span.
func (s Span) Has(deadline protocol.Instant) bool { return s.From < deadline && deadline <= s.Until }

// A Header is all of a closing but its payments.
type Header struct {
	Committee protocol.Committee
	Grants    []protocol.Grant
	Span
	History protocol.Hash // Of the log, up to the height of the seal, at which it closed the span.
	Blocks  []extent
	Seal    protocol.Seal
}

func (h *Header) Code(c *wire.Coder) {
	c.Fields(&h.Committee, wire.List(&h.Grants), &h.Span, &h.History, wire.List(&h.Blocks), &h.Seal)
}

// An extent describes one block.
type extent struct {
	Low       protocol.Rank
	Root      protocol.Hash
	Size, Sum uint64 // Of its bytes in the file. Members need not compress alike, so no seal covers these.
}

func (e *extent) Code(c *wire.Coder) { c.Fields(&e.Low, &e.Root, &e.Size, &e.Sum) }

// tree is the top of the one that is sealed.
func (h *Header) tree() protocol.Tree {
	var leaves []protocol.Hash
	for _, e := range h.Blocks {
		leaves = append(leaves, e.Root)
	}
	return protocol.TreeOf(append(leaves, protocol.Digest("closing", &h.Span, &h.History)))
}

// An Executed is a payment with its receiver's acceptance, without which no ledger would execute it.
type Executed struct {
	protocol.Rank
	Acceptance protocol.Proof
}

func (e *Executed) Code(c *wire.Coder) { c.Fields(&e.Rank, &e.Acceptance) }

// A block is all that executed above one rank, and up to another.
type block struct {
	Low, High protocol.Rank
	Executed  []Executed
}

func (b *block) Code(c *wire.Coder) { c.Fields(&b.Low, &b.High, wire.List(&b.Executed)) }

// gap is the one before the i-th payment.
func (b *block) gap(i int) protocol.Gap {
	g := protocol.Gap{Low: b.Low, High: b.High}
	if i > 0 {
		g.Low = b.Executed[i-1].Rank
	}
	if i < len(b.Executed) {
		g.High = b.Executed[i].Rank
	}
	return g
}

// tree has gaps and verdicts by turns. Its last leaf covers the block's encoding, so that a copy cannot have false acceptances.
func (b *block) tree(encoded []byte) protocol.Tree {
	leaves := make([]protocol.Hash, 0, 2*len(b.Executed)+2)
	for i := range b.Executed {
		leaves = append(leaves, b.gap(i).Leaf(), protocol.Verdict{Payment: b.Executed[i].Payment, Execute: true}.Leaf())
	}
	return protocol.TreeOf(append(leaves, b.gap(len(b.Executed)).Leaf(), protocol.LongDigest("block of a closing", &encoded)))
}

// after is above the rank of every payment with a deadline.
func after(deadline protocol.Instant) protocol.Rank {
	return protocol.Rank{Deadline: deadline, Payment: protocol.PaymentID(bytes.Repeat([]byte{0xff}, len(protocol.PaymentID{})))}
}

// The payments of one batch share a signature and most of their paths, which is all that there is to compress.
var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	encoder    = sync.OnceValue(func() *zstd.Encoder {
		return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(maxBlock), zstd.WithEncoderCRC(false), zstd.WithNoEntropyCompression(true)))
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBlock)))
	})
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }
