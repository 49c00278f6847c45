package replication

import (
	"encoding/binary"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A copy comes as one stream of bytes, which the asker fetches in pieces by their offsets. So no entry is too large
// for a slow line, and a copy that is interrupted goes on from the byte that it had reached.
// A flow.Window bounds the bytes on their way, so it fits a distant source and a slow line alike.
const (
	// maxWindow is as much as a leader lets ordinary commands put in the log for each round trip of its own.
	// A snapshot must come faster than the ledger grows, or its copier only ever needs another.
	maxWindow = 16 << 20

	minPiece        = flow.LeastWindow / 2
	maxPiece        = 256 << 10
	piecesPerWindow = 8
)

// A transfer is the asker's end of a stream.
type transfer struct {
	stream   Fetch  // All but the offset and the size.
	buffer   []byte // What has come and is not yet taken. It ends at received.
	received uint64
	ended    bool

	asked   uint64 // The pieces up to here are on their way.
	flights []flight
	window  flow.Window // Its trip is the least that a piece has taken.
}

// A flight is a piece that has been asked for.
type flight struct {
	end   uint64 // In the stream,
	place uint64 // and in the window.
	asked protocol.Instant
}

// ask returns the next request, if the window has room for one.
func (t *transfer) ask(now protocol.Instant) *Fetch {
	if t.ended || !t.window.Open(now) || t.window.Unread() >= maxWindow {
		return nil
	}
	m, size := t.stream, min(max(t.window.Size(now)/piecesPerWindow, minPiece), maxPiece)
	m.Received, m.Offset, m.Size = t.received, t.asked, uint64(size)
	if m.Offset > 0 {
		m.Reach.Copied = nil // The stream is open.
	}
	t.asked += m.Size
	t.flights = append(t.flights, flight{t.asked, t.window.Send(now, size), now})
	return &m
}

// rewind takes the pieces on their way for lost.
func (t *transfer) rewind() {
	t.asked, t.flights = t.received, nil
	t.window.Restart()
}

// take adds a piece, and reports whether it had anything new. One from before a rewind is as good as any.
func (t *transfer) take(now protocol.Instant, m *Piece) bool {
	end := m.Offset + uint64(len(m.Data))
	if t.ended || m.Offset > t.received || end < t.received || end == t.received && !m.Last {
		return false
	}
	t.buffer = append(t.buffer, m.Data[t.received-m.Offset:]...)
	t.received, t.asked, t.ended = end, max(t.asked, end), m.Last
	for ; len(t.flights) > 0 && t.flights[0].end <= end; t.flights = t.flights[1:] {
		if took := now.Sub(t.flights[0].asked); took > 0 && (t.window.Trip == 0 || took < t.window.Trip) {
			t.window.Trip = took
		}
		t.window.Read(now, t.flights[0].place)
	}
	return true
}

// lengthSize is that of the number before each item of a stream.
const lengthSize = 4

// appendItem adds a Stretch or a Snapshot to a stream, after its length.
func appendItem(stream []byte, item wire.Value) []byte {
	start := len(stream) + lengthSize
	stream = wire.AppendMessage(append(stream, make([]byte, lengthSize)...), item)
	binary.BigEndian.PutUint32(stream[start-lengthSize:], uint32(len(stream)-start))
	return stream
}

// next takes the next item, or returns nil if not all of it has come.
func (t *transfer) next() (wire.Value, error) {
	if len(t.buffer) < lengthSize {
		return nil, nil
	}
	end := lengthSize + int(binary.BigEndian.Uint32(t.buffer))
	if len(t.buffer) < end {
		return nil, nil
	}
	data := t.buffer[lengthSize:end]
	t.buffer = t.buffer[end:]
	return wire.DecodeMessage(data)
}
