package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/wallet/accounts/choices"
	"example.com/relay/internal/wallet/receive"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// An oldWallet is what earlier releases left in a wallet's folder and on its ledger.
type oldWallet struct {
	*testing.T
	ledger   *statetest.Ledger
	history  []protocol.Escrow // Each one's cursor is its place, from 1.
	files    map[string]string
	settings state.Settings
}

func newOldWallet(t *testing.T, files map[string]string) *oldWallet {
	return &oldWallet{T: t, ledger: statetest.New(t), files: files, settings: statetest.Settings}
}

func (w *oldWallet) void(account string, key protocol.Hash, note []byte) {
	e := protocol.Escrow{State: protocol.Voided, Cursor: uint64(len(w.history) + 1)}
	e.Slot, e.Note = protocol.Slot{Payer: account, Key: key}, note
	w.history = append(w.history, e)
}

func (w *oldWallet) choose(account string, number uint64, on bool) {
	w.void(account, choiceKey(number), wire.Append([]byte{choiceMark}, &slotChoice{number, on, protocol.Present}))
}

func (w *oldWallet) pass(changes int) {
	for range changes {
		w.void("9", protocol.Hash{}, nil)
	}
}

// record leaves a record that names no escrow, as the second release did under the key "began".
func (w *oldWallet) record() {
	w.void("0", protocol.Hash{1}, append([]byte{0xfd, 1}, make([]byte, 66)...))
}

func (w *oldWallet) ask(_ context.Context, read wire.Value) (*protocol.Reply, error) {
	switch m := read.(type) {
	case *protocol.Find:
		if i := slices.IndexFunc(w.history, func(e protocol.Escrow) bool { return e.Payer == m.Payer && e.Key == m.Key }); i >= 0 {
			return &protocol.Reply{Body: &w.history[i]}, nil
		}
	case *protocol.History:
		if m.Backward {
			return &protocol.Reply{Body: &protocol.Page{Escrows: w.history[max(len(w.history)-1, 0):]}}, nil
		}
		end := min(int(m.From)+2, len(w.history))
		return &protocol.Reply{Body: &protocol.Page{Escrows: w.history[m.From:end], Next: uint64(end), More: end < len(w.history)}}, nil
	}
	return &protocol.Reply{Refusal: protocol.NotFound}, nil
}

var errKilled = errors.New("killed")

// upgrade starts processes, each of which is killed after one commit, until one has nothing left to do.
func (w *oldWallet) upgrade() state.View {
	disk := vfs.NewMem()
	for name, text := range w.files {
		if err := files.Replace(disk, "/"+name, []byte(text)); err != nil {
			w.Fatal(err)
		}
	}
	c := &config.Node{File: config.File{Wallet: &config.WalletSettings{Customers: 10, AutoAccept: true}}}
	for commits := 1; ; commits++ {
		s, left := w.ledger.OpenWith(w.settings), commits
		m := &Rows{Config: c, Disk: disk, Dir: "/", Peek: s.Peek, Ask: w.ask}
		m.Import = func(ctx context.Context, f func(*state.Tx) error) error {
			if left--; left < 0 {
				return errKilled
			}
			return s.Do(ctx, f)
		}
		if err := m.Fill(w.Context()); err == nil {
			return w.ledger.OpenWith(w.settings).Peek()
		} else if !errors.Is(err, errKilled) {
			w.Fatal(err)
		}
	}
}

func TestEveryChoiceOutlivesAnUpgradeThatIsKilledAgainAndAgain(t *testing.T) {
	w := newOldWallet(t, map[string]string{
		ChoicesFile:    `{"format":2,"auto_accept":{"1":true,"3":false,"4":true}}`,
		"chosen.json":  `{"1":{"number":1,"on":true},"5":{"number":2,"on":false},"6":{"number":1,"on":false},"7":{"number":2,"on":true}}`,
		"default.json": `{"auto_accept_since":1}`,
	})
	w.choose("1", 1, true)
	w.choose("2", 1, false)
	w.pass(20)
	w.choose("1", 2, false)
	w.choose("2", 2, true)
	w.choose("5", 1, true)
	w.choose("7", 1, false)
	want := map[string]choices.Choice{
		"0": {On: true}, "1": {}, "2": {On: true, Since: 24}, "3": {}, "4": {On: true},
		"5": {}, "6": {}, "7": {}, // A restore has lost their last choices.
	}
	for _, disk := range []string{"its own", "an older one"} {
		v := w.upgrade()
		for account, c := range want {
			if got, _ := choices.Of(v, account); got != c {
				t.Errorf("with %s disk, account %s has %+v, and want %+v", disk, account, got, c)
			}
		}
		w.files = map[string]string{ChoicesFile: `{"format":1,"auto_accept":{"0":false,"3":true}}`}
	}
}

