package migrate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A rowStep copies one kind of fact that a wallet kept in files, or in voided slots, to its rows.
//
// It runs before the wallet serves, until all have once ended. A row says so, and then no old folder is read again.
// After a crash it starts again, so it must be safe to repeat. It leaves the old data where it is.
type rowStep struct {
	name string
	run  func(context.Context, *Rows) error
}

// errNothingYet is from a step that has found no work, and is to look again at the next start.
var errNothingYet = errors.New("there is nothing to copy")

// rowSteps run in this order.
var rowSteps = []rowStep{
	{"webhooks", copyWebhooks},
	{"the IDs of webhooks", keepWebhookIDs},
	{"the IDs of refunds", keepRefundIDs},
	{"open-payments", openPayments},
	{"bills in slots", noteInscribedBills},
	{"choices in slots", copySlotChoices},
	{"choices in files", copyFiledChoices},
	{"the default choice", copyDefault},
	{"the unrecorded history", markUnrecorded},
	{"reopenings", findReopenings},
	{"the IDs of transfers", keepTransfers},
}

// Rows is what a rowStep has to work with.
type Rows struct {
	Config *config.Node
	Disk   vfs.FS
	Dir    string // The wallet's data folder.
	Import state.Importer
	Peek   func() state.View
	// Ask has the wallet's ledger answer a read.
	Ask func(context.Context, wire.Value) (*protocol.Reply, error)

	step string // The key of the running step's row.
}

const (
	stepDone = "done"
	pageSize = 512
	// oldPageSize is how much of the history earlier releases searched for their anchor.
	oldPageSize = 200
)

// Fill runs the steps that have yet to end.
func (m *Rows) Fill(ctx context.Context) error {
	if err := boundUnrecorded(ctx, m); err != nil {
		return err
	}
	var ended []string
	for _, s := range rowSteps {
		m.step = "migrated/" + s.name
		if mark, _ := m.Peek().Get(m.step); string(mark.Value) == stepDone {
			continue
		}
		if err := s.run(ctx, m); err == nil {
			ended = append(ended, m.step)
		} else if !errors.Is(err, errNothingYet) {
			return fmt.Errorf("copying %s from %s to the ledger: %w", s.name, m.Dir, err)
		}
	}
	if len(ended) == 0 {
		return nil
	}
	// A new wallet has nothing to copy, and so waits for only this one commit.
	return m.Do(ctx, func(t *state.Tx) error {
		for _, step := range ended {
			t.Put(step, []byte(stepDone))
		}
		return nil
	})
}

// Do is state.Store's, but runs f again for as long as the ledger lacks the space. Its rows are in doubt if the ledger has been restored.
func (m *Rows) Do(ctx context.Context, f func(*state.Tx) error) error {
	for warned := false; ; warned = true {
		err := m.Import(ctx, func(t *state.Tx) error { t.Vital(); return f(t) })
		if !errors.Is(err, protocol.DiskFull) {
			return err
		}
		if !warned {
			slog.Warn("the wallet cannot finish its upgrade until its ledger has space")
		}
		if !node.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
	}
}

// Slot reads the escrow under a key, or returns nil if there is none that the wallet may read.
func (m *Rows) Slot(ctx context.Context, account string, key protocol.Hash) (*protocol.Escrow, error) {
	reply, err := m.Ask(ctx, &protocol.Find{Payer: account, Key: key})
	if err != nil {
		return nil, err
	}
	if reply.Refusal == protocol.Archived || reply.Refusal == protocol.TooOld {
		return nil, fmt.Errorf("the upgrade needs volumes that the ledger's operator must bring back to its archive: %w", reply.Refusal)
	}
	if reply.Refusal == protocol.Busy || reply.Refusal == protocol.Unavailable {
		return nil, reply.Refusal
	}
	e, _ := reply.Body.(*protocol.Escrow)
	return e, nil
}

// InscriptionKey is that of the slot which has an inscription.
func InscriptionKey(name string) protocol.Hash { return protocol.Digest("inscription", &name) }

// Inscription reads the text that an earlier release kept under a name, in a voided slot of an account. It is nil if there is none.
func (m *Rows) Inscription(ctx context.Context, account, name string) ([]byte, error) {
	e, err := m.Slot(ctx, account, InscriptionKey(name))
	if e == nil {
		return nil, err
	}
	return e.Note[min(1, len(e.Note)):], nil
}

func (m *Rows) page(ctx context.Context, from uint64, limit int) (*protocol.Page, error) {
	reply, err := m.Ask(ctx, &protocol.History{From: from, Limit: limit})
	if err != nil {
		return nil, err
	}
	page, ok := reply.Body.(*protocol.Page)
	if !ok {
		return nil, fmt.Errorf("reading the ledger's history: %w", reply.Refusal)
	}
	return page, nil
}

// present returns a cursor beyond which the wallet has no history, and whether the ledger has any.
func (m *Rows) present(ctx context.Context) (cursor uint64, used bool, err error) {
	reply, err := m.Ask(ctx, &protocol.History{Backward: true, Limit: 1})
	if err != nil {
		return 0, false, err
	}
	switch page, ok := reply.Body.(*protocol.Page); {
	case !ok:
		return 0, false, reply.Refusal
	case len(page.Escrows) > 0:
		return page.Escrows[0].Cursor, true, nil
	default:
		return page.Next, page.More, nil // If the latest escrows are not ours to see, all of ours came before this.
	}
}

// Anchor finds the account in which earlier releases kept the wallet's own notes. It is empty if they had none.
func (m *Rows) Anchor(ctx context.Context) (string, error) {
	if m.Config.Wallet.Customers > 0 {
		return "0", nil
	}
	page, err := m.page(ctx, 0, oldPageSize)
	if err != nil {
		return "", err
	}
	asked := map[string]bool{}
	for i := range page.Escrows {
		for _, account := range []string{page.Escrows[i].Payee, page.Escrows[i].Payer} {
			if asked[account] || !protocol.ValidName(account) {
				continue
			}
			asked[account] = true
			reply, err := m.Ask(ctx, &protocol.GetBalance{Account: account})
			if err != nil {
				return "", err
			}
			if b, ok := reply.Body.(*protocol.Balance); ok && !b.Watched {
				return account, nil
			}
		}
	}
	return "", nil
}

// History has visit see every settled escrow of the wallet's accounts, in order. A step may call it once.
// Its place is committed with what visit writes, so after a crash it goes on from there.
func (m *Rows) History(ctx context.Context, visit func(*state.Tx, *protocol.Escrow)) error {
	const pagesPerTurn = 4
	mark, _ := m.Peek().Get(m.step)
	from, _ := strconv.ParseUint(string(mark.Value), 10, 64)
	for more := true; more; {
		var escrows []protocol.Escrow
		for i := 0; i < pagesPerTurn && more; i++ {
			page, err := m.page(ctx, from, pageSize)
			if err != nil {
				return err
			}
			escrows, from, more = append(escrows, page.Escrows...), page.Next, page.More
		}
		if len(escrows) == 0 {
			continue
		}
		err := m.Do(ctx, func(t *state.Tx) error {
			for i := range escrows {
				visit(t, &escrows[i])
			}
			t.Put(m.step, strconv.AppendUint(nil, from, 10))
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
