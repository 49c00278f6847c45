package console

import (
	"context"
	"slices"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
)

const (
	maxListed = 30
	lookBack  = 50 // Changes on each ledger to read from before the watch began.
	// Events cost a wallet much more than counts do. Once one has sent maxEvents
	// in a round, it is left alone for a rest.
	maxEvents = 100
	rest      = 5 * round
)

// follow lists a wallet's outgoing payments, or a sample of them, until the watch ends.
func (w *watch) follow(ctx context.Context, ledger string) {
	node.Sleep(ctx, round/4) // For the replicas to tell their cursors.
	for after := w.cursor(ledger); ctx.Err() == nil; {
		busy := w.read(ctx, ledger, after)
		w.Lock()
		// Their ends may now be missed.
		w.recent = slices.DeleteFunc(w.recent, func(p client.Payment) bool {
			return !p.State.Final() && strings.HasPrefix(p.Sender, ledger+":")
		})
		w.Unlock()
		if busy {
			node.Sleep(ctx, rest)
			after = client.Now
		} else {
			node.Sleep(ctx, round)
			after = w.cursor(ledger)
		}
	}
}

// cursor is a little before the present, if we have a replica to tell us when that is.
func (w *watch) cursor(ledger string) uint64 {
	w.Lock()
	defer w.Unlock()
	for _, replica := range w.directory.Ledger(ledger).Replicas {
		if r := w.reports[replica]; r.Status != nil && r.Ready && r.Ledger != nil {
			return r.Ledger.Cursor - min(r.Ledger.Cursor, lookBack)
		}
	}
	return client.Now
}

func (w *watch) read(ctx context.Context, ledger string, after uint64) (busy bool) {
	stream, err := w.wallets[ledger].Events(ctx, after)
	if err != nil {
		return false
	}
	defer stream.Close()
	for n, since := 0, time.Now(); n < maxEvents; n++ {
		e, err := stream.Next()
		if err != nil {
			return false
		}
		if time.Since(since) > round {
			n, since = 0, time.Now()
		}
		if p := &e.Payment; p.Key != "" && (p.State != client.Paid || p.Mode != "") { // Not incoming, nor cash or another plain transfer.
			w.list(e.Payment)
		}
	}
	return true
}

func (w *watch) list(p client.Payment) {
	w.Lock()
	defer w.Unlock()
	p.Receipt = nil
	w.recent = insert(w.recent, p)
	if p.State == client.Refunded || p.State == client.Refused {
		w.failed = insert(w.failed, p)
	}
}

func insert(list []client.Payment, p client.Payment) []client.Payment {
	if i := slices.IndexFunc(list, func(q client.Payment) bool { return q.Key == p.Key && q.Sender == p.Sender }); i >= 0 {
		if list[i].State.Final() { // An event may come twice.
			return list
		}
		list = slices.Delete(list, i, i+1)
	}
	i, _ := slices.BinarySearchFunc(list, p, func(q, p client.Payment) int { return p.Updated.Compare(q.Updated) })
	list = slices.Insert(list, i, p)
	return list[:min(len(list), maxListed)]
}
