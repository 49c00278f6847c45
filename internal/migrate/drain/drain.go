// Package drain keeps a replica from being upgraded while universal payments may be under way.
//
// Two releases cannot link, so an upgrade stops the network, perhaps for longer than a connector's gap. Only a ledger
// has a record of such payments. The other nodes change nothing that an earlier release needs, so they may always go back.
package drain

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/internal/migrate"
	"example.com/relay/internal/storage/backup"
	"example.com/relay/protocol"
)

// Flag is the operator's word to upgrade a replica without the check.
const Flag = "upgrade-anyway"

// An Error refuses an upgrade.
type Error struct {
	Replica string
	ledger.Outstanding
}

func (e *Error) Error() string {
	until := e.Until.Time().UTC().Add(time.Second - 1).Format(time.RFC3339)
	return fmt.Sprintf("%s cannot be upgraded yet, and its folder is unchanged: universal payments may be under way until %s (escrows held: %d; lately executed: %d). "+
		"Keep the earlier release running, and drain them as docs/upgrading.md says. If other replicas or ledgers have been upgraded already, upgrade every node at once, and start this one with --%s",
		e.Replica, until, e.Held, e.Executed, Flag)
}

// Check returns an *Error if a start would be refused. It changes nothing, and the earlier release may be running.
func Check(c *config.Node, now time.Time) error {
	if due, err := migrate.NeedsDrain(c, vfs.Default, c.Resolve(c.Data)); !due {
		return err
	}
	return check(c, now)
}

// BeforeStart is Check for a replica that is about to start, unless the operator has given the Flag.
// It lets a corrupt folder pass, since the earlier release could not serve from that either.
func BeforeStart(c *config.Node, now time.Time, anyway bool) error {
	folder := c.Resolve(c.Data)
	if due, err := migrate.NeedsDrain(c, vfs.Default, folder); !due {
		return err
	}
	lock, err := vfs.Default.Lock(filepath.Join(folder, ledger.LockFile))
	if err != nil {
		return fmt.Errorf("is a replica of an earlier release running in %s? Stop it first: %w", folder, err)
	}
	if !anyway {
		if err = check(c, now); errors.Is(err, store.ErrCorrupt) || errors.Is(err, raftlog.ErrDamaged) {
			err = nil
		}
	}
	return errors.Join(err, lock.Close())
}

// check reads a copy, since to open a store changes it.
func check(c *config.Node, now time.Time) error {
	var o ledger.Outstanding
	err := backup.Borrow(c.Resolve(c.Data), func(copied string) (err error) {
		if err = migrate.Folder(c, vfs.Default, copied); err == nil {
			o, err = ledger.OutstandingIn(c, vfs.Default, copied, protocol.InstantOf(now))
		}
		return err
	})
	switch {
	case o.Until != 0:
		return &Error{c.Name, o}
	case err != nil && !errors.Is(err, raftlog.ErrNoLog):
		return fmt.Errorf("%s cannot be upgraded without --%s, since it cannot tell whether universal payments are under way: %w", c.Name, Flag, err)
	}
	return nil
}
