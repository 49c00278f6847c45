package book

import (
	"example.com/relay/internal/ledger/native/era"
	"example.com/relay/internal/ledger/native/flat"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// An Entry is what one entry of the log holds.
type Entry struct {
	Reign uint64 // Random, and the same in all that one leader makes in one term.
	// Committed is the index of the leader's head when it made this. A restore cannot tell otherwise which of a log's last entries were.
	Committed uint64
	Now       protocol.Instant // Zero leaves the time in the log as it is.

	Era  *era.Beginning
	Halt *era.Halt
	// Floor moves the cursor up, over those that lost changes may have had.
	Floor uint64
	// Wallet tells the book which identity is the ledger's wallet. The book may not read the
	// directory, which replicas learn of at different times, and its genesis need not say.
	Wallet *protocol.PublicKey
	Mark   *Mark

	flat.Contents
}

func (e *Entry) Code(c *wire.Coder) {
	c.Fields(&e.Reign, &e.Committed, &e.Now, wire.Optional(&e.Era), wire.Optional(&e.Halt), &e.Floor, wire.Optional(&e.Wallet), wire.Optional(&e.Mark), &e.Words, &e.Commands)
}

// A Writer makes entries, one after another. The zero value is ready.
type Writer struct {
	flat.Writer
	entry []byte
}

// Finish returns an entry with the commands that were added. The bytes are valid until the next call.
func (w *Writer) Finish(e Entry) []byte {
	e.Contents = w.Take()
	w.entry = wire.Append(w.entry[:0], &e)
	return w.entry
}

// History names the book's own. Only the book may change it.
func (b *Book) History() *era.History { return &b.history }

// Eras returns the ledger's, which are none until it is founded.
func (b *Book) Eras() protocol.Lineage { return b.history.Lineage() }

// Locate comes before an entry is carried out, and says where the log's file has its bytes, which must never change.
func (b *Book) Locate(at uint64, data []byte) {
	var e Entry
	if b.store.Borrowing() && wire.DecodeInPlace(data, &e) == nil {
		head := len(data) - e.Contents.Size()
		b.store.Applying(at+uint64(head), data[head:])
	}
}

// Replay carries out a whole entry, given its place in the log and its bytes, which must never change.
// If they do not decode, it fails the store and returns nil.
func (b *Book) Replay(index uint64, data []byte) *Entry {
	e, r := new(Entry), &b.reader
	if wire.DecodeInPlace(data, e) != nil {
		b.store.Decode(data, new(Entry)) // That says why.
		return nil
	}
	b.Enter(e)
	r.Begin(e.Contents)
	for c := r.Next(); c != nil; c = r.Next() {
		if b.putOff(c) {
			continue
		}
		b.catchUp()
		if b.Apply(c); b.OnChange != nil { // That may keep a verdict's proofs.
			r.LeaveProofs()
		}
	}
	if b.catchUp(); r.Bad() {
		b.store.Corrupt("an entry's commands do not decode")
		return nil
	}
	b.Leave(index, e, data)
	return e
}

// Enter carries out all of an entry that comes before its commands.
func (b *Book) Enter(e *Entry) {
	if e.Era != nil {
		b.beginEra(e.Era)
	}
	if e.Halt != nil {
		b.history.Stop(e.Halt)
	}
	if e.Wallet != nil {
		b.NameWallet(*e.Wallet)
	}
	if e.Now != 0 {
		b.Advance(e.Now)
	}
	if e.Mark != nil {
		b.mark(e.Mark)
	}
	if e.Floor > b.cursor {
		if b.history.Begun() && b.Eras().Current().Cursor == b.cursor {
			b.history.Lift(e.Floor)
		}
		b.cursor = e.Floor
	}
}

// Leave moves the head to an entry whose commands have been carried out.
func (b *Book) Leave(index uint64, e *Entry, data []byte) {
	b.reviewBreaks()
	b.escrows.recycle()
	now := b.now
	if e.Era != nil {
		now = max(now, e.Era.Began) // So that it falls in no earlier era's window.
	}
	// A halt adds nothing to the history, so a halted log never seems to go further than a sound one.
	if e.Halt == nil {
		b.history.Note(index, e.Reign, data, b.cursor, now)
	}
}

// beginEra takes the present era again if its first leader prolongs its lost window, before it serves.
func (b *Book) beginEra(e *era.Beginning) {
	if b.window.Restored() && e.ID == b.window.Era {
		b.history.Prolong(e.Began)
		b.window.Began, b.unsaved.window = max(b.window.Began, e.Began), true
		return
	}
	b.history.Begin(*e)
	if e.Restored() {
		b.beginReconciling(&e.Era)
	}
	b.cursor = max(e.Cursor, b.cursor)
}
