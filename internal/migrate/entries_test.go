package migrate

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// The replicas have one log, with a restore in it, and each has checkpointed at another entry.
func TestReplicasConvertTheirLogsAlikeWhateverTheyHadCheckpointed(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	wallet := protocol.PublicKey{7}
	batch := func(version byte, now protocol.Instant) []byte {
		issue := &protocol.Transfer{Slot: protocol.Slot{Payer: protocol.Mint, Time: now}, Payee: "1", Amount: 1}
		e := oldEntry{Entry: book.Entry{Now: now}, commands: []oldCommand{{Operator: true, Body: issue}}}
		if version == oldNamingBatch {
			return append(append([]byte{version}, wallet[:]...), wire.Encode(&e)...)
		}
		return append([]byte{version}, wire.Encode(&e)...)
	}
	// The batch after the restore is dated before the log's time, so the old release skipped to 9000.
	old := [][]byte{nil, batch(oldNamingBatch, 9000), {oldRestored}, nil, batch(oldBatch, 8000), batch(oldBatch, 9500)}
	var first []raftlog.Entry
	for checkpoint := range uint64(len(old)) {
		disk := vfs.NewMem()
		check(disk.MkdirAll("data/replica/state", 0o700))
		log, err := raftlog.Open(disk, "data/replica", raftlog.Position{})
		check(err)
		for i, data := range old {
			log.Append(raftlog.Raft(uint64(i), []raftlog.Entry{{Term: 1, Data: data}}))
		}
		check(errors.Join(log.Sync()(), log.Close()))
		state, err := store.Open(disk, "data/replica/state")
		check(err)
		var rows []store.Pair
		if checkpoint >= 2 {
			slot := protocol.Slot{Payer: protocol.Mint, Time: 9000}
			state.SetLedger("L")
			state.Add(&protocol.Escrow{ID: slot.On("L"), Prepare: protocol.Prepare{Slot: slot, Payee: "1", Amount: 1}, State: protocol.Executed, Cursor: 1, PreparedAt: 9000, SettledAt: 9000})
			rows = append(rows, store.Pair{Key: []byte(oldTotalsKey), Value: append([]byte{1}, wire.Encode(&oldTotals{9000, 0})...)})
		}
		if checkpoint == 3 || checkpoint == 4 {
			rows = append(rows, store.Pair{Key: []byte(oldRestoredKey), Value: []byte{oldRestored}})
		}
		mark := store.Mark{Index: checkpoint, Term: min(checkpoint, 1), Cursor: []uint64{0, 0, 1, 1, 1, 9001}[checkpoint]}
		check(errors.Join(state.Checkpoint(mark)(rows), state.Close()))

		check(convertEntries(nil, disk, "data"))
		check(convertEntries(nil, disk, "data"))

		log, err = raftlog.Read(disk, "data/replica")
		check(err)
		state, err = store.Open(disk, "data/replica/state")
		check(err)
		b, err := book.New("L", &config.LedgerSettings{Customers: 2}, state)
		check(err)
		entries := log.After(checkpoint, 1<<20)
		for i, e := range entries {
			if len(e.Data) > 0 {
				b.Replay(checkpoint+1+uint64(i), e.Data)
			}
		}
		if checkpoint == 0 {
			first = entries
		}
		same := slices.EqualFunc(entries, first[checkpoint:], func(a, b raftlog.Entry) bool { return slices.Equal(a.Data, b.Data) })
		if check(errors.Join(state.Err(), state.Close())); !same || b.Cursor() != 9002 || b.Named() != (checkpoint < 2) {
			t.Errorf("from a checkpoint at %d: the same entries: %v; the cursor: %d", checkpoint, same, b.Cursor())
		}
	}
}

// The release's own code encoded this entry, which has every kind of command. It opens "ada" and "Ada", as that release allowed,
// and issues 100 to the second, which pays 30 to the first and locks 5.
func TestAnOldEntryDoesWhatItDidInItsRelease(t *testing.T) {
	old, err := os.ReadFile("testdata/entry-701b10d5")
	if err != nil {
		t.Fatal(err)
	}
	data, err := new(entryConverter).convert(old)
	if err != nil {
		t.Fatal(err)
	}
	state, err := store.Open(vfs.NewMem(), "state")
	if err != nil {
		t.Fatal(err)
	}
	defer state.Close()
	b, err := book.New("L", new(config.LedgerSettings), state)
	if err != nil || b.Replay(1, data) == nil {
		t.Fatal(err, state.Err())
	}
	for _, want := range []protocol.Balance{{Account: "ada", Available: 30}, {Account: "Ada", Available: 65, Held: 5}} {
		if got := b.Balance(want.Account); got != want {
			t.Errorf("it has %+v, and had %+v", got, want)
		}
	}
}
