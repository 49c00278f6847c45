package closing

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/objects"
	"example.com/relay/protocol"
)

const (
	// Dir is the folder, in a notary's data, of the closings that are at hand.
	Dir = "closings"
	// Suffix ends the name of a closing's file.
	Suffix = ".closing"
	// lastDay is the folder of a committee's last closing. It sorts after every date.
	lastDay = "retired"
	// gatheredFile is at hand while a large closing is being copied.
	gatheredFile = "gathered.new"
)

// A Shelf is where a notary keeps closings: at hand until its horizon, and then in its archive. In both, a file is
// COMMITTEE/DAY/FROM-UNTIL.closing. The names are the only index, so an operator can take files away and put them back at any time.
// Its methods do I/O, and are safe for concurrent use.
type Shelf struct {
	Disk          vfs.FS
	Hand, Archive string
	// Mounted says that an operator has made the archive's folder. If that is missing, so is its disk.
	Mounted bool

	store objects.Store // Where the archive goes on, or nil.
}

func (s Span) name() string { return fmt.Sprintf("%019d-%019d%s", s.From, s.Until, Suffix) }

func spanNamed(name string) (s Span, ok bool) {
	_, err := fmt.Sscanf(name, "%d-%d", &s.From, &s.Until)
	return s, err == nil && s.From < s.Until && s.name() == name
}

func dayOf(t protocol.Instant) string {
	if t.Time().Year() > 9999 {
		return lastDay
	}
	return t.Time().Format(time.DateOnly)
}

func (s Shelf) path(root string, id protocol.CommitteeID, span Span) string {
	return s.Disk.PathJoin(root, id.String(), dayOf(span.Until), span.name())
}

// present fails for a root that must be there, and is not.
func (s Shelf) present(root string) error {
	if !s.Mounted || root != s.Archive {
		return nil
	}
	if _, err := s.Disk.Stat(root); err != nil {
		return fmt.Errorf("the archive's folder must be made, or its disk mounted: %w", err)
	}
	return nil
}

// days lists a committee's folders under a root, in order.
func (s Shelf) days(root string, id protocol.CommitteeID) ([]string, error) {
	names, err := files.List(s.Disk, s.Disk.PathJoin(root, id.String()))
	return slices.DeleteFunc(names, func(name string) bool {
		_, undated := time.Parse(time.DateOnly, name)
		return undated != nil && name != lastDay
	}), cmp.Or(err, s.present(root))
}

// walk shows visit the closings under a root that end after an instant, in order, for as long as it returns true.
func (s Shelf) walk(root string, id protocol.CommitteeID, after protocol.Instant, visit func(Span) bool) error {
	days, err := s.days(root, id)
	if err != nil {
		return err
	}
	for _, day := range days {
		if day < dayOf(after) {
			continue
		}
		names, err := files.List(s.Disk, s.Disk.PathJoin(root, id.String(), day))
		if err != nil {
			return err
		}
		for _, name := range names {
			if span, ok := spanNamed(name); ok && span.Until > after && dayOf(span.Until) == day && !visit(span) {
				return nil
			}
		}
	}
	return nil
}

// roots are in the order in which files move, so that a search misses none that is on its way.
func (s Shelf) roots() []string {
	if s.store != nil {
		return []string{s.Hand, s.Archive, s.store.URL()}
	}
	return slices.Compact([]string{s.Hand, s.Archive})
}

// Next returns the first of a committee's closings that ends after an instant.
func (s Shelf) Next(id protocol.CommitteeID, after protocol.Instant) (next Span, found bool, err error) {
	for _, root := range s.roots() {
		if s.store != nil && root == s.store.URL() { // A question about a recent deadline must not wait for it.
			held, unread := s.Stored(id)
			if err = errors.Join(err, unread); !slices.ContainsFunc(held, func(h Span) bool { return h.Until > after && (!found || h.From < next.From) }) {
				break
			}
		}
		err = errors.Join(err, s.walk(root, id, after, func(span Span) bool {
			if !found || span.Until < next.Until {
				next, found = span, true
			}
			return false
		}))
		if found && next.From <= after {
			return next, true, nil
		}
	}
	return next, found && err == nil, err
}

// Spans returns a committee's closings that end after an instant, in order. With an error there may be more.
func (s Shelf) Spans(id protocol.CommitteeID, after protocol.Instant) (spans []Span, err error) {
	for _, root := range s.roots() {
		err = errors.Join(err, s.walk(root, id, after, func(span Span) bool { spans = append(spans, span); return true }))
	}
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	return slices.Compact(spans), err
}

// Gaps returns the deadlines after an instant that are in none of some spans, which are in order.
// The last has no end, unless the committee has retired.
func Gaps(spans []Span, after protocol.Instant) (gaps []Span) {
	for _, span := range spans {
		if span.From > after {
			gaps = append(gaps, Span{after, span.From})
		}
		after = max(after, span.Until)
	}
	if after < protocol.Never {
		gaps = append(gaps, Span{after, protocol.Never})
	}
	return gaps
}

// Use opens a closing's file for a function, from the archive if the one at hand is missing or is no good.
func (s Shelf) Use(id protocol.CommitteeID, span Span, use func(file io.ReaderAt, size int64) error) (failure error) {
	for _, root := range s.roots() {
		err := useFile(s.Disk, s.path(root, id, span), use)
		if err == nil {
			return nil
		} else if failure == nil || errors.Is(failure, fs.ErrNotExist) {
			failure = err
		}
	}
	return failure
}

