package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/ledger/replication"
)

func TestAnOutdatedLogStaysSoWhenALaterOneIsGivenUp(t *testing.T) {
	c, mended := afterMending(t)
	c.condemn(mended)
	c.start(mended)
	c.pass(time.Second)
	c.kill(mended)
	must(t, mended.disk.RemoveAll("/data/replica.corrupt.2"))
	for _, h := range c.replicas {
		c.start(h)
	}
	c.wantWaiting(replication.ErrNotWhole, c.replicas...)
}
