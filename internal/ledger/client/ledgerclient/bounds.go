package ledgerclient

import (
	"cmp"
	"time"

	"example.com/relay/protocol"
)

const (
	// fragileNotice is time for wallets to hear of a connector's longer gaps, and for what they had already sent to arrive.
	// With the wait for a demotion it is under the ten seconds after which a second replica may be restarted.
	fragileNotice = 2 * time.Second
	// fragileFor is how long the longer failover outlasts the ledger's word for it. So a ledger can change our bounds only twice a minute.
	fragileFor = time.Minute
)

// A weakness is what the ledger has said of something that lengthens connectors' gaps.
type weakness struct {
	since protocol.Instant // Zero unless it counts.
	until protocol.Instant // Zero unless the ledger has said that it no longer is.
}

// Bounds are those that the ledger publishes, with a longer failover while it has no replica to spare.
func (c *Client) Bounds() protocol.Bounds {
	b := c.Ledger.Bounds()
	if b.Lone = c.solitude != (weakness{}); c.fragility != (weakness{}) {
		b.Failover += protocol.ReplicaRestart
	}
	return b
}

// BoundsInForce are those that others can be held to: Bounds, once they have had time to hear of them.
func (c *Client) BoundsInForce(now protocol.Instant) protocol.Bounds {
	b := c.Bounds()
	if now.Sub(c.fragility.since).Abs() < fragileNotice {
		b.Failover = c.Ledger.Bounds().Failover
	}
	b.Lone = b.Lone && now.Sub(c.solitude.since).Abs() >= fragileNotice
	return b
}

func (c *Client) hearWeakness(w *weakness, has bool) {
	switch {
	case has:
		c.setWeakness(w, weakness{since: cmp.Or(w.since, c.now)})
	case w.since != 0 && w.until == 0:
		w.until = c.now.Add(fragileFor)
	}
}

func (c *Client) reviewWeakness(now protocol.Instant, w *weakness) {
	switch {
	case w.until == 0:
	case now >= w.until:
		c.setWeakness(w, weakness{})
	default:
		c.out.WakeAt(w.until)
	}
}

func (c *Client) setWeakness(w *weakness, next weakness) {
	before := c.Bounds()
	if *w = next; c.Bounds() != before && c.OnBounds != nil {
		c.OnBounds()
	}
}
