package send

import (
	"testing"

	"example.com/relay/internal/wallet/state"
)

func TestFeesThatCannotBeReadAreNotTakenForNone(t *testing.T) {
	c := newCounter(t)
	c.rows.Update(func(t *state.Tx) error { t.Put("fees", []byte{99}); return nil }, nil)
	c.shelf.commit()
	for range 2 {
		if _, refusal := c.Quote(spaceOrder); refusal == nil || c.PayFor(nil, spaceOrder, nil) == nil {
			t.Fatal("an order is priced without them")
		}
	}
}
