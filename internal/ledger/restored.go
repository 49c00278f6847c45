package ledger

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"example.com/relay/internal/files"
	"example.com/relay/internal/ledger/book"
	"example.com/relay/internal/ledger/raftlog"
	"example.com/relay/protocol/wire"
)

var errNotRestored = errors.New(`it has the file "restored", but still belongs to a history: see "Restore a ledger from a backup" in the ledger's guide`)

// noteRestore adds book.Restored to the log of a disk that its operator has marked as a backup.
// It cannot be left to the next leader, which may be a replica that has only copied this one.
func (d *disk) noteRestore(lone bool) error {
	if marked, err := d.has(currentDir, restoredFile); !marked {
		return err
	}
	// In a history that goes on, an entry that no leader made could displace what others have committed.
	for _, name := range []string{foundersFile, unfilledFile} {
		if has, err := d.has(currentDir, name); err != nil {
			return err
		} else if has && !lone {
			return errNotRestored
		}
	}
	term, _ := d.log.Vote()
	d.log.SetVote(term+1, 0)
	d.log.Append(raftlog.Raft(d.log.End().Index, []raftlog.Entry{{Term: term + 1, Data: wire.Encode(new(book.Restored))}}))
	if err := d.log.Sync()(); err != nil {
		return fmt.Errorf("noting the restore: %w", err)
	}
	d.log.Done()
	slog.Warn("this is a restored backup, so the ledger will skip the cursors of what was lost")
	// A crash before this only adds the entry again.
	if err := d.fs.Remove(d.path(currentDir, restoredFile)); err != nil {
		return err
	}
	return files.SyncDir(d.fs, d.path(currentDir))
}

// mustLogSetback reports whether the ledger may have lost changes since it last skipped, and can now log that.
// A skip moves the cursor up to the time, so one that is beyond a setback has been made since.
func (l *leader) mustLogSetback() bool {
	at := l.group.Setback()
	if at <= l.setback || uint64(at) <= l.book.Cursor() {
		return false
	}
	// The entry may stop a replica of an earlier release, so it waits while the ledger cannot spare that one.
	// The one release that reports NamingVersion can read Restored too.
	return l.group.LinkedRead(book.NamingVersion) || l.group.MostRead(book.NamingVersion)
}

// skipAfterSetback logs book.Restored ahead of a batch, if it must.
func (l *leader) skipAfterSetback() {
	if l.mustLogSetback() {
		l.setback = l.group.Setback()
		slog.Warn("the ledger may have gone on without some of its disks, so it skips the cursors of whatever was lost", "since", l.setback.Time())
		l.restoredAt = l.group.Propose(wire.Encode(new(book.Restored)))
	}
}

// skipAhead reports whether the next batch, or one that is already in the log, will make a skip.
func (l *leader) skipAhead() bool {
	return l.book.SkipDue() || l.restoredAt != 0 || l.mustLogSetback()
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
