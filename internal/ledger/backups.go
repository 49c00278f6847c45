package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/files"
	"example.com/relay/internal/ledger/raftlog"
	"example.com/relay/protocol"
)

// A restore works on copies, chooses the one that goes furthest, and only then puts that in the replica's place.
const (
	stagingDir = "restoring"
	givenUpDir = "given-up" // With a number: what a restore has replaced.
)

// These refuse a restore.
var (
	ErrNoBackup  = errors.New("no folder has a log to restore from: name a backup, or if every copy is gone, add --from-nothing")
	ErrAbandoned = errors.New("the backup has changes that a later restore gave up, and they may since have been made good: use a backup of the later era, or one from before those changes")
)

// A Source is a folder that a restore has looked at.
type Source struct {
	Folder   string
	Head     protocol.Head // How far it goes.
	Unusable error
	Chosen   bool
}

type candidate struct {
	Source
	*backup // Nil if it could not be read.
}

// Restore begins a new era on a stopped replica, from the longest log among its own and some backups.
// It changes no backup, and keeps what it replaces. The ledger's other replicas must then start with empty disks.
func Restore(c *config.Node, fs vfs.FS, o RestoreOptions) (began protocol.Era, err error) {
	if err := checkSettings(c); err != nil {
		return began, err
	}
	if duty := c.Self().Duty; duty != directory.Voter {
		return began, fmt.Errorf("%s is listed as a %s: restore a voter from this one's data folder, or list this one as a voter first", c.Name, duty)
	}
	d := &disk{fs: fs, root: c.Resolve(c.Data)}
	if err := d.acquire(); err != nil {
		return began, err
	}
	defer func() { err = errors.Join(err, fs.RemoveAll(d.path(stagingDir)), d.Close()) }()
	all, err := d.readCandidates(c, o)
	var best *candidate
	if err == nil {
		best, err = choose(all)
	}
	if errors.Is(err, ErrNoBackup) && o.FromNothing {
		best = new(candidate)
		best.backup, err = openBackup(c, fs, d.path(stagingDir, "genesis"))
		all = append(all, best)
	}
	if err == nil {
		beginning := best.nextEra(o, best.lostAmong(all))
		began, best.Chosen, err = beginning.Era, true, best.begin(beginning, o.Seed)
	}
	for _, one := range all {
		if one.backup != nil {
			err = errors.Join(err, one.Close())
		}
		if o.Looked != nil && one.Folder != "" {
			o.Looked(one.Source)
		}
	}
	if err != nil {
		return began, err
	}
	return began, d.replaceWith(best.path(currentDir))
}

// ErrBehindBackup keeps a replica that is behind, or has gone back, from replacing a better backup.
var ErrBehindBackup = errors.New("the replica lacks changes that the last backup has, so that is kept: let the replica catch up, or name a new folder")

// CheckBackup opens a copy of a data folder as a restore would. It must have an earlier backup's head, or have declared its loss.
// It returns how far the copy goes, and how far that is known to be committed.
func CheckBackup(c *config.Node, fs vfs.FS, folder string, earlier protocol.Head) (end, sure protocol.Head, err error) {
	if err := checkSettings(c); err != nil {
		return end, sure, err
	}
	b, err := openBackup(c, fs, folder)
	if err != nil {
		return end, sure, err
	}
	switch history := b.book.History(); {
	case !history.Begun():
		err = errors.New("the replica has yet to take part in its ledger")
	case earlier.Index > 0 && history.Lacks(earlier):
		err = ErrBehindBackup
	default:
		err = b.store.Check()
	}
	return b.end(), b.sure, errors.Join(err, b.Close())
}

// readCandidates fails for a backup that the operator has named. The replica's own folder may well be unusable.
func (d *disk) readCandidates(c *config.Node, o RestoreOptions) (all []*candidate, err error) {
	if err := d.undoInterrupted(); err != nil {
		return nil, err
	}
	folders := slices.Clone(o.From)
	if has, _ := d.has(currentDir); has {
		folders = append(folders, d.path(currentDir))
	}
	for i, folder := range folders {
		if _, err := d.fs.Stat(d.fs.PathJoin(folder, currentDir)); err == nil {
			folder = d.fs.PathJoin(folder, currentDir) // It is a copy of a whole data folder.
		}
		one, staged := &candidate{Source: Source{Folder: folder}}, d.path(stagingDir, fmt.Sprint(i))
		all = append(all, one)
		if one.Unusable = stage(d.fs, folder, d.fs.PathJoin(staged, currentDir)); one.Unusable == nil && o.Convert != nil {
			one.Unusable = o.Convert(staged)
		}
		if one.Unusable == nil {
			one.backup, one.Unusable = openBackup(c, d.fs, staged)
		}
		if one.backup != nil {
			one.Head = one.end()
			if _, err := d.fs.Stat(d.fs.PathJoin(folder, corruptFile)); err == nil {
				one.Unusable = fmt.Errorf("a read has found it corrupt, and left the file %s", corruptFile) // It still shows what it knew.
			} else if one.log.End().Index == 0 {
				one.Unusable = errors.New("its log is empty")
			}
		}
		if one.Unusable != nil && i < len(o.From) {
			return all, fmt.Errorf("%s cannot be restored: %w", folder, one.Unusable)
		}
	}
	return all, nil
}

