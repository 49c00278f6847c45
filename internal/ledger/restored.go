package ledger

import (
	"errors"
	"fmt"
	"log/slog"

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

// skipAfterSetback logs book.Restored ahead of a batch, if the ledger may have lost changes since it last skipped.
// A skip moves the cursor up to the time, so one that is beyond a setback has been made since.
func (l *leader) skipAfterSetback() {
	at := l.group.Setback()
	if at <= l.setback || uint64(at) <= l.book.Cursor() {
		return
	}
	// The entry may stop a replica of an earlier release, so it waits while the ledger cannot spare that one.
	// The one release that reports NamingVersion can read Restored too.
	if l.group.LinkedRead(book.NamingVersion) || l.group.MostRead(book.NamingVersion) {
		slog.Warn("the ledger may have gone on without some of its disks, so it skips the cursors of whatever was lost", "since", at.Time())
		l.group.Propose(wire.Encode(new(book.Restored)))
		l.setback = at
	}
}
