package faults

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/faults/frail"
	"example.com/relay/lab/history"
	"example.com/relay/protocol"
)

// Folders beside a node's data.
const (
	notesFolder  = "unsynced" // A frail disk's notes.
	copiesFolder = "copies"   // Old disks, by event.
)

func (in *injector) copyOf(f *fault, name string) string {
	return filepath.Join(in.network.Path(name, copiesFolder), strconv.Itoa(f.record.Event))
}

// damage leaves a dead node's disk as the kill says.
func (in *injector) damage(f *fault, s *subject) error {
	data, notes, event := in.network.Path(s.Name, local.DataFolder), in.network.Path(s.Name, notesFolder), f.record.Event
	switch f.Disk {
	case synced:
		escaped, err := frail.Escaped(notes, data)
		if err != nil {
			return err
		} else if len(escaped) > 0 {
			in.note(f, "%s kept its unsynced writes in %s.", s.Name, strings.Join(escaped, ", "))
		}
		dice := protocol.Digest("relay/lab power cut", &in.workload.Seed, &event, &s.Name)
		damage, err := frail.Crash(notes, rand.New(rand.NewChaCha8(dice)))
		in.count(event, "unsynced_bytes_lost", damage.BytesLost)
		in.count(event, "unsynced_bytes_kept", damage.BytesKept)
		in.count(event, "unsynced_names_lost", damage.NamesLost)
		in.count(event, "unsynced_names_kept", damage.NamesKept)
		in.count(event, "sectors_garbled", damage.SectorsGarbled)
		in.count(event, "files_torn", damage.FilesTorn)
		return err
	case empty, old:
		files, err := list(data)
		in.count(event, "disk_bytes_lost", total(files))
		if err = errors.Join(err, os.RemoveAll(notes), os.RemoveAll(data)); err != nil {
			return err
		} else if f.Disk == empty {
			return os.Mkdir(data, 0o700)
		}
		files, err = list(in.copyOf(f, s.Name))
		in.count(event, "old_bytes_restored", total(files))
		return errors.Join(err, os.Rename(in.copyOf(f, s.Name), data))
	}
	return nil
}

// noteDiscards finds the replicas and notaries that have set their data aside.
// A power cut corrupts nothing, so they took a torn write for corruption.
func (in *injector) noteDiscards(f *fault) {
	for _, name := range f.record.Nodes {
		aside, _ := filepath.Glob(filepath.Join(in.network.Path(name, local.DataFolder), "*.corrupt*"))
		if role := in.nodes[name].Role; len(aside) > 0 && (role == config.Replica || role == config.Notary) {
			in.count(f.record.Event, history.DisksDiscarded, 1)
			in.note(f, "%s set aside %s.", name, filepath.Base(aside[0]))
		}
	}
}

// copyDisks copies the disk of every node that a later kill might fall on. It
// takes one at a time, so that a ledger is never without a majority.
func (in *injector) copyDisks(f *fault) error {
	if f.AgeMS > f.AtMS {
		in.note(f, "The old disk is that of time zero.")
	}
	for _, name := range f.candidates {
		began := time.Now()
		in.pause(in.nodes[name], +1)
		err := copyStill(in.network.Path(name, local.DataFolder), in.copyOf(f, name))
		in.pause(in.nodes[name], -1)
		if err != nil {
			return err
		}
		in.count(f.record.Event, "ms_paused_to_copy", time.Since(began).Milliseconds())
	}
	return nil
}

func (in *injector) dropCopies() (err error) {
	for name := range in.nodes {
		err = errors.Join(err, os.RemoveAll(in.network.Path(name, copiesFolder)))
	}
	return err
}

// copyStill copies a folder as it was at one moment. SIGSTOP takes a while to
// reach every thread, so a copy counts only if nothing changed while it was made.
func copyStill(from, to string) (err error) {
	for range 100 {
		var before, after map[string]fileState
		time.Sleep(time.Millisecond)
		before, err = list(from)
		if err = errors.Join(err, os.RemoveAll(to)); err == nil {
			err = copyFiles(from, to, before)
		}
		if err == nil {
			after, err = list(from)
		}
		if err == nil && maps.Equal(before, after) {
			return nil
		}
	}
	return errors.Join(errors.New(from+" would not keep still"), err)
}

type fileState struct {
	folder         bool
	size, modified int64
}

func list(root string) (map[string]fileState, error) {
	files := map[string]fileState{}
	return files, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			files[strings.TrimPrefix(path, root)] = fileState{info.IsDir(), info.Size(), info.ModTime().UnixNano()}
		}
		return err
	})
}

func total(files map[string]fileState) (bytes int64) {
	for _, f := range files {
		if !f.folder {
			bytes += f.size
		}
	}
	return bytes
}

func copyFiles(from, to string, files map[string]fileState) error {
	for name, f := range files {
		err := os.MkdirAll(filepath.Dir(to+name), 0o700)
		switch {
		case err != nil:
		case f.folder:
			err = os.MkdirAll(to+name, 0o700)
		case filepath.Ext(name) == ".sst", filepath.Ext(name) == ".index": // Never changed once it is in use.
			err = os.Link(from+name, to+name)
		default:
			err = copyFile(from+name, to+name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
