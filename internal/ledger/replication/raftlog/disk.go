package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol/wire"
)

// disk is what of the log is durable, and how more is made so.
type disk struct {
	writer
	witness witness

	checkpoint Position
	witnessed  Position // What the witness had for that, at the start.
	dirty      bool
	rewrite    bool // The next sync starts the other file,
	keep       bool // which is to be kept.
	kept       keptFile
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

const headerSize = 8

// ErrDamaged means that the log, or the checkpoint before it, lacks something that was synced.
var ErrDamaged = errors.New("data that was synced is missing")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Open reads the log in a folder, or creates it, given where the state's last
// checkpoint is. A write that was torn ends the log. If anything that was synced
// is missing, Open writes nothing and returns ErrDamaged.
func Open(disk vfs.FS, dir string, checkpoint Position) (*Log, error) {
	l := new(Log)
	if err := l.open(disk, dir, checkpoint); err != nil {
		return nil, errors.Join(fmt.Errorf("opening the log: %w", err), l.Close())
	}
	return l, nil
}

// ErrNoLog says that a folder shows no sign of ever having had a log.
var ErrNoLog = fmt.Errorf("%w: there is no log", ErrDamaged)

// Read returns a log that is only for reading, and writes nothing. There must be one in the folder.
// With an error it returns as much as is sound, which is the log as it once was.
func Read(disk vfs.FS, dir string) (*Log, error) {
	l := new(Log)
	err := l.load(disk, dir)
	if err == nil && l.generation == 0 {
		err = ErrNoLog
	}
	return l, err
}

func fileName(generation uint64) string { return fmt.Sprint("log-", generation%2) }

func (l *Log) open(disk vfs.FS, dir string, checkpoint Position) (err error) {
	if err := l.load(disk, dir); err != nil {
		return err
	}
	if l.base.Index > checkpoint.Index {
		return fmt.Errorf("%w: the log follows a checkpoint at entry %d, and the store ends at %d", ErrDamaged, l.base.Index, checkpoint.Index)
	}
	l.fs, l.dir = disk, dir
	for i := range uint64(2) {
		if err := l.openFile(i); err != nil {
			return err
		}
	}
	if l.witness.file, err = disk.OpenReadWrite(disk.PathJoin(dir, witnessFile), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	// What was read may be only in the page cache. It must be durable before the
	// other file, which may be all that a power cut would leave, is written over.
	if err := errors.Join(l.files[l.generation%2].Sync(), files.SyncDir(disk, dir)); err != nil {
		return err
	}
	l.Checkpointed(checkpoint)
	if err := l.Sync()(); err != nil {
		return err
	}
	l.Done()
	return l.SyncWitness()() // So that no power cut leaves entries with no witness.
}

// load reads the newer of the two files, and holds it against the witness.
func (l *Log) load(disk vfs.FS, dir string) error {
	newest, used, err := readNewer(disk, dir)
	if err != nil {
		return err
	}
	if len(newest) > 0 {
		l.generation, l.offset, l.base = newest[0].Generation, int64(len(used)), newest[0].After
	}
	for _, r := range newest {
		if !l.Has(r.After) {
			return fmt.Errorf("%w: a record of %s follows entry %d, which it lacks", ErrDamaged, fileName(l.generation), r.After.Index)
		}
		l.SetVote(r.Term, r.Vote)
		l.Append(Raft(r.After.Index, r.Entries))
	}
	return l.checkWitness(disk, dir, extent{l.generation, l.offset})
}

// InUse returns the name of the newer of a log's two files, and its records. That is all that a copy needs, besides the witness.
func InUse(disk vfs.FS, dir string) (name string, used []byte, err error) {
	records, used, err := readNewer(disk, dir)
	if len(records) == 0 {
		return fileName(0), nil, err
	}
	return fileName(records[0].Generation), used, nil
}

// readNewer returns the records of the newer file, and their bytes. Of the other it reads only the first.
func readNewer(disk vfs.FS, dir string) ([]record, []byte, error) {
	var newer string
	var generation uint64
	for i := range uint64(2) {
		path := disk.PathJoin(dir, fileName(i))
		data, err := readFirst(disk, path)
		records, _, tooNew := parse(data)
		if err = errors.Join(err, tooNew); err != nil {
			return nil, nil, err
		}
		if len(records) > 0 && records[0].Generation > generation {
			generation, newer = records[0].Generation, path
		}
	}
	if generation == 0 {
		return nil, nil, nil
	}
	data, err := readIfAny(disk, newer)
	records, size, tooNew := parse(data)
	if err = errors.Join(err, tooNew); err != nil {
		return nil, nil, err
	}
	return records, data[:size], nil
}

// readFirst returns the bytes of a file's first record, or as many as there are.
func readFirst(disk vfs.FS, path string) ([]byte, error) {
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	header, err := io.ReadAll(io.LimitReader(file, headerSize))
	if err != nil || len(header) < headerSize {
		return nil, err
	}
	body, err := io.ReadAll(io.LimitReader(file, int64(binary.BigEndian.Uint32(header))))
	return append(header, body...), err
}

func readIfAny(disk vfs.FS, path string) ([]byte, error) {
	data, err := files.Read(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// parse returns the whole records at the start of a file, and how many bytes they take.
func parse(file []byte) (records []record, size int64, err error) {
	for checksum := uint32(0); int64(len(file)) >= size+headerSize; {
		header := file[size:]
		end := size + headerSize + int64(binary.BigEndian.Uint32(header))
		if end > int64(len(file)) {
			break
		}
		data := file[size+headerSize : end]
		checksum = crc32.Update(checksum, castagnoli, data)
		if checksum != binary.BigEndian.Uint32(header[4:]) {
			break
		}
		var r record
		if err := wire.Decode(data, &r); errors.Is(err, wire.ErrTooNew) {
			return nil, 0, err // It is whole, so the log does not end here.
		} else if err != nil {
			break
		}
		records, size = append(records, r), end
	}
	return records, size, nil
}

// Dirty reports whether there are changes that no sync has been given.
func (l *Log) Dirty() bool { return l.dirty }

// Synced is the index up to which the entries are durable.
func (l *Log) Synced() uint64 { return l.synced }

// Sync returns a job that makes the log, as it is now, durable. Call Done when
// the job has ended, and start no other till then.
func (l *Log) Sync() func() error {
	first, fresh := l.rewrite, l.keep
	if first {
		l.written, l.kept = l.checkpoint.Index, keptFile{}
	}
	if first && l.keep {
		l.kept = keptFile{&File{l.fs.PathJoin(l.dir, fileName(l.generation+1))}, map[uint64]uint64{}, nil}
	}
	term, _ := l.Term(l.written)
	r := &record{Term: l.term, Vote: l.vote, After: Position{l.written, term}, Entries: l.After(l.written, math.MaxInt)}
	l.written, l.dirty, l.rewrite = l.End().Index, false, false
	push, checkpoint := l.witness.due, l.checkpoint
	l.kept.writing, l.witness.due = r, false
	return func() error {
		if push {
			if err := l.witness.push(); err != nil {
				return fmt.Errorf("writing the log's witness: %w", err)
			}
		}
		if first {
			if err := l.turn(fresh); err != nil {
				return fmt.Errorf("beginning a file of the log: %w", err)
			}
		}
		end, err := l.write(r)
		if err != nil {
			return err
		}
		return l.witness.write(end, checkpoint)
	}
}

// Done takes note that the job from Sync has ended.
func (l *Log) Done() {
	l.synced, l.witness.dirty, l.witness.fresh = l.written, true, true
	l.kept.wrote(uint64(l.offset))
}

// unwrite takes note that the entries after an index are not those on disk.
func (l *Log) unwrite(after uint64) {
	l.written, l.synced = min(l.written, after), min(l.synced, after)
}

// Close releases the files. It saves nothing.
func (l *Log) Close() (err error) {
	for _, file := range append(l.files[:], l.witness.file) {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
