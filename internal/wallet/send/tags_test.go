package send

import (
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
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

func TestAnOrderKeepsItsTagThoughTheDirectoryHasForgottenTheFirstKey(t *testing.T) {
	for _, changes := range []int{15, 16, 40} {
		c, identity := newCounter(t), config.NewKey()
		d := directory.Edit(protocol.Entry{Name: "A/wallet", Role: protocol.WalletRole}, identity)
		d.Add(protocol.Node{Name: d.Name}, config.NewKey())
		secretOfAReplacement := func() protocol.Hash {
			c.Config.Inherited = nil
			for _, key := range directory.SigningKeys(new(d.Sign())) {
				c.Config.Inherited = append(c.Config.Inherited, config.RowKey(identity, key))
			}
			return tagSecret(c.Config, c.rows.Peek())
		}
		first := secretOfAReplacement()
		for range changes {
			d.Change(d.Name, config.NewKey(), clock, time.Hour)
			d = directory.Edit(d.Sign(), identity)
		}
		if secretOfAReplacement() != first {
			t.Errorf("after %d changes of key, its receiver's bank would take a repeat for a new order", changes)
		}
	}
}
