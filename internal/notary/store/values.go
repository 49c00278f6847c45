package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node/counts"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
)

// Pebble writes a row to its log, to a table, and again in compactions. A busy notary's blocks and pages live for a minute or two and never
// change, so they are appended once to files of values, and their rows point there. See journal/write-once.md.
//
// Pebble writes nothing until the values so far are durable, so no crash leaves a row without its value.
// A file goes once its tables have no row up to the last key that was put in it.

const (
	valuesSuffix = ".values"
	valuesBytes  = 16 << 20 // For a file.
	// Only a Write with leastBulk bytes is worth a second sync. It sets apart its values of leastValue or more.
	leastBulk, leastValue = 16 << 10, 256

	// lastKeys has a row for each file, table and committee: the last key whose value went there.
	lastKeys Table = 'V'
)

// bulky reports whether a key is of a table whose rows are dropped in order.
func bulky(key []byte) bool {
	return len(key) > seatPrefix && (Table(key[0]) == Blocks || Table(key[0]) == Pages || Table(key[0]) == Runs)
}

const seatPrefix = 1 + len(protocol.CommitteeID{})

// A pointer begins with a byte that no row of those tables does. Then come the file's number, and the value's offset, length and checksum.
const pointerMark, pointerSize = 0xff, 17

var (
	order      = binary.BigEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

type values struct {
	disk vfs.FS
	dir  string

	reading             sync.RWMutex // Held to read from finding a pointer until its value has been read.
	collecting, syncing sync.Mutex
	failure             error // Of a sync.

	mu      sync.Mutex
	files   map[uint32]*valueFile
	current *valueFile // Nil until a value needs one.
	last    uint32
	fresh   bool // A file has been made since the folder's last sync.
}

type valueFile struct {
	vfs.File
	number, size uint32
	dirty        bool
	lastKeys     map[string][]byte // By table and committee, as the store has them.
	writers      int               // Whose rows are not yet in the store.
}

func (v *values) path(number uint32) string {
	return v.disk.PathJoin(v.dir, fmt.Sprintf("%06d%s", number, valuesSuffix))
}

// open finds the files of earlier processes, which are never added to.
func (v *values) open(db *pebble.DB) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	names, err := v.disk.List(v.dir)
	v.files = map[uint32]*valueFile{}
	for _, name := range names {
		f := new(valueFile)
		if _, foreign := fmt.Sscanf(name, "%d", &f.number); foreign != nil || !strings.HasSuffix(name, valuesSuffix) {
			continue
		}
		if f.File, err = v.disk.Open(v.path(f.number), vfs.RandomReadsOption); err != nil {
			return err
		}
		v.files[f.number], v.last = f, max(v.last, f.number)
	}
	if err != nil {
		return err
	}
	rows, err := db.NewIter(within([]byte{byte(lastKeys)}))
	if err != nil {
		return err
	}
	if rows.Last() { // Its file may be lost, and the number must not be used again.
		v.last = max(v.last, order.Uint32(rows.Key()[1:]))
	}
	return rows.Close()
}

// setApart returns changes that do the same, with the large values in a file. Call done once they are in the store.
func (v *values) setApart(changes []Change, upgraded bool) (_ []Change, done func(), err error) {
	apart := func(c Change) bool { return len(c.Value) >= leastValue && bulky(c.Key) }
	size := 0
	for _, c := range changes {
		if apart(c) {
			size += len(c.Value)
		}
	}
	if size < leastBulk || !upgraded {
		return changes, func() {}, nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	f, err := v.writable()
	if err != nil {
		return nil, nil, err
	}
	data, changes := make([]byte, 0, size), slices.Clone(changes)
	for i, c := range changes {
		if !apart(c) {
			continue
		}
		pointer := order.AppendUint32(order.AppendUint32([]byte{pointerMark}, f.number), f.size+uint32(len(data)))
		changes[i].Value = order.AppendUint32(order.AppendUint32(pointer, uint32(len(c.Value))), crc32.Checksum(c.Value, castagnoli))
		if data = append(data, c.Value...); bytes.Compare(c.Key, f.lastKeys[string(c.Key[:seatPrefix])]) > 0 {
			f.lastKeys[string(c.Key[:seatPrefix])] = bytes.Clone(c.Key)
			changes = append(changes, Change{append(lastKeysOf(f.number), c.Key[:seatPrefix]...), c.Key})
		}
	}
	if _, err := f.WriteAt(data, int64(f.size)); err != nil {
		return nil, nil, err
	}
	f.size, f.dirty, f.writers = f.size+uint32(size), true, f.writers+1
	return changes, func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		f.writers--
	}, nil
}

func lastKeysOf(number uint32) []byte { return order.AppendUint32([]byte{byte(lastKeys)}, number) }

func (v *values) writable() (*valueFile, error) {
	if v.current == nil || v.current.size >= valuesBytes {
		file, err := v.disk.OpenReadWrite(v.path(v.last+1), vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, err
		}
		v.last++
		v.current, v.fresh = &valueFile{File: file, number: v.last, lastKeys: map[string][]byte{}}, true
		v.files[v.last] = v.current
	}
	return v.current, nil
}

