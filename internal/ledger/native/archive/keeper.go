// Package archive is a replica's end of its archive. It moves the segments that are beyond the floor there, reads them for
// callers, and fetches from the other replicas the volumes that this one never had.
//
// If it has a store, it ships them on to that.
//
// All of that is done in jobs of its own. So an archive that is slow, full or gone holds up no payment, and stops no replica.
package archive

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/objects"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
)

const (
	restTicks     = 20  // Before what failed is tried again.
	complainTicks = 600 // Between two lines in the log.
	stuckTicks    = 600 // After which a job is taken to hang.
	shedEvery     = time.Minute
)

// Options are a keeper's, for life.
type Options struct {
	Disk   vfs.FS
	Folder string
	Make   bool // The folder is the replica's own to make. One that the operator names may be where a disk should be mounted.
	// Store, unless nil, is where the volumes go on to. With OnlyCopy they then leave the folder.
	Store    objects.Store
	OnlyCopy bool
	Ledger   string
	Out      *node.Outbox
	View     func() View
	// Accounts returns the next page of an owner's, as they are now.
	Accounts func(owner protocol.PublicKey, after string) *protocol.Balances
	// Damaged is told that a segment cannot leave, since it is not what was written.
	Damaged func(error)
}

// A View is what a job needs to know of its replica.
type View struct {
	Log       *segment.Log
	From      uint64 // The last cursor that is not at hand.
	Eras      protocol.Lineage
	Committed map[protocol.EraID]uint64 // As in era.Backup.
	Signer    segment.Signer
	Peers     []string
	Wallet    protocol.PublicKey // The identity of its ledger's.
}

// Progress is how far the replica has come.
type Progress struct {
	Log        *segment.Log
	Floor      uint64 // As of a durable checkpoint.
	From       uint64
	Cursor     uint64
	Rank       int              // Its place among its ledger's replicas.
	ShedBefore protocol.Instant // Zero unless there is a retention.
	Now        protocol.Instant
	Horizon    time.Duration
}

type stage uint8

const (
	idle     stage = iota
	working        // A job is writing to the archive.
	fetching       // A peer has been asked for a piece.
	resting        // Something is amiss, and will be tried again.
)

// A Keeper belongs to one core.
type Keeper struct {
	Options
	shelf *segment.Archive

	stage       stage
	rest, quiet int // In ticks: of resting, and before the next complaint.
	busy        int // In ticks: how long the present job has run.
	now, tended Progress
	fault       error
	lacks       []span
	unlent      []span   // What it lacked when the peers last had no more to lend. Only that can an operator waive.
	through     uint64   // The cursor up to which lacks is known to be complete.
	missed      []span   // Cursors that reads have needed, and found no volume for. The peers are asked for those once, with no alarm.
	missedFor   int      // In ticks. A volume may be away for only a moment.
	damaged     []string // Volumes that reads have found so. They are fetched again, as if they had never been here.
	accounted   int      // How many of those the last job knew of.
	surveyed    bool     // A job has proven what it could of the volumes,
	unproven    int      // and has left so many that are needed.
	fetch       fetch
	fetched     string // The last volume. To be offered it again shows that it was no help.
	reads       reads
	shipping    shipping
	guiding     guiding
	sheeting    sheeting
}

// New touches no file.
func New(o Options) *Keeper {
	k := &Keeper{Options: o, shelf: segment.NewArchive(o.Disk, o.Folder, Subject(o.Ledger))}
	if k.reads.reader.shelf = k.shelf; !o.Make {
		k.stage = resting // So that a folder that is wrong is reported before it is needed.
	}
	if k.reads.reader.guides = &k.guiding.known; o.Store != nil {
		k.shipping.shipper = newShipper(o, k.shelf)
	}
	return k
}

// Subject is what a ledger's volumes are sealed as.
func Subject(ledger string) string { return "ledger " + ledger }

// Fault says why the archive could not be written, or read, when that was last tried. It is nil if all is well.
func (k *Keeper) Fault() error {
	if k.stuck() {
		return errors.New("a write to the archive has not ended for a minute")
	}
	return cmp.Or(k.shipping.fault, k.fault, k.reads.fault)
}

func (k *Keeper) stuck() bool { return k.stage == working && k.busy >= stuckTicks }

// Lacking reports whether the archive has never had some part of the history, or hangs before it has shown that it has.
func (k *Keeper) Lacking() bool { return len(k.lacks) > 0 || k.stuck() && k.now.From > k.tended.From }

// Unproven counts the volumes that have some of what is lacking, and are not read since nothing proves them.
func (k *Keeper) Unproven() int { return k.unproven }

// Tick comes ten times a second, while the replica serves.
func (k *Keeper) Tick(p Progress) {
	k.now, k.quiet = p, max(k.quiet-1, 0)
	if k.missedFor++; len(k.missed) == 0 {
		k.missedFor = 0
	}
	k.tickReads()
	if k.tickShipping(); k.shipping.shipper != nil && !k.shipping.listed {
		return
	}
	k.tickGuides()
	k.tickSheets()
	switch k.stage {
	case idle:
		if p.From != k.tended.From || len(k.damaged) > k.accounted || k.missedFor >= restTicks || p.Floor > 0 && p.Log.Due(p.Floor) || p.From > 0 && k.shedDue() {
			k.tend()
		}
	case working:
		if k.busy++; k.stuck() {
			k.complain("the archive hangs, so old history stays on the replica's own disk", k.Fault())
		}
	case resting:
		if k.rest--; k.rest <= 0 {
			k.tend()
		}
	case fetching:
		// No link ends for a peer that has been removed from the ledger.
		if k.fetch.waited++; k.fetch.waited >= pieceTicks || !slices.Contains(k.View().Peers, k.fetch.peers[0]) {
			k.nextPeer()
		}
	}
}