// Sound returns the size of a closing's file, and an error unless all of it is as it was sealed.
func (s Shelf) Sound(id protocol.CommitteeID, span Span) (read int, err error) {
	err = s.Use(id, span, func(file io.ReaderAt, size int64) error {
		read = int(size)
		return Check(file, size, id, span)
	})
	return read, err
}

// contents are those of a file that is being copied.
func contents(file io.ReaderAt, size int64) io.WriterTo {
	return bufio.NewReaderSize(io.NewSectionReader(file, 0, size), int(min(size, 1<<20)))
}

func useFile(disk vfs.FS, path string, use func(file io.ReaderAt, size int64) error) error {
	file, err := disk.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil {
		err = use(file, info.Size())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Put keeps a closing at hand, durably.
func (s Shelf) Put(id protocol.CommitteeID, span Span, file io.WriterTo) error {
	return s.write(s.path(s.Hand, id, span), file)
}

// Gather keeps a piece of a closing that is too large to hold in memory. The shelf takes one such closing at a time, in order.
func (s Shelf) Gather(offset int64, piece []byte) error {
	path := s.Disk.PathJoin(s.Hand, gatheredFile)
	if offset == 0 {
		if err := errors.Join(s.Disk.MkdirAll(s.Hand, 0o700), s.Disk.RemoveAll(path)); err != nil {
			return err
		}
	}
	file, err := s.Disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(piece, offset)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		_ = s.Disk.Remove(path) // Or it would keep a full disk full.
	}
	return err
}

// PutGathered is Put for those pieces, unless it finds a flaw in them.
func (s Shelf) PutGathered(id protocol.CommitteeID, span Span) (flaw, err error) {
	from, to := s.Disk.PathJoin(s.Hand, gatheredFile), s.path(s.Hand, id, span)
	if flaw = s.check(from, id, span); flaw != nil {
		return flaw, s.Disk.RemoveAll(from)
	}
	if err := s.makeWay(to); err != nil {
		return nil, err
	}
	return nil, errors.Join(s.Disk.Rename(from, to), files.SyncDir(s.Disk, s.Disk.PathDir(to)))
}

func (s Shelf) check(path string, id protocol.CommitteeID, span Span) error {
	return useFile(s.Disk, path, func(file io.ReaderAt, size int64) error { return Check(file, size, id, span) })
}

func (s Shelf) write(path string, file io.WriterTo) error {
	if err := s.makeWay(path); err != nil {
		return err
	}
	err := files.ReplaceFrom(s.Disk, path, file)
	if err != nil {
		_ = s.Disk.Remove(path + ".new") // Or it would keep a full disk full.
	}
	return err
}

// makeWay makes the three folders above a file, durably.
func (s Shelf) makeWay(path string) error {
	dir := s.Disk.PathDir(path)
	err := s.Disk.MkdirAll(dir, 0o700)
	for i := 0; i < 3 && err == nil; i++ {
		dir = s.Disk.PathDir(dir)
		err = files.SyncDir(s.Disk, dir)
	}
	return err
}

// Committees lists those that have a folder on the shelf. With an error there may be more.
func (s Shelf) Committees() ([]protocol.CommitteeID, error) { return s.committees(s.roots()...) }

func (s Shelf) committees(roots ...string) (ids []protocol.CommitteeID, failures error) {
	for _, root := range roots {
		names, err := files.List(s.Disk, root)
		failures = errors.Join(failures, cmp.Or(err, s.present(root)))
		for _, name := range names {
			var id protocol.CommitteeID
			if id.UnmarshalText([]byte(name)) == nil && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return ids, failures
}

// Move takes to the archive the closings of deadlines before an instant. A crash leaves each in one place, or in both.
func (s Shelf) Move(before protocol.Instant) error {
	ids, err := s.committees(s.Hand)
	for i := 0; i < len(ids) && err == nil; i++ {
		err = s.moveOf(ids[i], before)
	}
	return err
}

func (s Shelf) moveOf(id protocol.CommitteeID, before protocol.Instant) (failure error) {
	err := s.walk(s.Hand, id, 0, func(span Span) bool {
		if span.From >= before || span.Until >= before && span.Until != protocol.Never {
			return false
		}
		failure = s.move(id, span)
		return failure == nil
	})
	if err = cmp.Or(err, failure); err != nil {
		return err
	}
	days, err := s.days(s.Hand, id)
	for _, day := range days {
		if day < dayOf(before) {
			_ = s.Disk.Remove(s.Disk.PathJoin(s.Hand, id.String(), day)) // Only if it is empty.
		}
	}
	return err
}

// move copies, since the archive may be on another disk.
func (s Shelf) move(id protocol.CommitteeID, span Span) error {
	from, to := s.path(s.Hand, id, span), s.path(s.Archive, id, span)
	if err := s.present(s.Archive); err != nil {
		return err
	}
	var err error
	if s.check(to, id, span) != nil {
		err = useFile(s.Disk, from, func(file io.ReaderAt, size int64) error { return s.write(to, contents(file, size)) })
	} else {
		err = files.SyncDir(s.Disk, s.Disk.PathDir(to))
	}
	if err != nil {
		return err
	}
	return errors.Join(s.Disk.Remove(from), files.SyncDir(s.Disk, s.Disk.PathDir(from)))
}

// Check says why a file is not a committee's whole closing of a span, or is nil.
func Check(file io.ReaderAt, size int64, committee protocol.CommitteeID, span Span) error {
	r, err := Read(file, size)
	if err != nil {
		return err
	}
	_, err = r.Check()
	return errors.Join(err, r.Is(committee, span))
}
