// Package settled keeps a ledger's settled escrows, in the order of their cursors, in blocks of a segment.Log.
//
// A block has two columns. One has all that a command reads or a customer is told, and is never shed.
// The other has the evidence that only an audit or another ledger's restore needs, which retention may shed.
// So each replica sheds when it likes, and none can come to differ for it.
//
// A busy ledger's records refer to its log for both, and are shed only once they are in the archive.
//
// The oldest segments leave for an archive. All that stays of them is a digest of each key that carries no time.
package settled

import (
	"cmp"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Record is a settled escrow, but for its Certificate, which is read only on demand.
type Record struct {
	protocol.Escrow
	entry int   // In its block.
	proof place // Zero if there is none.
	// Pause says that this is no record. The walk has come as far as its cursor and stops, though there may be more.
	Pause bool
}

// PauseAt returns such a one.
func PauseAt(cursor uint64) *Record {
	return &Record{Escrow: protocol.Escrow{Cursor: cursor}, Pause: true}
}

// An End says how far the records, and the digests of their keys, are durable.
type End struct {
	segment.End
	Keys segment.End
}

func (e *End) Code(c *wire.Coder) { c.Fields(&e.End, &e.Keys) }

// An Owner is told of failures. Once it has failed, nothing is found.
type Owner interface {
	Fail(error)
	Err() error
}

// A Failure is an Owner that only keeps the first.
type Failure struct{ err error }

func (f *Failure) Fail(err error) { f.err = cmp.Or(f.err, err) }
func (f *Failure) Err() error     { return f.err }

// Records belong to one core. Only the jobs that they return run beside that.
//
// Reads report no errors. One that fails finds nothing, and tells the owner.
type Records struct {
	log      *segment.Log
	keys     keys
	owner    Owner
	from     uint64           // The last cursor that has left.
	volume   bool             // They are part of an archive, and a walk ends where they do.
	through  uint64           // The last cursor that has happened here. An unfinished copy may have put more in the log.
	latest   protocol.Instant // Of the last record that was added.
	open     builder
	batch    *Batch   // That the next record begins.
	together int      // How many more records must be in the same block.
	cached   []*block // The latest first.
	loaded   int
	fetched  int // As much of that as was entries.

	applying *lentEntry // Nil unless the log's file is kept.
	entries  readEntries
	recorded int
	received received
}

// Open opens the records in a folder, as of a checkpoint.
func Open(disk vfs.FS, dir string, end End, owner Owner) (*Records, error) {
	log, err := segment.Open(disk, dir, end.End, KeysOf())
	if err != nil {
		return nil, err
	}
	digests, err := segment.Open(disk, disk.PathJoin(dir, KeysDir), end.Keys, KeysOfDigests)
	if err != nil {
		log.Close()
		return nil, err
	}
	digests.SetLimits(keyLimits)
	s := &Records{log: log, keys: keys{log: digests, own: end.Keys.Last}, owner: owner, through: end.Last}
	if s.from = log.From(); s.from > s.through { // An unfinished copy has a hole.
		s.from = max(log.Archived(), end.Hole)
	}
	return s, nil
}

// InVolume returns the records of an archive's volume, only to be read.
func InVolume(log *segment.Log, owner Owner) *Records {
	return &Records{log: log, owner: owner, from: log.From(), through: log.Last(), volume: true}
}

// Earliest is no earlier than any record before a volume's.
func (s *Records) Earliest() protocol.Instant {
	t, err := s.log.Earliest()
	s.check(err)
	return t
}

// From is the last cursor whose record is not here. It moves only at a flush, or when a copy is adopted.
func (s *Records) From() uint64 { return s.from }

// Log is for the archive, which takes its oldest segments.
func (s *Records) Log() *segment.Log { return s.log }

// SetLedger must come before Add. IDs are not stored, but computed from the slots and this name.
func (s *Records) SetLedger(name string) { s.open.ledger = name }

// SetLimits says when segments are closed.
func (s *Records) SetLimits(limits segment.Limits) { s.log.SetLimits(limits) }

// Add appends an escrow, with its certificate. It keeps no reference to either.
func (s *Records) Add(e *protocol.Escrow) { s.AddOf(protocol.PaymentID{}, e) }

// AddOf is Add for a caller that has the ID of the escrow's terms. That must be right, or zero.
func (s *Records) AddOf(payment protocol.PaymentID, e *protocol.Escrow) {
	s.beforeAdding(e)
	s.open.add(payment, s.batch, e)
	s.batch = nil
}

func (s *Records) beforeAdding(e *protocol.Escrow) {
	if e.Cursor <= s.through {
		panic("settled: a record is out of order")
	}
	if lasts(e) {
		s.addKey(e)
	}
	if s.together > 0 {
		s.together--
	} else if s.open.full(e.SettledAt, s.batch) {
		s.log.Add(s.open.finish())
	}
	if len(s.open.entries) == 0 {
		s.dropCopy(s.through)
	}
	s.through, s.latest, s.recorded = e.Cursor, e.SettledAt, s.recorded+sizeOf(e)
}

// Begin says that the next records are those of a batch, in the order of its leaves. None may be read until all are added.
func (s *Records) Begin(batch *Batch) { s.batch = batch }

// Together says that the next records are those of a batch that cites them, and will refer to it. None may be read until all are added.
func (s *Records) Together(batch *Batch, now protocol.Instant) {
	if s.together = batch.Len; s.open.full(now, batch) {
		s.endBlock()
	}
}

func (s *Records) endBlock() {
	if len(s.open.entries) > 0 {
		s.log.Add(s.open.finish())
	}
}

// Release gives up the records that are in the archive. A flush must follow at once.
func (s *Records) Release() {
	s.endBlock()
	s.dropCopy(s.through)
	s.log.Release()
	s.from = s.log.From()
}

// Flush returns a job that makes the records so far durable. Its End must be stored before the next.
// Unless retention is zero, it sheds the evidence that is that much older than the last record.
func (s *Records) Flush(retention time.Duration) func() (End, error) {
	if retention != 0 && s.latest != 0 {
		s.check(s.log.Shed(s.latest.Add(-retention)))
	}
	s.endBlock()
	s.dropCopy(s.through)
	s.cached = nil // So that a quiet ledger gives its memory back.
	if s.entries.trim(leastEntryBytes); !s.Borrowing() {
		s.entries = readEntries{}
	}
	s.endKeys()
	return s.flush()
}

// Spill returns a job that writes most of the records ahead of the next flush, or nil. It also reports whether that flush would close a segment.
func (s *Records) Spill() (job func() error, closes bool) {
	_, closes = s.log.Unflushed()
	return s.log.Spill(), closes
}

func (s *Records) flush() func() (End, error) {
	records, keys := s.log.Flush(), s.keys.log.Flush()
	return func() (end End, err error) {
		if end.End, err = records(); err == nil {
			end.Keys, err = keys()
		}
		return end, err
	}
}

// Check tells the owner of the damage that segment.Verify cannot find.
func (s *Records) Check() { s.check(errors.Join(s.log.Check(), s.keys.log.Check())) }

// Close saves nothing.
func (s *Records) Close() {
	s.log.Close()
	s.keys.log.Close()
}

func (s *Records) check(err error) bool {
	if err != nil {
		s.owner.Fail(err)
	}
	return err == nil
}

// Sizes are in bytes.
type Sizes struct {
	Records  int `json:"records"`
	Evidence int `json:"evidence"`
	Keys     int `json:"keys"`
}

// Unsaved is about what the files will grow by, for the records so far.
func (s *Records) Unsaved() (u Sizes) {
	u.Records, u.Evidence = s.log.Unsaved()
	u.Keys, _ = s.keys.log.Unsaved()
	return Sizes{u.Records + len(s.open.Data), u.Evidence + len(s.open.Extra), u.Keys + 2*len(s.keys.open.Data)}
}
