package frail

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// sectorSize is the most that a disk writes in one piece.
const sectorSize = 512

// A Damage is what a crash did with the changes that were unsynced.
type Damage struct {
	BytesLost, BytesKept int64
	NamesLost, NamesKept int64 // Files that were created, renamed or removed.
	SectorsGarbled       int64
	FilesTorn            int64 // Those left neither as they were synced nor as they were written.
}

type crash struct {
	Damage
	random *rand.Rand
	pinned map[string]bool // The paths of the renames that are kept.
}

// Crash takes back a random part of what a Disk left unsynced, or with no source
// of randomness all of it. The Disk's process must be dead. A note that the kill
// cut short is about a change that was never made.
func Crash(notes string, random *rand.Rand) (Damage, error) {
	c := crash{random: random, pinned: map[string]bool{}}
	entries, err := os.ReadDir(notes)
	if errors.Is(err, fs.ErrNotExist) {
		return c.Damage, nil
	}
	for _, entry := range slices.Backward(entries) {
		path, kind := filepath.Join(notes, entry.Name()), filepath.Ext(entry.Name())
		if kind != bytesNote && kind != nameNote {
			continue
		}
		note, err := os.ReadFile(path)
		switch name := strings.TrimSuffix(path, kind); {
		case err != nil:
		case kind == bytesNote && len(note) >= 8 && binary.BigEndian.Uint64(note) > 0:
			err = c.tear(name+link, note[8:][:binary.BigEndian.Uint64(note)])
		case kind == nameNote && len(note) > 0:
			err = c.undo(rename{name, strings.Split(string(note), "\n")})
		}
		if err != nil {
			return c.Damage, err
		}
	}
	return c.Damage, errors.Join(err, os.RemoveAll(notes))
}

func (c *crash) toss() bool { return c.random != nil && c.random.IntN(2) == 0 }

// A stretch is some bytes, and their place in a file.
type stretch struct {
	offset int64
	data   []byte
}

// parse returns a file's synced size, and what each later write replaced.
func parse(note []byte) (size int64, overwritten []stretch) {
	number := func() int64 {
		n := binary.BigEndian.Uint64(note)
		note = note[8:]
		return int64(n)
	}
	size = number()
	for len(note) >= 16 {
		offset, length := number(), number()
		overwritten, note = append(overwritten, stretch{offset, note[:length]}), note[length:]
	}
	return size, overwritten
}

// tear puts a file back as it was synced, and then repeats some of the writes that followed.
func (c *crash) tear(path string, note []byte) error {
	written, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	size, overwritten := parse(note)
	var sectors []stretch // Only the part of each that was written to: the rest was synced, and is safe.
	for _, s := range append(slices.Clip(overwritten), stretch{size, written[size:]}) {
		for from, end := s.offset, s.offset+int64(len(s.data)); from < end; {
			to := min(end, from-from%sectorSize+sectorSize)
			sectors, from = append(sectors, stretch{from, written[from:to]}), to
			c.BytesLost += int64(len(sectors[len(sectors)-1].data))
		}
	}

	left := make([]byte, len(written))
	copy(left, written[:size])
	for _, s := range slices.Backward(overwritten) {
		copy(left[s.offset:], s.data)
	}
	synced := slices.Clone(left[:size])
	for _, s := range c.choose(sectors) {
		copy(left[s.offset:], s.data)
		size = max(size, s.offset+int64(len(s.data)))
		c.BytesLost, c.BytesKept = c.BytesLost-int64(len(s.data)), c.BytesKept+int64(len(s.data))
	}
	if !c.toss() { // Or else the new length got to the disk, with zeros for what did not.
		left = left[:size]
	}
	if !slices.Equal(left, synced) && !slices.Equal(left, written) {
		c.FilesTorn++
	}
	return os.WriteFile(path, left, 0o600)
}

// choose returns the sectors that got to the disk: none, the first few, or any.
// The power may have failed in the middle of the last, which then ends in garbage.
func (c *crash) choose(sectors []stretch) (kept []stretch) {
	if c.random == nil || len(sectors) == 0 || c.random.IntN(4) == 0 {
		return nil
	}
	if c.toss() {
		c.random.Shuffle(len(sectors), func(i, j int) { sectors[i], sectors[j] = sectors[j], sectors[i] })
	}
	kept = sectors[:1+c.random.IntN(len(sectors))]
	if last := &kept[len(kept)-1]; c.toss() {
		last.data = slices.Clone(last.data)
		for i := c.random.IntN(len(last.data)); i < len(last.data); i++ {
			last.data[i] = byte(c.random.Uint32())
		}
		c.SectorsGarbled++
	}
	return kept
}

// undo takes back a rename, or keeps it. Renames come latest first, and one that
// is kept keeps all earlier ones of the same paths. No other order is promised.
func (c *crash) undo(r rename) error {
	keep := slices.ContainsFunc(r.paths, func(path string) bool { return c.pinned[path] }) || c.toss()
	for i, path := range r.paths {
		was, _ := os.Lstat(linkOf(r.note, i))
		is, _ := os.Lstat(path)
		var err error
		switch {
		case keep:
			c.pinned[path] = true
			c.NamesKept++
		case was == nil && is == nil, was != nil && is != nil && os.SameFile(was, is):
		case was == nil:
			err = os.RemoveAll(path)
			c.NamesLost++
		default:
			err = os.Rename(linkOf(r.note, i), path)
			c.NamesLost++
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Escaped lists the folders under data, relative to it, with files that were
// written round the Disk since it was made. Crash cannot touch them, and must come after.
func Escaped(notes, data string) (folders []string, err error) {
	seen, _ := os.ReadFile(filepath.Join(notes, seenFile))
	born, err := os.Stat(filepath.Join(notes, bornFile))
	if err != nil {
		return nil, nil // It was killed before it had a disk.
	}
	data = absolute(data)
	err = filepath.Walk(data, func(path string, info fs.FileInfo, err error) error {
		folder := filepath.Dir(path)
		if err == nil && !info.IsDir() && info.Size() > 0 && !info.ModTime().Before(born.ModTime()) &&
			!strings.Contains("\n"+string(seen), "\n"+folder+"\n") {
			relative, _ := filepath.Rel(data, folder)
			folders = append(folders, relative)
		}
		return err
	})
	slices.Sort(folders)
	return slices.Compact(folders), err
}
