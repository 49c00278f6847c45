package migrate

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"

	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/wallet/accounts/choices"
	"example.com/relay/internal/wallet/receive"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// The first release kept customers' choices about automatic acceptance in a file, and no record of an incoming
// payment. The second kept each choice in a numbered slot of its account, and each change of the default in one of its anchor.

// ChoicesFile has the choices of the accounts that have none on the ledger.
const ChoicesFile = "choices.json"

// FiledChoices is what ChoicesFile holds.
type FiledChoices struct {
	Format     int             `json:"format"`
	AutoAccept map[string]bool `json:"auto_accept"`
}

const (
	choiceMark     = 0xfe
	firstRecordKey = "migrated/first record" // Its cursor.
	choicesPerTurn = 2048
)

type slotChoice struct {
	Number uint64
	On     bool
	Since  uint64 // protocol.Present stands for the slot's own cursor.
}

func (c *slotChoice) Code(coder *wire.Coder) { coder.Fields(&c.Number, &c.On, &c.Since) }

func choiceKey(number uint64) protocol.Hash { return protocol.Digest("choice", &number) }

// readJSON leaves its value as it is if there is no such file.
func (m *Rows) readJSON(name string, into any) error {
	data, err := files.Read(m.Disk, m.Disk.PathJoin(m.Dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(data, into); err != nil {
		return fmt.Errorf("%s is damaged: put back a sound copy, or remove it to go on without: %w", name, err)
	}
	return nil
}

// readHint is readJSON for a file that earlier releases did without if it was damaged. A disk that fails may yet be mended, and a step runs only once.
func readHint[T any](m *Rows, name string) (hint T, err error) {
	if err = m.readJSON(name, &hint); files.Damaged(err) {
		slog.Warn("the upgrade goes on without a file", "error", err)
		return *new(T), nil
	}
	return hint, err
}

// copySlotChoices reads the whole history, since nothing else lists the accounts that have chosen. It notes the first record on its way.
func copySlotChoices(ctx context.Context, m *Rows) error {
	return m.History(ctx, func(t *state.Tx, e *protocol.Escrow) {
		var c slotChoice
		if text, marked := bytes.CutPrefix(e.Note, []byte{choiceMark}); marked && e.State == protocol.Voided &&
			wire.Decode(text, &c) == nil && e.Key == choiceKey(c.Number) {
			choices.Set(t, e.Payer, choices.Choice{On: c.On, Since: min(c.Since, e.Cursor)})
		}
		if _, found := t.Get(firstRecordKey); !found && receive.IsRecord(e) {
			t.Put(firstRecordKey, fmt.Append(nil, e.Cursor))
		}
	})
}

func copyFiledChoices(ctx context.Context, m *Rows) error {
	var filed FiledChoices
	if err := m.readJSON(ChoicesFile, &filed); err != nil {
		return err
	}
	for accounts := range slices.Chunk(slices.Sorted(maps.Keys(filed.AutoAccept)), choicesPerTurn) {
		err := m.Do(ctx, func(t *state.Tx) error {
			for _, account := range accounts {
				if _, own := choices.Of(t.View, account); !own && protocol.ValidName(account) {
					choices.Set(t, account, choices.Choice{On: filed.AutoAccept[account]})
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return askWhereChoicesWereLost(ctx, m)
}

// askWhereChoicesWereLost is for a wallet that is upgraded just after its ledger was restored. Its notes have choices that the ledger lacks.
// Nothing can say for sure which is the later, so where the two differ the customer is asked.
func askWhereChoicesWereLost(ctx context.Context, m *Rows) error {
	noted, err := readHint[map[string]struct {
		Number uint64
		On     bool
	}](m, "chosen.json")
	if err != nil {
		return err
	}
	for _, account := range slices.Sorted(maps.Keys(noted)) {
		note := noted[account]
		if kept, own := choices.Of(m.Peek(), account); own && kept.On == note.On || !own && note.On {
			continue
		}
		slot, err := m.Slot(ctx, account, choiceKey(note.Number))
		if err == nil && slot == nil {
			err = m.Do(ctx, func(t *state.Tx) error { choices.Set(t, account, choices.Choice{}); return nil })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// copyDefault says from which cursor the default has been on, if the old folder and the ledger agree that it is.
// If not, the wallet takes it to begin now. An offer that was left waiting while it was off also has a record that says so.
func copyDefault(ctx context.Context, m *Rows) error {
	note, err := readHint[struct {
		Since protocol.Instant `json:"auto_accept_since"`
	}](m, "default.json")
	if err != nil {
		return err
	}
	if !m.Config.Wallet.AutoAccept || note.Since <= 0 {
		return nil
	}
	anchor, err := m.Anchor(ctx)
	if err != nil || anchor == "" {
		return err
	}
	var from uint64
	for number := uint64(1); ; number++ { // An odd change turned it off, and an even one on.
		change, err := m.Slot(ctx, anchor, protocol.Digest("default", &number))
		switch {
		case err != nil, change == nil && number%2 == 0:
			return err
		case change == nil:
			return m.Do(ctx, func(t *state.Tx) error { choices.SetDefault(t, true, from); return nil })
		}
		from = change.Cursor
	}
}

// markUnrecorded fixes the part of the history for which no records were kept. It ends at the first record, or where
// the second release first ran if that is sooner, or else now. The first release may also have run again since.
func markUnrecorded(ctx context.Context, m *Rows) error {
	present, used, err := m.present(ctx)
	if !used {
		return err
	}
	seen, err := readHint[struct {
		Furthest  struct{ Cursor uint64 }
		Began     *uint64
		Rollbacks []receive.Stretch
	}](m, "seen.json")
	if err != nil {
		return err
	}
	end := present
	if first, found := m.Peek().Get(firstRecordKey); found {
		_, _ = fmt.Sscan(string(first.Value), &end) // It is our own number.
	}
	if seen.Began != nil {
		end = min(end, *seen.Began)
		if back, err := m.rolledBack(); err != nil {
			return err
		} else if back {
			seen.Rollbacks = append(seen.Rollbacks, receive.Stretch{After: seen.Furthest.Cursor, Through: present})
		}
	}
	unrecorded := receive.Unrecorded{Stretches: append(seen.Rollbacks, receive.Stretch{Through: end})}
	return m.Do(ctx, func(t *state.Tx) error { unrecorded.Save(t); return nil })
}

// boundUnrecorded undoes what a thief may have added to that. No earlier release has told of escrows that are yet to be made.
func boundUnrecorded(ctx context.Context, m *Rows) error {
	unrecorded := receive.UnrecordedIn(m.Peek())
	if !m.Peek().Robbed() || len(unrecorded.Stretches) == 0 {
		return nil
	}
	present, _, err := m.present(ctx)
	if _, refused := err.(protocol.Refusal); refused {
		slog.Warn("the wallet cannot check until its next start what a thief may have written of its history", "error", err)
		return nil
	}
	if err != nil || !unrecorded.EndAt(present) {
		return err
	}
	return m.Do(ctx, func(t *state.Tx) error { unrecorded.Save(t); return nil })
}

// rolledBack reports whether the first release has run since the second. Its operator may say so with
// a file. And it would not start with the ChoicesFile that the second leaves, so that has gone, or is its own.
func (m *Rows) rolledBack() (bool, error) {
	if told, err := files.Exists(m.Disk, m.Disk.PathJoin(m.Dir, "rolled-back")); told || err != nil {
		return told, err
	}
	filed, err := readHint[FiledChoices](m, ChoicesFile)
	return filed.Format < 2, err
}
