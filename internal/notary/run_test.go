package notary_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestCommitteesOfEachSizeGiveCertificates(t *testing.T) {
	slow.Medium(t)
	for _, members := range []int{1, 4, 7} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			c := newCluster(t, members)
			c.start(c.everyone()...)
			c.found()
			c.pay()
			declined, silent := c.terms(in(time.Hour)), c.terms(in(100*time.Millisecond))
			c.expect(declined, false, c.submit(declined, false), c.everyone()...)
			c.expect(silent, false, ask(silent), 0)
		})
	}
}

func TestVerdictsOutliveAKillAWipedDiskAndAPowerCut(t *testing.T) {
	slow.Medium(t)
	c := newCluster(t, 4)
	c.start(c.everyone()...)
	c.found()
	paid := []protocol.Terms{c.pay()}

	c.kill(0)
	paid = append(paid, c.pay(), c.pay())
	c.disks[0] = memdisk.New()
	c.start(0)
	c.expect(paid[0], true, ask(paid[0]), 0)

	c.kill(1) // No quorum is left without the member that was wiped.
	paid = append(paid, c.pay())
	c.start(1)

	c.kill(c.everyone()...)
	c.start(c.everyone()...)
	for i, terms := range paid {
		c.expect(terms, true, ask(terms), i)
	}
	c.pay()
}

func TestACorruptMemberCatchesUpFromASnapshot(t *testing.T) {
	slow.Test(t)
	if testing.Short() {
		t.Skip("it takes hundreds of blocks to prune any")
	}
	c := newCluster(t, 4)
	var height atomic.Uint64
	var restored atomic.Bool
	c.world = func(member int, w *node.World) {
		w.Wrap = func(core node.Core) node.Core {
			return spy{core, func(input any) {
				switch m := input.(type) {
				case *notary.Block:
					height.Store(m.Height)
				case *statesync.Piece:
					restored.Store(restored.Load() || m.Page != 0)
				}
			}}
		}
	}
	c.start(c.everyone()...)
	c.found()
	paid := c.pay()
	c.kill(3)
	for height.Load() < 330 {
		c.send(ask(c.terms(in(0))), 0, 1, 2)
		c.listen(10*time.Millisecond, func() bool { return false })
	}

	files, _ := c.disks[3].List("/data/store")
	for _, name := range files {
		if strings.HasPrefix(name, "MANIFEST") {
			file, _ := c.disks[3].OpenReadWrite("/data/store/"+name, vfs.WriteCategoryUnspecified)
			_, _ = file.WriteAt([]byte("not a manifest"), 0)
		}
	}
	c.start(3)
	c.expect(paid, true, ask(paid), 3)
	c.kill(0)
	if c.pay(); !restored.Load() {
		t.Error("no snapshot was fetched")
	}
}

type spy struct {
	node.Core
	see func(any)
}

func (s spy) Step(now protocol.Instant, from string, input any) {
	s.see(input)
	s.Core.Step(now, from, input)
}

func TestAFailedSyncStopsTheNode(t *testing.T) {
	slow.Medium(t)
	c := newCluster(t, 4)
	var broken, failed atomic.Bool
	c.disks[1] = errorfs.Wrap(c.disks[1], errorfs.InjectorFunc(func(op errorfs.Op) error {
		if broken.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			failed.Store(true)
			return errorfs.ErrInjected
		}
		return nil
	}))
	c.start(c.everyone()...)
	c.found()
	broken.Store(true)
	c.until("the node to stop", func() { c.pay() }, func() bool {
		conn, err := net.Dial("tcp", c.network.Member("n1").Address)
		if err == nil {
			conn.Close()
		}
		return err != nil
	})
	if err := c.stops[1](); !failed.Load() || err == nil || !strings.Contains(err.Error(), "the disk failed") {
		t.Errorf("it stopped with %v", err)
	}
	c.pay()
}

func TestAFailedWriteStopsTheNodeThoughItsStoreNeverCloses(t *testing.T) {
	slow.Medium(t)
	c := newCluster(t, 1)
	var broken, failed atomic.Bool
	c.disks[0] = stuckDisk{errorfs.Wrap(c.disks[0], errorfs.InjectorFunc(func(op errorfs.Op) error {
		if broken.Load() && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".log") {
			failed.Store(true)
			return errorfs.ErrInjected
		}
		return nil
	})), t.Context()}
	w, settings, ended := node.Real(), c.config("n0"), make(chan error, 1)
	w.Disk, settings.Data = c.disks[0], c.dirs[0]
	go func() { ended <- notary.Run(t.Context(), settings, w) }()
	c.found()
	broken.Store(true)
	c.until("the node to stop", func() { c.send(c.submit(c.terms(in(time.Hour)), true), 0) }, func() bool { return len(ended) > 0 })
	if err := <-ended; !failed.Load() || err == nil || !strings.Contains(err.Error(), "the disk failed") {
		t.Errorf("it stopped with %v", err)
	}
}