func TestTheDefaultIsOnSinceItsLastChange(t *testing.T) {
	for changes, want := range []choices.Choice{{On: true}, {}, {On: true, Since: 2}, {}} {
		w := newOldWallet(t, map[string]string{"default.json": `{"auto_accept_since":1}`})
		for number := uint64(1); number <= uint64(changes); number++ {
			w.void("0", protocol.Digest("default", &number), nil)
		}
		if got := choices.Default(w.upgrade()); got != want {
			t.Errorf("after %d changes the default is %+v, and want %+v", changes, got, want)
		}
	}
}

func unrecorded(v state.View) string {
	var u receive.Unrecorded
	row, _ := v.Get("unrecorded")
	_ = wire.Decode(row.Value, &u) // With no row there are none.
	return fmt.Sprint(u.Stretches)
}

func TestTheUnrecordedHistoryIsFixedOnceAtTheUpgrade(t *testing.T) {
	const second = `{"format":2}`
	for name, row := range map[string]struct {
		files    map[string]string
		recorded bool // At cursor 11, of 20.
		want     string
	}{
		"from the first release":                {want: "[{0 20}]"},
		"from the second, whose disk is lost":   {recorded: true, want: "[{0 11}]"},
		"from the second, which left no record": {files: map[string]string{"seen.json": `{"began":5}`, ChoicesFile: second}, want: "[{0 5}]"},
		"after a rollback that was noted":       {map[string]string{"seen.json": `{"began":5,"rollbacks":[{"after":12,"through":14}]}`, ChoicesFile: second}, true, "[{12 14} {0 5}]"},
		"from a rollback that the folder shows": {map[string]string{"seen.json": `{"began":5,"furthest":{"Cursor":15}}`}, true, "[{15 20} {0 5}]"},
		"from one that the operator tells of":   {map[string]string{"seen.json": `{"began":5,"furthest":{"Cursor":15}}`, ChoicesFile: second, "rolled-back": ""}, true, "[{15 20} {0 5}]"},
		"the same word, with nothing to go by":  {map[string]string{"rolled-back": ""}, true, "[{0 11}]"},
	} {
		w := newOldWallet(t, row.files)
		if w.pass(10); row.recorded {
			w.record()
		}
		w.pass(20 - len(w.history))
		if got := unrecorded(w.upgrade()); got != row.want {
			t.Errorf("%s: got %s, and want %s", name, got, row.want)
		}
		w.pass(10)
		if w.files = nil; unrecorded(w.upgrade()) != row.want {
			t.Errorf("%s: a start with no disk has changed it", name)
		}
	}
}

// The wallet owns no account that it could know of, and has never been paid.
func TestAWalletThatBeganOnAnEmptyLedgerBelievesNoForgeryAfterLosingItsDisk(t *testing.T) {
	w := newOldWallet(t, nil)
	w.upgrade()
	w.pass(20)
	if got := unrecorded(w.upgrade()); got != "[]" {
		t.Errorf("it believes whatever settled in %s", got)
	}
}

// Letters under the stolen key would be believed for ever.
func TestAThiefsUnrecordedHistoryEndsAtTheRevocation(t *testing.T) {
	w := newOldWallet(t, nil)
	w.pass(20)
	w.upgrade()
	forged := receive.Unrecorded{Stretches: []receive.Stretch{{Through: 20}, {After: 22, Through: 1 << 62}, {After: 90, Through: 99}}}
	if err := w.ledger.Open().Do(t.Context(), func(t *state.Tx) error { forged.Save(t); return nil }); err != nil {
		t.Fatal(err)
	}
	w.pass(10)
	w.settings.Theft = state.Theft{1}
	for range 2 {
		if got := unrecorded(w.upgrade()); got != "[{0 20} {22 30}]" {
			t.Errorf("it believes whatever settled in %s", got)
		}
		w.pass(100)
	}
}
