package closing

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Source returns, in order, the first of a span's executed payments that are above a rank, and whether there are more.
type Source func(above protocol.Rank) (part []Executed, more bool, err error)

// A Draft is a closing that lacks its votes.
type Draft struct {
	Header
	Statement protocol.Hash // What members sign.
	// Any number of payments can share a deadline. If they come in several parts, the body is not kept, and is drawn again as it is written.
	body   [][]byte
	source Source
}

// Draw makes the draft of the span that a log closed at some height. It calls rest after each block, with the part of them that it has made.
func Draw(charter *protocol.Charter, span Span, height uint64, history protocol.Hash, source Source, rest func(part float64)) (*Draft, error) {
	d := &Draft{Header: Header{Committee: charter.Committee, Grants: charter.Grants, Span: span, History: history}}
	d.Seal = protocol.Seal{Committee: charter.Committee.ID(), Height: height}
	made, payments := 0, 0
	watched := func(above protocol.Rank) (part []Executed, more bool, err error) {
		if part, more, err = source(above); more {
			d.source = source
		}
		payments += len(part)
		return part, more, err
	}
	var err error
	d.Blocks, err = drawBlocks(span, watched, func(data []byte) error {
		if d.source == nil {
			d.body = append(d.body, slices.Clone(data))
		}
		made++
		rest(float64(made) / float64(1+payments/blockPayments))
		return nil
	})
	if err != nil {
		return nil, err
	}
	d.Statement = d.Seal.Statement(d.tree().Root())
	return d, nil
}

// drawBlocks gives write the bytes of each block in turn. They do not depend on where the source's parts end.
func drawBlocks(span Span, source Source, write func([]byte) error) (blocks []extent, err error) {
	var executed, part []Executed
	var encoded, data []byte
	for low, end, more := after(span.From), after(span.Until), true; low != end; {
		for more && len(executed) <= blockPayments {
			last := low
			if executed = slices.Clone(executed); len(executed) > 0 { // That frees the rest of the last part.
				last = executed[len(executed)-1].Rank
			}
			if part, more, err = source(last); err != nil {
				return nil, err
			}
			executed = slices.Insert(part, 0, executed...)
		}
		n := min(len(executed), blockPayments)
		b := block{Low: low, High: end, Executed: executed[:n]}
		if executed = executed[n:]; len(executed) > 0 {
			b.High = b.Executed[n-1].Rank
		}
		encoded = wire.Append(encoded[:0], &b)
		data = encoder().EncodeAll(encoded, data[:0])
		blocks, low = append(blocks, extent{low, b.tree(encoded).Root(), uint64(len(data)), uint64(checksum(data))}), b.High
		if err := write(data); err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

// Sealed returns the closing's file, with a quorum's votes.
func (d *Draft) Sealed(votes []protocol.Vote) io.WriterTo {
	s := sealedDraft(*d)
	s.Seal.Votes = votes
	return &s
}

type sealedDraft Draft

func (s *sealedDraft) WriteTo(w io.Writer) (size int64, err error) {
	write := func(data []byte) error {
		n, err := w.Write(data)
		size += int64(n)
		return err
	}
	header := wire.Encode(&s.Header)
	start := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(header))), checksum(header))
	for _, data := range append([][]byte{slices.Concat(start, header)}, s.body...) {
		if err := write(data); err != nil {
			return size, err
		}
	}
	if s.source == nil {
		return size, nil
	}
	blocks, err := drawBlocks(s.Span, s.source, write)
	if err == nil && !slices.Equal(blocks, s.Blocks) {
		err = errors.New("the verdicts of a closing have left the store since it was drawn")
	}
	return size, err
}
