package segment

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
)

// A guide is a file that says in which ranges of numbers each key is found. It has only a table of keys, and is tied to its name.
// A range from above a up to b is the two values 2a+1 and 2b, so a key's values are beginnings and ends by turns.

func guideDigest(name string) protocol.Hash { return protocol.Digest("guide", &name) }

// WriteGuide makes one in which some keys have one range.
func WriteGuide(disk vfs.FS, path, name string, after, last uint64, keys []uint64) error {
	return writeGuide(disk, path, name, after, func(add func(pair)) error {
		for _, key := range slices.Sorted(slices.Values(keys)) {
			add(pair{key, 2*after + 1})
			add(pair{key, 2 * last})
		}
		return nil
	})
}

func writeGuide(disk vfs.FS, path, name string, after uint64, fill func(add func(pair)) error) error {
	to, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f := footer{Summary: Summary{After: after, Digest: guideDigest(name)}}
	w := newIndexWriter(to, f.stamp(), 0, 0, 2*after)
	if err = fill(w.keys.add); err == nil {
		err = w.finish(f)
	}
	return errors.Join(err, to.Close())
}

func openGuide(disk vfs.FS, dir, name string) (*file, error) {
	f, err := folder{disk, dir}.openClosed(name)
	if err == nil && f.Digest != guideDigest(name) {
		f.close()
		return nil, damaged(f.path, misplaced)
	}
	return f, err
}

// MergeGuides makes one of some in a folder, each of which ends where the next begins.
func MergeGuides(disk vfs.FS, path, name, dir string, parts []string) error {
	cursors := make([]*cursor, len(parts))
	for i, part := range parts {
		f, err := openGuide(disk, dir, part)
		if err != nil {
			return err
		}
		defer f.close()
		cursors[i] = new(cursor)
		cursors[i].seek(f, &f.Keys, pair{}, false)
	}
	return writeGuide(disk, path, name, cursors[0].file.After, func(add func(pair)) (err error) {
		var end pair // It is held back, since the next range may go on from it.
		for {
			var least *cursor
			for _, c := range cursors {
				if err = cmp.Or(err, c.err); c.valid() && (least == nil || c.pair().less(least.pair())) {
					least = c
				}
			}
			if end.value != 0 && (least == nil || least.pair() != pair{end.key, end.value + 1}) {
				add(end)
				end = pair{}
			}
			if least == nil || err != nil {
				return err
			}
			switch p := least.pair(); {
			case end.value != 0:
				end = pair{}
			case p.value%2 == 0:
				end = p
			default:
				add(p)
			}
			least.step(false)
		}
	})
}

// AskGuide returns the first number from one on that may have a key, or backward the last up to it. It is zero if the guide has none.
func AskGuide(disk vfs.FS, dir, name string, key, number uint64, backward bool) (uint64, error) {
	f, err := openGuide(disk, dir, name)
	if err != nil {
		return 0, err
	}
	defer f.close()
	c, at := new(cursor), pair{key, 2 * number}
	if backward {
		at.value--
	}
	c.seek(f, &f.Keys, at, backward)
	switch {
	case !c.valid() || c.pair().key != key:
		return 0, c.err
	case c.pair().value%2 == 1 == backward: // It is within a range.
		return number, nil
	}
	return (c.pair().value + 1) / 2, nil
}
