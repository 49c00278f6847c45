package frail

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A Loss is what a crash took back.
type Loss struct {
	Bytes int64
	Names int64 // Files that were created, renamed or removed.
}

// Crash takes back all that a Disk left unsynced. Its process must be dead. A
// note that the kill cut short is about a change that was never made.
func Crash(notes string) (loss Loss, err error) {
	entries, err := os.ReadDir(notes)
	if errors.Is(err, fs.ErrNotExist) {
		return loss, nil
	}
	for _, entry := range entries {
		path, kind := filepath.Join(notes, entry.Name()), filepath.Ext(entry.Name())
		if kind != bytesNote && kind != nameNote {
			continue
		}
		note, err := os.ReadFile(path)
		switch old := strings.TrimSuffix(path, kind) + link; {
		case err != nil:
		case kind == bytesNote && len(note) >= 8 && binary.BigEndian.Uint64(note) > 0:
			err = loss.restoreBytes(old, note[8:][:binary.BigEndian.Uint64(note)])
		case kind == nameNote && len(note) > 0:
			err = loss.restoreName(old, string(note))
		}
		if err != nil {
			return loss, err
		}
	}
	return loss, errors.Join(err, os.RemoveAll(notes))
}

func (loss *Loss) restoreBytes(path string, note []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	number := func() int64 {
		n := binary.BigEndian.Uint64(note)
		note = note[8:]
		return int64(n)
	}
	size := number()
	loss.Bytes += info.Size() - size

	type stretch struct {
		offset int64
		old    []byte
	}
	var stretches []stretch
	for len(note) >= 16 {
		offset, length := number(), number()
		stretches, note = append(stretches, stretch{offset, note[:length]}), note[length:]
	}
	for _, s := range slices.Backward(stretches) {
		if _, err := f.WriteAt(s.old, s.offset); err != nil {
			return err
		}
		loss.Bytes += int64(len(s.old))
	}
	return f.Truncate(size)
}

func (loss *Loss) restoreName(old, path string) error {
	was, _ := os.Lstat(old)
	is, _ := os.Lstat(path)
	if was == nil && is == nil || was != nil && is != nil && os.SameFile(was, is) {
		return nil
	}
	loss.Names++
	if was == nil {
		return os.RemoveAll(path)
	}
	return os.Rename(old, path)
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
