package node

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

const (
	// Rebuilding the directory is counted in members, at about 2 µs each. So it may take a tenth of
	// a core, and a network of 500 members can have 100 changes at once without any being put off.
	rebuildRate = 50_000
	// A large directory is rebuilt in a job, since the proofs of its keys can take seconds to check. It is charged for the time
	// that it took, or on a starved machine the allowance would fill as fast as it was used. That puts the next off by longestRest at most.
	largeDirectory = 2000
	perMember      = 2 * time.Microsecond
	longestRest    = 5 * time.Second

	// A connector that lacks a ledger asks this many members for news, and as many others after each pause.
	askAtOnce = 8
	askEvery  = time.Second
)

// Updates stands between a core and its links, and keeps the node's directory up to date. It hears other
// firms' entries, keeps them on disk and passes them on. The core sees each change as a Reload.
type Updates struct {
	core    Core
	config  *config.Node
	disk    vfs.FS
	changed func(protocol.Instant, *config.Node)
	gossip  *directory.Gossip
	out     Outbox

	rebuilds  flow.Limit
	building  bool         // A job is rebuilding the directory.
	knowsAll  *config.Node // The latest configuration that was found to name no unknown ledger.
	nextAsk   protocol.Instant
	lastAsked int // A place among the members.

	saved  *directory.Register // What the disk has, or is being given.
	saving bool
	retry  protocol.Instant // After a write has failed.
}

// An Introduction is what has come in a handshake, from a node with a new key or of a new firm.
type Introduction struct{ News *protocol.Directory }

// Announce has a node ask some members for news, and so make itself known to them.
type Announce struct{}

// Remembered tells a core that a directory, which it has had in a Reload, is now on its disk.
type Remembered struct{ Network *config.Directory }

// Differs tells a notary that a peer has other entries, so its own directory may be about to grow.
type Differs struct{}

// Covered tells a notary or a replica that the directory which it has been given has every firm that a peer lists.
type Covered struct{}

// Lists tells a replica which entry of its ledger a peer has.
type Lists struct{ Serial uint64 }

type directoryBuilt struct {
	from, next *config.Node
	began      protocol.Instant
}

type directorySaved struct {
	network *config.Directory
	failure error
}

// WithUpdates wraps the core of a node whose directory is signed. It calls changed after each Reload that the core takes.
func WithUpdates(c *config.Node, disk vfs.FS, core Core, changed func(protocol.Instant, *config.Node)) *Updates {
	u := &Updates{core: core, config: c, disk: disk, changed: changed, saved: c.Remembered}
	u.rebuilds = flow.Limit{PerSecond: rebuildRate, Burst: rebuildRate}
	u.gossip = directory.NewGossip(c.Network.Signed, u.out.Send)
	return u
}

// Step implements Core.
func (u *Updates) Step(now protocol.Instant, from string, input any) {
	switch m := input.(type) {
	case Reload:
		u.reload(now, m)
	case Introduction:
		u.gossip.Take(now, "", m.News)
	case Announce:
		if self := u.config.Self(); u.lastAsked == 0 && self != nil { // Or all the nodes of a network that starts would call the same few.
			u.lastAsked = int(binary.BigEndian.Uint16(self.Key[:]))
		}
		u.askSome(now)
	case directoryBuilt:
		u.building = false
		took := min(int(now.Sub(m.began)/perMember), rebuildRate*int(longestRest/time.Second))
		u.rebuilds.Charge(now, "", max(took, m.next.Network.Signed.Nodes()))
		if u.config == m.from { // Otherwise the operator's reload has come between, with all that this has.
			u.adopt(now, m.next)
		}
	case directorySaved:
		u.saving = false
		if m.failure != nil { // Peers would put right whatever a restart forgot, so the node need not stop.
			slog.Error("could not keep the directory on disk", "cause", m.failure)
			u.saved, u.retry = nil, now.Add(directory.CompareEvery)
		} else {
			u.core.Step(now, "", Remembered{m.network})
		}
	case Down:
		u.gossip.Lost(from)
		u.core.Step(now, from, input)
		return
	default:
		if from == "" || !u.gossip.Hear(now, from, input) {
			u.core.Step(now, from, input)
			return
		}
		if u.gossip.Differs(input) && u.config.Network.Is(u.config.Name, config.Notary) {
			u.core.Step(now, from, Differs{})
		}
		if m, ok := input.(*protocol.Compare); ok && u.config.Network.Is(u.config.Name, config.Replica) {
			u.tellListed(now, from, m)
		}
	}
	u.follow(now)
}

