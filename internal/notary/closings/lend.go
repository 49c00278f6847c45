package closings

import (
	"io"
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/notary/closings/closing"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file sends closings to the members that are copying them.

func init() {
	wire.Register[Fetch](117)
	wire.Register[Chunk](118)
}

const (
	chunkSize = 1 << 20
	chunkCost = 32 << 10 // Added to its bytes, for finding even the smallest.
	lendRate  = 16 * chunkSize
)

// A Fetch asks for part of a committee's first closing that ends after an instant.
type Fetch struct {
	Committee protocol.CommitteeID
	After     protocol.Instant
	Offset    uint64
}

func (m *Fetch) Code(c *wire.Coder) { c.Fields(&m.Committee, &m.After, &m.Offset) }

// A Chunk answers a Fetch. It has no data if the member has no such closing.
type Chunk struct {
	Fetch
	Span closing.Span
	Size uint64 // Of the whole file.
	Data []byte
}

func (m *Chunk) Code(c *wire.Coder) { c.Fields(&m.Fetch, &m.Span, &m.Size, &m.Data) }

type request struct {
	member string
	Fetch
}

type lending struct {
	requests []request // The latest of each member's.
	bytes    flow.Limit
	sending  bool
}

func newLending() lending {
	return lending{bytes: flow.Limit{PerSecond: lendRate, Burst: lendRate / 4}}
}

// Fetched takes another notary's Fetch, in place of any that is not yet answered.
func (k *Keeper) Fetched(member string, m *Fetch) {
	k.requests = append(slices.DeleteFunc(k.requests, func(r request) bool { return r.member == member }), request{member, *m})
}

func (k *Keeper) lend() (wake protocol.Instant) {
	if k.sending || len(k.requests) == 0 {
		return 0
	}
	i := slices.IndexFunc(k.requests, func(r request) bool { return k.bytes.Wait(k.now, r.member, 0) == 0 })
	if i < 0 {
		return k.now.Add(k.bytes.Wait(k.now, k.requests[0].member, 0) + time.Millisecond)
	}
	r := k.requests[i]
	k.requests, k.sending = slices.Delete(k.requests, i, i+1), true
	k.do(func(shelf closing.Shelf) Done {
		m, err := readChunk(shelf, r.Fetch)
		return func() {
			k.sending = false
			k.bytes.Charge(k.now, r.member, chunkCost+len(m.Data))
			if err == nil { // It must not say that it lacks what it could not read.
				k.out.Send(r.member, m)
			}
		}
	})
	return 0
}

func readChunk(shelf closing.Shelf, f Fetch) (*Chunk, error) {
	m := &Chunk{Fetch: f}
	span, found, err := shelf.Next(f.Committee, f.After)
	if !found {
		return m, err
	}
	return m, shelf.Use(f.Committee, span, func(file io.ReaderAt, size int64) error {
		data, err := io.ReadAll(io.NewSectionReader(file, int64(min(f.Offset, uint64(size))), chunkSize))
		if err == nil {
			m.Span, m.Size, m.Data = span, uint64(size), data
		}
		return err
	})
}
