package accounts

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file rebuilds the holders' rows after a theft of the wallet's key. A thief can add to the audit log, where the provider sees that, and can take nothing from it.

const (
	rebuildAgain    = 5 * time.Second
	rebuildPatience = 5 * time.Second
	rebuildPoll     = 20 * time.Millisecond
	// checkedAtOnce is fewer pages than a ledger lets one caller wait for.
	checkedAtOnce = 100
)

// A handOver is the last change of an account's holder that the audit log has.
type handOver struct {
	cursor uint64
	at     protocol.Instant
	closed uint64 // The cursor of the closing before it, unless the account is pooled.
	holder holders.Number
	exact  bool // A pooled closing whose deed has no number may have been a repeat, so a count gives only the likeliest.
}

// A succession is what the audit log says of holders, up to a cursor.
type succession struct {
	through uint64
	closed  map[string]uint64
	last    map[string]handOver
}

// KeepHolders rebuilds the rows once after each theft, until ctx ends. Payments go on meanwhile.
func (o *Office) KeepHolders(ctx context.Context) {
	for {
		life, err := o.rows.Life(ctx)
		if err != nil {
			return
		}
		log := &succession{closed: map[string]uint64{}, last: map[string]handOver{}}
		for life.Err() == nil && o.rows.Peek().AwaitsWord(state.Holders) {
			err := o.rebuild(life, log)
			why, pause := wallet.RefusalOf(err), 5*rebuildPoll
			unreadable := why == protocol.Archived || why == protocol.TooOld
			if was := o.logUnreadable.Swap(unreadable); unreadable && !was {
				slog.Warn("part of the audit log is out of reach, so changes of holder that a thief may have written still stand: see relay suspended")
			}
			if unreadable {
				pause = rebuildAgain
			}
			if err != nil {
				node.Sleep(life, pause)
			}
		}
		<-life.Done()
		if o.logUnreadable.Store(false); ctx.Err() != nil {
			return
		}
	}
}

// AwaitHolders gives that a moment to end, and reports whether it has ended or cannot.
func (o *Office) AwaitHolders(ctx context.Context) bool {
	for waited := time.Duration(0); o.rows.Peek().AwaitsWord(state.Holders) && !o.logUnreadable.Load(); waited += rebuildPoll {
		if waited >= rebuildPatience || !node.Sleep(ctx, rebuildPoll) {
			return false
		}
	}
	return true
}

// ConfirmHolders is the provider's word that the rows are to stand. It is taken only if they cannot be rebuilt.
func (o *Office) ConfirmHolders(ctx context.Context) error {
	if !o.AwaitHolders(ctx) {
		return wallet.Refuse(protocol.Unavailable, "the wallet is still checking its accounts' holders against the audit log, and will then need no word")
	}
	return o.Vouch(ctx, state.Holders)
}

// Vouch is the provider's word for something that a theft has put in doubt.
func (o *Office) Vouch(ctx context.Context, what string) error {
	err := o.rows.Do(ctx, func(t *state.Tx) error { t.Vouch(what); return nil })
	if _, refused := err.(protocol.Refusal); refused {
		return errCatchingUp
	}
	return err
}

// rebuild keeps other changes waiting only for the end of the log.
func (o *Office) rebuild(ctx context.Context, log *succession) error {
	if err := o.readOn(ctx, log); err != nil {
		return err
	}
	return o.alone(ctx, func() error {
		if err := o.readOn(ctx, log); err != nil {
			return err
		}
		accounts := slices.Concat(holders.Changed(o.rows.Peek()), slices.Collect(maps.Keys(log.last)))
		slices.Sort(accounts)
		for some := range slices.Chunk(slices.Compact(accounts), checkedAtOnce) {
			if err := o.mend(ctx, log, some); err != nil {
				return err
			}
		}
		return o.Vouch(ctx, state.Holders)
	})
}

func (o *Office) readOn(ctx context.Context, log *succession) error {
	for more := true; more; {
		page, err := ask[*protocol.Page](ctx, o, &protocol.History{Account: client.Float, From: log.through, Limit: customer.PageSize})
		if wallet.RefusalOf(err) == protocol.UnknownAccount {
			return nil
		} else if err != nil {
			return err
		}
		for i := range page.Escrows {
			if e := &page.Escrows[i]; e.Payer == client.Float && e.Cursor > log.through {
				o.replay(log, e)
				log.through = e.Cursor
			}
		}
		if more = page.More; more {
			log.through = max(log.through, page.Next)
		}
	}
	return nil
}

func (o *Office) replay(log *succession, e *protocol.Escrow) {
	logged, _ := customer.HandOverIn(e)
	deed, named := logged.Deed, holders.Number(logged.Holder)
	account := strings.TrimPrefix(deed.Subject, o.address(""))
	next := handOver{cursor: e.Cursor, at: e.SettledAt, closed: log.closed[account], holder: log.last[account].holder.Next(), exact: true}
	switch action := client.Action(deed.Action); {
	case action == client.Close && !o.pooled(account):
		log.closed[account] = e.Cursor
		return
	case action == client.Close && named != 0 && named == log.last[account].holder: // A repeat that changed nothing.
		return
	case named != 0:
		next.holder = named
	case action == client.Close:
		next.exact = false
	case action == client.Reopen:
	case action == client.Open && next.closed != 0: // So release 4ac16274 reopened, and its last such holder is the first with a number.
		next.holder = holders.Number(0).Next()
	default:
		return
	}
	delete(log.closed, account)
	log.last[account] = next
}

// mend leaves a row as it is if that says the same as the log, since its holder's bills bear its cursor.
func (o *Office) mend(ctx context.Context, log *succession, accounts []string) error {
	rows := o.rows.Peek()
	var reads []wire.Value
	for _, account := range accounts {
		reads = append(reads, &protocol.History{Account: account, From: holders.Since(rows, account), Limit: 1})
	}
	replies, err := o.wallet.AskAll(ctx, reads...)
	if err != nil {
		return err
	}
	return o.rows.Do(ctx, func(t *state.Tx) error {
		for i, account := range accounts {
			h, logged := log.last[account]
			page, _ := replies[i].Body.(*protocol.Page)
			idle := h.closed != 0 || page != nil && (len(page.Escrows) == 0 && !page.More || len(page.Escrows) > 0 && page.Escrows[0].Cursor > h.cursor)
			switch {
			case !logged:
				holders.Forget(t, account)
			case idle && holders.Agrees(t.View, account, h.holder, max(h.closed, 1), h.cursor, h.at):
				continue
			case !h.exact && holders.Of(t.View, account) != h.holder:
				holders.Began(t, account, h.cursor, holders.Number(h.cursor), h.at) // No earlier holder had this number.
			default:
				holders.Began(t, account, h.cursor, h.holder, h.at)
			}
			slog.Warn("after the theft of the wallet's key, an account's holder is put back as the audit log has it", "account", account)
		}
		return nil
	})
}
