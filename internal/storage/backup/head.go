package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A savedHead has the checksums of a backup's files, as they were when it was found sound. The last is that of the head itself.
// One that lacks its own lists only the files that never change.
type savedHead struct {
	Head  protocol.Head
	Files []file

	complete bool
}

func (h *savedHead) Code(c *wire.Coder) { c.Fields(&h.Head, wire.List(&h.Files)) }

func init() { wire.Stored[savedHead]("head of a backup", 1) }

func (h *savedHead) own() file { return file{Name: headFile, Sum: xxhash.Sum64(wire.Encode(h))} }

// writeHead is given the checksums that are known, and the number of this backup.
func writeHead(dir string, sure protocol.Head, known map[string]file, number uint64) error {
	h := savedHead{Head: sure}
	for _, part := range folders {
		names, err := list(dir, part)
		for i := 0; i < len(names) && err == nil; i++ {
			f, ok := known[names[i]]
			if !ok {
				f = file{Name: names[i], Read: number}
				f.Sum, err = checksum(filepath.Join(dir, f.Name))
			}
			h.Files = append(h.Files, f)
		}
		if err != nil {
			return err
		}
	}
	h.Files = append(h.Files, h.own())
	return files.Replace(vfs.Default, filepath.Join(dir, headFile), wire.Encode(&h))
}

func readHead(dir string) (h savedHead, err error) {
	path := filepath.Join(dir, headFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return h, err
	}
	if err := wire.Decode(data, &h); err != nil {
		return h, fmt.Errorf("%s: %w", path, err)
	}
	if h.complete = slices.ContainsFunc(h.Files, func(f file) bool { return !immutable(f.Name) }); h.complete {
		own := h.Files[len(h.Files)-1]
		if h.Files = h.Files[:len(h.Files)-1]; own != h.own() {
			return h, changed(path)
		}
	}
	return h, nil
}

func changed(path string) error {
	return fmt.Errorf("%s is damaged: it has changed since the backup was made", path)
}

// check names each file that is missing, or has changed.
func (h *savedHead) check(dir string) (faults error) {
	for _, f := range h.Files {
		path := filepath.Join(dir, f.Name)
		switch sum, err := checksum(path); {
		case errors.Is(err, os.ErrNotExist) && !h.complete: // To open the copy may have compacted it away.
		case err != nil:
			faults = errors.Join(faults, err)
		case sum != f.Sum:
			faults = errors.Join(faults, changed(path))
		}
	}
	return faults
}