// follow gives the core what gossip has brought. That takes time in proportion to the
// directory, which the keeper can make very large, so changes beyond an allowance are gathered.
func (u *Updates) follow(now protocol.Instant) {
	held := u.gossip.Held()
	if held == u.config.Network.Signed || u.building {
		return
	}
	if wait := u.rebuilds.Wait(now, "", 0); wait > 0 {
		u.out.WakeAt(now.Add(wait) + 1)
		return
	}
	if from := u.config; held.Nodes() >= largeDirectory {
		u.building = true
		u.out.Do(func() (any, error) { return directoryBuilt{from, from.With(held), now}, nil })
		return
	}
	u.adopt(now, u.config.With(held))
	u.rebuilds.Charge(now, "", held.Nodes())
}

func (u *Updates) adopt(now protocol.Instant, c *config.Node) {
	u.config = c
	u.core.Step(now, "", Reload{Config: c})
	u.changed(now, c)
}

// askAround looks for the ledgers of a connector's pairs that the directory lacks. It may have no link on which to hear of them.
func (u *Updates) askAround(now protocol.Instant) {
	if u.knowsAll == u.config {
		return
	}
	if wait := u.nextAsk.Sub(now); 0 < wait && wait <= askEvery {
		u.out.WakeAt(u.nextAsk)
		return
	}
	if len(u.config.UnknownLedgers()) == 0 {
		u.knowsAll = u.config
		return
	}
	u.askSome(now)
	u.nextAsk = now.Add(askEvery)
	u.out.WakeAt(u.nextAsk)
}

func (u *Updates) askSome(now protocol.Instant) {
	members := u.config.Network.All()
	for tried, asked := 0, 0; tried < len(members) && asked < askAtOnce; tried++ {
		u.lastAsked = (u.lastAsked + 1) % len(members)
		if m := &members[u.lastAsked]; m.Address != "" && m.Name != u.config.Name {
			u.gossip.Ask(now, m.Name)
			asked++
		}
	}
}

// tellCovered waits until the core has all that gossip has brought.
func (u *Updates) tellCovered(now protocol.Instant) {
	if u.gossip.Held() != u.config.Network.Signed {
		return
	}
	for _, peer := range u.gossip.Covered() {
		if u.config.Network.Is(u.config.Name, config.Notary) || u.config.Network.Is(u.config.Name, config.Replica) {
			u.core.Step(now, peer, Covered{})
		}
	}
}

// tellListed passes on what a peer's comparison shows of this node's own entry. A bare digest that differs shows nothing, and a list follows it.
func (u *Updates) tellListed(now protocol.Instant, peer string, m *protocol.Compare) {
	firm := u.config.Network.Member(u.config.Name).Firm.Name
	switch held, at := u.gossip.Held().Firm(firm).Entry, slices.Index(m.Names, firm); {
	case held != nil && !u.gossip.Differs(m):
		u.core.Step(now, peer, Lists{held.Serial})
	case 0 <= at && at < len(m.Serials):
		u.core.Step(now, peer, Lists{m.Serials[at]})
	}
}

// reload takes the operator's files, but no entry that is older than one that it has heard.
func (u *Updates) reload(now protocol.Instant, m Reload) {
	next, err := m.Config.Network.Signed.After(u.gossip.Held())
	if err != nil {
		m.Refuse(err)
		return
	}
	c := m.Config.With(next)
	u.core.Step(now, "", Reload{c, &err})
	m.Refuse(err)
	if err == nil {
		u.config = c
		u.gossip.Adopt(now, next)
		u.changed(now, c)
	}
}

// Ready implements Core.
func (u *Updates) Ready(now protocol.Instant) Effects {
	u.out.WakeAt(u.gossip.Ready(now))
	u.follow(now)
	u.askAround(now)
	u.tellCovered(now)
	effects := u.core.Ready(now)
	u.out.WakeAt(effects.Wake)
	c := u.config
	switch {
	case u.saved == c.Network.Signed || u.saving:
	case now < u.retry:
		u.out.WakeAt(u.retry)
	default:
		u.saved, u.saving = c.Network.Signed, true
		effects.Jobs = append(effects.Jobs, func() (any, error) { return directorySaved{c.Network, c.Remember(u.disk)}, nil })
	}
	ours := u.out.Take()
	effects.Wake, effects.Jobs = ours.Wake, append(effects.Jobs, ours.Jobs...)
	if len(ours.Send) > 0 {
		effects.Send = append(ours.Send[:len(ours.Send):len(ours.Send)], effects.Send...) // News goes ahead of what rests on it.
	}
	return effects
}
