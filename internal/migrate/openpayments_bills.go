package migrate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/relay/internal/wallet/openpayments/auth"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/openpayments/resources"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// Format 3 inscribed each bill under a digest of its secret ID. So one that its disk had lost cannot be listed, and is
// fetched when somebody names it. That ends by itself a month after the upgrade, when the last has perished.

// billsUntilKey names the row that has a time after which no bill was inscribed.
const billsUntilKey = "migrated/bills until"

const oldBillsLast = 30*24*time.Hour + records.Grace

func noteInscribedBills(ctx context.Context, m *Rows) error {
	if _, used, err := m.present(ctx); !used && !errors.Is(err, protocol.Archived) {
		return err
	}
	return m.Do(ctx, func(t *state.Tx) error {
		t.Set(state.Row{Key: billsUntilKey, Value: call.Encode(t.Now()), Expires: t.Now().Add(oldBillsLast)})
		return nil
	})
}

// InscribedBill is resources.Elsewhere's Bill. It needs only Peek and Ask.
func (m *Rows) InscribedBill(ctx context.Context, secret []byte, id string) (_ *resources.Bill, paidAfter uint64, _ error) {
	var until, made protocol.Instant
	account, rest, _ := strings.Cut(id, ".")
	records.Get(m.Peek(), billsUntilKey, &until)
	if _, err := fmt.Sscanf(rest, "%x-", &made); err != nil || made <= 0 || made > until || !protocol.ValidName(account) {
		return nil, 0, nil
	}
	text, err := m.Inscription(ctx, account, "terms of bill "+id)
	if len(text) == 0 {
		return nil, 0, err
	}
	var terms struct {
		resources.Bill
		Cursor   uint64
		Metadata []byte
	}
	if err := json.Unmarshal(text, &terms); err != nil {
		return nil, 0, fmt.Errorf("reading a bill's terms: %w", err)
	}
	b := &terms.Bill
	b.Kind, b.ID = records.Bills, id
	// As before the upgrade, it has none if the provider's token has changed.
	(&opImport{secret: secret}).unseal(sealedPlace("metadata", id, b.Client), terms.Metadata, &b.Metadata)
	return b, terms.Cursor, m.updateBill(ctx, b)
}

// updateBill gives an old bill today's form, and whatever more the ledger knows of it.
func (m *Rows) updateBill(ctx context.Context, b *resources.Bill) error {
	if b.Key = auth.Unpadded(b.Key); b.Completed {
		return nil
	}
	mark, err := m.Inscription(ctx, b.Account(), "completion of bill "+b.ID)
	b.Completed = len(mark) > 0
	return err
}
