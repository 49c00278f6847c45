package closing

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/objects"
	"example.com/relay/protocol"
)

// If the archive is in a store, its folder is only on the way there. A notary must know that it has its closings before it votes, and
// must not wait for the store to learn that. So a file for each committee says what the store has, and each Ship checks a part of that.

const (
	storedFile = "stored"
	// After so many closings have failed, it is the store that is at fault, and not their objects.
	failuresInARow = 8
	// A check looks for so many closings, which is a day's, and reads so many bytes of them.
	namesChecked, bytesChecked = 1440, 8 << 20
)

// stored is what a notary knows of a committee's closings in its store. Each list is in order.
type stored struct {
	Store string
	Held  []Span
	Lost  []Span // It had these, and they were then missing or damaged.

	text string
}

// WithStore returns a shelf whose archive goes on in a store, unless that is nil. It remembers what it reads there, so it is for one job.
func (s Shelf) WithStore(store objects.Store) Shelf {
	if store != nil {
		s.Disk, s.store = objects.NewMount(s.Disk, store), store
	}
	return s
}

// Local leaves the store out.
func (s Shelf) Local() Shelf {
	s.store = nil
	return s
}

func (s Shelf) storedPath(id protocol.CommitteeID) string {
	return s.Disk.PathJoin(s.Hand, id.String(), storedFile)
}

func (s Shelf) readStored(id protocol.CommitteeID) (*stored, error) {
	text, err := files.Read(s.Disk, s.storedPath(id))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	known := &stored{text: string(text)}
	if json.Unmarshal(text, known) != nil || known.Store != s.store.URL() {
		known = &stored{Store: s.store.URL()}
	}
	return known, nil
}

func (s Shelf) writeStored(id protocol.CommitteeID, known *stored) error {
	text, err := json.Marshal(known)
	if err != nil || string(text) == known.text {
		return err
	}
	if err = files.MakeDir(s.Disk, s.Disk.PathDir(s.storedPath(id))); err == nil {
		err = files.Replace(s.Disk, s.storedPath(id), text)
	}
	if err == nil {
		known.text = string(text)
	}
	return err
}

// Stored returns the deadlines whose closings are known to be in the store. It does not ask that.
func (s Shelf) Stored(id protocol.CommitteeID) ([]Span, error) {
	if s.store == nil {
		return nil, nil
	}
	known, err := s.readStored(id)
	if err != nil {
		return nil, err
	}
	return known.Held, nil
}

