package notary

import (
	"slices"

	"example.com/relay/internal/space"
	"example.com/relay/protocol"
)

// A notary that is short of space takes no seat, and wallets leave its committees if they can. Once a committee has no quorum
// with space it is closed: ledgers lock nothing more under it. If made-up payments
// then bring a member down to its floor, all ration the payments that they still take up.

// verdictBytes is what the ration allows for a payment, of the floor. A verdict is kept in a small part of that,
// but each member has a ration of its own, and any f+1 can have all the others file a verdict.
const verdictBytes = 4 << 10

func (n *Notary) short() bool { return n.gauge.Level != space.Ample }

// retiring reports whether this notary wants no more seats, and no payments that could go elsewhere.
func (n *Notary) retiring() bool { return n.draining || n.short() }

func (n *Notary) readSpace(reading space.Reading) {
	was := n.short()
	n.gauge.Take(reading, 0)
	if n.short() != was {
		n.announceCharters()
	}
	n.shortages.Age()
	if n.short() {
		n.shortages.Hear(n.name, &protocol.Shortage{Short: true, AtFloor: n.gauge.Level == space.AtFloor}) // It counts itself as the others do.
	}
	var fellows []string
	if n.shortages.Any() {
		fellows = n.fellows()
	}
	n.gauge.Tell(&n.out, fellows)
	n.shortages.Sound(&n.out, fellows)

	var closed []protocol.CommitteeID
	for _, s := range n.seats {
		isClosed := n.shortages.Closed(s.id, s.names, s.committee.F())
		s.observer.SetRationed(isClosed && n.shortages.Worst(s.names) == space.AtFloor)
		if isClosed {
			closed = append(closed, s.id)
		}
	}
	// A faulty member may tell the ledgers something else, and they must not go on locking what we will not decide.
	n.gauge.Tell(&n.out, n.ledgers.Leaders(), closed...)
	if len(closed) == 0 {
		n.ration.Renew()
	}
	n.ration.SetSize(int(n.gauge.Last.Floor() / verdictBytes))
}

// fellows names the other members of all its committees.
func (n *Notary) fellows() (names []string) {
	for _, s := range n.seats {
		names = append(names, s.names...)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" || name == n.name })
}
