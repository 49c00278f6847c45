package ledger

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"time"

	"example.com/relay/internal/files"
	"example.com/relay/internal/ledger/book"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// noteRestore adds book.Restored to the log of a disk that its operator has marked as a backup.
// It cannot be left to the next leader, which may be a replica that has only copied this one.
func (d *disk) noteRestore(seed protocol.Hash) error {
	if marked, err := d.has(currentDir, restoredFile); !marked {
		return err
	}
	if err := d.beginHistory(binary.BigEndian.Uint64(seed[:]), wire.Encode(new(book.Restored))); err != nil {
		return fmt.Errorf("noting the restore: %w", err)
	}
	slog.Warn("this is a restored backup, so the ledger will skip the cursors of what was lost")
	// A crash before this only adds the entry again.
	if err := d.fs.Remove(d.path(currentDir, restoredFile)); err != nil {
		return err
	}
	return files.SyncDir(d.fs, d.path(currentDir))
}

// skipAhead reports whether the next batch, or one that is already in the log, will make a skip.
func (l *leader) skipAhead() bool {
	return l.book.SkipDue()
}

// holdBack reports whether a stream must wait for a skip before it goes live. A wallet
// that had not been told of that could give a repeated order the terms of a lost payment.
func (l *leader) holdBack(c *caller) bool {
	if !c.wallet || !l.skipAhead() {
		return false
	}
	l.heldBack = true
	l.out.WakeAt(l.now.Add(time.Microsecond)) // No command may come to bring a batch.
	return true
}

// releaseWallet lets a stream that was held back go live, once the skip has been made.
func (l *leader) releaseWallet() {
	if !l.heldBack || l.skipAhead() {
		return
	}
	l.heldBack = false
	for _, c := range l.watchers.all {
		if c.wallet {
			l.changes(c, true)
		}
	}
}
