package migrate

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/internal/ledger/replication/superblock"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Format 3 had three kinds of log entry, told apart by their first byte. Each becomes a book.Entry that does the same, so
// replicas agree whatever each had checkpointed. None begins an era: the first leader after the upgrade does that, through the log.
const (
	oldBatch       = 1
	oldNamingBatch = 2 // It names the wallet first.
	// oldRestored had the next batch move the cursor up to its time in microseconds. A checkpoint between the two had a row that says so.
	oldRestored = 3

	oldTotalsKey   = "t"
	oldRestoredKey = "trestored"
)

// convertEntries converts a replica's log, and each that it has set aside, since it may yet salvage their ends.
func convertEntries(_ *config.Node, disk vfs.FS, folder string) error {
	return eachLog(disk, folder, func(dir string, setAside bool) error { return convertEntriesIn(disk, dir, setAside) })
}

// eachLog visits the folder of a replica's log, and of each that it has set aside.
func eachLog(disk vfs.FS, folder string, visit func(dir string, setAside bool) error) error {
	names, err := disk.List(folder)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if name == "replica" || strings.HasPrefix(name, "replica.corrupt") {
			if err := visit(disk.PathJoin(folder, name), name != "replica"); err != nil {
				return err
			}
		}
	}
	return nil
}

// convertEntriesIn leaves damage for the replica to find.
func convertEntriesIn(disk vfs.FS, dir string, aside bool) (err error) {
	names, err := disk.List(dir)
	if err != nil || slices.Contains(names, superblock.Name) || !hasLog(names) {
		return err // A later step gives every folder of format 3 a superblock.
	}
	log, damage := raftlog.Read(disk, dir)
	if damage != nil && !errors.Is(damage, raftlog.ErrDamaged) {
		return damage
	}
	var state *store.Store
	if !aside && slices.Contains(names, "state") {
		if state, err = store.Open(disk, disk.PathJoin(dir, "state")); err == nil {
			defer func() { err = errors.Join(err, state.Close()) }()
		} else if !errors.Is(err, store.ErrCorrupt) {
			return err
		}
	}
	var c entryConverter
	checkpoint := log.Base()
	if state != nil && state.Mark().Index >= checkpoint.Index {
		checkpoint = raftlog.Position{Index: state.Mark().Index, Term: state.Mark().Term}
		c.recall(state)
	}
	hadRow := c.skipDue
	if slices.ContainsFunc(log.After(log.Base().Index, log.Size()+1), func(e raftlog.Entry) bool { return isOldEntry(e.Data) }) {
		if damage != nil { // The new log will be whole, and must not pass for all that was synced.
			err = files.Touch(disk, disk.PathJoin(dir, "corrupt"))
		}
		if err == nil {
			err = log.Rewrite(disk, dir, checkpoint, c.convert)
		}
	}
	if err == nil && hadRow {
		err = state.Checkpoint(state.Mark())([]store.Pair{{Key: []byte(oldRestoredKey)}})
	}
	return err
}

func isOldEntry(data []byte) bool { return len(data) > 0 && data[0] <= oldRestored }

// An entryConverter follows as much of the book as a skip depended on.
type entryConverter struct {
	now     protocol.Instant
	skipDue bool
}

type oldTotals struct {
	now    protocol.Instant
	issued protocol.Amount
}

func (t *oldTotals) Code(c *wire.Coder) { c.Fields(&t.now, &t.issued) }

func (c *entryConverter) recall(state *store.Store) {
	for key, value := range state.Live {
		var totals oldTotals
		if string(key) == oldTotalsKey && len(value) > 0 && wire.Decode(value[1:], &totals) == nil {
			c.now = totals.now
		}
		c.skipDue = c.skipDue || string(key) == oldRestoredKey
	}
}

type oldEntry struct {
	book.Entry
	commands []oldCommand
	naming   bool
}

type oldCommand book.Command

func (m *oldCommand) Code(c *wire.Coder) {
	var kind uint64
	if m.Body != nil {
		c.Fields(&m.Caller, &m.Operator, &m.Verified, wire.Message(&m.Body))
		return
	}
	if c.Fields(&m.Caller, &m.Operator, &m.Verified, &kind); oldBodies[kind] == nil {
		return // The rest is left over, and so does not decode.
	}
	m.Body = oldBodies[kind]()
	if p, ok := m.Body.(*protocol.Prepare); ok {
		c.Fields((*oldPrepare)(p))
	} else if v, ok := m.Body.(*protocol.Void); ok {
		c.Fields(&v.Slot, &v.Note)
	} else {
		c.Fields(m.Body)
	}
}

func (*oldCommand) Varies() {}

// oldBodies are the commands of format 3, by number.
var oldBodies = map[uint64]func() wire.Value{
	10: body[protocol.Open], 11: body[protocol.Transfer], 12: body[protocol.Prepare], 13: body[protocol.Void], 14: body[protocol.Claim],
	15: body[protocol.HandBack], 16: body[protocol.Bar], 28: body[protocol.Offered], 40: body[protocol.Charter], 47: body[protocol.Verdicts],
}

func body[T any, P wire.Pointer[T]]() wire.Value { return P(new(T)) }

func (e *oldEntry) Code(c *wire.Coder) {
	if e.naming {
		e.Wallet = new(protocol.PublicKey)
		c.Fields(e.Wallet)
	}
	c.Fields(&e.Now, wire.List(&e.commands))
}

func (*oldEntry) Varies() {}

func (c *entryConverter) convert(data []byte) ([]byte, error) {
	switch {
	case !isOldEntry(data):
		return data, nil
	case bytes.Equal(data, []byte{oldRestored}):
		c.skipDue = true
		return nil, nil
	}
	e := oldEntry{naming: data[0] == oldNamingBatch}
	if data[0] != oldBatch && !e.naming || wire.Decode(data[1:], &e) != nil {
		return nil, errors.New("an entry of the log does not decode")
	}
	for i := range e.commands {
		switch m := e.commands[i].Body.(type) {
		case *protocol.Offered:
			e.commands[i].Body = &protocol.Receive{Offers: []protocol.Offered{*m}}
		case *protocol.Open: // It was carried out even if the name looked like another.
			e.commands[i].Body = (*protocol.OpenAlike)(m)
		}
	}
	if c.now = max(c.now, e.Now); c.skipDue {
		e.Floor, c.skipDue = uint64(c.now), false
	}
	var w book.Writer // A new one, since what it has seen decides the bytes.
	for i := range e.commands {
		w.Add((*book.Command)(&e.commands[i]))
	}
	return w.Finish(e.Entry), nil
}

// hasLog allows for a copy, which has only the one of the two files that is in use.
func hasLog(names []string) bool {
	return slices.Contains(names, "log-0") || slices.Contains(names, "log-1")
}
