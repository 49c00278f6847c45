package receive

import (
	"testing"
	"time"

	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/protocol"
)

const senderless = "paid from "

// forgeAndRestore has a thief pay with our key after its revocation, and put that back after a restore.
func forgeAndRestore(t *testing.T, losesRevocation bool) {
	c, settings := newCounter(t), statetest.Settings
	backup := c.Rows.Ledger.Backup()
	settings.Theft = state.Theft{1}
	c.Counter.Reload(revoke("A/wallet", 0))
	c.Rows.Reload(settings)
	c.At(-time.Millisecond)
	if c.At(-time.Millisecond); !losesRevocation {
		backup = c.Rows.Ledger.Backup()
	}
	forgery := settled(universal(1), protocol.Executed)
	before := c.history(forgery)

	c.Rows.Ledger.Restore(backup)
	clear(c.slots)
	era := protocol.Era{ID: protocol.EraID{2}, Kept: protocol.Head{Time: clock}, Began: clock}
	c.Round("A/0", &protocol.Leading{Term: 2, Era: era.ID}, &protocol.Eras{Eras: protocol.Lineage{era}})
	if c.Round(""); !c.mayHaveLostRecord(&forgery, protocol.Present) {
		t.Fatal("set-up: the wallet knows of no restore")
	}
	if after := c.history(forgery); before != senderless || after != before {
		t.Errorf("it is listed as %q, and then as %q", before, after)
	}
}

func TestAForgeryKeepsItsIDThroughALaterRestore(t *testing.T) { forgeAndRestore(t, false) }

func TestAForgeryKeepsItsIDThoughTheRestoreLosesTheRevocation(t *testing.T) { forgeAndRestore(t, true) }

func TestWhatAnEarlierReleaseToldOfAsATransferStaysOne(t *testing.T) {
	c, old, later := newCounter(t), settled(universal(1), protocol.Executed), settled(universal(2), protocol.Executed)
	later.Cursor = old.Cursor + 1
	c.Counter.Reload(revoke("A/wallet", 0))
	c.Rows.Update(func(t *state.Tx) error { KeepTransfers(t, old.Cursor, 0); return nil }, nil)
	c.At(-time.Millisecond)
	before := c.history(old)

	c.Rows.Ledger.Restore(c.Rows.Ledger.Backup())
	era := protocol.Era{ID: protocol.EraID{2}, Kept: protocol.Head{Time: clock}, Last: later.Cursor, Began: clock}
	c.Round("A/0", &protocol.Leading{Term: 2, Era: era.ID}, &protocol.Eras{Eras: protocol.Lineage{era}})
	c.Round("")
	if after := c.history(old); before != "no payment" || after != before {
		t.Errorf("it is listed as %q, and after a restore as %q", before, after)
	}
	if line := c.history(later); line != senderless {
		t.Errorf("one from after the upgrade is listed as %q", line)
	}
}
