package notary

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/closings"
	"example.com/relay/internal/notary/committee/comet"
	"example.com/relay/internal/notary/store"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/objects"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const storeDir = "store"

// aloneMark is a file beside the store, from when the notary first sits as a committee of one.
const aloneMark = "sits-alone"

// staleMark is a file beside the store, from a start with no memory of the directory until peers have confirmed the new one.
const staleMark = "directory-unconfirmed"

// seatFile begins the name of a file beside the store that holds a charter of some other committee.
const seatFile = "seat-"

// Run is a notary, until ctx ends or its disk fails.
func Run(ctx context.Context, c *config.Node, w node.World) error {
	dir := w.Disk.PathJoin(c.Resolve(c.Data), storeDir)
	err := run(ctx, c, w, dir)
	if !errors.Is(err, store.ErrCorrupt) {
		return err
	}
	if _, missing := w.Disk.Stat(alonePath(c, w)); !errors.Is(missing, fs.ErrNotExist) {
		return fmt.Errorf(`%w: nobody else has the verdicts of a committee of one: see "When things go wrong" in the notary's guide`, err)
	}
	// The other members have all that matters, so a corrupt disk is no worse than an empty one. If they have not, it waits (unfilled.go).
	if err := files.SetAside(w.Disk, dir, err); err != nil {
		return err
	}
	return run(ctx, c, w, dir)
}

// RunOnCurrentDirectory is Run, with an operator's word that the directory's file lists every notary.
func RunOnCurrentDirectory(ctx context.Context, c *config.Node, w node.World) error {
	if err := c.Remember(w.Disk); err != nil {
		return fmt.Errorf("keeping the directory: %w", err)
	}
	if err := w.Disk.Remove(w.Disk.PathJoin(c.Resolve(c.Data), staleMark)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	vouched := *c
	vouched.Remembered = c.Network.Signed
	return Run(ctx, &vouched, w)
}

func alonePath(c *config.Node, w node.World) string {
	return w.Disk.PathJoin(c.Resolve(c.Data), aloneMark)
}

// windDown is how long a notary whose store has failed waits for its own parts to end.
const windDown = 10 * time.Second

// run does not count on a failed store to let go of its callers. Pebble panics at a failed write with
// a lock held, which later writes and Close wait for. It also stalls writes for a flush that can never succeed.
func run(ctx context.Context, c *config.Node, w node.World, dir string) error {
	failed, ended := make(chan error, 1), make(chan error, 1)
	go func() { ended <- serve(ctx, c, w, dir, failed) }()
	select {
	case err := <-ended:
		return err
	case cause := <-failed:
		select {
		case err := <-ended:
			return err
		case <-time.After(windDown):
			return fmt.Errorf("%v, and its store does not close", cause) // Not wrapped: a store that is still open must not be set aside.
		}
	}
}

func serve(parent context.Context, c *config.Node, w node.World, dir string, failed chan<- error) error {
	ctx, stop := context.WithCancelCause(parent)
	defer stop(nil)
	archive, err := objects.OpenArchive(ctx, c, w.Disk)
	if err != nil {
		return err
	}
	disk, err := store.Open(w.Disk, dir, func(err error) { stop(err); failed <- err })
	if err != nil {
		return fmt.Errorf("opening %s: %w", dir, err)
	}
	defer disk.Close()

	logs := &logs{shell: node.NewShell(c, w), disk: disk, ctx: ctx, failed: stop}
	logs.markAlone = sync.OnceValue(func() error { disk.SoleCopy(); return files.Touch(w.Disk, alonePath(c, w)) })
	logs.shell.Shortcut, logs.shell.Bottleneck = logs.receive, true
	logs.shell.Timed = func(m wire.Value) bool { _, submit := m.(*protocol.Submit); return submit }
	var nonce protocol.Hash
	rand.Read(nonce[:])

	core, err := Open(c, disk, logs.open, nonce, w.Disk)
	if err != nil {
		stop(err)
	}
	core.stopped = ctx.Done()
	core.keeper.UseStore(archive, c.StoreSettings().OnlyCopy)
	core.readSpace(space.Read(w.Disk, dir)) // Before it can be asked for a seat.
	defer space.Watch(ctx, logs.shell, w.Disk, dir)()
	err = logs.shell.Run(ctx, core)
	stop(err)
	logs.running.Wait()
	if cause := context.Cause(ctx); !errors.Is(cause, context.Cause(parent)) {
		return cause // Even if it has since been asked to stop.
	}
	return cmp.Or(err, disk.Err()) // It may have been asked to stop while it waited for its other jobs, or for a sync.
}

// Open is New, and also recalls what the data folder holds beside the store. It returns the core even with an error, since its logs may have started.
func Open(c *config.Node, disk store.Store, openLog OpenLog, nonce protocol.Hash, folder vfs.FS) (*Notary, error) {
	core := New(c, disk, openLog, nonce)
	core.keeper = closings.New(shelfOf(c, folder), &core.out)
	core.configure(c)
	var err error
	if core.retired.shelved, err = shelfOf(c, folder).Committees(); err != nil {
		return core, fmt.Errorf("listing its closings: %w", err)
	}
	if err := recallSeats(core, folder, c.Resolve(c.Data)); err != nil {
		return core, fmt.Errorf("reading the seats beside the store: %w", err)
	}
	if err := recallDirectory(core, c, folder); err != nil {
		return core, fmt.Errorf("noting whether the directory was lost: %w", err)
	}
	return core, nil
}

// recallDirectory tells the core if the directory that it once had is lost. The mark outlasts
// a restart, after which the data folder remembers the operator's file as if it were up to date.
func recallDirectory(core *Notary, c *config.Node, disk vfs.FS) error {
	if c.Network.Signed == nil {
		return nil
	}
	folder := c.Resolve(c.Data)
	firstRun, mark := disk.PathJoin(folder, config.FirstRunFile), disk.PathJoin(folder, staleMark)
	if first, err := files.Exists(disk, firstRun); err != nil {
		return err
	} else if first {
		if err := c.Remember(disk); err != nil {
			return err
		}
		return disk.Remove(firstRun)
	}
	if c.Remembered == nil || len(c.Remembered.Names()) == 0 {
		if err := files.Touch(disk, mark); err != nil {
			return err
		}
	}
	if _, missing := disk.Stat(mark); !errors.Is(missing, fs.ErrNotExist) {
		core.DoubtDirectory(func() error { return disk.Remove(mark) })
	}
	return nil
}

// recallSeats gives the core the charters that are kept in a folder, and has it keep any others there.
func recallSeats(core *Notary, disk vfs.FS, folder string) error {
	path := func(c *protocol.Charter) string { return disk.PathJoin(folder, seatFile+c.Committee.ID().String()) }
	core.keepCharter = func(c *protocol.Charter) error {
		if err := files.Replace(disk, path(c), wire.Encode(c)); err != nil {
			return fmt.Errorf("the disk failed to keep a charter: %w", err)
		}
		return nil
	}
	names, err := disk.List(folder)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if !isSeatFile(name) {
			continue
		}
		var id protocol.CommitteeID
		if id.UnmarshalText([]byte(name[len(seatFile):])) == nil && core.retired.ids[id] {
			continue // The file stays, since without the store it is all that keeps the member from beginning the log again.
		}
		charter, err := readSeatFile(disk, disk.PathJoin(folder, name))
		if err != nil {
			slog.Warn("a seat's file is damaged, and will be written again from the store or from another member", "file", name, "error", err)
			core.retired.shelved = append(core.retired.shelved, id) // Its name still shows that the committee is not new.
			continue
		}
		core.recallSeat(charter)
	}
	return nil
}