// errValue is the store's corruption, outside Pebble's own files.
var errValue = errors.New("a value is missing, or fails its checksum")

// read returns a copy of a row's value, wherever that is.
func (v *values) read(key, row []byte) ([]byte, error) {
	if len(row) != pointerSize || row[0] != pointerMark || !bulky(key) {
		return bytes.Clone(row), nil
	}
	number, value := order.Uint32(row[1:]), make([]byte, order.Uint32(row[9:]))
	v.mu.Lock()
	f := v.files[number]
	v.mu.Unlock()
	if f != nil {
		n, err := f.ReadAt(value, int64(order.Uint32(row[5:])))
		if n == len(value) && crc32.Checksum(value, castagnoli) == order.Uint32(row[13:]) {
			return value, nil
		} else if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%s: %w", v.path(number), errValue)
}

// sync makes the values so far durable. It has no second try after an error, since the store has then failed.
func (v *values) sync() (err error) {
	v.syncing.Lock()
	defer v.syncing.Unlock()
	if v.failure != nil {
		return v.failure
	}
	var dirty []*valueFile
	v.mu.Lock()
	for _, f := range v.files {
		if f.dirty {
			dirty, f.dirty = append(dirty, f), false
		}
	}
	fresh := v.fresh
	v.fresh = false
	v.mu.Unlock()
	for _, f := range dirty {
		counts.Syncs.Add(1)
		err = errors.Join(err, f.SyncData())
	}
	if fresh {
		err = errors.Join(err, files.SyncDir(v.disk, v.dir))
	}
	v.failure = err
	return err
}

// collect removes the files that nothing points into. If somebody is reading, it leaves them for another time.
func (v *values) collect(db *pebble.DB) error {
	v.collecting.Lock()
	defer v.collecting.Unlock()
	needless, err := v.needless(db)
	if err != nil || len(needless) == 0 {
		return err
	}
	if err := db.LogData(nil, pebble.Sync); err != nil || !v.reading.TryLock() { // No crash may bring the rows back.
		return err
	}
	v.reading.Unlock() // Later readers cannot find them.
	for _, f := range needless {
		v.syncing.Lock()
		v.mu.Lock()
		delete(v.files, f.number)
		v.mu.Unlock()
		v.syncing.Unlock()
		err = errors.Join(err, f.Close(), v.disk.Remove(v.path(f.number)), db.DeleteRange(lastKeysOf(f.number), lastKeysOf(f.number+1), pebble.NoSync))
	}
	return err
}

// needless only ends the current file if that is one, since it may just have been added to.
func (v *values) needless(db *pebble.DB) (found []*valueFile, _ error) {
	v.mu.Lock()
	current := v.current
	ended := slices.DeleteFunc(slices.Collect(maps.Values(v.files)), func(f *valueFile) bool { return f == current || f.writers > 0 })
	v.mu.Unlock()
	for _, f := range ended {
		if needed, err := isNeeded(db, f.number); err != nil {
			return nil, err
		} else if !needed {
			found = append(found, f)
		}
	}
	if current == nil {
		return found, nil
	}
	needed, err := isNeeded(db, current.number)
	v.mu.Lock()
	defer v.mu.Unlock()
	if !needed && v.current == current {
		v.current = nil
	}
	return found, err
}

func isNeeded(db *pebble.DB, number uint32) (needed bool, err error) {
	lasts, err := db.NewIter(within(lastKeysOf(number)))
	if err != nil {
		return false, err
	}
	for lasts.First(); lasts.Valid() && !needed && err == nil; lasts.Next() {
		var rows *pebble.Iterator
		last := lasts.Value()
		if rows, err = db.NewIter(&pebble.IterOptions{LowerBound: last[:seatPrefix], UpperBound: append(bytes.Clone(last), 0)}); err == nil {
			needed, err = rows.First(), rows.Close()
		}
	}
	if err = errors.Join(err, lasts.Close()); pebble.IsCorruptionError(err) {
		return true, nil // A damaged page need not cost the store.
	}
	return needed, err
}

func (v *values) close() {
	v.syncing.Lock()
	defer v.syncing.Unlock()
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, f := range v.files {
		_ = f.Close() // Whatever mattered was synced.
	}
	v.files, v.failure = nil, errClosed
}

// A gatedDisk is the disk as Pebble sees it, on which the values are synced before any log or table is written to.
type gatedDisk struct {
	vfs.FS
	values *values
}

func (d gatedDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.gate(d.FS.Create(path, category))
}

func (d gatedDisk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.gate(d.FS.ReuseForWrite(from, to, category))
}

func (d gatedDisk) Unwrap() vfs.FS { return d.FS }

func (d gatedDisk) gate(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return gatedFile{f, d.values}, nil
}

type gatedFile struct {
	vfs.File
	values *values
}

func (f gatedFile) Write(data []byte) (int, error) {
	if err := f.values.sync(); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}
