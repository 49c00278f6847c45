package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/objects"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// If the archive is in a store, its folder is only on the way there. This file ships the folder's volumes, and scrub.go watches
// over them afterwards. That is one job at a time, for which nothing else waits. See journal/object-storage.md.
//
// A volume leaves the folder only in the very job that has read its records back from the store. Nothing that was remembered counts,
// so no crash, restore or second process can have one deleted that the store lacks. At worst the store gets a second copy.

const (
	sweepsPerHorizon = 4
	scrubsPerHorizon = 24 // Each waits for a sweep.
	volumesPerSweep  = 32
	failuresPerSweep = 8 // It is then the store that is at fault, and not some object.
	longestSweep     = 5 * time.Minute
	retrySweep       = 10 * time.Second
	tick             = 100 * time.Millisecond
)

var errUnlisted = errors.New("the archive's store has yet to be listed")

// shipping is the core's part.
type shipping struct {
	shipper *shipper // The job's. Nil if there is no store.
	busy    bool
	listed  bool // The first listing has ended, well or not.
	// How long it is until the next sweep, the next that scrubs, and the next that lists the whole store.
	next, nextScrub, nextList time.Duration
	doubted                   []string // Stored volumes that reads have found damaged.
	bad                       []string // Those that the job has.
	fault                     error
}

type shipper struct {
	store         *lister
	onlyCopy      bool
	disk          vfs.FS
	folder        string
	shelf         *segment.Archive // The keeper's, which has the folder and the store.
	here, there   *segment.Archive // Each of those alone.
	readers, ours *objects.Mount
	sealed        map[string]bool  // The stored volumes whose seals it has found sound.
	listed        []segment.Volume // What readers are shown.
	everListed    bool
}

// A lister is a store whose top is as it was last listed. A whole listing costs more with each volume, so most only add the latest names.
type lister struct {
	objects.Store
	top []objects.Entry
}

func (l *lister) List(folder string) ([]objects.Entry, error) {
	if folder == "" {
		return l.top, nil
	}
	return l.Store.List(folder)
}

// refresh lists what comes after a name, which is empty for everything.
func (l *lister) refresh(after string) error {
	later, err := l.ListAfter("", after)
	if err == nil {
		l.top = append(slices.DeleteFunc(slices.Clone(l.top), func(e objects.Entry) bool { return e.Name > after }), later...)
	}
	return err
}

// note adds a volume that has just been stored, since the next listing may not go back so far.
func (l *lister) note(name string) {
	if entry := (objects.Entry{Name: name, Folder: true}); !slices.Contains(l.top, entry) {
		l.top = append(slices.Clip(l.top), entry)
	}
}

func newShipper(o Options, shelf *segment.Archive) *shipper {
	s := &shipper{store: &lister{Store: o.Store}, onlyCopy: o.OnlyCopy, disk: o.Disk, folder: o.Folder, shelf: shelf, sealed: map[string]bool{}}
	s.readers, s.ours = objects.NewMount(o.Disk, o.Store), objects.NewMount(o.Disk, s.store)
	s.here, s.there = segment.NewArchive(o.Disk, o.Folder, Subject(o.Ledger)), segment.NewArchive(s.ours, o.Store.URL(), Subject(o.Ledger))
	shelf.Extend(s.readers, o.Store.URL(), nil, errUnlisted)
	return s
}

// A sweep is one job's orders.
type sweep struct {
	View
	Progress
	scrub   bool
	doubted []string
}

// A swept is its result.
type swept struct {
	more bool
	bad  []string
	lost []span
	err  error
}

func (k *Keeper) tickShipping() {
	s := &k.shipping
	if s.next, s.nextScrub, s.nextList = s.next-tick, s.nextScrub-tick, s.nextList-tick; s.shipper == nil || s.busy || s.next > 0 {
		return
	}
	w, listed := sweep{k.View(), k.now, s.nextScrub <= 0, s.doubted}, s.listed
	if s.busy, s.doubted = true, nil; w.scrub {
		s.nextScrub = k.now.Horizon / scrubsPerHorizon
	}
	shipper, all := s.shipper, s.nextList <= 0 || s.fault != nil
	if all {
		s.nextList = min(k.now.Horizon, longestSweep)
	}
	k.Out.Do(func() (any, error) {
		node.BorrowThread()
		defer node.ReturnThread()
		defer shipper.ours.Forget()
		if err := shipper.list(&w, all); err != nil || !listed { // Reads wait for the first listing.
			return swept{more: err == nil, err: err}, nil
		}
		return shipper.sweep(&w), nil
	})
}

