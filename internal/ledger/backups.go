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
	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/internal/ledger/replication/superblock"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
)

// A restore works on copies, chooses the one that goes furthest, and only then puts that in the replica's place.
const (
	stagingDir = "restoring"
	givenUpDir = "given-up" // With a number: what a restore has replaced.
)

// These refuse a restore.
var (
	ErrNoBackup   = errors.New("no folder has a log to restore from: name a backup, or if every copy is gone, add --from-nothing")
	ErrDamaged    = errors.New("nothing was changed: replace the damaged file from another copy, or add --accept-damage, or move this copy away and so give up what only it has")
	ErrCutShort   = errors.New("nothing was changed: copy that folder again from a stopped replica or a snapshot, or add --accept-damage, which gives up what only the rest of that log had")
	ErrUnlendable = errors.New("nothing was changed: replace the damaged file from another copy, or move this copy away and run relay ledger restore with an older backup, which gives up what only this one has")
	ErrAbandoned  = errors.New("the backup has changes that a later restore gave up, and they may since have been made good: use a backup of the later era, or one from before those changes")
)

// A Source is a folder that a restore has looked at.
type Source struct {
	Folder   string
	Head     protocol.Head // How far it goes.
	Unusable error
	Damage   error // What is wrong with one that opens, and is restored only if the operator accepts that.
	Cut      error // Why its log can be read only in part. It may have gone any distance beyond Head.
	Chosen   bool
}