// logs runs a notary's logs beside its core. Their packets go round the core when they
// can: it is busiest while it counts a block, which is just when the next is proposed.
type logs struct {
	ctx    context.Context
	failed func(error)
	shell  *node.Shell
	disk   store.Store

	markAlone func() error

	byID    sync.Map
	running sync.WaitGroup
}

func (l *logs) open(committee protocol.Committee, key protocol.PrivateKey, applied uint64) Log {
	if len(committee.Members) == 1 {
		if err := l.markAlone(); err != nil {
			l.failed(fmt.Errorf("marking the store as the only copy: %w", err))
		}
	}
	within := Within{committee.ID()}
	post := func(input any) { _ = l.shell.Post(l.ctx, input) } // It fails only when the node is stopping.
	log := comet.New(comet.Config{
		Committee: committee, Key: key, Store: l.disk, Applied: applied, Failed: l.failed,
		Send: func(to int, data []byte) {
			if packet := (Packet{within, data}); !l.shell.SendNow(committee.Members[to].Identity, &packet) {
				post(&Outgoing{packet, to}) // Which makes the link.
			}
		},
		Deliver: func(height uint64, entries [][]byte) { post(&Block{within, height, entries}) },
		Pruned:  func() { post(&Pruned{within}) },
		Parted:  func() { post(&Parted{within}) },
	})
	l.byID.Store(within.Committee, log)
	ctx, stop := context.WithCancel(l.ctx)
	stopped := make(chan struct{})
	l.running.Go(func() { log.Run(ctx); close(stopped) })
	return runningLog{log, func() { l.byID.Delete(within.Committee); stop() }, stopped}
}

type runningLog struct {
	*comet.Log
	stop    func()
	stopped chan struct{}
}

func (l runningLog) Stop() (wait func()) {
	l.stop()
	return func() { <-l.stopped }
}

// receive takes a member's packet for one of the logs.
func (l *logs) receive(from protocol.PublicKey, message wire.Value) bool {
	packet, ok := message.(*Packet)
	if !ok {
		return false
	}
	found, _ := l.byID.Load(packet.Committee)
	log, ok := found.(*comet.Log)
	if !ok {
		return false
	}
	member := log.Committee.Place(from)
	if member >= 0 {
		log.Receive(member, packet.Data)
	}
	return member >= 0
}
