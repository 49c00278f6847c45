package prices

import (
	"errors"
	"maps"
	"slices"

	"example.com/relay/protocol"
)

// ErrBequeathed refuses a feed that the desk's heir would never hear of.
var ErrBequeathed = errors.New("the node is changing places with its partner")

// A Legacy is what a desk passes on: its fed prices, the replaced ones that are still firm, and what it has listed.
type Legacy struct {
	fed      map[direction]fedPrice
	promises map[direction][]promise
	lists    lists
}

// Bequeath returns a legacy that shares nothing with the desk, which takes no feed after that.
func (d *Desk) Bequeath() Legacy {
	d.bequeathed = true
	l := Legacy{maps.Clone(d.fed), map[direction][]promise{}, slices.Clone(d.lists)}
	for key, promises := range d.promises {
		l.promises[key] = slices.Clone(promises)
	}
	return l
}

// Inherit takes the legacy of a desk with the same configuration. It comes before any wallet has seen our listing.
func (d *Desk) Inherit(now protocol.Instant, l Legacy) {
	if len(l.lists) > 0 {
		d.lists, d.saved.relisted = l.lists, true
	}
	stale := len(d.fed)+len(d.winding) > 0
	if d.fed, d.promises, d.bequeathed = l.fed, l.promises, false; stale || len(d.fed)+len(d.promises) > 0 {
		d.offered = nil // Nobody has seen it, so it promises nothing.
		d.reissue(now)
	} else if len(l.lists) > 0 {
		d.remember()
	}
}
