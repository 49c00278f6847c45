package receive

import (
	"testing"
	"time"

	"example.com/relay/internal/wallet/state"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// The backup is from before the forgery, and so from before the upgrade.
func TestAForgeryThatAnEarlierReleaseCreditedKeepsItsIDThoughARestoreLosesIt(t *testing.T) {
	bugs.Open(t, 2980, bugs.Always)
	c, forgery := newCounter(t), settled(universal(1), protocol.Executed)
	backup := c.Rows.Ledger.Backup()
	c.Counter.Reload(revoke("A/wallet", 0))
	c.Rows.Update(func(t *state.Tx) error { KeepTransfers(t, forgery.Cursor); return nil }, nil)
	c.At(-time.Millisecond)
	before := c.history(forgery)

	c.Rows.Ledger.Restore(backup)
	era := protocol.Era{ID: protocol.EraID{2}, Kept: protocol.Head{Time: clock}, Began: clock}
	c.Round("A/0", &protocol.Leading{Term: 2, Era: era.ID}, &protocol.Eras{Eras: protocol.Lineage{era}})
	c.Round("")
	if after := c.history(forgery); after != before {
		t.Errorf("it is listed as %q, and after the restore as %q", before, after)
	}
}