// stage copies a replica's folder. It takes as much of the log as is sound, since the era declares the loss of the rest.
func stage(fs vfs.FS, from, to string) error {
	if _, err := fs.Stat(fs.PathJoin(from, stateDir)); err != nil {
		return fmt.Errorf("it is not a copy of a replica's data: %w", err)
	}
	skip := func(path string) bool {
		return slices.Contains([]string{corruptFile, restoredFile, "LOCK"}, fs.PathBase(path))
	}
	if _, err := vfs.Clone(fs, fs, from, to, vfs.CloneSync, vfs.CloneSkip(skip)); err != nil {
		return err
	}
	return raftlog.AcceptDamage(fs, to)
}

func choose(all []*candidate) (best *candidate, err error) {
	for _, one := range all {
		if one.Unusable == nil && (best == nil || one.outdoes(best, all)) {
			best = one
		}
	}
	if best == nil {
		return nil, ErrNoBackup
	}
	for _, other := range all {
		if other.backup != nil && other.abandoned(best) {
			return nil, fmt.Errorf("%s, as %s shows: %w", best.Folder, other.Folder, ErrAbandoned)
		}
	}
	return best, nil
}

func (c *candidate) has(other *candidate) bool {
	return c.book.History().Has(other.book.History().Head())
}

// abandoned reports whether this history has declared the loss of another's end.
func (c *candidate) abandoned(other *candidate) bool {
	return !c.has(other) && c.book.History().Covers(other.Head) && !other.book.History().Covers(c.Head)
}

// outdoes reports whether to restore this one rather than another.
func (c *candidate) outdoes(other *candidate, all []*candidate) bool {
	if c.has(other) != other.has(c) {
		return c.has(other)
	}
	if c.abandoned(other) != other.abandoned(c) {
		return c.abandoned(other)
	}
	// Old disks that were put back have later terms than the ones that a member saw.
	for _, one := range all {
		for _, head := range one.shown() {
			if ours := c.book.History().Has(head); ours != other.book.History().Has(head) {
				return ours
			}
		}
	}
	return other.log.End().Behind(c.log.End())
}

// lostAmong returns the heads that were committed in any of the folders or shown to them, and whose loss this one has yet to declare.
func (c *candidate) lostAmong(all []*candidate) (lost []protocol.Head) {
	for _, one := range all {
		if one.backup != nil {
			lost = append(append(lost, one.shown()...), one.sure)
		}
	}
	return append(slices.DeleteFunc(lost, func(head protocol.Head) bool { return head.Index == 0 || !c.book.History().Lacks(head) }), c.shown()...)
}

// replaceWith makes a folder the replica's own. A crash on the way leaves it with none, and it then refuses to start.
func (d *disk) replaceWith(folder string) error {
	names, err := d.fs.List(d.root)
	if err != nil {
		return err
	}
	keep := givenUp(lastGivenUp(names) + 1)
	if err := d.removeMark(); err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if name != currentDir && !strings.HasPrefix(name, asideDir) {
			continue
		}
		if err := errors.Join(d.fs.MkdirAll(d.path(keep), 0o700), files.SyncDir(d.fs, d.root)); err != nil {
			return err
		}
		if err := errors.Join(d.fs.Rename(d.path(name), d.path(keep, name)), files.SyncDir(d.fs, d.path(keep))); err != nil {
			return err
		}
	}
	if err := d.fs.Rename(folder, d.path(currentDir)); err != nil {
		return err
	}
	return files.SyncDir(d.fs, d.root)
}

func givenUp(n int) string { return fmt.Sprint(givenUpDir, ".", n) }

// lastGivenUp is the highest number among some names, or zero.
func lastGivenUp(names []string) (last int) {
	for _, name := range names {
		n, _ := strconv.Atoi(strings.TrimPrefix(name, givenUpDir+"."))
		last = max(last, n)
	}
	return last
}

// undoInterrupted gives the replica its own folder back, if a restore was cut short just as it had moved that away.
func (d *disk) undoInterrupted() error {
	names, err := d.fs.List(d.root)
	if err != nil || !slices.Contains(names, stagingDir) {
		return err
	}
	keep := givenUp(lastGivenUp(names))
	if moved, _ := d.has(keep, currentDir); moved && !slices.Contains(names, currentDir) {
		if err := errors.Join(d.fs.Rename(d.path(keep, currentDir), d.path(currentDir)), files.SyncDir(d.fs, d.root)); err != nil {
			return err
		}
	}
	return d.fs.RemoveAll(d.path(stagingDir))
}
