package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/spf13/cobra"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/cli"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/cheats"
	"example.com/relay/lab/faults/drop"
	"example.com/relay/lab/faults/frail"
	"example.com/relay/lab/faults/tap"
	"example.com/relay/lab/history"
	"example.com/relay/protocol"
)

const (
	// reportEvery bounds the evidence that a kill can take with it.
	reportEvery = 100 * time.Millisecond
	// tallyEvery does so for a count of traffic that has been reported before. Hundreds of nodes may be adding to those all the time.
	tallyEvery = 5 * time.Second
)

// Command returns "relay lab", which runs any node under an injector's orders.
func Command(runners map[config.Role]cli.Runner) *cobra.Command {
	return &cobra.Command{
		Use: "lab CONFIG", Short: "Run a node in a world with faults, for relay-lab bench alone", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			in, out := local.Inherit(ordersFD, "orders"), local.Inherit(reportsFD, "reports")
			if info, err := in.Stat(); err != nil || info.Mode()&os.ModeNamedPipe == 0 {
				return errors.New("only relay-lab bench can start this command")
			}
			load := func() (*config.Node, error) { return config.Load(args[0]) }
			return admin.Serve(cmd.Context(), load, func(ctx context.Context, c *config.Node, world node.World) error {
				a := &agent{config: c, seed: rand.Uint64(), tallied: map[tally]bool{}, in: json.NewDecoder(in), out: json.NewEncoder(out)}
				if err := a.worsen(&world); err != nil {
					return err
				}
				go a.listen()
				return runners[c.Self().Role](ctx, c, world)
			})
		},
	}
}

// An agent is the injector's hand inside a node's process.
type agent struct {
	config  *config.Node
	seed    uint64 // Of its cheats.
	in      *json.Decoder
	out     *json.Encoder
	board   *tap.Board
	sockets *drop.Board
	disk    *frail.Disk // Nil without that gear.
	orders  atomic.Pointer[orders]

	censored sync.Map // For its cheats.

	mu      sync.Mutex
	unsent  report
	due     time.Time // When that is to be sent, or zero.
	tallied map[tally]bool
}

type tally struct {
	event int
	what  string
}

// worsen reads the gear and the first orders, so that a restarted node is never a moment without its faults.
func (a *agent) worsen(world *node.World) (err error) {
	var g gear
	a.board = tap.NewBoard(func(event, bytes int) { a.tally(event, "bytes_held", int64(bytes)) })
	a.sockets = drop.NewBoard(a.tally)
	if err := errors.Join(a.in.Decode(&g), a.obey()); err != nil {
		return fmt.Errorf("reading orders: %w", err)
	}
	if now := world.Now; g.Clock {
		world.Now = func() protocol.Instant { return now().Add(a.skew()) }
	}
	if g.Drop {
		world.Socket = a.sockets.Add
	}
	if g.Tap && runtime.GOOS == "linux" {
		world.Delay = a.board.Delay
	} else if g.Tap {
		world.Tap = a.board.Tap
	}
	if g.Wrap {
		world.Wrap = a.wrap
	}
	if g.Wrap && a.config.Self().Role == config.Notary {
		world.Tap = func(peer string, c net.Conn) net.Conn {
			c = a.board.Tap(peer, c)
			if m := a.config.Network.Member(peer); m == nil || m.Role != config.Notary {
				return c
			}
			return cheats.Consensus(c, peer, a.config.Key, a.will())
		}
	}
	if g.Frail {
		a.disk, err = frail.New(a.config.Resolve(notesFolder))
		world.Disk = a.disk
	}
	if g.Disk {
		world.Disk = errorfs.Wrap(world.Disk, errorfs.InjectorFunc(a.slowSync))
	}
	return err
}

func (a *agent) slowSync(op errorfs.Op) error {
	if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
		for _, s := range a.orders.Load().Disks {
			a.count(s.Event, "syncs_held", 1)
			time.Sleep(s.By)
		}
	}
	return nil
}

func (a *agent) skew() (by time.Duration) {
	for _, s := range a.orders.Load().Skews {
		by += s.By
		a.count(s.Event, "clock_readings", 1)
	}
	return by
}

func (a *agent) wrap(core node.Core) node.Core {
	switch a.config.Self().Role {
	case config.Connector:
		return cheats.Connector(core, a.config, a.will())
	case config.Wallet:
		return cheats.Wallet(core, a.will())
	case config.Notary:
		return cheats.Notary(core, a.config, a.will())
	}
	return cheats.SlowCommit(core, a.ackDelay)
}

func (a *agent) ackDelay(peer string, sending bool) (by time.Duration) {
	for _, s := range a.orders.Load().Slow {
		if !sending || !slices.Contains(s.Targets, peer) {
			by += s.By
			a.count(s.Event, "acknowledgements_held", 1)
		}
	}
	return by
}

func (a *agent) will() cheats.Will {
	var licences []licence // The latest that there were: a cheat may finish after its event.
	return cheats.Will{
		Seed:     a.seed,
		Censored: &a.censored,
		InTurn:   true,
		Wants: func() (wants []cheats.How) {
			current := a.orders.Load().Cheats
			for _, l := range current {
				wants, licences = append(wants, cheats.How(l.How)), current
			}
			return wants
		},
		Decide: func(d cheats.Deed) {
			l := licences[slices.IndexFunc(licences, func(l licence) bool { return l.How == string(d.How) })]
			a.count(l.Event, l.How, 1)
			a.mu.Lock()
			defer a.mu.Unlock()
			at := protocol.InstantOf(time.Now()) // The node's own clock may be wrong.
			a.unsent.Cheats = append(a.unsent.Cheats, history.Cheat{
				At: at, Event: l.Event, Node: a.config.Name, Payment: d.Payment, How: l.How,
			})
		},
		Count: func(what string) { a.count(licences[len(licences)-1].Event, what, 1) },
	}
}

func (a *agent) obey() error {
	o := new(orders)
	if err := a.in.Decode(o); err != nil {
		return err
	}
	a.orders.Store(o)
	a.board.Set(o.Rules)
	a.sockets.Set(o.Cuts)
	if o.Stall && a.disk != nil {
		a.disk.Stall()
	}
	return nil
}

func (a *agent) listen() {
	for a.obey() == nil {
		a.report()
	}
}

func (a *agent) count(event int, what string, n int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.add(event, what, n, reportEvery)
}

// tally is count for traffic.
func (a *agent) tally(event int, what string, n int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if key := (tally{event, what}); a.tallied[key] {
		a.add(event, what, n, tallyEvery)
	} else {
		a.tallied[key] = n > 0
		a.add(event, what, n, reportEvery)
	}
}

func (a *agent) add(event int, what string, n int64, within time.Duration) {
	if due := time.Now().Add(within); a.due.IsZero() || due.Before(a.due) {
		a.due = due
		time.AfterFunc(within, a.report)
	}
	if a.unsent.Evidence == nil {
		a.unsent.Evidence = map[int]map[string]int64{}
	}
	if a.unsent.Evidence[event] == nil {
		a.unsent.Evidence[event] = map[string]int64{}
	}
	a.unsent.Evidence[event][what] += n
}

func (a *agent) report() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unsent.Obeying = a.orders.Load().Serial
	_ = a.out.Encode(a.unsent) // If the injector has gone, so will we.
	a.unsent, a.due = report{}, time.Time{}
}
