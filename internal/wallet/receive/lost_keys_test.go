package receive

import (
	"testing"
	"time"

	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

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
	era := protocol.Era{ID: protocol.EraID{2}, Kept: protocol.Head{Time: clock}, Began: clock}
	c.Round("A/0", &protocol.Leading{Term: 2, Era: era.ID}, &protocol.Eras{Eras: protocol.Lineage{era}})
	if c.Round(""); !c.mayHaveLostRecord(&forgery) {
		t.Fatal("set-up: the wallet knows of no restore")
	}
	if after := c.history(forgery); before != "no payment" || after != before {
		t.Errorf("it is listed as %q, and then as %q", before, after)
	}
}

func TestAForgeryStaysATransferThroughALaterRestore(t *testing.T) { forgeAndRestore(t, false) }

func TestAForgeryStaysATransferThoughTheRestoreLosesTheRevocation(t *testing.T) {
	bugs.Open(t, 2829, bugs.Always)
	forgeAndRestore(t, true)
}
