package notary

import (
	"log/slog"
	"math/bits"
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/internal/notary/closings"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file ends a committee that is no longer wanted, and frees its seats.
//
// Members stop renewing its charter. When that has run out they close every deadline that there could ever be, and that last
// closing answers for any payment that names the committee. Each then gives up its seat, and keeps only the charter,
// so that the founding cannot be replayed to it. It tells any member that calls about the committee, and each that starts.

// retirement is the part of a seat that knows whether the committee is ending.
type retirement struct {
	retirees uint64 // The set of members that say that it has retired.
	told     bool   // Wallets have been told that it has ended.
}

// retired is the committees on which a notary once sat.
type retired struct {
	charters []*protocol.Charter
	ids      map[protocol.CommitteeID]bool
	claims   map[protocol.CommitteeID]uint64 // The retirees of each that it has no memory of.
	shelved  []protocol.CommitteeID          // Those that had closings here at the start. Retired or not, they are not new.
}

// unused reports whether the committee has decided no deadline within this notary's horizon.
func (s *seat) unused() bool {
	if s.count.Latest == 0 {
		return s.clock.Sub(s.opened) >= s.config.KeepsFor()
	}
	return s.now.Sub(s.count.Latest) >= s.config.KeepsFor()
}

// idle reports whether the member would let the committee lapse for want of use. A founding takes every member,
// so while one is out of reach it keeps a committee that may be the only one that payments could use.
func (s *seat) idle() bool {
	return s.keeper != nil && s.unused() && (len(s.absent()) == 0 || s.inUse)
}

// lapsing reports whether an idle committee has missed a renewal. Wallets may then need another with the same members.
func (s *seat) lapsing() bool { return s.idle() && s.charter.Until.Sub(s.now) < charterLow }

func (s *seat) absent() []string {
	return slices.DeleteFunc(s.others(), func(name string) bool { return !s.lost[name] })
}

// ended reports whether the committee can execute no new payment. Besides a winding up, clocks that were far ahead
// can leave it so: it may have closed the present, or filed a page that would keep all later ones in the store for years.
// This member's own clock may be what is wrong, so the log must show that nearly all the others agree.
func (s *seat) ended() bool {
	if s.frozen || s.deserted() || s.count.Ending {
		return true
	}
	ahead := func(now protocol.Instant) bool { return s.count.Closed > now || s.count.Latest.Sub(now) > 2*reach }
	return s.count.Closed != 0 && ahead(s.now) && ahead(s.count.Past())
}

// finished reports whether the last charter that the member would sign had run out by an instant.
func (s *seat) finished(by protocol.Instant) bool {
	return s.charter.Until <= by && !s.willing() && s.agreed() <= by
}

// dormant reports whether the seat only waits to retire. It does not count against the limit, since that may take a quorum that is gone.
func (s *seat) dormant() bool { return s.ended() || s.charter.Until <= s.now && s.unused() }

// watchEnd is a chore. It reports whether the seat is to be given up.
func (s *seat) watchEnd() (over bool) {
	if s.told != s.ended() {
		s.told = !s.told
		s.charterNews = true
	}
	if s.keeper == nil {
		return false
	}
	if s.justCalled() && s.unused() {
		for _, name := range s.absent() {
			s.out.Send(name, new(protocol.WatchCharters)) // An idle member says nothing unless it is asked.
		}
	}
	// One member's word will do for one that has the last closing, since the rest may then be too few to finish the log.
	return s.position().Sealed == protocol.Never || believed(s.committee, s.retirees) || s.retirees != 0 && s.keeper.Has(s.id, protocol.Never)
}

// believed reports whether a set of members has an honest one.
func believed(c *protocol.Committee, members uint64) bool { return bits.OnesCount64(members) > c.F() }

// hearRetired takes a member's word that a committee has retired.
func (n *Notary) hearRetired(from string, charter *protocol.Charter) {
	c, id := &charter.Committee, charter.Committee.ID()
	if n.keeper == nil || n.retired.ids[id] || !n.network.Is(from, config.Notary) {
		return
	}
	place := c.Place(n.network.Member(from).Identity())
	switch s := n.seat(id); {
	case place < 0:
	case s != nil:
		s.retirees |= 1 << place
	case n.retired.claims[id]&(1<<place) == 0 && n.allow(from, foundingCost) && n.once(charter):
		if n.retired.claims[id] |= 1 << place; believed(c, n.retired.claims[id]) {
			n.retire(*charter)
		}
	}
}

// once reports whether a charter shows that this notary founded its committee.
func (n *Notary) once(charter *protocol.Charter) bool {
	c := &charter.Committee
	return c.Place(n.config.Self().Identity()) >= 0 && c.Granted(charter.Grants, protocol.Never) && c.Signed(c.ID().Founding(), charter.Founders, len(c.Members))
}

// retire gives up any seat on a committee, for good. The store keeps writes in order, so no row goes before this one is there.
func (n *Notary) retire(charter protocol.Charter) {
	id := charter.Committee.ID()
	n.disk.Write(store.Change{Key: store.Retired.Key(id), Value: wire.Encode(&charter)})
	n.remind(&charter)
	s := n.seat(id)
	if s == nil {
		return
	}
	s.stopDeciding(s.position())
	n.seats = slices.DeleteFunc(n.seats, func(other *seat) bool { return other == s })
	stopped := s.log.Stop()
	n.out.Do(func() (any, error) {
		stopped()
		return closings.Done(func() { n.sweep(id) }), nil
	})
	n.announceCharters()
	slog.Info("a committee has retired, and its seat is free", "committee", id)
}

// sweep deletes the rows of a committee that has retired.
func (n *Notary) sweep(id protocol.CommitteeID) {
	for _, table := range store.OfASeat {
		n.disk.Drop(table.Key(id), table.Key(id, 1<<64-1, 1<<64-1))
	}
	delete(n.seating.signed, id)
	n.afterSync(func() {})
}

func (n *Notary) remind(charter *protocol.Charter) {
	id := charter.Committee.ID()
	n.retired.charters, n.retired.ids[id] = append(n.retired.charters, charter), true
	delete(n.retired.claims, id)
	n.followSeatless(charter)
}

// lostKeyOf is for a committee on which this notary sits under a key that it no longer has. It still holds its copy of
// the closings. It reports false for a forgery.
func (n *Notary) lostKeyOf(charter *protocol.Charter) bool {
	id := charter.Committee.ID()
	if slices.ContainsFunc(n.keyless, func(c *protocol.Charter) bool { return c.Committee.ID() == id }) {
		return true
	} else if !n.once(charter) {
		return false
	}
	n.keyless = append(n.keyless, charter)
	n.followSeatless(charter)
	return true
}

// followSeatless has the keeper copy whatever closings it lacks of a committee that has retired, or whose key is lost.
func (n *Notary) followSeatless(charter *protocol.Charter) {
	id := charter.Committee.ID()
	if n.keeper == nil || n.seat(id) != nil && !n.retired.ids[id] { // The key may have been found again.
		return
	}
	c := closings.Committee{ID: id, Closed: protocol.Never, Sealed: protocol.Never, Logless: !n.retired.ids[id]}
	for _, m := range charter.Committee.Members {
		if member := n.network.Identified(m.Identity); member != nil && member.Name != n.name {
			c.Others = append(c.Others, member.Name)
		}
	}
	n.keeper.Follow(c)
}

// recallRetired must come before the seats are opened.
func (n *Notary) recallRetired() {
	n.retired = retired{ids: map[protocol.CommitteeID]bool{}, claims: map[protocol.CommitteeID]uint64{}}
	n.disk.Scan([]byte{byte(store.Retired)}, func(row []byte) {
		charter := new(protocol.Charter)
		mustDecode(row, charter)
		n.remind(charter)
	})
}

// tellRetired sends a notary the retired committees of its own that some test picks.
func (n *Notary) tellRetired(name string, wanted func(*protocol.Committee) bool) {
	if !n.network.Is(name, config.Notary) {
		return
	}
	for _, charter := range n.retired.charters {
		if c := &charter.Committee; c.Place(n.network.Member(name).Identity()) >= 0 && wanted(c) {
			n.out.Send(name, &Retired{*charter})
		}
	}
}

// refuseRetired tells a wallet that a committee is over, as are any later ones with its members, so that it asks for the next.
func (n *Notary) refuseRetired(wallet string, c *protocol.Committee) {
	m := n.charters(wallet)
	m.Ended = append(m.Ended, c.ID())
	for _, old := range n.retired.charters {
		if old.Committee.Founded > c.Founded && slices.Equal(old.Committee.Members, c.Members) {
			m.Ended = append(m.Ended, old.Committee.ID())
		}
	}
	n.out.Send(wallet, m)
}
