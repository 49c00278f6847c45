// Package localcopy keeps a wallet's or a connector's latest records of some kind on its own disk, since they are needed only when a ledger is lost.
// No money waits for a write, so a disk that fails or hangs holds up no payment.
package localcopy

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
)

const (
	// Each record follows the mark, its length in two bytes and its checksum in four. So a torn one hides none after it.
	mark       = "\xffj1"
	headerSize = len(mark) + 6

	syncEvery = time.Second
	// syncSoonest replaces that while somebody waits, so that many still share a sync.
	syncSoonest = 20 * time.Millisecond
	// maxWaiting bounds the bytes that a slow disk has yet to take.
	maxWaiting = 8 << 20
)

// A Jotter has two files. When the younger is full it replaces the older. The zero value keeps nothing.
type Jotter struct {
	disk  vfs.FS
	path  string
	full  int64
	stake string // What a restore may cost without the records, if not a universal payment.

	waiting  []byte
	written  []byte // What the last job was given.
	readings []reading
	syncs    []func() // See WhenSynced.
	unsynced bool
	synced   protocol.Instant
	job      atomic.Int32 // idle, running or awaited.

	// These are the job's. The file stays open from a write until the next sync.
	file    vfs.File
	size    int64
	linked  bool // Its name has been synced.
	failing bool
}

// A job's end costs the core a round, so it is told only if it waits for that.
const (
	idle = iota
	running
	awaited
)

type reading struct {
	wanted func([]byte) bool
	done   func([][]byte)
}

// Done is the result of a jotter's job. The core must call it.
type Done func()

// Open says where the records are, and how many bytes of them are kept at least.
func (j *Jotter) Open(disk vfs.FS, path string, size int64) {
	j.disk, j.path, j.full = disk, path, size
}

// Add appends a record of under 64 KiB.
func (j *Jotter) Add(record []byte) {
	if j.disk != nil && len(j.waiting) < maxWaiting {
		j.waiting = binary.BigEndian.AppendUint16(append(j.waiting, mark...), uint16(len(record)))
		j.waiting = append(binary.BigEndian.AppendUint32(j.waiting, crc32.ChecksumIEEE(record)), record...)
	}
}

// Read gives the records that are wanted, the oldest first. That test runs outside the core.
func (j *Jotter) Read(wanted func(record []byte) bool, done func(records [][]byte)) {
	if j.disk != nil {
		j.readings = append(j.readings, reading{wanted, done})
	}
}

// ReadNow is Read for a node that has yet to take its first step.
func (j *Jotter) ReadNow(wanted func(record []byte) bool) [][]byte {
	found, err := j.read([]reading{{wanted: wanted}})
	j.report(err)
	return found[0]
}

// WhenSynced calls done once the records so far are synced, or the disk has failed.
func (j *Jotter) WhenSynced(done func()) {
	if j.unsynced || len(j.waiting) > 0 || j.Busy() {
		j.syncs = append(j.syncs, done)
	} else {
		done()
	}
}

// Busy reports whether a job is under way. If so, its end brings another round.
func (j *Jotter) Busy() bool {
	return j.job.CompareAndSwap(running, awaited) || j.job.Load() == awaited
}

// Behind reports whether some records wait for a job.
func (j *Jotter) Behind() bool { return len(j.waiting) > 0 }

// Ready ends a round.
func (j *Jotter) Ready(now protocol.Instant, out *node.Outbox) {
	j.unsynced = j.unsynced || len(j.waiting)+len(j.syncs) > 0
	every := syncEvery
	if len(j.syncs) > 0 {
		every = syncSoonest
	}
	sync := j.unsynced && now.Sub(j.synced).Abs() >= every
	due := len(j.waiting)+len(j.readings) > 0 || sync
	if due && j.Busy() {
		return
	}
	var syncs []func()
	if sync {
		j.unsynced, j.synced, syncs, j.syncs = false, now, j.syncs, nil
	} else if j.unsynced {
		out.WakeAt(j.synced.Add(every))
	}
	if !due {
		return
	}
	data, readings := j.waiting, j.readings
	j.waiting, j.written, j.readings = j.written[:0], data, nil
	j.job.Store(running)
	out.Do(func() (any, error) {
		var unwritten error
		if len(data) > 0 || sync {
			unwritten = j.write(data, sync)
		}
		found, unread := j.read(readings)
		j.report(errors.Join(unwritten, unread))
		if len(readings)+len(syncs) == 0 && j.job.CompareAndSwap(running, idle) {
			return nil, nil
		}
		return Done(func() {
			j.job.Store(idle)
			for i, r := range readings {
				r.done(found[i])
			}
			for _, done := range syncs {
				done()
			}
		}), nil
	})
}

func (j *Jotter) report(err error) {
	if err != nil && !j.failing {
		slog.Warn("a file cannot be used, so a restore may "+cmp.Or(j.stake, "lose a universal payment"), "file", j.path, "error", err)
	}
	j.failing = err != nil
}

func (j *Jotter) older() string { return j.path + ".older" }

func (j *Jotter) open() error {
	f, err := j.disk.OpenReadWrite(j.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := f.Stat()
	if err != nil {
		return errors.Join(err, f.Close())
	}
	j.file, j.size = f, info.Size()
	j.linked = j.linked && j.size > 0
	return nil
}

func (j *Jotter) write(data []byte, sync bool) (err error) {
	if j.file == nil {
		if err := j.open(); err != nil {
			return err
		}
	}
	_, err = j.file.WriteAt(data, j.size)
	j.size += int64(len(data))
	full := j.size >= j.full
	if err == nil && !sync && !full {
		return nil
	}
	if err == nil {
		err = j.file.Sync()
	}
	if err == nil && !j.linked {
		err = files.SyncDir(j.disk, j.disk.PathDir(j.path))
		j.linked = err == nil
	}
	err, j.file = errors.Join(err, j.file.Close()), nil
	if err != nil || !full {
		return err
	}
	return j.disk.Rename(j.path, j.older())
}

func (j *Jotter) read(readings []reading) (found [][][]byte, unread error) {
	if found = make([][][]byte, len(readings)); len(readings) == 0 {
		return found, nil
	}
	for _, path := range []string{j.older(), j.path} {
		data, err := files.Read(j.disk, path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			unread = err
		}
		for record, rest := next(data); record != nil; record, rest = next(rest) {
			for i, r := range readings {
				if r.wanted(record) {
					found[i] = append(found[i], bytes.Clone(record))
				}
			}
		}
	}
	return found, unread
}

// next returns the first whole record, or nil.
func next(data []byte) (record, rest []byte) {
	for {
		i := bytes.Index(data, []byte(mark))
		if i < 0 || len(data)-i < headerSize {
			return nil, nil
		}
		header, body := data[i+len(mark):], data[i+headerSize:]
		if n := int(binary.BigEndian.Uint16(header)); 0 < n && n <= len(body) && crc32.ChecksumIEEE(body[:n]) == binary.BigEndian.Uint32(header[2:]) {
			return body[:n], body[n:]
		}
		data = data[i+1:]
	}
}
