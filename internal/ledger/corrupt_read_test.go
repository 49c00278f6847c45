package ledger

import (
	"errors"
	"testing"
	"time"

	"example.com/relay/internal/ledger/native/store"
)

// Pebble searches a bad block for the flipped bit at every read, so a replica that read on would hang for minutes.
func TestAStoreThatHasFailedIsReadNoMore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	c.pay(200)
	c.pass(time.Second)
	h := c.leader()
	first, s := c.export(h)[0], h.replica.store
	if s.Find(first.ID) == nil || s.Mark().Cursor < first.Cursor {
		t.Fatal("the first transfer is not on disk")
	}
	s.Corrupt("says a test")
	if s.Find(first.ID) != nil {
		t.Error("it looked up a slot")
	}
	for r := range s.History("", 0, false) {
		if r.Cursor <= s.Mark().Cursor {
			t.Fatal("it scanned the history")
		}
	}
}

func TestCorruptionIsRememberedThoughTheReplicaIsKilledBeforeItCloses(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	h := c.leader()
	h.replica.store.Corrupt("says a test")
	for _, job := range h.replica.Ready(c.now).Jobs {
		_, _ = job() // It is the error that stops the replica.
	}
	c.powerOff(h, 0)
	if _, err := c.open(h, c.options); !errors.Is(err, store.ErrCorrupt) {
		t.Errorf("opening it gives %v", err)
	}
}
