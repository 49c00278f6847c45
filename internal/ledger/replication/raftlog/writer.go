package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node/counts"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol/wire"
)

const (
	pageSize = 4096
	// A sync that lengthens a file must also write its inode. So a small record has up to maxAhead of zeros written after it.
	// That writes each byte twice, which costs more than the inode unless records are small. A file that is not kept soon stops growing.
	maxAhead               = 256 << 10
	smallRecord, smallKept = 16 << 10, pageSize
	maxBuffer              = 4 << 20
	// Among many writers a file grows in small pieces, and each sync must then write its list of those too, between its data and its inode.
	// So one that is to be kept sets aside about all that it will take, if the disk has plenty. See journal/fewer-bytes-again.md.
	keptBytes, plenty = 72 << 20, 8 << 30
)

// A writer has the log's two files. Each sync adds one record to the current file, with one write. After a checkpoint, what
// is left of the log becomes the first record of the other. Writing over old bytes spares a sync the file system's own journal.
// While the job from Sync runs, only that may use it.
type writer struct {
	fs         vfs.FS
	dir        string
	files      [2]vfs.File
	shared     [2]bool // The file may have another name too, and so must never be written over.
	sizes      [2]int64
	unit       int    // Each write begins and ends at a multiple of this.
	generation uint64 // The current file is files[generation%2].
	offset     int64
	checksum   uint32 // Each record's continues the last one's, so leftovers never pass.
	buffer     []byte // It begins with the file's last unit, as far as that is filled.
}

func (w *writer) openFile(i uint64) (err error) {
	if w.files[i], err = w.fs.OpenReadWrite(w.fs.PathJoin(w.dir, fileName(i)), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	if w.unit = max(w.unit, 1); w.fs == vfs.Default { // Any other may read and write the file in its own way.
		w.unit = max(w.unit, bypassCache(w.files[i].Fd()))
	}
	info, err := w.files[i].Stat()
	if err == nil {
		w.sizes[i], w.shared[i] = info.Size(), info.Size() > 0
		w.giveBack(i) // A process that was killed has not.
	}
	return err
}

// setAside is for an empty file, on a real disk. It changes neither its length nor its bytes, so it does not matter if it fails.
func (w *writer) setAside(i uint64) {
	if usage, err := w.fs.GetDiskUsage(w.dir); w.unit > 1 && err == nil && usage.AvailBytes >= plenty {
		_ = w.files[i].Preallocate(0, keptBytes)
	}
}

// giveBack frees what a file has not used of that.
func (w *writer) giveBack(i uint64) {
	if w.unit > 1 {
		freeBeyondEnd(w.files[i].Fd())
	}
}

// turn goes on to the other file. One that is to be kept begins empty.
func (w *writer) turn(keep bool) (err error) {
	w.giveBack(w.generation % 2)
	w.generation, w.offset, w.checksum, w.buffer = w.generation+1, 0, 0, w.buffer[:0]
	i := w.generation % 2
	if w.shared[i] || keep && w.sizes[i] > 0 {
		err, w.files[i] = w.files[i].Close(), nil
		if err = errors.Join(err, w.fs.Remove(w.fs.PathJoin(w.dir, fileName(i)))); err != nil {
			return err
		}
		if err = w.openFile(i); err == nil {
			err = files.SyncDir(w.fs, w.dir)
		}
	}
	if w.shared[i] = keep; keep && err == nil {
		w.setAside(i)
	}
	return err
}

// write makes a record durable, and returns how far the files then go.
func (w *writer) write(r *record) (extent, error) {
	r.Generation = w.generation
	file, size, start := w.files[w.generation%2], &w.sizes[w.generation%2], len(w.buffer)
	w.reserve(headerSize + r.mostBytes())
	w.buffer = wire.Append(w.buffer[:start+headerSize], r)
	body := w.buffer[start+headerSize:]
	w.checksum = crc32.Update(w.checksum, castagnoli, body)
	binary.BigEndian.PutUint32(w.buffer[start:], uint32(len(body)))
	binary.BigEndian.PutUint32(w.buffer[start+4:], w.checksum)

	from, filled, zeros := w.offset-int64(start), len(w.buffer), 0
	if w.offset = from + int64(filled); w.offset > *size && len(body) <= smallRecord && (len(body) <= smallKept || !w.shared[w.generation%2]) {
		zeros = int(min(w.offset, maxAhead))
	}
	zeros += (w.unit - (filled+zeros)%w.unit) % w.unit
	w.reserve(zeros)
	data := w.buffer[:filled+zeros]
	clear(data[filled:])
	if _, err := file.WriteAt(data, from); err != nil {
		return extent{}, fmt.Errorf("writing the log: %w", err)
	}
	counts.Syncs.Add(1)
	if err := file.SyncData(); err != nil {
		return extent{}, fmt.Errorf("syncing the log: %w", err)
	}
	*size = max(*size, from+int64(len(data)))
	if w.buffer = append(data[:0], data[filled-filled%w.unit:filled]...); cap(w.buffer) > maxBuffer {
		w.buffer = append(aligned(pageSize), w.buffer...)
	}
	return extent{w.generation, w.offset}, nil
}

func (r *record) mostBytes() int {
	size := 7 * binary.MaxVarintLen64
	for _, e := range r.Entries {
		size += len(e.Data) + 2*binary.MaxVarintLen64
	}
	return size
}

// reserve makes room for n more bytes.
func (w *writer) reserve(n int) {
	if need := len(w.buffer) + n; need > cap(w.buffer) {
		w.buffer = append(aligned(need+need/4), w.buffer...)
	}
}

// aligned returns an empty buffer that starts on a page, as a write that bypasses the cache needs.
func aligned(capacity int) []byte {
	b := make([]byte, capacity+pageSize)
	skip := -uintptr(unsafe.Pointer(&b[0])) % pageSize
	return b[skip:skip]
}
