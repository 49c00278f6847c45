package bench

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"example.com/relay/internal/local"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// openAccounts opens the customers' accounts of each ledger whose genesis has none, and funds those that will pay.
func (r *run) openAccounts(ctx context.Context) error {
	for i, l := range r.Network.Ledgers {
		if !l.Opened {
			continue
		}
		began, o, payers := time.Now(), r.operators[i], r.Payers(l.ID)
		o.opened = true
		r.say("Opening %d accounts on %s, and funding %d.", l.Customers, l.ID, len(payers))
		owner := r.network.Directory.Member(local.Wallet(l.ID)).Identity()
		err := o.doMany(ctx, l.Customers, func(n int) wire.Value { return &protocol.Open{Account: strconv.Itoa(n), Owner: owner} })
		if err == nil {
			err = o.doMany(ctx, len(payers), func(n int) wire.Value {
				return &protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, payers[n]), Payee: payers[n], Amount: l.Balance}
			})
		}
		if err != nil {
			return fmt.Errorf("opening the accounts of %s: %w", l.ID, err)
		}
		r.customers[i].funded = o.look().cursor
		r.say("That took %.1f s.", time.Since(began).Seconds())
	}
	return nil
}

// A chore is many commands, of which some thousands are under way at once.
type chore struct {
	count, sent, answered int
	command               func(n int) wire.Value
	done                  chan error
}

func (o *operator) doMany(ctx context.Context, count int, command func(n int) wire.Value) error {
	c := &chore{count: count, command: command, done: make(chan error, 1)}
	if err := o.shell.Post(ctx, c); err != nil || count == 0 {
		return err
	}
	select {
	case err := <-c.done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (o *operator) advance(now protocol.Instant, c *chore) {
	const underWay = 16384
	answered := func(r *protocol.Reply) {
		if c.answered++; o.chore == c && r.Refusal != protocol.OK {
			o.chore = nil
			c.done <- r.Refusal
		} else if o.chore == c && c.answered == c.count {
			o.chore = nil
			c.done <- nil
		}
	}
	for ; c.sent < min(c.count, c.answered+underWay); c.sent++ {
		o.client.Do(now, c.command(c.sent), answered)
	}
}
