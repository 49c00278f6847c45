package closing

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// ErrDamaged says that a file is not a closing that its committee sealed.
var ErrDamaged = errors.New("the closing is damaged")

func damaged(how string) error { return fmt.Errorf("%w: %s", ErrDamaged, how) }

// A Reader is a closing whose header has been checked. Whether to trust its committee is for the caller to say.
type Reader struct {
	Header
	file   io.ReaderAt
	top    protocol.Tree
	starts []int64 // Of the blocks.

	// The block that was read last.
	number int
	block  *block
	tree   protocol.Tree
}

// Read checks the header of a file.
func Read(file io.ReaderAt, size int64) (*Reader, error) {
	r := &Reader{file: file}
	if size < lead {
		return nil, damaged("it is cut short")
	}
	start, err := r.bytes(0, lead)
	if err != nil {
		return nil, err
	}
	at := lead + int64(binary.LittleEndian.Uint32(start))
	if at > size {
		return nil, damaged("it is cut short")
	}
	header, err := r.bytes(lead, uint64(at-lead))
	if err != nil {
		return nil, err
	} else if checksum(header) != binary.LittleEndian.Uint32(start[4:]) {
		return nil, damaged("its header fails its checksum")
	}
	if err := wire.Decode(header, &r.Header); errors.Is(err, wire.ErrTooNew) {
		return nil, err
	} else if err != nil || len(r.Blocks) == 0 || r.Blocks[0].Low != after(r.From) {
		return nil, damaged("its header is malformed")
	}
	for _, e := range r.Blocks {
		r.starts, at = append(r.starts, at), at+int64(min(e.Size, uint64(size)))
	}
	switch r.top = r.Header.tree(); {
	case at != size:
		return nil, damaged("it has the wrong length")
	case r.Seal.Fast || !r.Seal.Genuine(r.top.Root(), &r.Committee):
		return nil, damaged("its committee did not seal it")
	case !r.Committee.Granted(r.Grants, protocol.Never):
		return nil, damaged("its members' keys are not those of their identities")
	}
	return r, nil
}

func (r *Reader) bytes(at int64, n uint64) ([]byte, error) {
	data := make([]byte, n)
	_, err := io.ReadFull(io.NewSectionReader(r.file, at, int64(n)), data)
	return data, err
}

func (r *Reader) load(number int) error {
	if r.block != nil && r.number == number {
		return nil
	}
	e, b, high := &r.Blocks[number], new(block), after(r.Until)
	if number+1 < len(r.Blocks) {
		high = r.Blocks[number+1].Low
	}
	data, err := r.bytes(r.starts[number], e.Size)
	if err != nil {
		return err
	} else if uint64(checksum(data)) != e.Sum {
		return damaged(fmt.Sprintf("block %d fails its checksum", number))
	}
	if data, err = decoder().DecodeAll(data, nil); err != nil || wire.Decode(data, b) != nil {
		return damaged(fmt.Sprintf("block %d is malformed", number))
	}
	tree := b.tree(data)
	if tree.Root() != e.Root || b.Low != e.Low || b.High != high {
		return damaged(fmt.Sprintf("block %d is not the one that was sealed", number))
	}
	r.number, r.block, r.tree = number, b, tree
	return nil
}

// Prove returns the verdict on a payment whose deadline is in the span. It is quickest for payments that come in order.
func (r *Reader) Prove(rank protocol.Rank) (protocol.Leaf, error) {
	leaf := protocol.Leaf{Payment: rank.Payment}
	if !r.Has(rank.Deadline) {
		panic(fmt.Sprintf("closing: deadline %d is not in %v", rank.Deadline, r.Span))
	}
	next, _ := slices.BinarySearchFunc(r.Blocks, rank, func(e extent, rank protocol.Rank) int { return e.Low.Compare(rank) })
	if err := r.load(next - 1); err != nil {
		return leaf, err
	}
	i, found := slices.BinarySearchFunc(r.block.Executed, rank, func(e Executed, rank protocol.Rank) int { return e.Compare(rank) })
	if above := r.top.Path(r.number); found {
		leaf.Execute, leaf.Path, leaf.Acceptance = true, append(r.tree.Path(2*i+1), above...), &r.block.Executed[i].Acceptance
	} else {
		leaf.Path = r.block.gap(i).Carry(append(r.tree.Path(2*i), above...))
	}
	return leaf, nil
}

// Check reads every block, and counts the payments.
func (r *Reader) Check() (executed int, err error) {
	for number := range r.Blocks {
		if err := r.load(number); err != nil {
			return 0, err
		}
		executed += len(r.block.Executed)
	}
	return executed, nil
}

// Is says why the closing is not the one that it was taken for, or is nil.
func (r *Reader) Is(committee protocol.CommitteeID, span Span) error {
	if r.Seal.Committee != committee || r.Span != span {
		return damaged(fmt.Sprintf("it is really %s of committee %s", r.name(), r.Seal.Committee))
	}
	return nil
}
