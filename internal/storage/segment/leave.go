package segment

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A run leaves in three steps, and a crash may undo any but a finished first. Take makes its volume, under another name until that is
// whole and durable. Release takes it out of the log, and the owner stores the next End. The flush after that removes its files.

// A move is a run on its way into an archive.
type move struct {
	log    *Log
	run    *run
	afters []uint64 // Of its segments that have yet to be put in the volume.
	digest protocol.Hash
	seal   seal
}

// Take works on the volume for the log's oldest segments, if none of their blocks is beyond a number. It does one segment, and
// reports whether it did any. It may run beside all else that is done with the log. After an error it begins that volume again.
// The error is ErrDamaged only if the damage is in the log.
func (a *Archive) Take(l *Log, through uint64, by Signer) (more bool, err error) {
	if a.move == nil {
		if a.move, err = l.claim(through); a.move == nil {
			return false, err
		}
	}
	m := a.move
	if err = a.step(m, by); err == nil && len(m.afters) > 0 {
		return true, nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch a.move, m.run.fate = nil, staying; {
	case !slices.Contains(l.runs, m.run): // It has been dropped meanwhile.
		return true, nil
	case err == nil:
		m.run.fate = archived
	}
	return err == nil, err
}

// Due reports whether Take has anything to do.
func (l *Log) Due(through uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.due(through) >= 0
}

func (l *Log) due(through uint64) int {
	i := slices.IndexFunc(l.runs, func(r *run) bool { return r.fate != archived })
	if i < 0 || l.runs[i].end() > l.sure[0] || l.after(l.runs[i].end()) > through {
		return -1
	}
	return i
}

func (l *Log) claim(through uint64) (*move, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := l.due(through)
	if i < 0 {
		return nil, nil
	}
	if err := l.openRuns(i); err != nil {
		return nil, err
	}
	r := l.runs[i]
	r.fate = leaving
	afters := slices.Clone(l.afters[r.first-l.first : r.end()-l.first])
	return &move{log: l, run: r, afters: afters, digest: r.file.Previous, seal: seal{First: r.first, Summary: r.file.Summary}}, nil
}

func (a *Archive) step(m *move, by Signer) error {
	if m.seal.isHole() {
		m.afters = nil
		return nil
	}
	key := by.Key.Public()
	name, index := volumeName(&m.seal.Summary), m.run.end()-uint64(len(m.afters))
	to := a.within(fmt.Sprintf(".%x%s", key[:4], newSuffix)) // Replicas may share an archive.
	if index == m.run.first {
		if err := a.begin(to); err != nil {
			return err
		}
	}
	if err := m.putSegment(index, to); err != nil || len(m.afters) > 0 {
		return err
	}
	if m.run.count > 1 {
		err := m.log.checkClosed(m.run.name, func(*file) error { return nil })
		if err == nil {
			err = m.put(m.run.name, to)
		}
		if err != nil {
			return err
		}
	}
	m.seal.Subject = by.qualify(a.subject)
	if err := m.seal.write(to, by); err != nil {
		return err
	}
	return a.finish(to, name)
}

// write signs a seal, and saves it.
func (s *seal) write(to folder, by Signer) error {
	s.Firm, s.Key = *by.Firm, by.Key.Public()
	s.Signature = by.Key.Sign(s.statement())
	return files.Replace(to.disk, to.path(sealFile), wire.Encode(s))
}

// begin makes an empty folder for a volume. The archive's own must be there: it may be on a disk that is not mounted.
func (a *Archive) begin(volume folder) error {
	if _, err := a.disk.Stat(a.dir); err != nil {
		return err
	}
	return errors.Join(a.disk.RemoveAll(volume.dir), a.disk.MkdirAll(volume.dir, 0o700))
}

// finish gives a whole volume its name. One that has the name already is as good, if it is sound, and is otherwise set aside.
// So is one whose seal has another subject: a reader may believe only what was sealed since a restore.
func (a *Archive) finish(volume folder, name string) error {
	there := a.within(name)
	if _, err := a.disk.Stat(there.dir); err == nil {
		why := ".damaged"
		if s, err := there.readSeal(name); err == nil && there.checkFiles(s, false) == nil {
			fresh, err := volume.readSeal(name)
			if err != nil {
				return errors.New("reading a new seal back: " + err.Error()) // Not ErrDamaged, since the log is sound.
			}
			if fresh.Subject == s.Subject || !strings.Contains(s.Subject, inHistory) {
				return errors.Join(a.disk.RemoveAll(volume.dir), files.SyncDir(a.disk, a.dir))
			}
			why = ".resealed"
		}
		if err := a.setAside(name, why); err != nil {
			return err
		}
	}
	return a.rename(a.disk.PathBase(volume.dir), name)
}

// setAside keeps any that was set aside before under the same name.
func (a *Archive) setAside(name, why string) error {
	names, err := a.disk.List(a.dir)
	if err != nil {
		return err
	}
	aside := name + why
	for n := 2; slices.Contains(names, aside); n++ {
		aside = fmt.Sprint(name, why, ".", n)
	}
	return a.disk.Rename(a.path(name), a.path(aside))
}

// putSegment checks all of a segment's checksums first, so that no damage is signed.
func (m *move) putSegment(index uint64, to folder) error {
	l, name := m.log, nameOf(index, m.afters[0], closedSuffix)
	m.afters = m.afters[1:]
	var extra, entries string
	var lost error // Why the extras could not be read.
	err := l.checkClosed(name, func(f *file) error {
		if f.Index != index || f.Previous != m.digest || len(m.afters) == 0 && f.Digest != m.seal.Digest {
			return damaged(f.path, misplaced)
		}
		if m.digest = f.Digest; f.Extra > 0 && !l.hasShed(index) {
			extra = f.name(extraSuffix)
		}
		var b Block
		sound := soundLoans{}
		for at := uint64(0); at < f.Size; {
			header, body, err := f.readFrame(at, &b)
			if err == nil {
				err = sound.check(l.folder, f, &b)
			}
			if err != nil {
				return err
			}
			if header.hasLoans() {
				entries = f.name(entriesSuffix)
			}
			if at += uint64(len(header) + len(body)); extra != "" && lost == nil {
				lost = l.readExtra(f, header, &b)
			}
		}
		return nil
	})
	if err == nil && entries != "" {
		err = m.put(entries, to)
	}
	if err != nil {
		return err
	}
	if extra != "" && lost == nil {
		lost = m.put(extra, to)
	}
	if lost != nil && !l.hasShed(index) {
		return lost
	}
	return m.put(name, to)
}

func (l *Log) hasShed(index uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return index < l.shed
}

// checkClosed reads every page of a closed file, and then has the rest checked.
func (d folder) checkClosed(name string, rest func(*file) error) error {
	f, err := d.openClosed(name)
	if err != nil {
		return err
	}
	defer f.close()
	var p page
	for _, e := range []*extent{&f.Frames, &f.Filter, &f.Keys} {
		for n := range e.Pages {
			if err := f.readPage(e, n, &p); err != nil {
				return err
			}
		}
	}
	return rest(f)
}

// put writes nothing if the archive is on the log's own file system.
func (m *move) put(name string, to folder) error {
	if to.disk.Link(m.log.path(name), to.path(name)) != nil {
		if err := m.log.copyTo(to, name); err != nil {
			return err
		}
	}
	sum, err := to.hash(name)
	if err == nil {
		m.seal.Files = append(m.seal.Files, sealedFile{name, sum})
	}
	return err
}

func (d folder) copyTo(to folder, name string) (err error) {
	from, err := d.disk.Open(d.path(name))
	if err != nil {
		return err
	}
	defer from.Close()
	f, err := to.disk.Create(to.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	t := trickle{file: f}
	for at := uint64(0); err == nil; {
		var n int64
		if n, err = io.CopyN(f, from, trickleBytes); err == nil {
			at += uint64(n)
			err = t.reached(at)
		}
	}
	if errors.Is(err, io.EOF) {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

func (d folder) hash(name string) (sum protocol.Hash, err error) {
	f, err := d.disk.Open(d.path(name))
	if err != nil {
		return sum, err
	}
	defer f.Close()
	h := sha256.New()
	_, err = io.Copy(h, f)
	return protocol.Hash(h.Sum(nil)), err
}

// checkFiles compares a volume's files with its seal.
func (d folder) checkFiles(s *seal, mayBeShed bool) error {
	names, err := d.disk.List(d.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if _, _, _, ours := parseName(name); ours && !slices.ContainsFunc(s.Files, func(f sealedFile) bool { return f.Name == name }) {
			return damaged(d.path(name), "is not in its volume's seal")
		}
	}
	for _, f := range s.Files {
		switch sum, err := d.hash(f.Name); {
		case errors.Is(err, fs.ErrNotExist) && isExtra(f.Name) && mayBeShed:
		case errors.Is(err, fs.ErrNotExist):
			return missing(d.path(f.Name))
		case err != nil:
			return err
		case sum != f.SHA256:
			return damaged(d.path(f.Name), "is not the file that was sealed")
		}
	}
	return nil
}

// Release gives up the segments that are in the archive. The owner calls it before each flush whose End it will store.
// The flush after that one removes their files. No flush may be under way.
func (l *Log) Release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sure = [2]uint64{l.sure[1], l.closed()}
	for len(l.runs) > 0 && l.runs[0].fate == archived {
		r := l.runs[0]
		if r.close(); r.count > 1 {
			l.left = append(l.left, r.name)
		}
		for index := r.first; index < r.end(); index++ {
			l.left = append(l.left, l.name(index, extraSuffix), l.name(index, entriesSuffix), l.name(index, closedSuffix))
		}
		l.runs, l.afters, l.first = slices.Delete(l.runs, 0, 1), slices.Delete(l.afters, 0, int(r.count)), r.end()
	}
	l.shed, l.saved, l.removed = max(l.shed, l.first), max(l.saved, l.first), max(l.removed, l.first)
	l.opened = slices.DeleteFunc(l.opened, func(f *file) bool {
		if f.Index < l.first {
			f.close()
		}
		return f.Index < l.first
	})
}

// Archived is the number of the last block that has been put in the archive, though it may not have been released.
func (l *Log) Archived() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.IndexFunc(l.runs, func(r *run) bool { return r.fate != archived })
	if i < 0 {
		return l.after(l.closed())
	}
	return l.after(l.runs[i].first)
}

// Earliest is the time of the first block of a volume.
func (l *Log) Earliest() (protocol.Instant, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.openRuns(0); err != nil {
		return 0, err
	}
	return l.runs[0].file.Earliest, nil
}
