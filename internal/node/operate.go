package node

import (
	"context"
	"errors"

	"example.com/relay/internal/config"
	"example.com/relay/internal/link"
	"example.com/relay/protocol"
)

// Reload gives a core its node's configuration, read afresh. What only a
// restart can change is the same as before: see config.Node.Reread.
type Reload struct {
	Config  *config.Node
	refusal *error
}

// Refuse is how a core that has changed nothing says why it keeps what it had. Nil is no refusal.
func (r Reload) Refuse(why error) {
	if r.refusal != nil {
		*r.refusal = why
	}
}

// Refused reports whether a core has.
func (r Reload) Refused() bool { return r.refusal != nil && *r.refusal != nil }

// Waits reports whether the shell is that of a node whose partner is to be the active one.
func (s *Shell) Waits() bool { return s.config.Waits() }

// Duty is what World.Duty has put round the core, or nil. It is for the core's turn.
func (s *Shell) Duty() Core { return s.duty }

// Inspect runs f in the core's turn, and waits for it. It must be brief.
// If ctx ends first, f may still run.
func (s *Shell) Inspect(ctx context.Context, f func(now protocol.Instant, core Core)) error {
	return s.visit(ctx, func(now protocol.Instant, o *operated) { f(now, o.bare) })
}

// Reload offers the core a new configuration. Unless the core refuses it, the
// links follow its directory from the same turn on. It returns once Notify has had that round's news.
func (s *Shell) Reload(ctx context.Context, c *config.Node) error {
	var refusal error
	c = c.Like(s.config)
	err := s.visit(ctx, func(now protocol.Instant, o *operated) {
		o.Core.Step(now, "", Reload{c, &refusal})
		if refusal == nil && c.Network.Signed == nil {
			o.relink(now, c)
		}
	})
	if err != nil {
		return err
	}
	// This waits for the next round, or for the shell's end, which the reload itself may have brought about.
	_ = s.visit(ctx, func(protocol.Instant, *operated) {})
	if refusal == nil && s.Reloaded != nil {
		return s.Reloaded(c)
	}
	return refusal
}

// ErrEnded says that a shell has stopped. Its process may go on with another.
var ErrEnded = errors.New("its core has stopped")

// A visit is an input that the core never sees.
type visit func(protocol.Instant, *operated)

func (s *Shell) visit(ctx context.Context, v visit) error {
	done := make(chan struct{})
	_ = s.Post(ctx, visit(func(now protocol.Instant, o *operated) { v(now, o); close(done) }))
	select {
	case <-done:
		return nil
	case <-s.ended:
		return ErrEnded
	case <-ctx.Done():
		return ctx.Err()
	}
}

// operated is a core as the shell drives it: open to its operator, and traced on request.
type operated struct {
	Core
	bare    Core // Without the world's Wrap.
	mesh    *link.Mesh
	tracing bool

	// These are a replica's.
	ledger  string
	network *config.Directory
	leavers []*config.Member
}

func (s *Shell) operate(core Core, mesh *link.Mesh) Core {
	o := &operated{Core: core, bare: core, mesh: mesh, network: s.config.Network}
	if self := s.config.Self(); self != nil {
		o.ledger = self.Ledger
		o.recallLeavers(s.config)
	}
	if s.world.Wrap != nil {
		o.Core = s.world.Wrap(core)
	}
	if s.world.Duty != nil {
		o.Core = s.world.Duty(core, o.Core)
		s.duty = o.Core
	}
	detours := WithDetours(s.config, o.Core)
	o.Core, detours.ToldOfStalls = detours, mesh.Stalls
	if s.config.Network.Signed != nil {
		o.Core = WithUpdates(s.config, s.world.Disk, o.Core, o.relink)
	}
	if s.world.Attach != nil {
		s.world.Attach(s)
	}
	return o
}

// relink has the links follow a new configuration.
func (o *operated) relink(now protocol.Instant, c *config.Node) {
	deliver := func(from string, input any) { o.Core.Step(now, from, input) }
	o.mesh.SetDirectory(o.keepLeavers(c.Network), deliver)
	o.mesh.SetKey(c.Key, deliver)
}

func (s *Shell) introduce(ctx context.Context, news *protocol.Directory) {
	_ = s.visit(ctx, func(now protocol.Instant, o *operated) { o.Core.Step(now, "", Introduction{news}) }) // The peer will dial again.
}

func (o *operated) Step(now protocol.Instant, from string, input any) {
	if v, ok := input.(visit); ok {
		v(now, o)
		return
	}
	if o.tracing && from != "" {
		trace("from", from, input)
	}
	o.Core.Step(now, from, input)
}

func (o *operated) Ready(now protocol.Instant) Effects {
	if o.leaverIsDone() {
		o.mesh.SetDirectory(o.keepLeavers(o.network), func(from string, input any) { o.Core.Step(now, from, input) })
	}
	effects := o.Core.Ready(now)
	o.tracing = Tracing()
	if o.tracing {
		for _, e := range effects.Send {
			trace("to", e.To, e.Message)
		}
	}
	return effects
}