func (k *Keeper) hearSwept(m swept) {
	s, pause := &k.shipping, min(k.now.Horizon/sweepsPerHorizon, longestSweep)
	if s.fault != nil && m.err == nil {
		k.reads.fault = nil // It had the same cause, or a read will meet it again.
	}
	s.busy, s.listed, s.bad, s.fault = false, true, m.bad, m.err
	if m.err != nil {
		pause = min(pause, retrySweep)
		k.complain("the archive's store needs attention, and until then old history stays on the replica's own disk", m.err)
	}
	if s.next = min(pause, s.nextList); m.more {
		s.next = 0
	}
	for _, lost := range m.lost { // A peer may have kept its own copy.
		k.miss(lost)
	}
}

// list shows readers what the store has. If it cannot tell, they go on with what it had.
// Unless it lists all, it looks only for volumes that could stand in for the folder's.
func (s *shipper) list(w *sweep, all bool) error {
	after, oldest := "", w.Now
	if here, _ := s.here.Volumes(); len(here) > 0 {
		oldest = here[0].Latest
	}
	if !all {
		after = segment.NameAt(oldest.Add(-w.Horizon))
	}
	err := s.store.refresh(after)
	volumes, _ := s.there.Volumes() // That asks nothing more.
	if err == nil || !s.everListed {
		s.readers.Forget()
		s.listed = volumes
		s.shelf.Extend(s.readers, s.store.URL(), volumes, err)
	}
	s.everListed = s.everListed || err == nil
	return err
}

func (s *shipper) sweep(w *sweep) (m swept) {
	known, err := s.readKnown(w)
	if err != nil {
		return swept{err: err}
	}
	unscrubbed := s.scrub(w, known)
	whole, err := s.whole(w, known.Bad)
	if err != nil {
		return swept{bad: known.Bad, err: err}
	}
	m.more, m.err = s.ship(w, whole, known)
	m.bad, m.lost = known.Bad, known.learn(whole)
	if len(m.lost) > 0 && !m.more {
		m.err = errors.Join(fmt.Errorf("%s has lost or damaged the volumes with the cursors %v: bring back their earlier versions", s.store.URL(), m.lost), m.err)
	}
	m.err = cmp.Or(m.err, unscrubbed, s.writeKnown(known))
	return m
}

// whole returns the stored volumes that are sealed and not known to be damaged, each as far as it is of the present history.
func (s *shipper) whole(w *sweep, bad []string) (whole []segment.Volume, _ error) {
	volumes, err := w.list(s.there)
	if err != nil {
		return nil, err
	}
	sealed := make(map[string]bool, len(volumes))
	for _, v := range volumes {
		if slices.Contains(bad, v.Name) {
			continue
		}
		if !s.sealed[v.Name] {
			switch err := s.there.CheckSeal(v, w.Signer); {
			case unsealed(err):
				continue
			case err != nil:
				maps.Copy(s.sealed, sealed)
				return nil, err
			}
		}
		whole, sealed[v.Name] = append(whole, v), true
	}
	s.sealed = sealed
	return whole, nil
}

// unsealed reports whether an error of CheckSeal is the volume's own fault, and not its store's.
func unsealed(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, segment.ErrDamaged) || errors.Is(err, segment.ErrUnproven) || errors.Is(err, wire.ErrTooNew)
}

