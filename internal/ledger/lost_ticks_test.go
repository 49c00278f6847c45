package ledger

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A laboured replica's rounds take some time while it leads. If it has work left, it asks for the next at once.
type laboured struct {
	node.Core
	round    *atomic.Int64
	workLeft bool
	term     *atomic.Uint64 // The latest that any replica has led.
}

func (l laboured) Ready(now protocol.Instant) node.Effects {
	effects := l.Core.Ready(now)
	if leader := l.Core.(*Replica).leader; leader != nil {
		l.term.Store(max(l.term.Load(), leader.term))
		time.Sleep(time.Duration(l.round.Load()))
		if l.workLeft && l.round.Load() > 0 {
			effects.Wake = now
		}
	}
	return effects
}

// A pesterer asks each replica for its status at every tick. That needs neither an entry nor a barrier.
type pesterer struct {
	out      node.Outbox
	replicas []string
}

func (p *pesterer) Step(_ protocol.Instant, _ string, input any) {
	if _, ok := input.(node.Tick); ok {
		for _, name := range p.replicas {
			p.out.Send(name, &protocol.Request{Body: &protocol.GetStatus{}})
		}
	}
}

func (p *pesterer) Ready(protocol.Instant) node.Effects { return p.out.Take() }

// A heartbeat every other round would come each 260 ms, and the followers wait 700. This test has real sockets and real files.
func TestALeaderWhoseRoundsAreShorterThanAHeartbeatIsNotDeposed(t *testing.T) {
	slow.Timed(t)
	for _, busy := range []bool{false, true} {
		t.Run(fmt.Sprint("busy=", busy), func(t *testing.T) {
			model, folder := newCluster(t, 3, 0), t.TempDir()
			members, path := model.directory.Members[:4], filepath.Join(folder, "directory.json")
			for i := range 3 {
				members[i].Address = loopback.Address(t)
			}
			data, err := json.Marshal(config.Directory{Format: config.Format, Ledgers: model.directory.Ledgers, Members: members})
			must(t, err)
			must(t, os.WriteFile(path, data, 0o600))
			round, term := new(atomic.Int64), new(atomic.Uint64)
			for i, m := range members {
				directory, err := config.ReadMembers(path)
				must(t, err)
				file := config.File{Name: m.Name, Directory: path, Data: filepath.Join(folder, fmt.Sprint(i)), Listen: m.Address, Ledger: &model.genesis}
				c, world := &config.Node{File: file, Key: keyOf(m.Name), Network: directory}, node.Real()
				must(t, MarkFirstStart(world.Disk, file.Data))
				run := func(ctx context.Context) error {
					world.Wrap = func(core node.Core) node.Core { return laboured{core, round, busy, term} }
					return Run(ctx, c, world)
				}
				if m.Role == config.Wallet && !busy {
					continue
				} else if m.Role == config.Wallet {
					shell := node.NewShell(c, world)
					shell.TickEvery = 20 * ms
					run = func(ctx context.Context) error {
						return shell.Run(ctx, &pesterer{replicas: directory.Ledger("L").Replicas})
					}
				}
				done := make(chan error, 1)
				go func() { done <- run(t.Context()) }()
				t.Cleanup(func() { must(t, <-done) })
			}
			for began := time.Now(); term.Load() == 0; time.Sleep(20 * ms) {
				if time.Since(began) > time.Minute {
					t.Fatal("there is no leader")
				}
			}
			time.Sleep(time.Second)
			before := term.Load()
			round.Store(int64(130 * ms))
			time.Sleep(15 * time.Second)
			if after := term.Load(); after > before+1 {
				t.Errorf("with rounds of 130 ms and no fault, the ledger went through %d terms in 15 s", after-before)
			}
		})
	}
}