// Merge returns the deadlines of some spans as the fewest, in order.
func Merge(spans []Span) (merged []Span) {
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b Span) int { return cmp.Compare(a.From, b.From) }) {
		if n := len(merged); n > 0 && s.From <= merged[n-1].Until {
			merged[n-1].Until = max(merged[n-1].Until, s.Until)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

// without returns the deadlines that are in some spans, and in none of some others.
func without(spans, others []Span) (left []Span) {
	for _, s := range spans {
		for _, gap := range Gaps(others, s.From) {
			if gap.From < s.Until {
				left = append(left, Span{gap.From, min(gap.Until, s.Until)})
			}
		}
	}
	return left
}

func (k *stored) hold(span Span) {
	k.Held, k.Lost = Merge(append(k.Held, span)), without(k.Lost, []Span{span})
}

func (k *stored) lose(spans ...Span) {
	k.Held, k.Lost = without(k.Held, spans), Merge(append(k.Lost, spans...))
}

// within shows visit a committee's closings under a root that have some of a span, for as long as it returns true.
func (s Shelf) within(root string, id protocol.CommitteeID, span Span, visit func(Span) bool) error {
	return s.walk(root, id, span.From, func(one Span) bool { return one.From < span.Until && visit(one) })
}

// Ship copies the closings of the archive's folder to the store. If told to, and the store is safe, it deletes them here.
// It also checks some that are stored, which the seed chooses, and reads at most a number of them. Its error says whether any is lost, too.
// It reports whether it has found closings in the store that were not known, or has missed some that were.
func (s Shelf) Ship(deletes bool, seed uint64, most int) (changed bool, failures error) {
	ids, err := s.committees(s.Archive, s.store.URL(), s.Hand)
	if err != nil {
		return changed, err
	}
	if deletes {
		failures = s.store.Safe()
		deletes = failures == nil
	}
	random := rand.New(rand.NewPCG(seed, 0))
	checked := random.IntN(max(len(ids), 1))
	for i, id := range ids {
		known, err := s.readStored(id)
		if err != nil {
			return changed, err
		}
		was, hadLost := slices.Clone(known.Held), len(known.Lost) > 0
		err = s.learn(id, known)
		changed = changed || !slices.Equal(was, known.Held)
		err = cmp.Or(s.shipOf(id, known, deletes), err) // One stored closing that cannot be read must not keep the new ones here.
		if i == checked || hadLost {                    // So an alarm ends only after another check.
			was = slices.Clone(known.Held)
			err = cmp.Or(err, s.WithStore(s.store).checkStored(id, known, random, most))
			changed = changed || !slices.Equal(was, known.Held)
		}
		if err = errors.Join(err, s.writeStored(id, known)); err == nil && len(known.Lost) > 0 {
			err = fmt.Errorf("%s has lost or damaged the closings of committee %s from %d to %d", s.store.URL(), id, known.Lost[0].From, known.Lost[0].Until)
		}
		failures = cmp.Or(failures, err)
	}
	return changed, failures
}

// learn looks in the store for what it is not known to have. One that it had lost must be sound, too.
func (s Shelf) learn(id protocol.CommitteeID, known *stored) error {
	for _, gap := range Gaps(known.Held, 0) {
		err := s.within(s.store.URL(), id, gap, func(span Span) bool {
			lost := slices.ContainsFunc(known.Lost, func(l Span) bool { return l.From < span.Until && span.From < l.Until })
			if !lost || s.check(s.path(s.store.URL(), id, span), id, span) == nil {
				known.hold(span)
			}
			return true
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s Shelf) checkStored(id protocol.CommitteeID, known *stored, random *rand.Rand, most int) error {
	if len(known.Held) == 0 {
		return nil
	}
	root, part := s.store.URL(), known.Held[random.IntN(len(known.Held))]
	days, err := s.days(root, id)
	if err != nil {
		return err
	}
	// It begins on any day, and goes on into the next that is there, so that it also finds one that has gone whole.
	if n := random.IntN(len(days) + 1); n < len(days) {
		if day, err := time.Parse(time.DateOnly, days[n]); err == nil && part.Has(protocol.InstantOf(day)+1) {
			part.From = protocol.InstantOf(day)
		}
	}
	var found []Span
	err = s.within(root, id, part, func(span Span) bool {
		found = append(found, span)
		return len(found) < 2*namesChecked
	})
	if err != nil {
		return err
	} else if len(found) == 2*namesChecked {
		part.Until = found[len(found)-1].Until
	}
	known.lose(without([]Span{part}, found)...)
	for n, first, read := 0, random.IntN(max(len(found), 1)), int64(0); n < min(len(found), most) && read < bytesChecked; n++ {
		span := found[(first+n)%len(found)]
		var flaw error
		err := useFile(s.Disk, s.path(root, id, span), func(file io.ReaderAt, size int64) error {
			watched := &watchedFile{ReaderAt: file}
			flaw, read = Check(watched, size, id, span), read+size
			return watched.err
		})
		if err != nil {
			return err
		} else if flaw != nil {
			known.lose(span)
		}
	}
	return nil
}

// A watchedFile tells a store that fails from a closing that is damaged.
type watchedFile struct {
	io.ReaderAt
	err error
}

func (f *watchedFile) ReadAt(into []byte, at int64) (int, error) {
	n, err := f.ReaderAt.ReadAt(into, at)
	if err != nil && err != io.EOF {
		f.err = err
	}
	return n, err
}

func (s Shelf) shipOf(id protocol.CommitteeID, known *stored, deletes bool) (failure error) {
	due := Gaps(known.Held, 0)
	if deletes {
		due = Gaps(nil, 0)
	}
	failed := 0 // In a row.
	for _, part := range due {
		err := s.within(s.Archive, id, part, func(span Span) bool {
			flaw, err := s.storeOne(id, span)
			if flaw == nil && err == nil {
				known.hold(span)
				if deletes {
					err = s.discard(id, span, known)
				}
			}
			if failure, failed = cmp.Or(failure, err, flaw), failed+1; err == nil {
				failed = 0
			}
			return failed < failuresInARow
		})
		if err != nil {
			return err
		}
	}
	days, err := s.days(s.Archive, id)
	for _, day := range days[:max(len(days)-2, 0)] { // Move may be about to write in the last.
		_ = s.Disk.Remove(s.Disk.PathJoin(s.Archive, id.String(), day)) // Only if it is empty.
	}
	return cmp.Or(failure, err)
}

// MoveFrom copies the closings of another archive's folder to the store, and stops at the first that it cannot. The notary may be running.
func (s Shelf) MoveFrom(folder string, deletes bool) (stored int, failure error) {
	s.Archive, s.Mounted = folder, true
	ids, err := s.committees(folder)
	for _, id := range ids {
		if err == nil && failure == nil && deletes {
			err = s.store.Safe()
		}
		if err != nil || failure != nil {
			break
		}
		err = s.walk(folder, id, 0, func(span Span) bool {
			if failure = cmp.Or(s.storeOne(id, span)); failure == nil && deletes {
				failure = s.Disk.Remove(s.path(folder, id, span))
			}
			if failure == nil {
				stored++
			}
			return failure == nil
		})
	}
	return stored, cmp.Or(failure, err)
}

// storeOne returns nil twice only if it has read the closing back. Another member's file has other signatures, on the same verdicts.
func (s Shelf) storeOne(id protocol.CommitteeID, span Span) (flaw, err error) {
	from := s.path(s.Archive, id, span)
	if flaw = s.check(from, id, span); flaw != nil {
		return flaw, nil
	}
	err = objects.KeepFile(s.store, id.String()+"/"+dayOf(span.Until)+"/"+span.name(), s.Disk, from)
	if !errors.Is(err, objects.ErrDiffers) {
		return nil, err
	}
	fresh, roots := objects.NewMount(s.Disk, s.store), map[protocol.Hash]bool{}
	for _, path := range []string{from, s.path(s.store.URL(), id, span)} {
		flaw = cmp.Or(flaw, useFile(fresh, path, func(file io.ReaderAt, size int64) error {
			r, err := Read(file, size)
			if err == nil {
				roots[r.top.Root()] = true
				err = Check(file, size, id, span)
			}
			return err
		}))
	}
	if flaw != nil || len(roots) != 1 {
		return fmt.Errorf("%w, so this notary keeps its own: bring back its earlier version, or delete it", cmp.Or(flaw, err)), nil
	}
	return nil, nil
}

// discard notes first where the closing now is.
func (s Shelf) discard(id protocol.CommitteeID, span Span, known *stored) error {
	if err := s.writeStored(id, known); err != nil {
		return err
	}
	return s.Disk.Remove(s.path(s.Archive, id, span))
}
