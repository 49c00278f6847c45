package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Pruning takes from old records the evidence that no answer to a customer
// needs. It leaves all that a command reads, so each replica prunes when it
// likes, and none can come to differ for it. No record is ever removed: a slot
// that was forgotten could be filled again.

// prune goes on from where it left off, through about limit records that
// settled before a time, and not beyond the mark.
func (s *Store) prune(mark Mark, before protocol.Instant, limit int) error {
	var done Mark // Only its cursor matters.
	s.get([]byte{prunedKey}, &done)
	batch, from := s.db.NewBatch(), done.Cursor
	var together []*Record // Settled at one instant, as are all that share a seal.
	finish := func() {
		slim(together, func(r *Record) { _ = batch.Set(historyKey(r.Cursor), wire.Encode(r), nil) })
		together = together[:0]
	}
	s.scan(historyKey(from+1), historyKey(mark.Cursor+1), false, func(_, value []byte) bool {
		r := new(Record)
		if !s.Decode(value, r) {
			return false
		}
		if len(together) == 0 || r.SettledAt != together[0].SettledAt {
			finish()
			if r.SettledAt >= before || limit <= 0 {
				return false
			}
		}
		together, limit, done.Cursor = append(together, r), limit-1, r.Cursor
		return true
	})
	finish()
	if done.Cursor == from || s.Err() != nil { // A read that failed may have hidden a receipt.
		return errors.Join(batch.Close(), s.Err())
	}
	_ = batch.Set([]byte{prunedKey}, wire.Encode(&done), nil)
	// Flushed with new history, this would make a file that overlaps all in between.
	if err := s.flush(batch); err != nil {
		return fmt.Errorf("pruning: %w", err)
	}
	return nil
}

// slim calls changed for each record that it takes something from. A sender's
// executed escrow, which has a note, is its receipt: that keeps its certificate.
func slim(records []*Record, changed func(*Record)) {
	wanted := map[uint64]bool{}
	for _, r := range records {
		if r.isReceipt() {
			wanted[r.Cursor], wanted[r.SealAt] = true, true
		}
	}
	for _, r := range records {
		proof := (r.Certificate != nil || r.SealAt != 0) && !wanted[r.Cursor]
		if proof {
			r.Certificate, r.SealAt, r.Path = nil, 0, nil
		}
		route := len(r.Route.Letters) > 1 // A last letter is the receiver's record of the payment.
		if route {
			r.Route = protocol.Route{}
		}
		trail := r.HasTrail()
		if trail {
			r.Note = nil
		}
		if proof || route || trail {
			changed(r)
		}
	}
}

// flush applies a batch and makes it durable.
func (s *Store) flush(batch *pebble.Batch) error {
	s.writes.Add(1)
	s.writing.Store(true)
	return s.guard(s.failed, func() error {
		defer s.writes.Done()
		defer s.writing.Store(false)
		if err := batch.Commit(pebble.NoSync); err != nil {
			return err
		}
		// Pebble holds on to a large batch until the flush after its own.
		return errors.Join(batch.Close(), s.db.Flush(), s.db.Flush())
	})
}
