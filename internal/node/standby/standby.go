// Package standby runs a wallet or a connector that has two nodes, of which one is active.
//
// A process has spells: it waits until the leader of its home ledger tells it to take over, and is then active until it
// hears of a successor. Each active spell has a fresh core and fresh links. So a takeover is a restart in another place, and is as safe as any.
package standby

import (
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// DiskPatience is how long a takeover waits for the files of the spell before it, none of which it needs.
const DiskPatience = 50 * time.Millisecond

// A Post is what a process carries from one spell to the next.
type Post struct {
	config   *config.Node    // As of the latest reload, and for the present spell or the next.
	highest  uint64          // Of the ranks that it has had, or its home ledger has told it of.
	relieves bool            // Its next active spell may have a predecessor.
	callers  map[string]bool // That one's, or nil if they are not known.
	leaving  bool            // It has been told to stop.
	legacy   any             // Of the last spell's core.
	failure  error           // What ended its last active spell, if that was no successor, until a reload.
	rest     rest
}

// An Heir is a core that passes something on from each spell to the next.
type Heir interface {
	// Bequeath is called as its spell ends. It may linger, so it must share nothing with the result.
	Bequeath() any
	// Inherit is called before its first step, unless its spell is the first, and again if it has lingered and is given another.
	Inherit(legacy any)
}

// A Successor is an active core that wants to know if it follows another, and so joins a network that is running.
type Successor interface {
	// Succeed is called before its first step.
	Succeed()
}

// NewPost is for a process that has just started. One that has a partner waits first, since that may be active.
func NewPost(c *config.Node) *Post { return &Post{config: c.Waiting()} }

// Config is for the next spell, and says whether that is one of waiting. It is nil if the process should end.
func (p *Post) Config() *config.Node {
	if p.leaving {
		return nil
	}
	return p.config
}

// Begin wraps the core of the next spell, which it is also given bare. It calls end, once, when that is over. An active core has no step after that.
func (p *Post) Begin(bare, core node.Core, end func()) node.Core {
	s := spell{post: p, end: end}
	if s.heir, _ = bare.(Heir); s.heir != nil && p.legacy != nil {
		s.heir.Inherit(p.legacy)
	}
	if p.config.Waits() {
		return &waiting{spell: s, core: core, bare: bare.(Understudy)}
	}
	if successor, ok := bare.(Successor); ok && p.relieves {
		successor.Succeed()
	}
	p.failure, p.rest.ousted = nil, true
	a := &active{spell: s, core: core, greeter: greeter{callers: map[string]bool{}}}
	a.findHome()
	return a
}

// aside wraps a waiting core that is to linger from its start. It leaves the post alone, which is the active spell's.
func (p *Post) aside(bare, core node.Core) node.Core {
	w := &waiting{spell: spell{post: p, over: true}, core: core, bare: bare.(Understudy)}
	if w.heir, _ = bare.(Heir); w.heir != nil {
		w.heir.Bequeath()
	}
	return w
}

// Deposed ends an active spell, on the word of the ledger's rows.
func (p *Post) Deposed() { p.config = p.config.Waiting() }

// nextRank is odd for a second node and even for a first. Two of one rank would take each other's links without end.
func (p *Post) nextRank(now protocol.Instant) uint64 {
	if p.highest = max(uint64(max(now, 0)), p.highest+1); (p.highest%2 == 1) != p.config.Duty.Second {
		p.highest++
	}
	return p.highest
}

// A spell is what both kinds have in common.
type spell struct {
	post *Post
	end  func()
	heir Heir // Its core, if that is one.
	out  node.Outbox
	over bool // It must then leave the post alone.
}

// Partnered reports whether the node is one of two.
func (s *spell) Partnered() bool { return !s.over && s.post.config.Partnered() }

// finish ends the spell, given the configuration of the next.
func (s *spell) finish(next *config.Node) {
	if s.post.config, s.over = next, true; s.heir != nil {
		s.post.legacy = s.heir.Bequeath()
	}
	s.end()
}

// reload passes on a new configuration, and reports whether the core has taken it.
func (s *spell) reload(core node.Core, now protocol.Instant, m node.Reload) bool {
	if core.Step(now, "", m); m.Refused() {
		return false
	}
	s.post.config = m.Config
	return true
}

// ready ends a round of the core, and adds the spell's own messages.
func (s *spell) ready(core node.Core, now protocol.Instant) node.Effects {
	if s.over {
		return node.Effects{}
	}
	effects := core.Ready(now)
	if ours := s.out.Take().Send; len(ours) > 0 {
		effects.Send = append(effects.Send[:len(effects.Send):len(effects.Send)], ours...)
	}
	return effects
}
