package ledger

import (
	"testing"
	"time"

	"example.com/relay/lab/bugs"
)

func TestThreeReplicasServeAfterARestoreThatAcceptsDamage(t *testing.T) {
	bugs.Open(t, 2550, bugs.Always)
	for _, damaged := range []bool{false, true} {
		c := newCluster(t, 3, 0).up()
		c.payWithLongNotes(200)
		c.pass(time.Second)
		h := c.replicas[0]
		if c.kill(h); damaged {
			t.Log("it serves from a sound copy, and now there is a bad bit in", rotHistory(t, h, 1))
		}
		c.restore(h.disk, RestoreOptions{AcceptDamage: true})
		c.up().wantBalance("1", opening-200, 0)
	}
}
