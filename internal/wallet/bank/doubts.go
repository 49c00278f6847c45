package bank

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"example.com/relay/client/banking"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A credit that an earlier release made has no mark, so once a restore has lost it, nothing tells its repeat from a new order.
// An offer that is like one is therefore declined, until the provider has had that credit reversed.

// undoubtedRow names the era in which no such credit was found, so that the next process need not wait for the core's list.
const undoubtedRow = "bank/undoubted"

// doubts are those credits, as they were found in an era.
type doubts struct {
	sync.Mutex
	era     protocol.EraID
	credits []banking.Call
}

func (ds *doubts) end(id string) {
	ds.Lock()
	defer ds.Unlock()
	ds.credits = slices.DeleteFunc(ds.credits, func(c banking.Call) bool { return c.ID == id })
}

// findDoubts tries until it has them, or ctx ends.
func (d *Desk) findDoubts(ctx context.Context) {
	for d.rows.Peek().Restored() && d.tryToFindDoubts(ctx) != nil && node.Sleep(ctx, tryAgain) {
	}
}

func (d *Desk) tryToFindDoubts(ctx context.Context) error {
	d.settling.Lock()
	defer d.settling.Unlock()
	eras, err := d.eras(ctx)
	era := eras.Current().ID
	if err != nil || d.undoubted(era) {
		return err
	}
	postings, err := d.inWindows(ctx, eras)
	listed := !errors.Is(err, errNoList)
	if err != nil && listed {
		return err
	}
	unmarked, err := d.unmarked(ctx, postings)
	if err != nil {
		return err
	}
	postings = slices.DeleteFunc(postings, func(p banking.Call) bool { return !unmarked[p.ID] || d.withinPool(p) })
	d.doubts.Lock()
	d.doubts.era, d.doubts.credits = era, slices.Clone(postings)
	d.doubts.Unlock()
	if !listed || d.mayLack(ctx, postings) {
		return nil
	}
	return d.save(ctx, func(t *state.Tx) { t.Put(undoubtedRow, wire.Encode(&era)) })
}

func (d *Desk) undoubted(era protocol.EraID) bool {
	row, _ := d.rows.Peek().Get(undoubtedRow)
	return !row.Doubted && bytes.Equal(row.Value, wire.Encode(&era))
}

// mayLack reports whether the ledger cannot show all of some postings' payments.
func (d *Desk) mayLack(ctx context.Context, postings []banking.Call) bool {
	return slices.ContainsFunc(postings, func(p banking.Call) bool {
		has, err := d.ledgerHas(ctx, p)
		return !has || err != nil
	})
}

// likeDoubts returns those that a credit may repeat. From another ledger, a repeat may bring another amount.
func (d *Desk) likeDoubts(era protocol.EraID, c banking.Call) (like []banking.Call, known bool) {
	d.doubts.Lock()
	defer d.doubts.Unlock()
	if d.doubts.era != era {
		return nil, d.undoubted(era)
	}
	for _, p := range d.doubts.credits {
		if p.ID != c.ID && p.Account == c.Account && p.Counterparty == c.Counterparty && p.Memo == c.Memo && (p.Amount == c.Amount || !d.withinLedger(p)) {
			like = append(like, p)
		}
	}
	return like, true
}

// unlessDoubted passes an offer on, unless it is like one of them. It is called in the core's turn.
func (d *Desk) unlessDoubted(q *question) {
	if _, pooled := d.Account(q.approval.Offer.Receiver); !pooled || !d.rows.Peek().Restored() {
		d.unlessCredited(q)
		return
	}
	era, credit := d.Eras().Current().ID, d.credit(q.approval.Offer)
	like, known := d.likeDoubts(era, credit)
	if known && len(like) == 0 {
		d.unlessCredited(q)
		return
	}
	go func() {
		ctx, cancel := context.WithDeadline(context.Background(), q.giveUp)
		defer cancel()
		for !known && node.Sleep(ctx, tryAgain/10) {
			like, known = d.likeDoubts(era, credit)
		}
		doubted := d.mayLack(ctx, like)
		_ = d.wallet.InTurn(context.Background(), func() { // It fails only if the wallet is stopping.
			switch {
			case !known:
				q.approval.Decide(protocol.Unavailable)
			case doubted:
				slog.Warn(`a payment is declined, since it may repeat a credit that a restore has lost: see "relay bank lost"`, "payment", credit.Payment, "account", credit.Account)
				q.approval.Decide(protocol.Declined)
			default:
				d.unlessCredited(q)
			}
		})
	}()
}
