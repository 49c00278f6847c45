package archive

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/objects"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
)

// A guide says which of some volumes in a row have each account, so that a quiet account's history passes over the rest.
// One is made for each volume, and eight are merged into one, twice. Those of 64 volumes then go to the store, if there is one.
// Any can be made again, and a read does without one that is missing or damaged. See journal/object-storage.md.

const (
	guidesFolder = ".guides"
	guidesMerged = 8
	topLevel     = 2
)

// A guide is what its name says, and where it is.
type guide struct {
	span
	level int
	era   string // In which it was made.
	name  string
	disk  vfs.FS
	dir   string
}

const guideFormat = "%d-%d-%d-%s"

func (g guide) stored() bool { return strings.Contains(g.dir, "://") }

// guiding is the core's part.
type guiding struct {
	busy, due bool
	rest      int    // In ticks.
	from      uint64 // As of the last job.
	changes   uint64
	known     atomic.Pointer[[]guide] // For reads, as they were made.
	spoilt    []guide                 // Those that reads have found damaged.
	stored    []guide                 // The job's.
}

// guided is the result of that job.
type guided struct{ more, failed bool }

func (k *Keeper) tickGuides() {
	g := &k.guiding
	if g.rest--; g.busy || g.rest > 0 || !k.surveyed || !g.due && len(g.spoilt) == 0 && g.from == k.now.From && g.changes == k.shelf.Changes() {
		return
	}
	v, spoilt := k.View(), g.spoilt
	g.busy, g.from, g.changes, g.spoilt = true, k.now.From, k.shelf.Changes(), nil
	k.Out.Do(func() (any, error) {
		node.BorrowThread()
		defer node.ReturnThread()
		more, err := k.makeGuide(&v, spoilt)
		if err != nil {
			slog.Debug("a guide to the archive could not be made", "cause", err) // The archive's own faults say why.
		}
		return guided{more, err != nil}, nil
	})
}

func (k *Keeper) hearGuided(m guided) {
	if g := &k.guiding; m.failed {
		g.busy, g.due, g.rest = false, true, complainTicks
	} else {
		g.busy, g.due = false, m.more
	}
}

func listGuides(disk vfs.FS, dir string) (guides []guide, _ error) {
	names, err := files.List(disk, dir)
	for _, name := range names {
		g := guide{name: name, disk: disk, dir: dir}
		if _, err := fmt.Sscanf(name, guideFormat, &g.After, &g.Last, &g.level, &g.era); err == nil && len(g.era) == 2*len(protocol.EraID{}) {
			guides = append(guides, g)
		}
	}
	return guides, err
}

// sound returns how far a guide can be believed. A restore since it was made may have given its last cursors to other changes.
func (v *View) sound(g guide) span {
	made := slices.IndexFunc(v.Eras, func(e protocol.Era) bool { return e.ID.String() == g.era })
	if made < 0 {
		return span{}
	}
	for i := made + 1; i < len(v.Eras); i++ {
		sure, _ := v.sure(i)
		g.Last = min(g.Last, sure)
	}
	return g.span
}

// guideAt returns the guide that goes furthest among those that have a cursor, as far as it is sound.
func (v *View) guideAt(guides []guide, cursor uint64) (best guide, found bool) {
	for _, g := range guides {
		if cursor <= g.After || cursor > g.Last {
			continue
		}
		if g.span = v.sound(g); cursor <= g.Last && cmp.Or(cmp.Compare(g.Last, best.Last), cmp.Compare(g.level, best.level)) > 0 {
			best, found = g, true
		}
	}
	return best, found
}

// makeGuide does one step, in a job, and reports whether it did.
func (k *Keeper) makeGuide(v *View, spoilt []guide) (did bool, _ error) {
	volumes, err := v.list(k.shelf)
	if err != nil || len(volumes) < guidesMerged {
		return false, err
	}
	dir := k.Disk.PathJoin(k.Folder, guidesFolder)
	all, err := k.listGuides(dir, spoilt)
	if err != nil {
		return false, err
	}
	// The chain is those that reads use, from the first cursor on.
	var chain []guide
	var next segment.Volume // The first that has cursors which the chain lacks.
	for at := uint64(0); at < v.From; {
		if g, found := v.guideAt(all, at+1); found {
			chain, at = append(chain, g), g.Last
			continue
		}
		for len(volumes) > 0 && (volumes[0].Last <= at || k.shelf.CheckSeal(volumes[0], v.Signer) != nil) {
			volumes = volumes[1:]
		}
		if len(volumes) > 0 && volumes[0].After <= at && volumes[0].Last <= v.From {
			next, next.After = volumes[0], at
			break
		}
		gapEnd := v.From // Those volumes are elsewhere.
		for _, g := range all {
			if g.After > at {
				gapEnd = min(gapEnd, g.After)
			}
		}
		if at = gapEnd; len(volumes) > 0 && volumes[0].Last <= v.From {
			at = min(at, volumes[0].After)
		}
	}
	for _, g := range all {
		used := slices.ContainsFunc(chain, func(c guide) bool { return c.name == g.name && c.dir == g.dir })
		if !used && !g.stored() && (next.Name == "" || g.Last <= next.After) && g.Last <= v.From {
			if err := k.Disk.Remove(k.Disk.PathJoin(dir, g.name)); err != nil {
				return false, err
			}
		}
	}
	if did, err := k.mergeGuides(v, dir, chain); did || err != nil || next.Name == "" {
		return did, err
	}
	log, err := k.shelf.Open(next, v.Signer)
	if err != nil {
		return false, err
	}
	defer log.Close()
	var f settled.Failure
	keys := settled.InVolume(log, &f).Accounts(next.After, next.Last)
	if slices.Sort(keys); f.Err() != nil {
		return false, f.Err()
	}
	return true, k.addGuide(v, dir, span{next.After, next.Last}, 0, func(path, name string) error {
		return segment.WriteGuide(k.Disk, path, name, next.After, next.Last, slices.Compact(keys))
	})
}

