package payroll

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

const (
	// atOnce is within the calls that a customer's token may have open.
	atOnce = 60
	pause  = 250 * time.Millisecond
	// maxTries bounds a row's keys, since after a restore each must be looked up.
	maxTries = 5
)

// A Wallet is the sender's, as a client.Client has it.
type Wallet interface {
	Info(context.Context) (client.Info, error)
	Account(ctx context.Context, account string) (client.Account, error)
	Quote(context.Context, client.Order) (client.Quote, error)
	Pay(context.Context, client.Order) (client.Payment, error)
	Payment(ctx context.Context, sender, key string) (client.Payment, error)
	Wait(ctx context.Context, sender, key string) (client.Payment, error)
}

// A Run pays each of its receivers at most once, however often it is repeated under one name, and however its file is changed.
type Run struct {
	Name   string // A protocol.ValidName.
	Rows   []*Row
	Wallet Wallet
	// Order has the sender, and what else all the orders share. Each has Within for its receiver to sign.
	Order  client.Order
	Within time.Duration
	// Retry sends again the rows that an earlier run saw fail.
	Retry bool
	// Patience is how long the wallet may leave one call unanswered, beyond a payment's own time. Zero is for ever.
	Patience time.Duration

	done  atomic.Int64
	spare float64 // The share of the unsent rows' cost that the sender has beyond that.
}

// Done is how many rows the present step has finished with. Any goroutine may ask.
func (r *Run) Done() int { return int(r.done.Load()) }

