package life

import (
	"context"

	"example.com/relay/client/banking"
	"example.com/relay/examples/bank/books"
	"example.com/relay/lab/banks"
)

const pooledPrefix = "254"

// A core is the reference core, with its calls recorded.
type core struct {
	*banks.Memory
	at     *provider
	screen screen
}

func (c *core) Do(ctx context.Context, calls []banking.Call) ([]banking.Answer, error) {
	answers, err := c.Memory.Do(ctx, calls)
	for i, call := range calls {
		if call.Do == banking.Screen {
			answers[i] = c.screen.answer(call)
		}
		if call.Ticket = ""; call.Do != banking.LookUp {
			c.at.note("core of %s: %+v -> %s%s", c.at.ledger, call, answers[i].State, answers[i].Refusal)
		}
	}
	return answers, err
}

// till pays cash in or out, unless the account cannot spare it.
func (c *core) till(account string, change int64) (done bool) {
	c.With(func(r *books.Round) {
		a := r.Accounts[account]
		if done = change > 0 || !a.Frozen && a.Balance-a.Reserved+change >= 0; done {
			a.Balance += change
		}
	})
	return done
}

// remove pays an account out and deletes it, unless something is reserved for it.
func (c *core) remove(account string) (paidOut int64, done bool) {
	c.With(func(r *books.Round) {
		for _, one := range r.Reservations {
			if one.Account == account && one.State == banking.Reserved {
				return
			}
		}
		paidOut, done = r.Accounts[account].Balance, true
		delete(r.Accounts, account)
	})
	return paidOut, done
}
