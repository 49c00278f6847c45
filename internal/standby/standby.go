// Package standby runs a wallet or a connector that has two nodes, of which one is active.
//
// A process has spells: it waits until the leader of its home ledger tells it to take over, and is then active until it
// hears of a successor. Each spell has a fresh core and fresh links. So a takeover is a restart in another place, and is as safe as any.
package standby

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// DiskPatience is how long a takeover waits for the files of the spell before it, none of which it needs.
const DiskPatience = 50 * time.Millisecond

// A Post is what a process carries from one spell to the next.
type Post struct {
	config  *config.Node // As of the latest reload, and for the present spell or the next.
	highest uint64       // Of the ranks that it has had, or its home ledger has told it of.
	over    bool         // The present spell is.
	leaving bool         // It has been told to stop.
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

// Begin wraps the core of the next spell, which it is also given bare. It calls end, once, when that is over. The core has no step after that.
func (p *Post) Begin(bare, core node.Core, end func()) node.Core {
	p.over = false
	s := spell{post: p, end: end}
	if p.config.Waits() {
		return &waiting{spell: s, core: core, bare: bare.(Understudy)}
	}
	a := &active{spell: s, core: core}
	a.findHome()
	return a
}

// Deposed ends an active spell, on the word of the ledger's rows.
func (p *Post) Deposed() { p.config, p.over = p.config.Waiting(), true }

// A spell is what both kinds have in common.
type spell struct {
	post *Post
	end  func()
	out  node.Outbox
}

// Partnered reports whether the node is one of two.
func (s *spell) Partnered() bool { return s.post.config.Partnered() }

// finish ends the spell, given the configuration of the next.
func (s *spell) finish(next *config.Node) {
	s.post.config, s.post.over = next, true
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
	if s.post.over {
		return node.Effects{}
	}
	effects := core.Ready(now)
	if ours := s.out.Take().Send; len(ours) > 0 {
		effects.Send = append(effects.Send[:len(effects.Send):len(effects.Send)], ours...)
	}
	return effects
}

// A Runner runs one spell, of the kind that its configuration says, until its context ends.
type Runner = func(context.Context, *config.Node, node.World) error

var errUnlisted = errors.New("its firm's entry no longer lists this node")

// Run is the whole life of a wallet's or a connector's process, with or without a partner.
func Run(ctx context.Context, c *config.Node, world node.World, run Runner) error {
	for p := NewPost(c); ctx.Err() == nil && !p.leaving; {
		c := p.config
		switch {
		case c.Waits():
			slog.Info("standing by", "node", c.Machine(), "home", c.HomeLedger())
		case c.Partnered():
			slog.Info("taking over", "node", c.Machine())
		case c.Duty.Second:
			return errUnlisted
		}
		living, end := context.WithCancel(ctx)
		world.Duty = func(bare, core node.Core) node.Core { return p.Begin(bare, core, end) }
		err := run(living, c, world)
		end()
		switch deposed := errors.Is(err, protocol.Deposed); {
		case deposed && p.config.Partnered():
			p.Deposed()
		case err != nil || !p.over:
			return err
		case !c.Waits() && !c.Duty.Second && !p.config.Partnered():
			return fmt.Errorf("%w: a standby that this node's directory does not list has taken over", protocol.Deposed)
		}
	}
	return nil
}
