package notary

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// An empty or old disk cannot tell which seats it has forgotten. So at every start a notary asks all the
// others for their charters, takes each seat that it finds there, and is not ready until they have answered.

const (
	callAgain = time.Second
	// After rollPatience it does without a few answers. Any committee that can survive a lost disk has three
	// other members, of which one may have left the directory. So on an empty disk it does without only one.
	// On any other it allows two, or two faulty members of seven could keep every restarted one unready.
	rollPatience = 2 * time.Second
)

// A rollCall is what the other notaries have said of this one's seats, since it started.
type rollCall struct {
	shared    map[string][]protocol.CommitteeID // By each notary that has answered.
	unsure    map[string]bool                   // Those that have shown a seat which this notary could not take.
	next      protocol.Instant
	maxSilent int
	doubted   protocol.Instant // When it first saw that its directory may lack some notaries. Zero if it has not.
}

func (n *Notary) silent() (names []string) {
	for _, name := range n.network.Names(config.Notary) {
		if _, answered := n.roll.shared[name]; name != n.name && !answered {
			names = append(names, name)
		}
	}
	return names
}

// unheard returns those of some notaries that have yet to answer.
func (n *Notary) unheard(names []string) (unheard []string) {
	for _, name := range n.silent() {
		if slices.Contains(names, name) {
			unheard = append(unheard, name)
		}
	}
	return unheard
}

func (n *Notary) callRoll() {
	if n.roll.next > n.clock {
		return
	}
	n.roll.next = n.clock.Add(callAgain)
	for _, name := range n.silent() {
		n.out.Send(name, new(protocol.WatchCharters))
	}
}

// justCalled is true in the chores of one round each second.
func (h *host) justCalled() bool { return h.roll.next.Sub(h.clock) == callAgain }

// hearCharters checks one false charter at most, so a liar can neither make work nor name a seat to be waited for.
func (n *Notary) hearCharters(from string, m *protocol.Charters) {
	if !n.network.Is(from, config.Notary) || !n.allow(from, foundingCost) {
		return
	}
	delete(n.lost, from)
	var shared []protocol.CommitteeID
	for _, charter := range m.Charters {
		if charter.Committee.Place(n.config.Self().Identity()) < 0 {
			continue
		}
		id := charter.Committee.ID()
		if _, held := keyOn(&charter.Committee, n.config); n.retired.ids[id] || !held && n.lostKeyOf(&charter) {
			continue
		}
		if n.seat(id) == nil {
			n.regain(charter)
		}
		if s := n.seat(id); s == nil || slices.Contains(shared, id) || !s.learnCharter(&charter) {
			n.roll.unsure[from] = true
			break
		}
		shared = append(shared, id)
	}
	n.roll.shared[from] = shared
	for _, p := range slices.Clone(n.pledges) {
		n.signFounding(p)
	}
}

// doubtRoll is for when a peer's directory differs. An empty disk has lost the entries that peers had brought, and
// those who know of its seats may be among them. A peer compares before it answers, and is heeded once, since it may lie.
func (n *Notary) doubtRoll(from string) {
	if len(n.seats) == 0 && n.roll.doubted == 0 && slices.Contains(n.silent(), from) {
		n.roll.doubted = n.clock
	}
}

// unanswered says who may yet know of a seat that this notary has forgotten, or is nil.
func (n *Notary) unanswered() error {
	if n.roll.doubted != 0 && n.clock.Sub(n.roll.doubted) < rollPatience {
		return errors.New("it may have forgotten a seat, and its directory may not yet list all the notaries")
	}
	if silent := n.silent(); !n.doesWithout(silent) {
		return fmt.Errorf("it may have forgotten a seat, and has not heard from %s", strings.Join(silent, ", "))
	}
	return n.unconfirmed()
}

func (n *Notary) doesWithout(notaries []string) bool {
	return len(notaries) == 0 || len(notaries) <= n.roll.maxSilent && n.clock.Sub(firstClock) >= rollPatience
}

// abandoned reports whether a committee can have no quorum: more than f of its members are known to be expelled, or say that they
// do not sit on it. One that says so may only have lost its disk, so unless its key is revoked it counts only once the charter
// has ended. The charter alone shows nothing, since this disk may be old.
func (s *seat) abandoned() bool {
	gone := 0
	for place, name := range s.names {
		shared, answered := s.roll.shared[name]
		absent := answered && !slices.Contains(shared, s.id)
		if name == "" && s.expelled(place) || absent && (s.charter.Until <= s.now || s.revoked(place)) {
			gone++
		}
	}
	return gone > s.committee.F()
}

// expelled tells a member that has left from one that the directory has yet to hear of. A member that has lost its store may
// also have lost a readmission, so it waits for the charter to end, and for its peers to have shown their directories.
func (s *seat) expelled(place int) bool {
	if s.unfilled && (s.charter.Until > s.now || s.clock.Sub(s.opened) < rollPatience) {
		return false
	}
	return s.network.Signed != nil && s.network.Signed.Expelled(s.committee.Members[place].Identity)
}

func (s *seat) revoked(place int) bool {
	m := s.committee.Members[place]
	member := s.network.Identified(m.Identity)
	return member != nil && member.Firm.Revoked(m.Key.Key())
}
