package ledger

import (
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/link"
	"example.com/relay/lab/testkit/slow"
)

// cutWhenFull ends a link whenever it has more entries on their way than a real one takes, and counts how often.
func (c *cluster) cutWhenFull(from, to *host, cuts *int) {
	l, size := c.link(from, to), 0
	for _, p := range l.queue {
		if m, ok := p.input.(*replication.Raft); ok {
			for _, e := range m.Entries {
				size += len(e.Data)
			}
		}
	}
	if size > 2*link.MaxBurst {
		l.queue = nil
		c.hangUp(from, to)
		*cuts++
	}
	c.after(ms, func() { c.cutWhenFull(from, to, cuts) })
}

func TestADistantFollowerCatchesUpWithMoreLogThanALinkTakesAtOnce(t *testing.T) {
	slow.Heavy(t)
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.options, c.trace = Options{CheckpointBytes: 1 << 30}, nil
	w, leader, far := c.up().writer(), c.leader(), c.follower()
	c.link(leader, far).held, c.link(far, leader).held = true, true
	c.await("a demotion", time.Minute, func() bool { return len(leader.replica.Status().Demoted) > 0 })
	value := strings.Repeat("v", 32<<10)
	for leader.replica.log.Size() < 2*link.MaxBurst+4<<20 {
		w.put("row", value)
	}

	var cuts int
	far.aloof = 15 * ms
	c.link(leader, far).held, c.link(far, leader).held = false, false
	c.cutWhenFull(leader, far, &cuts)
	end := leader.replica.log.End()
	if !c.until(5*time.Second, func() bool { return cuts > 2 || !far.replica.log.End().Behind(end) }) || cuts > 0 {
		t.Errorf("it is at entry %d of %d, and its link has ended %d times", far.replica.log.End().Index, end.Index, cuts)
	}
}
