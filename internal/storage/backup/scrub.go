package backup

import (
	"cmp"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/relay/protocol/wire"
)

// A backup's own disk may rot. So each run reads some of the files that it would keep, and copies those that have changed afresh.

const (
	leastScrubbed = 256 << 20
	scrubRuns     = 16 // However large the backup, each file is read once in about so many runs.
)

// A file is one of a backup, as that remembers it.
type file struct {
	Name string
	Sum  uint64
	Read uint64 // The number of the last run that read it.
}

func (f *file) Code(c *wire.Coder) { c.Fields(&f.Name, &f.Sum, &f.Read) }

// scrub reads the immutable files that have gone longest unread. It returns all but those that are damaged, and the sizes of those that it left.
func scrub(dir string, files []file) (sound map[string]file, unread map[string]int64, damaged []string) {
	var total, read int64
	sound, unread = map[string]file{}, map[string]int64{}
	files = slices.DeleteFunc(files, func(f file) bool {
		info, err := os.Stat(filepath.Join(dir, f.Name))
		if err != nil || !immutable(f.Name) {
			return true // It is copied afresh.
		}
		total, unread[f.Name] = total+info.Size(), info.Size()
		return false
	})
	slices.SortFunc(files, func(a, b file) int { return cmp.Or(cmp.Compare(a.Read, b.Read), cmp.Compare(a.Name, b.Name)) })
	for _, f := range files {
		if read < max(leastScrubbed, total/scrubRuns) {
			read += unread[f.Name]
			delete(unread, f.Name)
			if sum, err := checksum(filepath.Join(dir, f.Name)); err != nil || sum != f.Sum {
				damaged = append(damaged, f.Name)
				continue
			}
			f.Read = files[len(files)-1].Read + 1
		}
		sound[f.Name] = f
	}
	return sound, unread, damaged
}

func checksum(path string) (uint64, error) {
	source, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer source.Close()
	hash := xxhash.New()
	_, err = io.Copy(hash, source)
	return hash.Sum64(), err
}
