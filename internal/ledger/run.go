// Package ledger is one replica of a ledger.
//
//	ledger       who is asking, what they may see, and the leader's own duties
//	callers      the members that call a leader, their streams and their replies
//	intake       the commands that wait for the log, and their turns
//	proofs       the checking of their signatures
//	verdicts     notaries' votes, made into certificates
//	questions    asking for the verdicts that are late
//	listing      the delays that the ledger publishes
//	book         the money rules
//	replication  raft, the restart rule, checkpoints and the time in the log
//	roster       which replicas vote
//	raftlog      the log on disk
//	superblock   what a replica knows of its disk and its peers
//	store        the history and the checkpoints on disk
//
// docs/ledger.md explains how they fit.
package ledger

import (
	"context"
	"crypto/rand"
	"log/slog"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/machineid"
	"example.com/relay/internal/storage/objects"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
)

// TickEvery is how often a Replica needs a node.Tick.
const TickEvery = replication.TickEvery

// Options are what a replica is told beyond its configuration.
type Options struct {
	// Seed is all its randomness. It must differ at every start, or an answer
	// meant for an earlier life could pass for a fresh one.
	Seed [32]byte
	Now  protocol.Instant
	// Vouched is an operator's word that the disk has all that the replica ever
	// synced, so that it may rejoin while another replica is down.
	Vouched bool
	// Place names the machine and the folder. A disk that was last used in another has moved.
	Place string
	// OldMachinesOff is an operator's word that the replicas whose disks are new or moved have no earlier process left.
	OldMachinesOff bool
	// ClockIsRight is an operator's word for a lone replica's clock, against all other clocks and the time in its log.
	ClockIsRight bool
	// Boot is the machine's own count of time, against which a lone replica checks its clock.
	Boot Boot
	// Store has its archive, unless that is an ordinary folder. With OnlyCopy, what is there leaves its disk.
	Store    objects.Store
	OnlyCopy bool

	// Tests make these small. Zero means the default.
	CheckpointBytes int // How much log to apply between checkpoints.
	ChunkBytes      int // How much to put in one entry, page or part of a snapshot.
	Segments        segment.Limits
}

const (
	defaultCheckpointBytes = 4 << 20
	mostUnsavedBytes       = 64 << 20 // A start applies that much again in a fraction of a second.
	defaultChunkBytes      = 512 << 10
)

// Run runs a replica until ctx ends or its disk fails.
func Run(ctx context.Context, c *config.Node, w node.World) error { return run(ctx, c, w, Options{}) }

// RunWith returns Run with an operator's word. That is no setting in the
// configuration, because it must never outlast the one start that it was meant for.
func RunWith(o Options) func(context.Context, *config.Node, node.World) error {
	return func(ctx context.Context, c *config.Node, w node.World) error { return run(ctx, c, w, o) }
}

func run(ctx context.Context, c *config.Node, w node.World, o Options) error {
	rand.Read(o.Seed[:])
	o.Now = protocol.InstantOf(time.Now())
	o.Place = machineid.Place(c.Resolve(c.Data))
	o.Boot = Boot{machineid.Boot(), node.Uptime}
	var err error
	if o.Store, err = objects.OpenArchive(ctx, c, w.Disk); err != nil {
		return err
	}
	o.OnlyCopy = c.StoreSettings().OnlyCopy
	replica, err := Open(c, w.Disk, o)
	if err != nil {
		return err
	}
	shell := node.NewShell(c, w)
	shell.TickEvery, shell.TickPhase, shell.Bottleneck = TickEvery, phaseOf(replica.ledger.ID), true
	shell.AbandonAfter = 3 * time.Second                // Its archive may be on a mount that hangs.
	replica.readSpace(space.Read(w.Disk, replica.root)) // Before any command can come.
	defer space.Watch(ctx, shell, w.Disk, replica.root)()
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	defer context.AfterFunc(ctx, func() { handOver(serving, shell, replica); stop() })()
	if err = shell.Run(serving, replica); shell.Abandoned {
		slog.Warn("stopping without waiting for a disk that does not answer")
		return err // The job may yet use the files, so they stay open and locked until the process ends.
	} else if err != nil {
		_ = replica.Close() // It would only say the same again.
		return err
	}
	return replica.Close()
}

// handOver returns once the ledger will hardly notice that a replica stops, or that has taken as long as a failover would.
func handOver(ctx context.Context, shell *node.Shell, r *Replica) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var relieved bool
	err := shell.Inspect(ctx, func(protocol.Instant, node.Core) { r.group.Stop() })
	for err == nil && !relieved {
		time.Sleep(5 * time.Millisecond)
		err = shell.Inspect(ctx, func(protocol.Instant, node.Core) { relieved = r.group.Relieved() })
	}
}