func (k *Keeper) shedDue() bool { return k.now.ShedBefore >= k.tended.ShedBefore.Add(shedEvery) }

// Step takes any input of the core's.
func (k *Keeper) Step(from string, input any) {
	switch m := input.(type) {
	case tended:
		k.hearTended(m)
	case stored:
		k.hearStored(m)
	case guided:
		k.hearGuided(m)
	case sheetsListed:
		k.hearSheetsListed(m)
	case pageAdded:
		k.hearPageAdded(m)
	case swept:
		k.hearSwept(m)
	case wasRead:
		k.hearRead(m)
	case *Want:
		if slices.Contains(k.View().Peers, from) {
			k.lend(from, m)
		}
	case *Lent:
		if k.awaits(from) {
			k.hearLent(m)
		}
	case node.Down:
		if k.awaits(from) {
			k.nextPeer()
		}
	}
}

// A tended is the result of the job that archives.
type tended struct {
	Progress
	more         bool
	unproven     int
	lacks        []span
	through      uint64 // Zero if what is lacking could not be told.
	sought       int    // How many of the missed spans it knew of,
	missed       []span // and what is left of those.
	taken, other error
}

func (k *Keeper) tend() {
	v, p, shed, foldBefore := k.View(), k.now, k.tended.ShedBefore, k.now.ShedBefore
	if k.stage, k.busy, p.From = working, 0, v.From; !k.shedDue() {
		p.ShedBefore = shed
	}
	damaged, missed, lacked, unlent := slices.Clone(k.damaged), slices.Clone(k.missed), k.lacks, k.unlent
	found, follow := damaged[k.accounted:], len(k.fetch.peers) == 0 // Not after each volume that is fetched.
	k.accounted, damaged = len(damaged), slices.Concat(damaged, k.shipping.bad)
	k.Out.Do(func() (any, error) {
		node.BorrowThread()
		defer node.ReturnThread()
		m := tended{Progress: p, sought: len(missed)}
		if _, m.other = k.Disk.Stat(k.Folder); m.other != nil && k.Make {
			m.other = errors.Join(k.Disk.MkdirAll(k.Folder, 0o700), files.SyncDir(k.Disk, k.Disk.PathDir(k.Folder)))
		}
		if m.other == nil && p.ShedBefore > shed { // First, since that makes space.
			m.other = k.shelf.Shed(shed, p.ShedBefore)
		}
		if m.other != nil {
			m.ShedBefore = shed
		}
		m.more, m.taken = k.shelf.Take(v.Log, p.Floor, v.Signer)
		if m.other == nil && !m.more && foldBefore != 0 {
			m.more, m.other = k.shelf.Fold(foldBefore, v.Signer, settled.FolderOf)
		}
		suspects, unsurveyed := k.survey(&v, slices.Concat(lacked, missed), follow)
		var err error
		if m.lacks, err = k.account(&v, damaged, found, suspects, unlent); err == nil && unsurveyed == nil {
			m.through = max(v.From, v.Log.Archived())
			m.unproven, err = k.listUnproven(&v, suspects, m.lacks)
		}
		m.other = cmp.Or(m.other, err, unsurveyed)
		m.missed, err = k.absent(&v, missed, damaged)
		m.other = cmp.Or(m.other, err)
		return m, nil
	})
}

func (k *Keeper) hearTended(m tended) {
	k.stage, k.tended, k.lacks, k.fault = idle, m.Progress, m.lacks, cmp.Or(m.other, m.taken)
	k.missed = append(m.missed, k.missed[m.sought:]...)
	k.surveyed, k.unproven, k.through = true, m.unproven, m.through
	if k.fault != nil {
		k.complain("the archive cannot be written, so old history stays on the replica's own disk", k.fault)
	}
	if errors.Is(m.taken, segment.ErrDamaged) {
		k.Damaged(m.taken)
	}
	switch {
	case m.more:
		k.tend()
		if k.now.Rank == 0 { // The others wait for their turns.
			k.shipping.next = min(k.shipping.next, retrySweep, k.now.Horizon/scrubsPerHorizon)
		}
	case k.fault != nil:
		k.stage, k.rest = resting, restTicks
	case k.Lacking(), len(k.missed) > 0:
		if len(k.fetch.peers) == 0 {
			k.fetch.peers, k.fetched = k.View().Peers, ""
		}
		k.askPeer(segment.Place{})
	}
}

// miss has the peers asked for some cursors.
func (k *Keeper) miss(s span) {
	if len(k.missed) < maxSpans && !slices.Contains(k.missed, s) {
		k.missed = append(k.missed, s)
	}
}

func (k *Keeper) complain(what string, cause any) {
	if err, _ := cause.(error); k.quiet == 0 && !errors.Is(err, context.Canceled) { // The replica is stopping.
		k.quiet = complainTicks
		slog.Error(what, "archive", k.Folder, "cause", cause)
	}
}
