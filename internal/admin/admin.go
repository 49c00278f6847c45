// Package admin is an operator's hand on one running node: its log, its health,
// its status and metrics, and the reloading of its configuration.
// docs/operations.md lists the endpoints.
package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/treasury"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/shortage"
	"example.com/relay/protocol"
)

const (
	// patience is how long a core may take to give its operator a turn.
	patience = 5 * time.Second
	// windDown is how long a node that is told to stop may take to finish what it has in hand.
	windDown = 2 * time.Second
	// diskWait is how much longer a wallet may take over its files.
	diskWait = time.Second
)

type server struct {
	ctx     context.Context // The node's.
	stop    func()
	started time.Time
	token   atomic.Pointer[string]
	shell   atomic.Pointer[node.Shell] // Nil while the node is opening its disk.
	config  atomic.Pointer[config.Node]
	life    atomic.Pointer[life]
	disks   atomic.Pointer[shortage.List]

	treasury *treasury.Keeper // It has nothing to keep unless the node is a connector.

	reloading    sync.Mutex
	reloadFailed atomic.Pointer[string] // Why the latest reload changed nothing. Nil if it worked.
}

// Serve loads a node's configuration, and runs the node until ctx ends. It reloads
// it at SIGHUP, and serves its endpoint if it has an [admin] section. The process must end once it returns.
func Serve(ctx context.Context, load func() (*config.Node, error), run runner) error {
	// Until this, SIGHUP ends the process, and a large directory takes a while to load.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	logTo(config.Log{})
	defer stderr().flush()
	c, err := load()
	if err != nil {
		return err
	}
	asked, ask := context.WithCancel(ctx)
	defer ask()
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	s := &server{ctx: ctx, stop: ask, started: time.Now()}
	context.AfterFunc(asked, func() { s.handOver(); s.quiesce(); stop() })
	s.treasury = &treasury.Keeper{Config: s.config.Load, Active: s.isActiveConnector}
	s.adopt(c)
	slog.Info("starting", "node", c.Machine(), "version", Version(), "pid", os.Getpid(), "listen", c.Listen)
	for _, warning := range c.Warnings() {
		slog.Warn("check the configuration", "cause", warning)
	}
	if err := claimData(c); err != nil {
		return err
	}
	if c.Admin != nil {
		web, err := s.listen(c)
		if err != nil {
			return fmt.Errorf("opening the admin endpoint: %w", err)
		}
		defer web.Close()
		defer occupy(c.Resolve(c.Data))()
	}
	world := node.Real()
	world.Attach = func(shell *node.Shell) {
		if s.shell.Swap(shell) == nil {
			go s.reloadAt(hangups)
			go s.watchStandby()
			go s.watchShortages()
			go s.announce()
			if c.Connector != nil {
				go s.treasury.Run(ctx)
			}
		}
	}
	if run = s.renewing(run); c.Self().Role == config.Wallet {
		run = abandoning(run)
	}
	if err := run(ctx, c, world); err != nil {
		return err
	}
	slog.Info("stopped", "node", c.Machine())
	return nil
}

type runner = func(context.Context, *config.Node, node.World) error

// abandoning keeps a hung disk from holding up a stop. What is left running may hold a store's lock,
// so the process must then end, which is as safe as a kill.
func abandoning(run runner) runner {
	return func(ctx context.Context, c *config.Node, world node.World) error {
		ended := make(chan error, 1)
		go func() { ended <- run(ctx, c, world) }()
		select {
		case err := <-ended:
			return err
		case <-ctx.Done():
		}
		select {
		case err := <-ended:
			return err
		case <-time.After(diskWait):
			slog.Warn("stopping without waiting any longer for the disk", "node", c.Machine())
			return nil
		}
	}
}

// quiesce is a courtesy to payments under way. No promise rests on it: killing a node is always safe.
func (s *server) quiesce() {
	ctx, cancel := context.WithTimeout(s.ctx, windDown)
	defer cancel()
	for ; ; time.Sleep(20 * time.Millisecond) {
		busy, _ := inspect(ctx, s, func(_ protocol.Instant, core node.Core) bool {
			c, ok := core.(interface{ Quiesce() bool })
			return ok && !c.Quiesce()
		})
		if !busy || ctx.Err() != nil {
			return
		}
	}
}

func (s *server) adopt(c *config.Node) {
	s.config.Store(c)
	logTo(c.Log)
}

func (s *server) reloadAt(hangups <-chan os.Signal) {
	for {
		select {
		case <-hangups:
			_ = s.reload() // It is logged.
		case <-s.ctx.Done():
			return
		}
	}
}

var errStarting = errors.New("it is still starting")

// reload waits for the core however long that takes, or we could not tell which configuration is running.
func (s *server) reload() error {
	s.reloading.Lock()
	defer s.reloading.Unlock()
	shell := s.shell.Load()
	if shell == nil {
		return errStarting
	}
	next, err := s.config.Load().Reread()
	if err == nil {
		err = shell.Reload(s.ctx, next)
	}
	for errors.Is(err, node.ErrEnded) && node.Sleep(s.ctx, 20*time.Millisecond) { // It is between two spells.
		err = s.shell.Load().Reload(s.ctx, next)
	}
	if s.ctx.Err() != nil {
		return errors.New("it is stopping")
	} else if err != nil {
		slog.Error("kept the old configuration", "cause", err)
		s.reloadFailed.Store(new(err.Error()))
		return err
	}
	s.adopt(next)
	if err := s.renew(next); err != nil {
		return err
	}
	s.reloadFailed.Store(nil)
	slog.Info("reloaded", "members", len(next.Network.All()))
	return nil
}
