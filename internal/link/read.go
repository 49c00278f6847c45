package link

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A batch is the messages of one read.
type batch struct {
	messages []message // Those that are for the mesh's owner.
	weight   int
	cost     int // Of all, beyond their bytes.

	departure *protocol.Departure // The last.
	echoes    bool
}

// take decodes the messages that some more of a connection's bytes complete, and keeps the rest.
func (c *conn) take(b *batch, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if c.named != nil {
		c.named.hear()
	}
	kept := len(c.partial) > 0
	if kept {
		c.partial = extend(c.partial, data)
		data = c.partial
	}
	rest, err := c.split(b, data)
	switch {
	case err != nil:
		slog.Warn("hanging up", "peer", c.peer, "cause", err)
		c.charge(malformedCost)
	case len(rest) == 0:
		c.partial = giveBack(c.partial)
	case !kept:
		c.partial = append(borrow(), rest...)
	case len(rest) < len(data):
		c.partial = append(data[:0], rest...)
	}
	return err
}

// split decodes the whole messages at the start of data.
func (c *conn) split(b *batch, data []byte) (rest []byte, err error) {
	for len(data) >= headerSize {
		size := int(binary.BigEndian.Uint32(data))
		if size > MaxMessage {
			return nil, fmt.Errorf("a message of %d bytes is too large", size)
		}
		if len(data) < headerSize+size {
			break
		}
		value, items, err := wire.DecodeCounting(data[headerSize : headerSize+size])
		if err != nil {
			return nil, err
		}
		data, b.cost = data[headerSize+size:], b.cost+messageCost+items*itemCost
		switch m := value.(type) {
		case *protocol.Departure:
			if b.departure = m; c.tellsStalls && m.Ports != c.ports && !c.proxied {
				c.proxied, b.messages = true, append(b.messages, message{value: &Proxied{}})
			}
			continue
		case *protocol.Echo:
			b.echoes = true
		}
		// The owner gets a connection's first, which tells it that the peer is back.
		if take := c.mesh.Shortcut; !c.heard || c.second || take == nil || !take(c.key, value) {
			m := message{value, headerSize + size + messageWeight + items*itemCost}
			b.messages, b.weight = append(b.messages, m), b.weight+m.weight
		}
		if !c.heard {
			c.heard = true
			c.mesh.reception.heard(c.peer)
		}
	}
	return data, nil
}

// eventOf counts a batch against the connection's window, and leaves its space to be used again. It came at some time, unless that is zero.
func (c *conn) eventOf(b *batch, came time.Time) Event {
	if c.timeEchoes(b, came); len(b.messages) == 0 {
		return Event{}
	}
	e := Event{conn: c, messages: slices.Clone(b.messages), weight: b.weight}
	clear(b.messages)
	if c.mesh.Now != nil {
		e.read = c.mesh.Now()
	}
	c.waiting.Add(int64(e.weight))
	return e
}

// stream reads a connection that the pump cannot: one that is tapped, or any on a system with no pump. It has a goroutine to itself.
func (c *conn) stream() error {
	var b batch
	for buf, n := make([]byte, 512), 0; ; {
		if debt := c.charge(n + b.cost); debt > 0 {
			select {
			case <-time.After(debt):
			case <-c.ctx.Done():
			}
		}
		if n == len(buf) && n < readSize {
			buf = make([]byte, 2*n)
		}
		var err error
		b = batch{messages: b.messages[:0]}
		if n, err = c.socket.Read(buf); err == nil {
			err = c.take(&b, buf[:n])
		}
		if err != nil {
			return err
		}
		if e := c.eventOf(&b, time.Now()); len(e.messages) > 0 {
			c.post(e)
		}
		for c.waiting.Load() >= c.window {
			select {
			case <-c.handled:
			case <-c.ctx.Done():
				return c.ctx.Err()
			}
		}
	}
}
