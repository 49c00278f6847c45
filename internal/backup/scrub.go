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

// A file is one that never changes, as a backup remembers it.
type file struct {
	Name string
	Sum  uint64
	Read uint64 // The number of the last run that read it.
}

func (f *file) Code(c *wire.Coder) { c.Fields(&f.Name, &f.Sum, &f.Read) }

// scrub reads the files that have gone longest unread. It returns all but those that are damaged, and names those.
func scrub(dir string, files []file) (sound map[string]file, damaged []string) {
	var total, read int64
	for _, f := range files {
		if info, err := os.Stat(filepath.Join(dir, f.Name)); err == nil {
			total += info.Size()
		}
	}
	slices.SortFunc(files, func(a, b file) int { return cmp.Or(cmp.Compare(a.Read, b.Read), cmp.Compare(a.Name, b.Name)) })
	sound = map[string]file{}
	for _, f := range files {
		if read < max(leastScrubbed, total/scrubRuns) {
			sum, size, err := checksum(filepath.Join(dir, f.Name))
			if read += size; os.IsNotExist(err) {
				continue // To open the copy may have compacted it away.
			} else if err != nil || sum != f.Sum {
				damaged = append(damaged, f.Name)
				continue
			}
			f.Read = files[len(files)-1].Read + 1
		}
		sound[f.Name] = f
	}
	return sound, damaged
}

func checksum(path string) (sum uint64, size int64, err error) {
	source, err := os.Open(path)
	if err != nil {
		return 0, 0, err
	}
	defer source.Close()
	hash := xxhash.New()
	size, err = io.Copy(hash, source)
	return hash.Sum64(), size, err
}
