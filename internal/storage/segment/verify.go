package segment

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
)

// A Report is what Verify found.
type Report struct {
	Segments         uint64 // With those that have left.
	After            uint64 // The last block of those.
	Shed             uint64 // So many of the first have no extras left.
	Last             uint64
	Earliest, Latest protocol.Instant
	Digest           protocol.Hash // It covers every byte of every block, and of every extra.
}

// Verify checks the closed segments of a folder against each other, and needs nothing else. It returns the first fault, which names the file.
// Of a file for which known, if given, is true, it reads only the footer.
func Verify(disk vfs.FS, dir string, keysOf KeysOf, known func(name string) bool) (Report, error) {
	return folder{disk, dir}.verify(keysOf, known, false)
}

// VerifyRest is Verify for a log whose first segments may have left. Only Open can tell whether too many have.
func VerifyRest(disk vfs.FS, dir string, keysOf KeysOf, known func(name string) bool) (Report, error) {
	return folder{disk, dir}.verify(keysOf, known, true)
}

// beginning describes the first closed segment that a folder has, as far as the one before it would.
func (d folder) beginning(found listing) (Summary, error) {
	if _, whole := found.afters[0]; whole || len(found.afters) == 0 {
		count, _ := found.reach()
		if whole {
			count = 0
		}
		return Summary{Index: count}, nil
	}
	index := slices.Min(slices.Collect(maps.Keys(found.afters)))
	f, err := d.openClosed(nameOf(index, found.afters[index], closedSuffix))
	if err != nil {
		return Summary{}, err
	}
	f.close()
	return Summary{Index: index, After: found.afters[index], Previous: f.Previous}, nil
}

func (d folder) verify(keysOf KeysOf, known func(name string) bool, rest bool) (r Report, err error) {
	var next Summary
	found, err := d.list()
	if err == nil && rest {
		next, err = d.beginning(found)
	}
	if err != nil {
		return r, err
	}
	first := next.Index
	r.Segments, r.After = first, next.After
	wanted := func(name string) bool { return found.spare[name] && (known == nil || !known(name)) }
	count, merged := found.reach()
	hadExtras := false
	for ; r.Segments < count; r.Segments++ {
		f, err := d.openClosed(next.name(closedSuffix))
		if err != nil {
			return r, err
		}
		extra, entries := next.name(extraSuffix), next.name(entriesSuffix)
		borrows, err := f.borrows()
		switch shed := f.Extra > 0 && !found.spare[extra]; {
		case err != nil:
		case f.Index != next.Index || f.After != next.After || f.Previous != next.Previous:
			err = damaged(f.path, "does not follow the segment before it, so one of the two is out of place or from another history")
		case shed && hadExtras:
			err = missing(d.path(extra))
		case wanted(next.name(closedSuffix)) || wanted(extra) || borrows && (wanted(entries) || !found.spare[entries]):
			err = d.verifySegment(f, keysOf, !shed)
		}
		f.close()
		for _, name := range merged[f.Index] {
			if from, _, _, _ := parseName(name); err == nil && wanted(name) && from >= first {
				err = d.verifyMerged(name, f.Digest, found.afters)
			}
		}
		if err != nil {
			return r, err
		}
		if hadExtras = hadExtras || found.spare[extra]; f.Extra > 0 && !hadExtras {
			r.Shed = f.Index + 1
		}
		if r.Earliest == 0 {
			r.Earliest = f.Earliest
		}
		next, r.Last, r.Latest, r.Digest = f.next(), f.Last, f.Latest, f.Digest
	}
	return r, nil
}

// Check reads what neither Open nor Verify does: that the closed segments lead to the End, that only the extras which
// were shed are gone, and the extras and loans of the open segment. No flush may be under way.
func (l *Log) Check() error {
	after, err := l.checkChain()
	sound := soundLoans{}
	for b, more := (Block{Number: after}), true; more && err == nil; {
		if more, err = l.Read(b.Number+1, &b); more {
			err = l.checkLoans(sound, &b)
		}
	}
	return err
}

func (l *Log) checkLoans(sound soundLoans, b *Block) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	f, _, _, err := l.locate(b.Number, false)
	if err != nil {
		return err
	}
	return sound.check(l.folder, f, b)
}

func (l *Log) checkChain() (last uint64, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for index := l.first; index < l.closed(); index++ {
		f, err := l.segment(index)
		if err == nil && index >= l.shed && f.Extra > 0 && f.extra == nil {
			f.extra, err = l.openFile(f.name(extraSuffix))
		}
		if err != nil {
			return 0, err
		}
	}
	return l.parts[0].After, nil
}

// reach says how many segments the names show to be closed, and which merged indexes end with each.
func (found listing) reach() (count uint64, merged map[uint64][]string) {
	merged = map[uint64][]string{}
	for _, name := range slices.Sorted(maps.Keys(found.spare)) {
		switch a, b, suffix, _ := parseName(name); suffix {
		case closedSuffix:
			count = max(count, a+1)
		case indexSuffix:
			count, merged[a+b-1] = max(count, a+b), append(merged[a+b-1], name)
		default:
			count = max(count, a)
		}
	}
	return count, merged
}

// verifySegment makes the indexes again from the blocks, and compares them with those in the file.
func (d folder) verifySegment(f *file, keysOf KeysOf, extras bool) error {
	p, sound := newPart(f.Summary), soundLoans{}
	err := f.scan(func(at uint64, header frame, body []byte, b *Block) error {
		var keys []uint64
		var err error
		if !f.isHole() {
			keys, err = keysOf(b.Data)
		}
		if err == nil {
			err = sound.check(d, f, b)
		}
		if p.index(b.Number, at, keys); err != nil || !extras || header.extraSize() == 0 {
			return err
		}
		if err := d.readExtra(f, header, b); err != nil {
			return err
		}
		if digest := sha256.Sum256(b.Extra); !bytes.HasSuffix(body, digest[:]) {
			return damaged(d.path(f.name(extraSuffix)), fmt.Sprint("does not match its digest at byte ", header.extraAt()))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return p.writeIndexes(comparer{f}, f.Frames.At)
}

// A sink is where indexes are written.
type sink interface {
	io.WriterAt
	Sync() error
}

// A comparer takes only what its file has already.
type comparer struct{ *file }

func (c comparer) Sync() error { return nil }

func (c comparer) WriteAt(want []byte, at int64) (int, error) {
	have := make([]byte, len(want))
	err := c.read(have, uint64(at))
	if err == nil && !bytes.Equal(have, want) {
		err = damaged(c.path, "has an index that does not match its blocks")
	}
	return len(want), err
}

func (d folder) verifyMerged(name string, digest protocol.Hash, afters map[uint64]uint64) error {
	return d.checkClosed(name, func(f *file) error {
		if first, _, _, _ := parseName(name); f.Digest != digest || f.After != afters[first] {
			return damaged(f.path, "is out of place or from another history")
		}
		return nil
	})
}
