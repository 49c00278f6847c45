package send

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

func TestAnOrderKeepsItsTagThoughTheRowsAreLost(t *testing.T) {
	c, p := newCounter(t), &payment{slot: protocol.SlotOf("0", "rent")}
	c.Serving(true)
	first := c.tagOf(p)
	c.Serving(false)
	c.rows.Restart() // The ledger has no keyring, as after a restore from nothing.
	c.At(time.Second)
	c.shelf.commit()
	if c.Serving(true); c.tagOf(p) != first {
		t.Error("its receiver's bank would take a repeat for a new order")
	}
}
