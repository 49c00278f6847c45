package ledgerclient

import (
	"time"

	"example.com/relay/protocol"
)

// fragileFor is how long the longer failover outlasts the ledger's word for it. So a ledger can change our bounds only twice a minute.
const fragileFor = time.Minute

// fragility is what the ledger has said of having no replica to spare.
type fragility struct {
	said  bool
	until protocol.Instant // Once it has said otherwise, unless that time has come.
}

// Bounds are those that the ledger publishes, with a longer failover while it has no replica to spare.
func (c *Client) Bounds() protocol.Bounds {
	b := c.Ledger.Bounds()
	if c.fragility != (fragility{}) {
		b.Failover += protocol.ReplicaRestart
	}
	return b
}

func (c *Client) hearFragile(fragile bool) {
	switch {
	case fragile:
		c.setFragility(fragility{said: true})
	case c.fragility.said:
		c.setFragility(fragility{until: c.now.Add(fragileFor)})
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
