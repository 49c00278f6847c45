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

// A Runner runs one spell, of the kind that its configuration says, until its context ends.
type Runner = func(context.Context, *config.Node, node.World) error

var errUnlisted = errors.New("its firm's entry no longer lists this node")

// Run is the whole life of a wallet's or a connector's process, with or without a partner.
func Run(ctx context.Context, c *config.Node, world node.World, run Runner) error {
	var lingering *running
	var waited [2]time.Time // When the last two spells of waiting began, the earlier first.
	defer func() { lingering.stop() }()
	for p := NewPost(c); ctx.Err() == nil && !p.leaving; {
		c := p.config
		switch {
		case c.Waits():
			// A home ledger that deposes a connector again and again must leave some core of it the time to claim.
			if lingering != nil && !node.Sleep(ctx, LingerTime(c)-time.Since(waited[0])) {
				return nil
			}
			lingering.stop()
			waited = [2]time.Time{waited[1], time.Now()}
			slog.Info("standing by", "node", c.Machine(), "home", c.HomeLedger())
		case c.Partnered():
			slog.Info("taking over", "node", c.Machine())
		case c.Duty.Second:
			return errUnlisted
		}
		r := p.start(ctx, world, run)
		over := r.await()
		if over && c.Waits() && c.Connector != nil && p.config.Partnered() {
			lingering = r
			time.AfterFunc(LingerTime(p.config), r.cancel)
			continue
		}
		switch r.stop(); {
		case errors.Is(r.err, protocol.Deposed) && p.config.Partnered():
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

// running is a spell on a goroutine of its own.
type running struct {
	cancel     context.CancelFunc
	over, done chan struct{}
	err        error // Once it is done.
}

func (p *Post) start(ctx context.Context, world node.World, run Runner) *running {
	r, c := &running{over: make(chan struct{}), done: make(chan struct{})}, p.config
	ctx, r.cancel = context.WithCancel(ctx)
	world.Duty = func(bare, core node.Core) node.Core { return p.Begin(bare, core, func() { close(r.over) }) }
	go func() {
		defer close(r.done)
		r.err = run(ctx, c, world)
	}()
	return r
}

// await returns true when the spell is over, or false if its runner returns first.
func (r *running) await() (over bool) {
	select {
	case <-r.over:
		return true
	case <-r.done:
		return false
	}
}

func (r *running) stop() {
	if r != nil {
		r.cancel()
		<-r.done
	}
}