// each stops at the first error.
func (r *Run) each(ctx context.Context, do func(context.Context, int, *Row) error) error {
	r.done.Store(0)
	group, rest := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := 0; i < len(r.Rows) && rest.Err() == nil; i++ {
		group.Go(func() error { defer r.done.Add(1); return do(rest, i, r.Rows[i]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// insist repeats a call while the wallet is busy or does not answer.
func insist[T any](ctx context.Context, limit time.Duration, call func(context.Context) (T, error)) (T, error) {
	if limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, limit)
		defer cancel()
	}
	for {
		result, err := call(ctx)
		if err == nil || lasting(err) != nil || !node.Sleep(ctx, pause) {
			return result, err
		}
	}
}

// lasting returns the refusal in an error, unless a repeat may be taken.
func lasting(err error) *client.Error {
	if client.Passing(err) {
		return nil
	}
	refusal, _ := errors.AsType[*client.Error](err)
	return refusal
}

// key has nothing that an edit of the file could change, but the receiver. A try is made only once the one before has failed.
func (r *Run) key(row *Row, try int) string {
	const longest = 58 // With the name and the try, that is within a key's 128 bytes.
	receiver := strings.ToLower(row.Receiver)
	if len(receiver) > longest {
		receiver = protocol.KeyOf(receiver).String()[:longest]
	}
	return fmt.Sprintf("%s/%s/%d", r.Name, receiver, try)
}

func (r *Run) setTry(row *Row, try int) { row.try, row.Key = try, r.key(row, try) }

// Survey finds what earlier runs have done, and quotes the rest. It moves no money.
func (r *Run) Survey(ctx context.Context) error {
	faults := make([]error, len(r.Rows))
	restored, err := insist(ctx, r.Patience, r.restored)
	if err != nil {
		return err
	}
	var faulty atomic.Bool
	err = r.each(ctx, func(ctx context.Context, i int, row *Row) error {
		defer func() { faulty.CompareAndSwap(false, faults[i] != nil) }()
		last, err := r.lastTry(ctx, row, restored)
		switch {
		case err != nil:
			return err
		case failed(&last) && r.Retry && last.Key == r.key(row, maxTries):
			faults[i] = fmt.Errorf("it has failed %d times: take it out, and pay it in a run of its own", maxTries)
		case last.State == "", failed(&last) && r.Retry, spoiled(last.Failure) && row.try <= maxTries:
			q, err := r.quote(ctx, row, &faulty)
			if row.Cost, row.quoted, row.mode, faults[i] = q.Cost, q.Cost, q.Mode, err; lasting(err) == nil {
				return err
			}
		case last.Receiver != row.Receiver && !failed(&last):
			faults[i] = fmt.Errorf("the run %s has already paid %s, which is not %s: put that back, or pay this one in a run of its own", r.Name, last.Receiver, row.Receiver)
		case last.Amount != row.Amount && !failed(&last):
			faults[i] = fmt.Errorf("the run %s has already sent %s another amount: put that back, and pay any difference in a run of its own", r.Name, row.Receiver)
		default:
			row.Earlier = true
			row.show(&last)
		}
		return nil
	})
	var wrong problems
	for i, fault := range faults {
		wrong.add(r.Rows[i].Line, fault)
	}
	if err != nil {
		return err
	} else if len(wrong) > 0 {
		return fmt.Errorf("nothing was sent, because of these rows:\n%w", wrong)
	}
	sender, err := insist(ctx, r.Patience, func(ctx context.Context) (client.Account, error) { return r.Wallet.Account(ctx, r.Order.Sender) })
	cost := max(Summarize(r.Rows).Unsent.Cost, 1)
	r.spare = min(max(float64(sender.Available-cost)/float64(cost), 0), 1)
	return err
}

// Departed returns a row, with no line, for each of some receivers that the file no longer has, and that the run has paid or may have.
func (r *Run) Departed(ctx context.Context, receivers []string) ([]*Row, error) {
	restored, err := insist(ctx, r.Patience, r.restored)
	if err != nil {
		return nil, err
	}
	seen, former := map[string]bool{}, new(Run)
	for _, row := range r.Rows {
		seen[r.key(row, 1)] = true
	}
	for _, receiver := range receivers {
		if row := (&Row{Receiver: receiver, Earlier: true}); !seen[r.key(row, 1)] {
			seen[r.key(row, 1)], former.Rows = true, append(former.Rows, row)
		}
	}
	err = former.each(ctx, func(ctx context.Context, _ int, row *Row) error {
		last, err := r.lastTry(ctx, row, restored)
		if !failed(&last) {
			row.Amount, row.Memo = last.Amount, last.Memo
			row.show(&last)
		}
		return err
	})
	return slices.DeleteFunc(former.Rows, func(row *Row) bool { return row.State == "" }), err
}

func (r *Run) restored(ctx context.Context) (bool, error) {
	// The wallet knows only once it serves, which any answer about a payment shows.
	if _, err := r.Wallet.Payment(ctx, r.Order.Sender, r.Name); err != nil && customer.RefusalOf(err) != protocol.NotFound {
		return false, err
	}
	info, err := r.Wallet.Info(ctx)
	return info.Restored, err
}

// failed reports whether a payment has surely not reached its receiver.
func failed(p *client.Payment) bool { return p.State.Final() && p.State != client.Paid && !doubtful(p) }

// doubtful reports whether a payment has ended unpaid, though its receiver may have the money.
func doubtful(p *client.Payment) bool {
	if p.Failure == nil {
		return false
	}
	switch protocol.Refusal(p.Failure.Code) {
	case customer.AlreadyDebited, customer.AlreadyPosted, customer.PossibleRepeat:
		return true
	case customer.LostInRestore:
		return p.Mode != client.Atomic
	case protocol.Stalled:
		return p.Mode == client.Universal
	}
	return false
}

// spoiled reports whether a try was refused only because a bank's core had seen its key: from a wallet that then died,
// or in a try that failed and was lost by a restore. The row goes on to its next key, which may be the one that paid.
func spoiled(failure *client.Error) bool {
	return failure != nil && (protocol.Refusal(failure.Code) == protocol.KeyReused || protocol.Refusal(failure.Code) == customer.AlreadyEnded)
}

// lastTry returns a row's latest payment, if it has one, and leaves it with the key of the next.
// A restore forgets the tries that failed, or why they did, and brings back the one that paid. So a missing or a doubtful one is then not the end.
func (r *Run) lastTry(ctx context.Context, row *Row, restored bool) (last client.Payment, _ error) {
	r.setTry(row, 1)
	for try := 1; try <= maxTries; try++ {
		p, err := insist(ctx, r.Patience, func(ctx context.Context) (client.Payment, error) {
			return r.Wallet.Payment(ctx, r.Order.Sender, r.key(row, try))
		})
		lost := client.Payment{State: client.Refused, Key: r.key(row, try), Receiver: row.Receiver, Amount: row.Amount, Failure: lasting(err)}
		switch missing := customer.RefusalOf(err) == protocol.NotFound; {
		case doubtful(&lost): // Only the bank's core still has it.
			return lost, nil
		case missing && restored:
		case missing:
			return last, nil
		case err != nil, !p.State.Final(), p.State == client.Paid:
			return p, err
		default:
			last = p
			r.setTry(row, try+1)
		}
	}
	return last, nil
}

func (r *Run) order(row *Row) client.Order {
	o := r.Order
	o.Key, o.Receiver, o.Amount, o.Memo, o.Deadline = row.Key, row.Receiver, row.Amount, row.Memo, time.Now().Add(r.Within)
	o.ReceiverName = row.Name
	return o
}

// quote waits until the receiver's wallet has said that the account exists, unless some row is faulty, and nothing will be sent anyway.
func (r *Run) quote(ctx context.Context, row *Row, faulty *atomic.Bool) (client.Quote, error) {
	return insist(ctx, r.Patience, func(ctx context.Context) (client.Quote, error) {
		q, err := r.Wallet.Quote(ctx, r.order(row))
		switch refusal, _ := errors.AsType[*client.Error](err); {
		case refusal != nil && refusal.Code == string(protocol.Busy) && faulty.Load():
			err = nil // Nothing will be sent, and too many wrong names may be why no more are checked.
		case err == nil && q.Unchecked != nil && !faulty.Load():
			err = customer.Refuse(protocol.Unavailable, "nothing was sent, since the receiver on line %d could not be checked: %s", row.Line, q.Unchecked.Message)
		}
		return q, err
	})
}

func (row *Row) show(p *client.Payment) {
	row.State, row.Key, row.ID, row.Cost, row.Failure = p.State, p.Key, p.ID, p.Cost, p.Failure
	row.doubtful = doubtful(p)
}

// Pay sends the rows that Survey has left unsent, and waits for every row to end. It stops if the wallet will not answer, or take orders.
func (r *Run) Pay(ctx context.Context) error {
	return r.each(ctx, func(ctx context.Context, _ int, row *Row) error {
		for {
			if err := r.finish(ctx, row); err != nil || !spoiled(row.Failure) || row.try >= maxTries {
				return err
			}
			r.setTry(row, row.try+1)
			row.State, row.Cost, row.Failure = Unsent, row.quoted, nil
		}
	})
}

// finish sees a row's present try to its end.
func (r *Run) finish(ctx context.Context, row *Row) error {
	if row.State == Unsent && ctx.Err() == nil {
		if err := r.send(ctx, row); err != nil {
			return err
		}
	}
	if row.State.Final() || row.State == Unsent {
		return nil
	}
	limit := r.Patience
	if limit > 0 {
		limit += r.Within
	}
	p, err := insist(ctx, limit, func(ctx context.Context) (client.Payment, error) { return r.Wallet.Wait(ctx, r.Order.Sender, row.Key) })
	if err == nil && p.Amount != row.Amount {
		return fmt.Errorf("line %d: another run named %s has just sent %s another amount", row.Line, r.Name, row.Receiver)
	} else if err == nil {
		row.show(&p)
	}
	return err
}

func (r *Run) send(ctx context.Context, row *Row) error {
	o := r.order(row)
	// A bank's core reserves the whole limit, so a row has no more margin than its share of what the sender can spare.
	o.Mode, o.MaxCost, row.State = row.mode, min(Limit(row.Cost), row.Cost+int64(float64(row.Cost)*r.spare)), Unknown
	p, err := insist(ctx, r.Patience, func(ctx context.Context) (client.Payment, error) { return r.Wallet.Pay(ctx, o) })
	if err == nil {
		row.show(&p)
	} else if customer.RefusalOf(err) == protocol.KeyReused { // The same command has got there first.
		return nil
	}
	return err
}

// Limit is the most to pay for what was quoted at some cost. The margin lets the wallet go round a connector that refuses or stalls.
func Limit(quoted int64) int64 { return min(quoted+quoted/100, int64(protocol.MaxAmount)) }
