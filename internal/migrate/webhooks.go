package migrate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"

	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/webhooks/owed"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// webhookProgress is webhooks.json: every outcome up to a cursor had been delivered, but for those that were owed.
type webhookProgress struct {
	Format  int // The first had no Settled or Sum, and its release put no time in a webhook's ID.
	Cursor  uint64
	Owed    []uint64
	Settled protocol.Instant // When the escrow at Cursor settled, or zero.
	Sum     uint32
}

func (p *webhookProgress) sound() bool {
	text := fmt.Append(nil, p.Format, p.Cursor, p.Owed)
	if p.Settled != 0 {
		text = fmt.Append(text, int64(p.Settled))
	}
	return p.Format == 2 && p.Sum == crc32.ChecksumIEEE(text) || p.Format == 1 && p.Sum == 0
}

// copyWebhooks has a wallet go on from where its webhooks had got to, and give each that it sends again the ID that it had.
// Progress that cannot be believed is dropped. All of history is then sent again, and nothing is skipped.
func copyWebhooks(ctx context.Context, m *Rows) error {
	path := m.Disk.PathJoin(m.Dir, "webhooks.json")
	data, err := files.Read(m.Disk, path)
	missing := errors.Is(err, fs.ErrNotExist)
	if missing && m.Config.Webhook == nil {
		return errNothingYet
	} else if err != nil && !missing {
		return err
	}
	var p webhookProgress
	if !missing && (json.Unmarshal(data, &p) != nil || !p.sound()) {
		slog.Warn("webhooks start again from the beginning, since their progress is damaged", "file", path)
		p = webhookProgress{}
	}
	if p.Cursor, err = m.sharedCursor(ctx, &p); err != nil {
		return err
	}
	untimed, err := m.untimedWebhooks(ctx, p.Format == 1)
	if _, upgraded := m.Peek().Get("migrated/open-payments"); upgraded && missing && errors.Is(err, protocol.Archived) {
		// It had no webhook when it was upgraded or founded, so no message is under way whose ID must be kept.
		untimed, err = owed.Untimed{}, nil
	}
	if err != nil {
		return err
	}
	return m.Do(ctx, func(t *state.Tx) error { owed.Adopt(t, p.Cursor, p.Owed, untimed); return nil })
}

// sharedCursor returns how much of the progress was made in the ledger's present history.
func (m *Rows) sharedCursor(ctx context.Context, p *webhookProgress) (uint64, error) {
	if p.Cursor == 0 {
		return 0, nil
	}
	reply, err := m.Ask(ctx, &protocol.History{From: p.Cursor + 1, Backward: true, Limit: 1})
	if err != nil {
		return 0, err
	}
	page, ok := reply.Body.(*protocol.Page)
	switch {
	case !ok:
		return 0, fmt.Errorf("reading the ledger's history: %w", reply.Refusal)
	case len(page.Escrows) == 0 && page.More:
		return p.Cursor, nil
	case len(page.Escrows) == 0:
		return 0, nil
	}
	last := &page.Escrows[0]
	if p.Settled != 0 && (last.Cursor != p.Cursor || max(last.PreparedAt, last.SettledAt) != p.Settled) {
		slog.Warn("webhooks start again from the beginning: the ledger no longer has the last outcome that was read", "cursor", p.Cursor)
		return 0, nil
	}
	return last.Cursor, nil
}

// untimedWebhooks finds the last times at which IDs had none in them. The release that added one left
// that in the first account of the history that it could write to. If it has not, that release never posted an outcome.
func (m *Rows) untimedWebhooks(ctx context.Context, firstFormat bool) (u owed.Untimed, err error) {
	asked := map[string]bool{}
	for page := (&protocol.Page{More: true}); page.More; {
		if page, err = m.page(ctx, page.Next, oldPageSize); err != nil {
			return u, err
		}
		for i := range page.Escrows {
			for _, account := range []string{page.Escrows[i].Payer, page.Escrows[i].Payee} {
				if asked[account] || !protocol.ValidName(account) {
					continue
				}
				asked[account] = true
				reply, err := m.Ask(ctx, &protocol.GetBalance{Account: account})
				if err != nil {
					return u, err
				}
				if b, ok := reply.Body.(*protocol.Balance); !ok || b.Watched {
					continue
				}
				if text, err := m.Inscription(ctx, account, "seam of webhook IDs"); err != nil {
					return u, err
				} else if text != nil {
					return u, wire.Decode(text, &u.Outcomes)
				}
				return m.untimedUntilNow(firstFormat), nil
			}
		}
	}
	return m.untimedUntilNow(firstFormat), nil
}

func (m *Rows) untimedUntilNow(offersToo bool) owed.Untimed {
	u := owed.Untimed{Outcomes: m.Peek().Now()}
	if offersToo {
		u.Offers = u.Outcomes
	}
	return u
}

// keepWebhookIDs has each outcome that an earlier release may have posted keep the ID that it had.
func keepWebhookIDs(ctx context.Context, m *Rows) error {
	last, restored, err := m.lastPostedEarlier(ctx)
	if err != nil {
		return err
	}
	return m.Do(ctx, func(t *state.Tx) error {
		if owed.SetLastPlaced(t, last); restored != 0 {
			owed.SetNamesLost(t, restored)
		}
		return nil
	})
}

// keepRefundIDs does the same for the refunds of release f2ee2c13.
func keepRefundIDs(ctx context.Context, m *Rows) error {
	last, _, err := m.lastPostedEarlier(ctx)
	if err != nil {
		return err
	}
	return m.Do(ctx, func(t *state.Tx) error { owed.SetLastRefundByAttempt(t, last); return nil })
}

// lastPostedEarlier returns the time of the last outcome that an earlier release may have posted, and that of the ledger's last restore, or zero.
func (m *Rows) lastPostedEarlier(ctx context.Context) (last, restored protocol.Instant, _ error) {
	if last = m.Peek().Now(); !m.Peek().Restored() {
		return last, 0, nil
	}
	reply, err := m.Ask(ctx, new(protocol.GetBreaks))
	if err != nil {
		return 0, 0, err
	}
	restore, ok := reply.Body.(*protocol.Breaks)
	if !ok {
		return 0, 0, fmt.Errorf("reading when the ledger was restored: %w", reply.Refusal)
	}
	// A restore may have lost the step that asks. What has been put back since then was posted by this release, if by any.
	if !owed.MovedInThisEra(m.Peek()) {
		last = restore.Began - 1
	}
	return last, restore.Began, nil
}
