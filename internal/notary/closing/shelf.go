package closing

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/files"
	"example.com/relay/protocol"
)

const (
	// Dir is the folder, in a notary's data, of the closings that are at hand.
	Dir = "closings"
	// Suffix ends the name of a closing's file.
	Suffix = ".closing"
	// lastDay is the folder of a committee's last closing. It sorts after every date.
	lastDay = "retired"
)

// A Shelf is where a notary keeps closings: at hand until its horizon, and then in its archive. In both, a file is
// COMMITTEE/DAY/FROM-UNTIL.closing. The names are the only index, so an operator can take files away and put them back at any time.
// Its methods do I/O, and are safe for concurrent use.
type Shelf struct {
	Disk          vfs.FS
	Hand, Archive string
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

// list takes a folder that cannot be read for an empty one. Whoever needs a closing then says that it is missing.
func (s Shelf) list(path ...string) []string {
	names, _ := s.Disk.List(s.Disk.PathJoin(path...))
	slices.Sort(names)
	return names
}

// spans yields those under a root that end after an instant, in order.
func (s Shelf) spans(root string, id protocol.CommitteeID, after protocol.Instant) func(func(Span) bool) {
	return func(yield func(Span) bool) {
		for _, day := range s.list(root, id.String()) {
			if day < dayOf(after) {
				continue
			}
			for _, name := range s.list(root, id.String(), day) {
				if span, ok := spanNamed(name); ok && span.Until > after && !yield(span) {
					return
				}
			}
		}
	}
}

// Next returns the first of a committee's closings that ends after an instant.
func (s Shelf) Next(id protocol.CommitteeID, after protocol.Instant) (next Span, found bool) {
	for _, root := range []string{s.Hand, s.Archive} {
		for span := range s.spans(root, id, after) {
			if span.From <= after {
				return span, true
			} else if !found || span.Until < next.Until {
				next, found = span, true
			}
			break
		}
	}
	return next, found
}

// Reach returns how far a committee's closings follow on from an instant, with none missing.
func (s Shelf) Reach(id protocol.CommitteeID, from protocol.Instant) protocol.Instant {
	for began := protocol.Instant(-1); began != from; {
		began = from
		for _, root := range []string{s.Hand, s.Archive} {
			for span := range s.spans(root, id, from) {
				if span.From > from {
					break
				}
				from = span.Until
			}
		}
	}
	return from
}

// Use opens a closing's file for a function, from the archive if the one at hand is missing or is no good.
func (s Shelf) Use(id protocol.CommitteeID, span Span, use func(file io.ReaderAt, size int64) error) (failure error) {
	for _, root := range []string{s.Hand, s.Archive} {
		err := useFile(s.Disk, s.path(root, id, span), use)
		if err == nil {
			return nil
		} else if failure == nil || errors.Is(failure, fs.ErrNotExist) {
			failure = err
		}
	}
	return failure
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
func (s Shelf) Put(id protocol.CommitteeID, span Span, file []byte) error {
	return s.write(s.path(s.Hand, id, span), file)
}

func (s Shelf) write(path string, file []byte) error {
	if err := s.makeWay(path); err != nil {
		return err
	}
	err := files.Replace(s.Disk, path, file)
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

// committees lists those that have a folder under a root.
func (s Shelf) committees(root string) (ids []protocol.CommitteeID) {
	for _, name := range s.list(root) {
		var id protocol.CommitteeID
		if id.UnmarshalText([]byte(name)) == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// Move takes to the archive the closings of deadlines before an instant. A crash leaves each in one place, or in both.
func (s Shelf) Move(before protocol.Instant) error {
	for _, id := range s.committees(s.Hand) {
		for span := range s.spans(s.Hand, id, 0) {
			if span.From >= before || span.Until >= before && span.Until != protocol.Never {
				break
			}
			if err := s.move(id, span); err != nil {
				return err
			}
		}
		for _, day := range s.list(s.Hand, id.String()) {
			if day < dayOf(before) {
				_ = s.Disk.Remove(s.Disk.PathJoin(s.Hand, id.String(), day)) // Only if it is empty.
			}
		}
	}
	return nil
}

// move copies, since the archive may be on another disk.
func (s Shelf) move(id protocol.CommitteeID, span Span) error {
	from, to := s.path(s.Hand, id, span), s.path(s.Archive, id, span)
	file, err := files.Read(s.Disk, from)
	if err != nil {
		return err
	}
	sound := useFile(s.Disk, to, func(file io.ReaderAt, size int64) error { return Check(file, size, id, span) })
	if sound != nil {
		err = s.write(to, file)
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
