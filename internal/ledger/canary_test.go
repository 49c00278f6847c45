package ledger

import "testing"

// A replica is upgraded and put back. Later all are upgraded, it last. No disk has been touched, so all must serve.
func TestACanaryThatWasPutBackIsOfTheSameHistory(t *testing.T) {
	t.Parallel()
	const founders, unread = "/data/replica/founders", "/data/replica/unread"
	c := newCluster(t, 3, 0).up()
	c.pay(3)
	for _, h := range c.replicas {
		c.kill(h)
		must(t, h.disk.Remove(founders))
		h.earlier = true
	}
	// The earlier release neither reads nor writes the file, so it gets one of its own.
	restart := func(h *host, earlier bool) {
		c.kill(h)
		if h.earlier {
			_ = h.disk.Remove(founders)
			_ = h.disk.Rename(unread, founders)
		}
		if earlier {
			_ = h.disk.Rename(founders, unread)
		}
		h.earlier = earlier
		c.up().pay(1)
	}
	c.up()
	canary := c.replicas[0]
	restart(canary, false)
	restart(canary, true)
	restart(c.replicas[2], true)
	for _, i := range []int{1, 2, 0, 1, 2, 0} {
		restart(c.replicas[i], false)
	}
	c.wantAgreement(12)
}
