package ledger

import (
	"errors"
	"testing"
	"time"

	"example.com/relay/internal/files"
)

func TestARestoredLedgerSkipsItsCursorsOnceOnEveryReplica(t *testing.T) {
	t.Parallel()
	for name, idle := range map[string]time.Duration{"at once": 0, "after a checkpoint and a restart": untilCheckpoint} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 0).up()
			c.pay(3)
			c.pass(time.Second)
			restart := func(meanwhile func()) {
				for _, h := range c.replicas {
					c.kill(h)
				}
				meanwhile()
				c.up()
			}
			restart(func() {
				first := c.replicas[0]
				must(t, files.Touch(first.disk, "/data/replica/"+restoredFile))
				if _, err := c.open(first, c.options); !errors.Is(err, errNotRestored) {
					t.Fatalf("a disk that has its founders is taken for a backup: %v", err)
				}
				must(t, first.disk.Remove("/data/replica/"+foundersFile))
				for _, h := range c.replicas[1:] {
					must(t, h.disk.RemoveAll("/data/replica"))
				}
			})
			if idle > 0 {
				c.pass(idle)
				restart(func() {})
			}
			c.pay(1)
			skipped := c.leader().replica.book.Cursor()
			c.pass(idle)
			restart(func() {})
			c.pay(1)
			c.wantAgreement(5)
			if last := c.leader().replica.book.Cursor(); skipped < 1e12 || last != skipped+1 {
				t.Errorf("the two payments after the restore have the cursors %d and %d", skipped, last)
			}
		})
	}
}
