package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/native/era"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
)

// RestoreOptions are what an operator tells a restore.
type RestoreOptions struct {
	From []string // Backups: copies of a replica's data folder, or of the folder "replica" in it.
	// FromNothing allows a start from genesis, with every change declared lost, if there is no log to restore from.
	FromNothing bool
	// AcceptDamage allows a copy that opens, though some of it cannot be read.
	AcceptDamage bool
	Convert      func(dataFolder string) error // Optional: brings the copy of each up to date.
	Looked       func(Source)                  // Optional: is told what each was.

	Now  protocol.Instant
	Seed [32]byte // It must differ at every restore.
	// LostSince, unless zero, widens the lost window to take in this time. It is for a loss that the ledger has gone on from.
	LostSince protocol.Instant
}

// maxCursor keeps cursors exact in every JSON parser, with room for an era's changes.
const maxCursor = 1<<53 - 1<<48

// beyond returns a cursor that is above all that a ledger can have given out soon after another.
func beyond(cursor uint64) uint64 { return min(cursor, maxCursor) + 1<<32 }

// A backup is a stopped replica's disk, with its whole log applied in memory.
type backup struct {
	*Replica
	sure      protocol.Head // The last point in it that is known to have been committed.
	forgotten uint64        // The floor's cursor, as of its checkpoint.
}

func openBackup(c *config.Node, fs vfs.FS, folder string) (*backup, error) {
	b := &backup{Replica: &Replica{disk: disk{fs: fs, root: folder}, ledger: c.Network.Ledger(c.Self().Ledger), genesis: c.Ledger, directory: c.Network}}
	err := b.acquire()
	if err == nil {
		err = b.loadBook(book.DigestGenesis(b.ledger.ID, b.genesis))
	}
	if err == nil {
		b.forgotten = b.book.Floor().Cursor
		err = b.replay()
	}
	if err != nil {
		_ = b.Close() // The first error is the one that matters.
		return nil, err
	}
	return b, nil
}

// replay applies entries that may never have been committed too: they may as well have been, and confirmed.
func (b *backup) replay() error {
	heads, committed := []protocol.Head{b.end()}, uint64(0)
	// All that a lone voter has written is committed.
	block, err := b.readBlock()
	if err != nil && !files.Damaged(err) {
		return err
	}
	lone, since := err == nil && len(b.ledger.Replicas) == 1, uint64(0) // Without its block, it may have had others.
	if len(block.Roster.Roster.Members) > 0 {
		lone, since = len(block.Roster.Roster.Members) == 1, block.Roster.At.Index
	}
	for index := b.store.Mark().Index + 1; index <= b.log.End().Index; index++ {
		data := b.log.Entry(index).Data
		if roster.IsEntry(data) {
			r, _ := roster.Decode(data) // One that cannot be read has no members.
			lone = lone && (index <= since || len(r.Members) == 1)
		}
		e := b.applyEntry(index, data)
		if e == nil {
			continue
		}
		heads, committed = append(heads, b.end()), max(committed, e.Committed)
		if e.Era != nil && e.Now == 0 || lone && b.log.End().Index >= since { // An era with a time is only prolonged.
			committed = index
		}
	}
	b.sure = heads[0]
	for _, head := range heads {
		if head.Index <= committed && (head.Index > 0 || lone) {
			b.sure = head
		}
	}
	return b.store.Err()
}

// end is the book's head, or as much of one as a log without an era has.
func (b *backup) end() protocol.Head {
	head := b.book.History().Head()
	head.Cursor, head.Time = b.book.Cursor(), b.book.Now()
	return head
}

// shown has the head that stopped the ledger, if one did.
func (b *backup) shown() []protocol.Head {
	if b == nil {
		return nil
	}
	if halt := b.book.History().Halted(); halt != nil {
		return []protocol.Head{halt.Proof.Head}
	}
	return nil
}

// nextEra declares all that the backup may lack, which includes some heads unless it has them.
func (b *backup) nextEra(o RestoreOptions, lost []protocol.Head) *era.Beginning {
	history := b.book.History()
	e := &era.Beginning{Era: protocol.Era{Kept: b.sure, Last: b.book.Cursor(), Began: max(o.Now, b.book.Now())}}
	e.ID, _ = draw(o.Seed, 0)
	// No ledger makes a change each microsecond. If a wrong clock has taken the cursor beyond the time, it must still grow with the time.
	e.Cursor = uint64(o.Now)
	if e.Last >= e.Cursor {
		e.Cursor = e.Last + uint64(o.Now)/slowSkip
	}
	widen := func(since protocol.Instant) {
		if before := history.Before(since); before.Index < e.Kept.Index {
			e.Kept = before
		}
	}
	if halt := history.Halted(); halt != nil {
		for _, other := range halt.Proof.Eras {
			if !history.Knows(other.ID) { // The operator has been told of it, and goes on. Its loss is then this era's too.
				widen(other.Kept.Time + 1)
				e.Abandons = append(e.Abandons, other.ID)
			}
		}
	}
	if o.LostSince != 0 {
		widen(o.LostSince)
	}
	for _, head := range lost {
		if history.Has(head) {
			continue
		}
		widen(head.Time)
		if head.Cursor >= e.Cursor {
			e.Cursor = beyond(head.Cursor)
		}
		if !slices.Contains(e.Abandons, head.Era) {
			e.Abandons = append(e.Abandons, head.Era)
		}
	}
	e.Kept.Time = min(e.Kept.Time, o.Now) // The time in the log may have been wrong.
	return e
}

// slowSkip allows for 3,900 changes a second between two restores of one backup, and for a thousand such restores within 53 bits.
const slowSkip = 256

// begin adds an era to the log. That cannot be left to the next leader, which may be a replica that has only copied this one.
func (b *backup) begin(e *era.Beginning, seed protocol.Hash) error {
	_, reign := draw(seed, 0)
	var w book.Writer
	w.Add(&book.Command{Body: &era.Backup{Era: e.ID, Committed: b.sure.Cursor, Earlier: b.book.Earlier()}})
	return b.beginHistory(binary.BigEndian.Uint64(seed[:]), w.Finish(book.Entry{Reign: reign, Era: e}), roster.Listed(b.directory, b.ledger.ID).First())
}
