package node

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/protocol"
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

	saved  *directory.Register // What the disk has, or is being given.
	saving bool
	retry  protocol.Instant // After a write has failed.
}

// An Introduction is an entry that has come in a handshake, from a node with a new key.
type Introduction struct{ Entry *protocol.Entry }

// Remembered tells a core that a directory, which it has had in a Reload, is now on its disk.
type Remembered struct{ Network *config.Directory }

type directorySaved struct {
	network *config.Directory
	failure error
}

// WithUpdates wraps the core of a node whose directory is signed. It calls changed after each Reload that the core takes.
func WithUpdates(c *config.Node, disk vfs.FS, core Core, changed func(protocol.Instant, *config.Node)) *Updates {
	u := &Updates{core: core, config: c, disk: disk, changed: changed, saved: c.Remembered}
	u.gossip = directory.NewGossip(c.Network.Signed, u.out.Send)
	return u
}

// Step implements Core.
func (u *Updates) Step(now protocol.Instant, from string, input any) {
	switch m := input.(type) {
	case Reload:
		u.reload(now, m)
	case Introduction:
		u.gossip.Take(now, "", &protocol.Directory{Entries: []protocol.Entry{*m.Entry}})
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
	}
	if held := u.gossip.Held(); held != u.config.Network.Signed {
		u.config = u.config.With(held)
		u.core.Step(now, "", Reload{Config: u.config})
		u.changed(now, u.config)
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
	effects := u.core.Ready(now)
	u.out.WakeAt(effects.Wake)
	u.out.WakeAt(u.gossip.Ready(now))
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
	effects.Wake = ours.Wake
	if len(ours.Send) > 0 {
		effects.Send = append(ours.Send[:len(ours.Send):len(ours.Send)], effects.Send...) // News goes ahead of what rests on it.
	}
	return effects
}
