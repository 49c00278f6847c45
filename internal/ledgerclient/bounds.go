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

// fragility is what the ledger has said of having no replica to spare.
type fragility struct {
	since protocol.Instant // Zero unless the failover is longer.
	until protocol.Instant // Zero unless the ledger has said that it no longer is.
}

// Bounds are those that the ledger publishes, with a longer failover while it has no replica to spare.
func (c *Client) Bounds() protocol.Bounds {
	b := c.Ledger.Bounds()
	if c.fragility != (fragility{}) {
		b.Failover += protocol.ReplicaRestart
	}
	return b
}

// BoundsInForce are those that others can be held to: Bounds, once they have had time to hear of them.
func (c *Client) BoundsInForce(now protocol.Instant) protocol.Bounds {
	if now.Sub(c.fragility.since).Abs() < fragileNotice {
		return c.Ledger.Bounds()
	}
	return c.Bounds()
}

func (c *Client) hearFragile(fragile bool) {
	switch {
	case fragile:
		c.setFragility(fragility{since: cmp.Or(c.fragility.since, c.now)})
	case c.fragility.since != 0 && c.fragility.until == 0:
		c.fragility.until = c.now.Add(fragileFor)
	}
}

func (c *Client) reviewFragility(now protocol.Instant) {
	switch until := c.fragility.until; {
	case until == 0:
	case now >= until:
		c.setFragility(fragility{})
	default:
		c.out.WakeAt(until)
	}
}

func (c *Client) setFragility(f fragility) {
	before := c.Bounds()
	if c.fragility = f; c.Bounds() != before && c.OnBounds != nil {
		c.OnBounds()
	}
}
