package notary

import (
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/internal/storage/space"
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
		n.shortages.Hear(n.name, n.gauge.Shortage()) // It counts itself as the others do.
	}
	var fellows []string
	if n.shortages.Any() {
		fellows = n.fellows()
	}
	n.gauge.Tell(&n.out, fellows)
	n.shortages.Sound(&n.out, fellows)

	var closed, rationed []protocol.CommitteeID
	for _, s := range n.seats {
		isClosed := n.shortages.Closed(s.id, s.names, s.committee.F())
		isRationed := isClosed && n.shortages.Worst(s.names) == space.AtFloor
		s.observer.SetRationed(isRationed)
		if isClosed {
			closed = append(closed, s.id)
		}
		if isRationed {
			rationed = append(rationed, s.id)
		}
	}
	if len(closed) == 0 {
		n.ration.Renew()
	}
	n.ration.SetSize(int(n.gauge.Last.Floor() / verdictBytes))
	if n.short() || len(closed) > 0 {
		n.tellLedgers(closed, rationed)
	}
	if len(rationed) > 0 {
		n.tellWallets(rationed)
	}
}

// tellWallets lets each divide its share of the ration among its senders.
func (n *Notary) tellWallets(rationed []protocol.CommitteeID) {
	for _, name := range n.watchers {
		if n.network.Is(name, config.Wallet) {
			n.out.Send(name, &protocol.Shortage{Rationed: rationed, Ration: n.ration.Left(n.network, name)})
		}
	}
}

// tellLedgers is for members with space too. A faulty one may say something else, and ledgers must not go on locking what we will not decide.
func (n *Notary) tellLedgers(closed, rationed []protocol.CommitteeID) {
	replicas := n.ledgers.Leaders()
	if len(rationed) > 0 {
		replicas = n.ledgers.Replicas() // The next leader must know before it asks.
	}
	for _, replica := range replicas {
		m := n.gauge.Shortage()
		m.Closed, m.Rationed = closed, rationed
		if len(rationed) > 0 {
			m.Ration = n.ration.Left(n.network, replica)
		}
		n.out.Send(replica, m)
	}
}

// fellows names the other members of all its committees.
func (n *Notary) fellows() (names []string) {
	for _, s := range n.seats {
		names = append(names, s.names...)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" || name == n.name })
}