type candidate struct {
	Source
	*backup        // Nil if it could not be read.
	copied  string // Where its folder is staged.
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
	if i := slices.IndexFunc(all, func(one *candidate) bool { return one.Cut != nil }); err == nil && i >= 0 && !o.AcceptDamage {
		err = fmt.Errorf("%s may have had the longest log, and that is cut short: %w: %w", all[i].Folder, all[i].Cut, ErrCutShort)
	}
	if err == nil {
		best, err = choose(all, true)
	}
	if err == nil && best.Damage != nil {
		err = best.mend(c, all, o.AcceptDamage)
	}
	if err == nil && best.Damage != nil && !o.AcceptDamage { // To pass it over could not be undone, since the new era would outdo it.
		err = fmt.Errorf("%s has the longest log, and is damaged: %w: %w", best.Folder, best.Damage, ErrDamaged)
		if _, rest := choose(all, false); errors.Is(rest, ErrAbandoned) {
			err = errors.Join(err, rest)
		}
	} else if err == nil && best.Damage != nil && len(best.ledger.Replicas) > 1 {
		err = best.checkLendable()
	} else if errors.Is(err, ErrNoBackup) && len(o.From) > 0 {
		err = fmt.Errorf("no copy is sound, and %s cannot be restored: %w", all[0].Folder, all[0].Unusable)
	} else if errors.Is(err, ErrNoBackup) && o.FromNothing {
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

// ErrOthersBackup keeps a replica from replacing the backup of another ledger.
var ErrOthersBackup = errors.New("the folder has the backup of another ledger, which is kept: name this ledger's folder, or a new one")

// An EarlierBackup is what a new one is to replace. The zero value is none.
type EarlierBackup struct {
	Folder string
	Head   protocol.Head
	// Shares reports whether the new one has a file of the history from the earlier, which has checked it.
	Shares func(name string) bool
}

// CheckBackup opens a copy of a data folder as a restore would. It must have an earlier backup's head, or have declared its loss.
// It returns how far the copy goes, and how far that is known to be committed. Its view, which has no log, says what it needs of an archive.
func CheckBackup(c *config.Node, fs vfs.FS, folder string, earlier EarlierBackup) (end, sure protocol.Head, view archive.View, err error) {
	if err := checkSettings(c); err != nil {
		return end, sure, view, err
	}
	b, err := openBackup(c, fs, folder)
	if err != nil {
		return end, sure, view, err
	}
	b.name, b.key = c.Name, c.Key
	view = b.archiveView()
	view.Log = nil
	if err = b.mayReplace(earlier); err == nil {
		_, err = b.checkWhole(earlier.Shares)
	}
	return b.end(), b.sure, view, errors.Join(err, b.Close())
}

func (b *backup) mayReplace(earlier EarlierBackup) error {
	history := b.book.History()
	if !history.Begun() {
		return errors.New("the replica has yet to take part in its ledger")
	}
	// A restore declares the loss of any unknown era's head by its time alone, and that may be another ledger's.
	if earlier.Folder != "" && !history.Knows(earlier.Head.Era) {
		block, err := (&disk{fs: b.fs, root: earlier.Folder}).readBlock()
		if err != nil {
			return fmt.Errorf("it cannot tell whose the last backup is, so that is kept: name a new folder: %w", err)
		} else if block.Genesis != b.store.Mark().Genesis {
			return ErrOthersBackup
		}
	}
	if earlier.Head.Index > 0 && history.Lacks(earlier.Head) {
		return ErrBehindBackup
	}
	return nil
}

// checkWhole reads all that a start does not. A copy is sound if it opens and passes this, to a backup, a check and a restore alike.
func (d *disk) checkWhole(known func(name string) bool) (segment.Report, error) {
	r, err := VerifyHistory(d.fs, d.path(currentDir, stateDir, store.HistoryDir), known)
	if err != nil {
		return r, err
	}
	return r, d.store.Check()
}

// CheckLog returns an error unless the log in a copy of a replica's folder is known to have all that was synced.
func CheckLog(fs vfs.FS, dir string) error {
	log, err := raftlog.Read(fs, dir)
	if err != nil || log.End().Index == 0 {
		return err
	}
	if has, err := files.Exists(fs, fs.PathJoin(dir, superblock.Name)); !has {
		return err // The folder may be of a format that had no witness.
	}
	return raftlog.RequireWitness(fs, dir)
}

// CheckCopy is as much of CheckBackup as needs no settings. Like that, it writes to the copy.
func CheckCopy(fs vfs.FS, folder string) (r segment.Report, err error) {
	d := &disk{fs: fs, root: folder}
	if err = d.open(); err == nil {
		for range d.store.Live {
		}
		r, err = d.checkWhole(nil)
	}
	return r, errors.Join(err, d.Close())
}

// VerifyHistory checks the closed records that have not left for the archive, and the digests of keys.
// Of a file for which known, if given, is true, it reads only the end.
func VerifyHistory(fs vfs.FS, dir string, known func(name string) bool) (segment.Report, error) {
	keys := fs.PathJoin(dir, settled.KeysDir)
	has, err := files.Exists(fs, keys)
	if has {
		_, err = segment.Verify(fs, keys, settled.KeysOfDigests, func(name string) bool { return known != nil && known(fs.PathJoin(settled.KeysDir, name)) })
	}
	if err != nil {
		return segment.Report{}, err
	}
	return segment.VerifyRest(fs, dir, settled.KeysOf(), known)
}

// readCandidates passes over a copy that is empty. It fails for one that it cannot open or read, which may have
// the longest log, and for a folder that the operator must have named by mistake.
func (d *disk) readCandidates(c *config.Node, o RestoreOptions) (all []*candidate, err error) {
	if err := d.undoInterrupted(); err != nil {
		return nil, err
	}
	folders := slices.Clone(o.From)
	if has, err := d.has(currentDir); err != nil {
		return nil, err
	} else if has {
		folders = append(folders, d.path(currentDir))
	}
	names, err := d.fs.List(d.root)
	if err != nil {
		return nil, err
	}
	firstAside := len(folders)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasPrefix(name, asideDir) {
			folders = append(folders, d.path(name))
		}
	}
	for i, folder := range folders {
		if i >= firstAside {
			if further, err := d.mayGoFurther(folder, all); err != nil {
				return all, fmt.Errorf("%s may have the longest log, so mend that, or move it away: %w", folder, err)
			} else if !further {
				continue
			}
		}
		if whole, err := files.Exists(d.fs, d.fs.PathJoin(folder, currentDir)); err != nil {
			return all, err
		} else if whole {
			folder = d.fs.PathJoin(folder, currentDir) // It is a copy of a whole data folder.
		}
		one, staged := &candidate{Source: Source{Folder: folder}}, d.path(stagingDir, fmt.Sprint(i))
		one.copied = d.fs.PathJoin(staged, currentDir)
		one.Unusable, all = one.read(c, d.fs, staged, o.Convert), append(all, one)
		if one.backup != nil && one.log.End().Index > 0 && files.Damaged(one.Unusable) {
			one.Unusable, one.Damage = nil, one.inSource(one.Unusable)
		}
		mistaken := i < len(o.From) && (errors.Is(one.Unusable, errNoCopy) || errors.Is(one.Unusable, errOtherSettings))
		unopened := one.backup == nil && !errors.Is(one.Unusable, errNoCopy) && !errors.Is(one.Unusable, errOtherSettings)
		if unopened && one.Cut != nil { // To accept the damage would not help.
			one.Unusable, one.Cut = fmt.Errorf("%w, since %w", one.Unusable, one.Cut), nil
		}
		if unopened && files.Damaged(one.Unusable) {
			one.Unusable = one.inSource(one.Unusable)
		}
		if mistaken || unopened || one.Unusable != nil && !files.Damaged(one.Unusable) {
			return all, fmt.Errorf("%s cannot be restored, so mend that, or move it away and leave it out: %w", folder, one.Unusable)
		}
	}
	return all, nil
}

// mayGoFurther reports whether a folder that the replica has set aside may have a longer log than any of some others.
func (d *disk) mayGoFurther(aside string, others []*candidate) (bool, error) {
	log, err := raftlog.Read(d.fs, aside)
	if err != nil && !files.Damaged(err) {
		return false, err
	} else if err != nil && !errors.Is(err, raftlog.ErrNoLog) {
		// It may have gone any distance, unless the replica has caught up since.
		if block, err := d.readBlock(); err != nil && !files.Damaged(err) {
			return false, err
		} else if err != nil || block.Past.Unfilled {
			return true, nil
		}
	}
	return log.End().Index > 0 && !slices.ContainsFunc(others, func(other *candidate) bool {
		return other.Unusable == nil && !other.log.End().Behind(log.End())
	}), nil
}

// read opens a copy of the folder, and says why that is not sound. One that opens still shows what it knew.
func (c *candidate) read(settings *config.Node, fs vfs.FS, staged string, convert func(string) error) (err error) {
	if err = stage(fs, c.Folder, c.copied); err == nil {
		err = CheckLog(fs, c.copied)
	}
	if errors.Is(err, raftlog.ErrNoLog) {
		err = nil // The store will show whether it had one.
	} else if errors.Is(err, raftlog.ErrDamaged) {
		c.Cut, err = err, raftlog.AcceptDamage(fs, c.copied)
	}
	if err == nil && convert != nil {
		err = convert(staged)
	}
	if err == nil {
		c.backup, err = openBackup(settings, fs, staged)
	}
	if err != nil {
		return err
	}
	c.Head = c.end()
	switch marked, err := files.Exists(fs, fs.PathJoin(c.Folder, corruptFile)); {
	case err != nil:
		return err
	case marked:
		return fmt.Errorf("a read has found it corrupt, and left the file %s", corruptFile)
	case c.log.End().Index == 0:
		return errors.New("its log is empty")
	}
	_, err = c.checkWhole(nil)
	return err
}

// inSource has an error name the operator's own files, and not their copies.
func (c *candidate) inSource(err error) error {
	return errors.New(strings.ReplaceAll(err.Error(), c.copied, c.Folder))
}

// mend replaces the copy's damaged segments from the other folders, and checks it again.
// If the operator has no better copy to offer, it also corrects what the checksums can.
func (c *candidate) mend(settings *config.Node, all []*candidate, correct bool) error {
	fs, staged, history := c.fs, c.root, c.path(currentDir, stateDir, store.HistoryDir)
	var others []string
	for _, one := range all {
		others = append(others, fs.PathJoin(one.Folder, stateDir, store.HistoryDir))
	}
	err := c.Close()
	if c.backup = nil; err != nil {
		return err
	}
	replaced, err := segment.ReplaceDamaged(fs, history, others, settled.KeysOf())
	if err == nil && correct {
		var changed bool
		changed, err = segment.Repair(fs, history, settled.KeysOf())
		replaced = replaced || changed
	}
	if err != nil && !errors.Is(err, segment.ErrDamaged) {
		return err
	}
	if c.backup, err = openBackup(settings, fs, staged); err != nil || !replaced {
		return err
	}
	c.Damage = nil
	if _, err = c.checkWhole(nil); files.Damaged(err) {
		c.Damage, err = c.inSource(err), nil
	}
	return err
}

// checkLendable reads the copy as the other replicas would, since they start empty.
func (c *candidate) checkLendable() error {
	source := c.store.Snapshot(settled.Reach{})
	defer source.Close()
	source.Expendable = c.forgotten
	for !source.Next(defaultChunkBytes).Last {
		if err := c.store.Err(); err != nil {
			return fmt.Errorf("no other replica could copy %s, so the ledger would never serve: %w: %w", c.Folder, c.inSource(err), ErrUnlendable)
		}
	}
	return nil
}

var errNoCopy = errors.New("it is not a copy of a replica's data")

// stage copies a replica's folder, which is any that has a store or a log.
func stage(fs vfs.FS, from, to string) error {
	if _, err := fs.Stat(fs.PathJoin(from, stateDir)); err != nil {
		if _, unread := raftlog.Read(fs, from); errors.Is(unread, raftlog.ErrNoLog) || !files.Damaged(err) {
			return fmt.Errorf("%w: %w", errNoCopy, err)
		}
	}
	skip := func(path string) bool {
		return slices.Contains([]string{corruptFile, restoredFile, "LOCK"}, fs.PathBase(path))
	}
	_, err := vfs.Clone(fs, fs, from, to, vfs.CloneSync, vfs.CloneSkip(skip))
	return err
}

func choose(all []*candidate, damagedToo bool) (best *candidate, err error) {
	for _, one := range all {
		if one.Unusable == nil && (damagedToo || one.Damage == nil) && (best == nil || one.outdoes(best, all)) {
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
	if c.has(other) && (c.Damage == nil) != (other.Damage == nil) {
		return c.Damage == nil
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
	if moved, err := d.has(keep, currentDir); err != nil {
		return err
	} else if moved && !slices.Contains(names, currentDir) {
		if err := errors.Join(d.fs.Rename(d.path(keep, currentDir), d.path(currentDir)), files.SyncDir(d.fs, d.root)); err != nil {
			return err
		}
	}
	return d.fs.RemoveAll(d.path(stagingDir))
}
