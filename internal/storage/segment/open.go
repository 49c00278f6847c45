package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
)

// KeysOf returns the keys that a block was added with, from its data. The slice may be used again.
type KeysOf func(data []byte) ([]uint64, error)

// Open opens the log in a folder as of an End, and changes no file. It reads the open segment, and of the rest only their names.
//
// If the End is at the start of a segment, whole segments beyond it are kept, so that a copy can go on from them.
// An owner that does not want them must Drop them.
func Open(disk vfs.FS, dir string, end End, keysOf KeysOf) (*Log, error) {
	l := &Log{folder: folder{disk, dir}, limits: DefaultLimits, first: end.First, sure: [2]uint64{end.Index, end.Index}, shed: end.Shed, removed: end.Shed, saved: end.Shed}
	found, err := l.list()
	if errors.Is(err, fs.ErrNotExist) && end.Last > 0 {
		return nil, missing(dir)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = errors.Join(disk.MkdirAll(dir, 0o700), files.SyncDir(disk, disk.PathDir(dir)))
	}
	l.parts = []*part{newPart(end.Summary)}
	if err == nil {
		err = l.findClosed(found, end.Index)
	}
	if err == nil && end.Size > 0 {
		err = l.reopen(found, keysOf)
	} else if err == nil {
		err = l.findAhead(found)
	}
	if err != nil {
		l.Close()
		return nil, err
	}
	l.findRuns(found)
	l.garbage = slices.Sorted(maps.Keys(found.spare))
	return l, nil
}

// A listing is the files of a log's folder.
type listing struct {
	afters map[uint64]uint64 // Of each closed segment, by its index.
	spare  map[string]bool   // Those that nothing has been found to need.
}

func (d folder) list() (listing, error) {
	found := listing{map[uint64]uint64{}, map[string]bool{}}
	names, err := d.disk.List(d.dir)
	slices.Sort(names)
	for _, name := range names {
		a, b, suffix, ours := parseName(name)
		if !ours {
			continue
		}
		if _, twice := found.afters[a]; twice && suffix == closedSuffix {
			return found, damaged(d.path(name), "is one of two files with that number, so one is from another history")
		}
		if found.spare[name] = true; suffix == closedSuffix {
			found.afters[a] = b
		}
	}
	return found, err
}

func parseName(name string) (a, b uint64, suffix string, ours bool) {
	first, rest, _ := strings.Cut(name, "-")
	second, suffix, _ := strings.Cut(rest, ".")
	a, errA := strconv.ParseUint(first, 10, 64)
	b, errB := strconv.ParseUint(second, 10, 64)
	suffix = "." + suffix
	return a, b, suffix, errA == nil && errB == nil && slices.Contains([]string{openSuffix, closedSuffix, extraSuffix, entriesSuffix, wholeSuffix, indexSuffix, indexSuffix + newSuffix}, suffix)
}

// take reports whether there is such a file, and keeps it.
func (found listing) take(name string) bool {
	there := found.spare[name]
	delete(found.spare, name)
	return there
}

func (l *Log) findClosed(found listing, count uint64) error {
	for index := l.first; index < count; index++ {
		after, there := found.afters[index]
		if !there {
			return missing(l.path(fmt.Sprintf("%08d-*%s", index, closedSuffix)))
		}
		l.keepClosed(found, after)
	}
	return nil
}

func (l *Log) keepClosed(found listing, after uint64) {
	index := l.closed()
	l.afters = append(l.afters, after)
	if found.take(l.name(index, entriesSuffix)); found.take(l.name(index, wholeSuffix)) {
		l.folded = append(l.folded, index)
	}
	if found.take(l.name(index, closedSuffix)); index >= l.shed {
		found.take(l.name(index, extraSuffix))
	}
}

// reopen indexes the open segment again. It may have been closed since the End.
func (l *Log) reopen(found listing, keysOf KeysOf) (err error) {
	p := l.open()
	name := p.name(openSuffix)
	if !found.take(name) && found.take(p.name(closedSuffix)) {
		name = p.name(closedSuffix)
	}
	p.path, p.reopened = l.path(name), true
	if p.data, err = l.openFile(name); err != nil {
		return err
	}
	if p.Extra > 0 {
		found.take(p.name(extraSuffix))
		if p.extra, err = l.openFile(p.name(extraSuffix)); err != nil {
			return err
		}
	}
	return p.scan(func(at uint64, header frame, _ []byte, b *Block) error {
		if at == 0 && header.hasLoans() {
			found.take(p.name(entriesSuffix))
			if err := l.openEntries(&p.file); err != nil {
				return err
			}
		}
		keys, err := keysOf(b.Data)
		p.index(b.Number, at, keys)
		return err
	})
}

// findAhead keeps the closed segments that follow on from the End.
func (l *Log) findAhead(found listing) error {
	for p := l.open(); found.spare[p.name(closedSuffix)]; {
		f, err := l.openClosed(p.name(closedSuffix))
		if errors.Is(err, ErrDamaged) {
			return nil
		} else if err != nil {
			return err
		}
		borrows, err := f.borrows()
		if f.close(); err != nil || borrows && !found.spare[p.name(entriesSuffix)] || f.Index != p.Index || f.Previous != p.Digest || f.Extra > 0 && !found.spare[p.name(extraSuffix)] {
			return nil
		}
		l.keepClosed(found, p.After)
		p.Summary = f.next()
	}
	return nil
}

// findRuns takes the largest merged indexes that there are.
func (l *Log) findRuns(found listing) {
	for first := l.first; first < l.closed(); first = l.covered() {
		r := l.ownRun(first)
		for count := uint64(fanIn); first%count == 0 && first+count <= l.closed(); count *= fanIn {
			if merged := mergedRun(first, count); found.spare[merged.name] {
				r = merged
			}
		}
		found.take(r.name)
		l.runs = append(l.runs, r)
	}
}
