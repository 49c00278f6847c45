package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/files"
)

const incarnationsFile = "incarnations"

// incarnations are the latest that are known of each replica. Like the vote, they change in memory at once, and on
// disk with the next Sync. They change only when a replica starts, so they have a file of their own, and are in no record.
type incarnations struct {
	fs     vfs.FS
	path   string
	latest []uint64 // By raft's ID, less one.
	dirty  bool
}

// Incarnation is the latest that is known of a replica, by raft's ID, or zero.
func (l *Log) Incarnation(id uint64) uint64 {
	if id > uint64(len(l.incarnations.latest)) {
		return 0
	}
	return l.incarnations.latest[id-1]
}

// Incarnations returns a copy of them all, in order of ID.
func (l *Log) Incarnations() []uint64 { return slices.Clone(l.incarnations.latest) }

// RaiseIncarnation takes note of one, unless a later is known.
func (l *Log) RaiseIncarnation(id, incarnation uint64) {
	if incarnation > l.Incarnation(id) {
		l.NoteIncarnation(id, incarnation)
		l.WantIncarnations()
	}
}

// WantIncarnations makes the log dirty if any have been noted and not saved.
func (l *Log) WantIncarnations() { l.dirty = l.dirty || l.incarnations.dirty }

// NoteIncarnation is RaiseIncarnation for one that nothing need wait for. It asks for no Sync, and goes with the next.
func (l *Log) NoteIncarnation(id, incarnation uint64) {
	if incarnation <= l.Incarnation(id) {
		return
	}
	in := &l.incarnations
	for uint64(len(in.latest)) < id {
		in.latest = append(in.latest, 0)
	}
	in.latest[id-1], in.dirty = incarnation, true
}

// load finds none on a new disk, or on one that an earlier release wrote.
func (in *incarnations) load(disk vfs.FS, dir string) error {
	in.fs, in.path = disk, disk.PathJoin(dir, incarnationsFile)
	data, err := readIfAny(disk, in.path)
	if err != nil || data == nil {
		return err
	}
	if len(data)%8 != 4 || binary.BigEndian.Uint32(data) != crc32.Checksum(data[4:], castagnoli) {
		return fmt.Errorf("%w: the file %s fails its checksum", ErrDamaged, incarnationsFile)
	}
	for incarnation := range slices.Chunk(data[4:], 8) {
		in.latest = append(in.latest, binary.BigEndian.Uint64(incarnation))
	}
	return nil
}

// save returns a job that makes them durable, as they are now.
func (in *incarnations) save() func() error {
	if !in.dirty {
		return func() error { return nil }
	}
	in.dirty = false
	data := make([]byte, 4)
	for _, incarnation := range in.latest {
		data = binary.BigEndian.AppendUint64(data, incarnation)
	}
	binary.BigEndian.PutUint32(data, crc32.Checksum(data[4:], castagnoli))
	return func() error { return files.Replace(in.fs, in.path, data) }
}