// A stuckDisk holds up Pebble's Close for good, as its own lock does if two writes meet the failure.
type stuckDisk struct {
	vfs.FS
	until context.Context
}

func (d stuckDisk) Lock(string) (io.Closer, error) { return d, nil }
func (d stuckDisk) Close() error                   { <-d.until.Done(); return nil }

func TestASyncThatFailsAsTheNodeStopsIsReported(t *testing.T) {
	slow.Medium(t)
	c := newCluster(t, 4)
	var broken, syncing atomic.Bool
	c.disks[1] = errorfs.Wrap(c.disks[1], errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !broken.Load() || op.Kind != errorfs.OpFileSyncData || !strings.HasSuffix(op.Path, ".log") {
			return nil
		}
		syncing.Store(true)
		for { // The node stops listening once it has been asked to stop.
			conn, err := net.Dial("tcp", c.network.Member("n1").Address)
			if err != nil {
				return errorfs.ErrInjected
			}
			conn.Close()
			time.Sleep(10 * time.Millisecond)
		}
	}))
	c.start(c.everyone()...)
	c.found()
	broken.Store(true)
	c.until("a sync", func() { c.pay() }, syncing.Load)
	if err := c.stops[1](); err == nil || !strings.Contains(err.Error(), "the disk failed") {
		t.Errorf("it stopped with %v", err)
	}
}

// employer hands its shell some jobs, once.
type employer struct {
	node.Core
	jobs []node.Job
}

func (e *employer) Ready(now protocol.Instant) node.Effects {
	effects := e.Core.Ready(now)
	effects.Jobs, e.jobs = append(effects.Jobs, e.jobs...), nil
	return effects
}

func TestAFailureIsReportedThoughTheNodeIsAskedToStopWhileItEnds(t *testing.T) {
	c := newCluster(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	failing := func() (any, error) { return nil, errorfs.ErrInjected }
	slow := func() (any, error) {
		for { // The node stops listening once it has seen the failure.
			conn, err := net.Dial("tcp", c.network.Member("n0").Address)
			if err != nil {
				cancel()
				return nil, nil
			}
			conn.Close()
			time.Sleep(10 * time.Millisecond)
		}
	}
	w := node.Real()
	w.Disk, w.Wrap = c.disks[0], func(core node.Core) node.Core { return &employer{core, []node.Job{failing, slow}} }
	settings := c.config("n0")
	settings.Data = c.dirs[0]
	if err := notary.Run(ctx, settings, w); !errors.Is(err, errorfs.ErrInjected) {
		t.Errorf("it stopped with %v", err)
	}
}

func TestAMemberWithAFileMissingStartsAfresh(t *testing.T) {
	c := newCluster(t, 4)
	c.start(c.everyone()...)
	c.found()
	paid := c.pay()
	c.kill(3)
	files, _ := c.disks[3].List("/data/store")
	for _, name := range files {
		if strings.HasPrefix(name, "MANIFEST") {
			_ = c.disks[3].Remove("/data/store/" + name)
		}
	}
	c.start(3)
	c.expect(paid, true, ask(paid), 3)
}

func TestAMemberVotesWhileItsCoreIsBusy(t *testing.T) {
	slow.Medium(t)
	c := newCluster(t, 4)
	var shells [4]atomic.Pointer[node.Shell]
	c.world = func(member int, w *node.World) { w.Attach = shells[member].Store }
	c.start(c.everyone()...)
	c.found()
	c.kill(3)
	c.pay()
	for _, member := range []int{0, 2} { // Joining needs the others' cores, and a verdict shows only that two members have joined.
		joined := false
		c.until("a member to catch up", func() {
			_ = shells[member].Load().Inspect(t.Context(), func(_ protocol.Instant, core node.Core) {
				joined = core.(*notary.Notary).Status().Seats[0].CaughtUp
			})
		}, func() bool { return joined })
	}

	busy := make(chan struct{})
	go func() {
		_ = shells[1].Load().Inspect(t.Context(), func(protocol.Instant, node.Core) { close(busy); <-t.Context().Done() })
	}()
	<-busy
	silent, counted := c.terms(in(0)), false
	c.until("a block", func() {
		c.send(ask(silent), 0, 2)
		_ = shells[0].Load().Inspect(t.Context(), func(_ protocol.Instant, core node.Core) {
			counted = core.(*notary.Notary).Status().Seats[0].Aborted > 0
		})
	}, func() bool { return counted })
}
