package prices

import (
	"sync"

	"example.com/relay/internal/node/shortage"
	"example.com/relay/protocol"
)

// Shortages are the pairs that are meant to be open, and have no good price or soon will not.
func (d *Desk) Shortages(now protocol.Instant) (all shortage.List) {
	if d.config == nil || d.config.Connector.Draining {
		return nil
	}
	const feed = "feed it, or close the pair"
	doubts := sync.OnceValue(func() map[int]error { return d.config.Connector.DoubtedPrices(d.last) })
	for i, p := range d.config.Connector.Pairs {
		switch fed, has := d.fed[direction{p.From, p.To}]; {
		case p.Closed, d.frozen[p.From], d.frozen[p.To]:
		case d.Pair(p.From, p.To) == nil && doubts()[i] != nil:
			all.Add(shortage.Price, p.Direction(), false, true, doubts()[i].Error())
		case has: // A feed that keeps up replaces a price before the last fifth of its time.
			all.Ending(shortage.Price, p.Direction(), now.Time(), fed.until.Time(), fed.until.Sub(fed.from)/5, feed)
		default:
			all.Add(shortage.Price, p.Direction(), false, p.Fed, feed)
		}
	}
	return all
}
