package segment

import (
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
)

// ReplaceDamaged overwrites each damaged closed segment in a folder, if another folder has it sound, with the same digest.
// It is for a scratch copy that nothing has open, since a failure may leave half a file. It reports whether it replaced any.
func ReplaceDamaged(disk vfs.FS, dir string, others []string, keysOf KeysOf) (replaced bool, _ error) {
	d := folder{disk, dir}
	found, err := d.list()
	if err != nil {
		return false, err
	}
	for _, index := range slices.Sorted(maps.Keys(found.afters)) {
		names := []string{nameOf(index, found.afters[index], closedSuffix)}
		if extra := nameOf(index, found.afters[index], extraSuffix); found.spare[extra] {
			names = append(names, extra)
		}
		extras := len(names) > 1
		read := func(in folder) (s Summary, err error) {
			f, err := in.openClosed(names[0])
			if err != nil {
				return s, err
			}
			defer f.close()
			return f.Summary, in.verifySegment(f, keysOf, extras)
		}
		own, damage := read(d)
		for i := 0; damage != nil && i < len(others); i++ {
			other := folder{disk, others[i]}
			if s, err := read(other); err != nil || s != own {
				continue
			}
			entries := nameOf(index, found.afters[index], entriesSuffix)
			if has, err := files.Exists(disk, other.path(entries)); err != nil {
				return false, err
			} else if has {
				names = append(names, entries)
			}
			for _, name := range names {
				if err := vfs.Copy(disk, other.path(name), d.path(name)); err != nil {
					return false, err
				}
			}
			damage, replaced = nil, true
		}
	}
	return replaced, files.SyncDir(disk, dir)
}
