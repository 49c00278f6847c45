package standby

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A Runner runs one spell, of the kind that its configuration says, until its context ends.
type Runner = func(context.Context, *config.Node, node.World) error

var errUnlisted = errors.New("its firm's entry no longer lists this node")

// Run is the whole life of a wallet's or a connector's process, with or without a partner.
//
// A connector's waiting core lingers beside the active one that follows it, and waits again if that ends meanwhile.
// So neither a takeover that fails, nor a home ledger that deposes it again and again, interrupts its claims.
func Run(ctx context.Context, c *config.Node, world node.World, run Runner) error {
	p := NewPost(c)
	l := &life{ctx: ctx, world: world, run: run, post: p}
	defer l.stopLingering()
	for ctx.Err() == nil && !p.leaving {
		c := p.config
		switch {
		case c.Waits():
			slog.Info("standing by", "node", c.Machine(), "home", c.HomeLedger())
		case c.Partnered():
			slog.Info("taking over", "node", c.Machine())
		case c.Duty.Second:
			return errUnlisted
		}
		r := l.next(c)
		over := l.await(r, c)
		if over && c.Waits() && c.Connector != nil && p.config.Partnered() {
			l.lingering = r
			continue
		}
		switch r.stop(); {
		case errors.Is(r.err, protocol.Deposed) && p.config.Partnered():
			p.Deposed()
		case r.err != nil && !c.Waits() && c.Connector != nil && p.config.Partnered():
			slog.Error("it cannot be the active node, so it goes on claiming and stands by again", "node", c.Machine(), "cause", r.err)
			p.failure, p.rest.ousted = r.err, false
			p.Deposed()
		case r.err != nil || !over:
			return r.err
		case !c.Waits() && !c.Duty.Second && !p.config.Partnered():
			return fmt.Errorf("%w: a standby that this node's directory does not list has taken over", protocol.Deposed)
		}
	}
	return nil
}

// LingerTime is how long a connector's waiting core goes on claiming beside its active one, which has links to make and executions to read.
// Without that a takeover would need the room in the gap that a restart does.
func LingerTime(c *config.Node) (longest time.Duration) {
	for _, p := range c.Connector.Pairs {
		if from, to := c.Network.Ledger(p.From), c.Network.Ledger(p.To); from != nil && to != nil {
			longest = max(longest, protocol.SafeGap(from.Bounds(), to.Bounds(), 2*protocol.ReplicaRestart))
		}
	}
	return longest
}

// A life starts and stops the spells of one process.
type life struct {
	ctx       context.Context
	world     node.World
	run       Runner
	post      *Post
	lingering *running // A waiting core whose spell is over, or nil.
}

// running is a spell on a goroutine of its own.
type running struct {
	cancel            context.CancelFunc
	began, over, done chan struct{}
	contested         chan *config.Node // See active.contest.
	duty              node.Core         // Once it has begun.
	shell             atomic.Pointer[node.Shell]
	hidden            atomic.Bool // Its operator's calls are for another spell.
	err               error       // Once it is done.
}

// next begins the spell that the post is ready for.
func (l *life) next(c *config.Node) *running {
	if c.Waits() {
		if r := l.lingering; r != nil && l.resume(r, c) {
			l.lingering = nil
			return r
		}
		l.stopLingering()
	}
	r := newRunning()
	return l.start(r, c, func(bare, core node.Core) node.Core {
		duty := l.post.Begin(bare, core, r.ender())
		if a, ok := duty.(*active); ok {
			a.contest = func(c *config.Node) { r.contested <- c }
		}
		return duty
	})
}

func newRunning() *running {
	return &running{began: make(chan struct{}), over: make(chan struct{}), done: make(chan struct{}), contested: make(chan *config.Node, 1)}
}

func (r *running) ender() func() {
	over := r.over
	return func() { close(over) }
}

func (l *life) start(r *running, c *config.Node, begin func(bare, core node.Core) node.Core) *running {
	ctx, cancel := context.WithCancel(l.ctx)
	world := l.world
	world.Duty = func(bare, core node.Core) node.Core {
		defer close(r.began)
		r.duty = begin(bare, core)
		return r.duty
	}
	world.Attach = func(shell *node.Shell) {
		r.shell.Store(shell)
		l.attach(r)
	}
	r.cancel = cancel
	go func() {
		defer close(r.done)
		r.err = l.run(ctx, c, world)
	}()
	return r
}

func (l *life) attach(r *running) {
	if shell := r.shell.Load(); shell != nil && !r.hidden.Load() && l.world.Attach != nil {
		l.world.Attach(shell)
	}
}

// resume gives a lingering core a new spell, unless it has ended or will not take what has been reloaded since.
func (l *life) resume(r *running, c *config.Node) bool {
	select {
	case <-r.began:
	case <-r.done:
		return false
	}
	shell := r.shell.Load()
	if shell != nil && shell.Reload(l.ctx, c) != nil {
		return false
	}
	r.over = make(chan struct{})
	r.duty.(*waiting).recalled.Store(new(r.ender()))
	r.hidden.Store(false)
	if l.attach(r); shell != nil {
		shell.Nudge()
	}
	return true
}

// await returns true when a spell is over, or false if its runner returns first. Meanwhile it decides how long a waiting core runs beside it.
func (l *life) await(r *running, c *config.Node) (over bool) {
	var enough <-chan time.Time
	for began := r.began; ; {
		select {
		case <-began: // However long the active core took to open.
			if began = nil; l.lingering != nil {
				enough = time.After(LingerTime(c))
			}
		case <-enough:
			l.stopLingering()
		case c := <-r.contested:
			// The home ledger may have made both nodes active, to depose both at one moment. One must then have a core that is claiming already.
			if began, enough = nil, nil; l.lingering == nil {
				l.lingering = newRunning()
				l.lingering.hidden.Store(true)
				l.start(l.lingering, c.Waiting(), l.post.aside)
			}
		case <-r.over:
			return true
		case <-r.done:
			return false
		}
	}
}

func (l *life) stopLingering() {
	if l.lingering != nil {
		l.lingering.stop()
		l.lingering = nil
	}
}

func (r *running) stop() {
	r.cancel()
	<-r.done
}