// listGuides deletes some, and shows reads the rest. The store's come first, so that they are preferred.
func (k *Keeper) listGuides(dir string, spoilt []guide) (all []guide, err error) {
	for _, g := range spoilt {
		if g.stored() {
			err = errors.Join(err, k.Store.Remove(guidesFolder+"/"+g.name))
		} else {
			err = errors.Join(err, k.Disk.RemoveAll(k.Disk.PathJoin(dir, g.name)))
		}
	}
	if s := k.shipping.shipper; s != nil {
		stored, unlisted := listGuides(objects.NewMount(k.Disk, k.Store), k.Store.URL()+"/"+guidesFolder)
		for i := range stored {
			stored[i].disk = s.readers
		}
		if err = errors.Join(err, unlisted); unlisted == nil {
			k.guiding.stored = stored
		}
	}
	ours, unlisted := listGuides(k.Disk, dir)
	all = slices.Concat(k.guiding.stored, ours)
	k.guiding.known.Store(&all)
	return all, errors.Join(err, unlisted)
}

// mergeGuides merges the first eight of one level in a row, or stores the first that is of the top level.
func (k *Keeper) mergeGuides(v *View, dir string, chain []guide) (did bool, _ error) {
	var row []string
	for i, g := range chain {
		whole := strings.HasPrefix(g.name, fmt.Sprintf("%d-%d-", g.After, g.Last)) // No restore has cut it short.
		if g.level == topLevel && k.Store != nil && !g.stored() {
			err := objects.KeepFile(k.Store, guidesFolder+"/"+g.name, k.Disk, k.Disk.PathJoin(dir, g.name))
			if errors.Is(err, objects.ErrDiffers) { // Another replica's volumes have led to the same name.
				err = nil
			}
			return true, err
		}
		if i > 0 && (g.level != chain[i-1].level || g.After != chain[i-1].Last) || !whole {
			row = nil
		}
		if !whole || g.level >= topLevel || g.stored() {
			continue
		}
		if row = append(row, g.name); len(row) == guidesMerged {
			err := k.addGuide(v, dir, span{chain[i+1-guidesMerged].After, g.Last}, g.level+1, func(path, name string) error {
				return segment.MergeGuides(k.Disk, path, name, dir, row)
			})
			if errors.Is(err, segment.ErrDamaged) {
				err = nil
				for _, name := range row {
					err = errors.Join(err, k.Disk.RemoveAll(k.Disk.PathJoin(dir, name)))
				}
			}
			return true, err
		}
	}
	return false, nil
}

func (k *Keeper) addGuide(v *View, dir string, s span, level int, write func(path, name string) error) error {
	key := v.Signer.Key.Public()
	name, draft := fmt.Sprintf(guideFormat, s.After, s.Last, level, v.Eras.Current().ID), k.Disk.PathJoin(dir, fmt.Sprintf("%x.new", key[:4]))
	if _, err := k.Disk.Stat(k.Folder); err != nil { // It may be where a disk should be mounted.
		return err
	}
	err := files.MakeDir(k.Disk, dir)
	if err == nil {
		err = write(draft, name)
	}
	if err == nil {
		err = k.Disk.Rename(draft, k.Disk.PathJoin(dir, name))
	}
	return err
}

// skip returns the first cursor from one on that may be an account's, or backward the last up to it.
func (r *Reader) skip(account string, cursor uint64, backward bool) uint64 {
	guides := r.guides.Load()
	if guides == nil || account == "" {
		return cursor
	}
	g, found := r.view.guideAt(*guides, cursor)
	if !found {
		return cursor
	}
	r.opened.Add(1)
	to, err := segment.AskGuide(g.disk, g.dir, g.name, settled.AccountKey(account), cursor, backward)
	switch last := min(g.Last, r.view.From); {
	case errors.Is(err, segment.ErrDamaged) && !errors.Is(err, segment.ErrMissing):
		r.spoilt = append(r.spoilt, g)
		return cursor
	case err != nil:
		return cursor
	case backward:
		return max(to, g.After)
	case to == 0:
		return last + 1
	default:
		return min(to, last+1)
	}
}
