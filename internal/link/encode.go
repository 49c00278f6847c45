package link

import "example.com/relay/protocol/wire"

// A busy owner leaves its messages to be encoded by the goroutines that write them.

const (
	// writers is how many of those share one Flush.
	writers = 3
	// maxOwed bounds the batches that wait for a connection's writer. Beyond it the owner encodes, and so has their bytes counted.
	maxOwed = 16
)

// brisk reports whether a connection's writer would encode a message soon.
func (c *conn) brisk() bool { return c.pumped.Load() && c.owed.Load() < maxOwed }

// encode adds messages to a batch until that has some size, and returns the rest.
func encode(batch []byte, messages []wire.Value, size int) ([]byte, []wire.Value) {
	for len(messages) > 0 && len(batch) < size {
		batch, messages = appendFrame(batch, messages[0]), messages[1:]
	}
	return batch, messages
}

func (c *conn) transmitEach(messages []wire.Value) {
	for len(messages) > 0 && c.ctx.Err() == nil {
		var batch []byte
		batch, messages = encode(borrow(), messages, writeSize)
		if c.transmit(batch); c.carrier.pending.Load() > maxQueue {
			c.close()
		}
	}
}
