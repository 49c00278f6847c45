package ledger

import (
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// The replicas are a round trip of 200 ms apart, and one member voids 2,000 slots a second, each with a note. That is 4 MB
// a second, which the log carries with ease. A replica then comes back with an empty disk. It must catch up.
func TestAReplicaCatchesUpWhileOneMemberKeepsWriting(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, apart := range map[string]time.Duration{"control, 40 ms apart": 40 * ms, "200 ms apart": 200 * ms} {
		t.Run(name, func(t *testing.T) { catchUpWhileOneMemberWrites(t, apart) })
	}
}

func TestAReplicaCatchesUpFromHalfASecondAway(t *testing.T) {
	slow.Heavy(t)
	catchUpWhileOneMemberWrites(t, 500*ms)
}

func catchUpWhileOneMemberWrites(t *testing.T, apart time.Duration) {
	c := newCluster(t, 3, 0)
	c.options, c.trace, c.apart = Options{}, nil, apart/2
	carol, note, made := c.up().member("carol"), make([]byte, 2048), 0
	carol.hear = func(string, any) {}
	var write func()
	write = func() {
		for range 100 {
			made++
			carol.client.Do(c.now, &protocol.Void{Slot: slot("carol", made), Note: note}, nil)
		}
		carol.flush()
		c.after(50*ms, write)
	}
	write()
	c.pass(12 * time.Second)

	h := c.follower()
	c.kill(h)
	must(t, h.disk.RemoveAll(h.data))
	c.start(h)
	behind := func() int { return int(c.leader().replica.book.Cursor()) - int(h.replica.book.Cursor()) }
	first, least := behind(), behind()
	caughtUp := c.until(time.Minute, func() bool {
		least = min(least, behind())
		return least < 4000 // Two seconds' worth.
	})
	if unanswered := carol.client.Pending(); unanswered > 4000 {
		t.Fatalf("%d voids are unanswered, so the log does not carry this load", unanswered)
	}
	if !caughtUp {
		t.Errorf("it came back %d changes behind, was never closer than %d, and is %d behind a minute later", first, least, behind())
	}
}
