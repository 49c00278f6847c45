package objects

import (
	"errors"
	"io"
	"path"
	"strings"
)

// A server that is killed in the middle of a write may leave that name broken: it has no object, and takes none with a condition.
// A write without one could replace an object, and a deletion could hide one. So a bucket gives the object its key's next name, and
// shows it to callers under the key. See journal/object-storage.md.

// errInternal is how a server answers for such a name.
var errInternal = errors.New("the store reports an internal error")

// endings make a key's names, in the order in which they are written and read.
var endings = []string{"", "~2", "~3", "~4"}

func keyOf(name string) string {
	for _, ending := range endings[1:] {
		if key, ok := strings.CutSuffix(name, ending); ok {
			return key
		}
	}
	return name
}

// taken returns those of a key's names that have an object.
func (b *bucket) taken(key string) (names []string, _ error) {
	folder, base := path.Split(key)
	entries, err := b.list(folder, base, "")
	for _, e := range entries {
		if !e.Folder && keyOf(e.Name) == base {
			names = append(names, folder+e.Name)
		}
	}
	return names, err
}

// write goes on to the next name when the server has failed every try at one. If that was stored after all, readers get it, and not the next.
func (b *bucket) write(key string, from io.ReaderAt, size int64) (err error) {
	for _, ending := range endings {
		if size > b.part {
			err = b.putInParts(key+ending, from, size)
		} else {
			err = b.putWhole(key+ending, io.NewSectionReader(from, 0, size))
		}
		if !errors.Is(err, errInternal) {
			break
		}
	}
	return err
}
