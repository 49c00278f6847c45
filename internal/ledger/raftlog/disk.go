package raftlog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/files"
	"example.com/relay/protocol/wire"
)

// disk is the log's two files. Each sync adds one record to the current file.
// After a checkpoint, what is left of the log becomes the first record of the
// other. Writing over old bytes spares a sync the file system's own journal.
type disk struct {
	files      [2]vfs.File
	sizes      [2]int64
	generation uint64 // The current file is files[generation%2].
	offset     int64
	checksum   uint32 // Each record's continues the last one's, so leftovers never pass.
	buffer     []byte

	checkpoint Position
	dirty      bool
	rewrite    bool   // The next sync starts the other file.
	written    uint64 // The entries up to here have been given to a sync,
	synced     uint64 // and these are durable.
}

func init() { wire.Stored[record]("Raft log record", 1) }

// A record follows its length and its checksum, of 4 bytes each.
type record struct {
	Generation uint64
	Term, Vote uint64
	After      Position
	Entries    []Entry
}

func (r *record) Code(c *wire.Coder) {
	c.Fields(&r.Generation, &r.Term, &r.Vote, &r.After, wire.List(&r.Entries))
}

const (
	headerSize = 8
	maxAhead   = 256 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Open reads the log in a folder, or creates it, given where the state's last
// checkpoint is. The log ends at the first record that is damaged: a torn write
// looks no different from a disk gone bad, and the restart rule covers both.
func Open(fs vfs.FS, dir string, checkpoint Position) (*Log, error) {
	l := new(Log)
	if err := l.open(fs, dir, checkpoint); err != nil {
		return nil, errors.Join(fmt.Errorf("opening the log: %w", err), l.Close())
	}
	return l, nil
}

func (l *Log) open(fs vfs.FS, dir string, checkpoint Position) (err error) {
	var newest []record
	for i := range l.files {
		name := fs.PathJoin(dir, fmt.Sprintf("log-%d", i))
		if l.files[i], err = fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		info, err := l.files[i].Stat()
		if err != nil {
			return err
		}
		l.sizes[i] = info.Size()
		records, err := read(l.files[i], info.Size())
		if err != nil {
			return err
		}
		if len(records) > 0 && records[0].Generation > l.generation {
			newest, l.generation, l.base = records, records[0].Generation, records[0].After
		}
	}
	for _, r := range newest {
		if !l.Has(r.After) {
			break
		}
		l.SetVote(r.Term, r.Vote)
		l.Append(Raft(r.After.Index, r.Entries))
	}
	// What was read may be only in the page cache. It must be durable before the
	// other file, which may be all that a power cut would leave, is written over.
	if err := errors.Join(l.files[l.generation%2].Sync(), files.SyncDir(fs, dir)); err != nil {
		return err
	}
	l.Checkpointed(checkpoint)
	defer l.Done()
	return l.Sync()()
}

func read(file vfs.File, left int64) (records []record, err error) {
	in := bufio.NewReader(io.NewSectionReader(file, 0, left))
	for checksum := uint32(0); left >= headerSize; {
		var header [headerSize]byte
		if _, err := io.ReadFull(in, header[:]); err != nil {
			return nil, err
		}
		size := int64(binary.BigEndian.Uint32(header[:]))
		left -= headerSize + size
		if left < 0 {
			break
		}
		data := make([]byte, size)
		if _, err := io.ReadFull(in, data); err != nil {
			return nil, err
		}
		var r record
		checksum = crc32.Update(checksum, castagnoli, data)
		if checksum != binary.BigEndian.Uint32(header[4:]) {
			break
		}
		if err := wire.Decode(data, &r); errors.Is(err, wire.ErrTooNew) {
			return nil, err // It is whole, so the log does not end here.
		} else if err != nil {
			break
		}
		records = append(records, r)
	}
	return records, nil
}

// Dirty reports whether there are changes that no sync has been given.
func (l *Log) Dirty() bool { return l.dirty }

// Synced is the index up to which the entries are durable.
func (l *Log) Synced() uint64 { return l.synced }

// Sync returns a job that makes the log, as it is now, durable. Call Done when
// the job has ended, and start no other till then.
func (l *Log) Sync() func() error {
	if l.rewrite {
		l.generation, l.offset, l.checksum, l.written = l.generation+1, 0, 0, l.checkpoint.Index
	}
	term, _ := l.Term(l.written)
	r := record{l.generation, l.term, l.vote, Position{l.written, term}, l.After(l.written, math.MaxInt)}
	data := wire.Append(append(l.buffer[:0], make([]byte, headerSize)...), &r)
	l.checksum = crc32.Update(l.checksum, castagnoli, data[headerSize:])
	binary.BigEndian.PutUint32(data, uint32(len(data)-headerSize))
	binary.BigEndian.PutUint32(data[4:], l.checksum)

	file, offset := l.files[l.generation%2], l.offset
	l.offset += int64(len(data))
	if l.offset > l.sizes[l.generation%2] {
		// A sync that lengthens a file must also write its inode, so let few of them.
		ahead := min(l.offset, maxAhead)
		data, l.sizes[l.generation%2] = append(data, make([]byte, ahead)...), l.offset+ahead
	}
	l.written, l.dirty, l.rewrite = l.End().Index, false, false
	if cap(data) <= 256<<10 {
		l.buffer = data
	}
	return func() error {
		if _, err := file.WriteAt(data, offset); err != nil {
			return fmt.Errorf("writing the log: %w", err)
		}
		if err := file.SyncData(); err != nil {
			return fmt.Errorf("syncing the log: %w", err)
		}
		return nil
	}
}

// Done takes note that the job from Sync has ended.
func (l *Log) Done() { l.synced = l.written }

// unwrite takes note that the entries after an index are not those on disk.
func (l *Log) unwrite(after uint64) {
	l.written, l.synced = min(l.written, after), min(l.synced, after)
}

// Close releases the files. It saves nothing.
func (l *Log) Close() (err error) {
	for _, file := range l.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
