// Package settled keeps a ledger's settled escrows, in the order of their cursors, in blocks of a segment.Log.
//
// A block has two columns. One has all that a command reads or a customer is told, and is kept for good.
// The other has the evidence that only an audit or another ledger's restore needs, which retention may shed.
// So each replica sheds when it likes, and none can come to differ for it.
package settled

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/segment"
	"example.com/relay/protocol"
)

// A Record is a settled escrow, but for its Certificate, which is read only on demand.
type Record struct {
	protocol.Escrow
	proof place // Zero if there is none.
}

// An Owner is told of failures. Once it has failed, nothing is found.
type Owner interface {
	Fail(error)
	Err() error
}

// Records belong to one core. Only the jobs that they return run beside that.
//
// Reads report no errors. One that fails finds nothing, and tells the owner.
type Records struct {
	log     *segment.Log
	owner   Owner
	through uint64 // The last cursor that has happened here. An unfinished copy may have put more in the log.
	open    builder
	cached  []*block // The latest first.
	loaded  int
}

// Open opens the records in a folder, as of a checkpoint.
func Open(disk vfs.FS, dir string, end segment.End, owner Owner) (*Records, error) {
	log, err := segment.Open(disk, dir, end, KeysOf())
	if err != nil {
		return nil, err
	}
	return &Records{log: log, owner: owner, through: end.Last}, nil
}

// SetLedger must come before Add. IDs are not stored, but computed from the slots and this name.
func (s *Records) SetLedger(name string) { s.open.ledger = name }

// SetLimits says when segments are closed.
func (s *Records) SetLimits(limits segment.Limits) { s.log.SetLimits(limits) }

// Add appends an escrow, with its certificate. It keeps no reference to either.
func (s *Records) Add(e *protocol.Escrow) {
	if e.Cursor <= s.through {
		panic("settled: a record is out of order")
	}
	if s.open.full(e.SettledAt) {
		s.endBlock()
	}
	if len(s.open.entries) == 0 {
		s.dropCopy(s.through)
	}
	s.open.add(e)
	s.through = e.Cursor
}

func (s *Records) endBlock() {
	if len(s.open.entries) > 0 {
		s.log.Add(s.open.finish())
	}
}

// Flush returns a job that makes the records so far durable. Its End must be stored before the next.
// Unless retention is zero, it sheds the evidence that is that much older than the last record.
func (s *Records) Flush(retention time.Duration) func() (segment.End, error) {
	if latest := s.open.last().at; retention != 0 && latest != 0 {
		s.check(s.log.Shed(latest.Add(-retention)))
	}
	s.endBlock()
	s.dropCopy(s.through)
	s.cached = nil // So that a quiet ledger gives its memory back.
	return s.log.Flush()
}

// Check tells the owner of the damage that segment.Verify cannot find.
func (s *Records) Check() { s.check(s.log.Check()) }

// Close saves nothing.
func (s *Records) Close() { s.log.Close() }

func (s *Records) check(err error) bool {
	if err != nil {
		s.owner.Fail(err)
	}
	return err == nil
}
