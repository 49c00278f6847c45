package bank

import (
	"context"
	"log/slog"
	"strings"
	"sync"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// progress is how far the core has taken the ends of one era. It is locked while more are on their way.
type progress struct {
	sync.Mutex
	begun  bool
	cursor uint64
}

func (p *progress) advance(to uint64, post func() error) error {
	p.Lock()
	defer p.Unlock()
	err := post()
	p.begun, p.cursor = err == nil, to
	return err
}

// compare reports how the core's total differs from the pool, until ctx ends. The sweep, or an
// earlier process, may have posted ahead of the cursor, so a difference counts when it is found twice in a row.
func (d *Desk) compare(ctx context.Context, posted *progress) {
	for last := int64(0); node.Sleep(ctx, sweepEvery); {
		mirror, cursor, ok := d.mirror(ctx, posted)
		if !ok {
			continue
		}
		pool, ok := d.poolAt(ctx, cursor)
		if !ok {
			continue
		}
		if mirror-pool == last && last != d.Status().Difference {
			d.count(func(s *client.BankStatus) { s.Difference = last })
			if last != 0 {
				slog.Error("the bank's core and its pooled account differ: one of them has lost payments", "core", mirror, "ledger", pool, "cursor", cursor)
			}
		}
		last = mirror - pool
	}
}

// mirror reads the core's total, and says up to which cursor that is.
func (d *Desk) mirror(ctx context.Context, posted *progress) (total int64, cursor uint64, ok bool) {
	posted.Lock()
	defer posted.Unlock()
	answers, err := try(ctx, d, answerTime, func(ctx context.Context) ([]banking.Answer, error) {
		return d.core.Do(ctx, []banking.Call{{Do: banking.LookUp, Account: banking.Pool, Cursor: d.Status().Posted}})
	})
	if err != nil {
		return 0, 0, false
	}
	return answers[0].Mirror, posted.cursor, posted.begun
}

// justBeforePool is the last of all names that come before the pool's. Only a list of balances says at which cursor it was read.
var justBeforePool = "pook" + strings.Repeat("z", protocol.MaxName-len(banking.Pool))

// poolAt returns what the pool had at a cursor: what it has now, less what it has gained since.
func (d *Desk) poolAt(ctx context.Context, cursor uint64) (total int64, ok bool) {
	now, ok := read[*protocol.Balances](ctx, d, &protocol.ListAccounts{After: justBeforePool})
	if !ok || len(now.Accounts) == 0 || now.Accounts[0].Account != banking.Pool {
		return 0, false
	}
	total = int64(now.Accounts[0].Available + now.Accounts[0].Held)
	for page := (&protocol.Page{Next: cursor, More: true}); page.More && page.Next < now.Cursor; {
		if page, ok = read[*protocol.Page](ctx, d, &protocol.History{From: page.Next, Limit: customer.PageSize}); !ok {
			return 0, false
		}
		for i := range page.Escrows {
			if e := &page.Escrows[i]; e.State == protocol.Executed && e.Cursor <= now.Cursor {
				total -= d.pool.gain(e)
			}
		}
	}
	return total, true
}

func (p Pool) gain(e *protocol.Escrow) (gain int64) {
	if p.Has(e.Payee) {
		gain += int64(e.Amount)
	}
	if p.Has(e.Payer) {
		gain -= int64(e.Amount)
	}
	return gain
}

func read[R wire.Value](ctx context.Context, d *Desk, request wire.Value) (body R, ok bool) {
	if reply, err := d.wallet.AskLedger(ctx, request); err == nil {
		body, ok = reply.Body.(R)
	}
	return body, ok
}