// ship stores or deletes the oldest few volumes for which that is due. One that fails does not hold up the rest, unless the store is at fault.
func (s *shipper) ship(w *sweep, whole []segment.Volume, known *known) (did bool, failure error) {
	volumes, err := s.here.Volumes()
	if errors.Is(err, fs.ErrNotExist) || len(volumes) == 0 && err == nil {
		return false, nil
	}
	present, unclipped := w.list(s.here)
	if err = cmp.Or(err, unclipped); err != nil {
		return false, err
	}
	deletes, probed := s.onlyCopy, false
	shipped, failed := 0, 0
	for _, v := range volumes {
		// Other copies can stand in only for a volume that is all of the present history.
		_, current := slices.BinarySearchFunc(present, v, func(a, b segment.Volume) int {
			return cmp.Or(cmp.Compare(a.After, b.After), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Last, b.Last))
		})
		covered := current && len(uncovered([]span{{v.After, v.Last}}, whole)) == 0
		if !covered && w.Now < w.turn(v) {
			continue
		}
		if deletes && !probed {
			failure, probed = s.store.Safe(), true
			deletes = failure == nil
		}
		if covered && !deletes || s.here.CheckSeal(v, w.Signer) != nil {
			continue
		}
		name, err := s.here.CopyName(v)
		if err == nil && !current && !deletes && s.has(w, name) && !slices.Contains(known.Bad, name) {
			continue
		}
		if err == nil && (!covered || s.sealed[name] || compare(s.here, s.there, v, whole, w.Signer, w.ShedBefore) != nil) {
			if name, err = s.here.Store(v, w.Signer, s.store); err == nil {
				known.Bad = slices.DeleteFunc(known.Bad, func(bad string) bool { return bad == name })
				s.store.note(name)
				copied := v
				copied.Name = name
				s.listed = append(slices.Clip(s.listed), copied)
				s.shelf.Extend(s.readers, s.store.URL(), s.listed, nil)
			}
		}
		if err == nil && deletes {
			err = s.shelf.Discard(v)
		}
		if err == nil {
			if shipped++; shipped == volumesPerSweep {
				break
			}
		} else if failure = cmp.Or(failure, err); !errors.Is(err, segment.ErrDamaged) {
			if failed++; failed == failuresPerSweep {
				return false, failure
			}
		}
	}
	return shipped > 0, failure
}

func (s *shipper) has(w *sweep, name string) bool {
	return s.there.CheckSeal(segment.Volume{Name: name}, w.Signer) == nil
}

// turn is when a replica stores a volume that the store lacks. Replicas may share a store, and their volumes end at different
// records. So all but the first wait until its volumes should have come, and the store then has each record once.
func (w *sweep) turn(v segment.Volume) protocol.Instant {
	if w.Rank == 0 {
		return 0
	}
	return v.Latest.Add(w.Horizon * time.Duration(5+w.Rank) / 4)
}

// compare returns nil if other replicas' stored volumes are as they were sealed, and have just the records of one of ours.
func compare(here, there *segment.Archive, ours segment.Volume, whole []segment.Volume, reader segment.Signer, shedBefore protocol.Instant) error {
	for at := ours.After; at < ours.Last; {
		theirs := whole[slices.IndexFunc(whole, func(v segment.Volume) bool { return v.After <= at && at < v.Last })]
		part := span{at, min(ours.Last, theirs.Last)}
		_, err := there.Inspect(theirs, reader, theirs.Latest < shedBefore, true)
		if err == nil {
			err = sameRecords(part, recordsOf(here, ours, reader, part), recordsOf(there, theirs, reader, part))
		}
		if errors.Is(err, context.Canceled) {
			return err
		} else if err != nil {
			slog.Warn("a stored volume cannot stand in for this replica's, which is stored too", "stored", theirs.Name, "ours", ours.Name, "cause", err)
			return err
		}
		at = part.Last
	}
	return nil
}

// recordsOf yields those of a part of a volume, with their certificates. An error is the last thing that it yields.
func recordsOf(shelf *segment.Archive, v segment.Volume, reader segment.Signer, part span) iter.Seq2[*protocol.Escrow, error] {
	return func(yield func(*protocol.Escrow, error) bool) {
		log, err := shelf.Open(v, reader)
		if err != nil {
			yield(nil, err)
			return
		}
		defer log.Close()
		var f settled.Failure
		records := settled.InVolume(log, &f)
		for r := range records.History("", part.After, false) {
			if r.Cursor > part.Last {
				break
			}
			if r.Certificate = records.Certificate(r); f.Err() != nil {
				break
			} else if !yield(&r.Escrow, nil) {
				return
			}
		}
		if f.Err() != nil {
			yield(nil, f.Err())
		}
	}
}

func sameRecords(part span, ours, theirs iter.Seq2[*protocol.Escrow, error]) error {
	next, stop := iter.Pull2(theirs)
	defer stop()
	for our, err := range ours {
		their, unread, more := next()
		if err = cmp.Or(err, unread); err != nil {
			return err
		} else if !more || !bytes.Equal(wire.Encode(our), wire.Encode(their)) {
			return fmt.Errorf("they differ at the cursor %d", our.Cursor)
		}
	}
	if _, err, more := next(); more {
		return cmp.Or(err, fmt.Errorf("it has more records before the cursor %d", part.Last))
	}
	return nil
}
