package api

import (
	"cmp"
	"errors"
	"sync"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/orders"
	"example.com/relay/protocol"
)

// batch hands over a caller's answers and its orders side by side, so that neither waits for the other.
func (s *server) batch(r *request) (any, error) {
	batches := r.customer + " " + r.Pattern
	open := s.usage.countCall(batches, 1)
	defer s.usage.countCall(batches, -1)
	b, err := s.readBatch(r, open)
	if err != nil {
		return nil, err
	}
	var result client.BatchResult
	var ordersFailed, answersFailed error
	var ordering sync.WaitGroup
	order := func() {
		if len(b.Orders) > 0 {
			result.Orders, ordersFailed = s.takeOrders(r, b.Orders)
		}
	}
	if len(b.Accept)+len(b.Decline) == 0 {
		order()
	} else {
		if len(b.Orders) > 0 {
			ordering.Go(order)
		}
		result.Accept, result.Decline, answersFailed = s.answerOffers(r, b.Accept, b.Decline)
	}
	ordering.Wait()
	return conclude(b, result, ordersFailed, answersFailed)
}

func (s *server) readBatch(r *request, open int) (b client.Batch, err error) {
	if err := r.decodeUnless(&b, func(body []byte) error {
		return cmp.Or(s.refuseWhileOut(r, body), shedUnread(body, open, s.core.load))
	}); err != nil {
		return b, err
	}
	if items := len(b.Orders) + len(b.Accept) + len(b.Decline); items > client.MaxBatch {
		return b, wallet.Refuse(protocol.Malformed, "a batch holds at most %d items, and this has %d", client.MaxBatch, items)
	}
	if err := r.mayHandOver(len(b.Orders), len(b.Accept)+len(b.Decline)); err != nil {
		return b, err
	}
	return b, r.spend(orderCost*len(b.Orders) + eventCost*(len(b.Accept)+len(b.Decline)))
}

// takeOrders returns the refusals of the orders that were not taken in, by their places.
func (s *server) takeOrders(r *request, batch []client.Order) (map[int]*client.Error, error) {
	read := orders.ReadAll(s.ledger, batch, r.mayUse)
	return askAsHolder(r, s.core, func(w *wallet.Wallet, done wallet.Answer[map[int]*client.Error]) {
		w.Take(gone(r.Context()), read, func(refused map[int]*client.Error) { done(refused, nil) })
	})
}

// conclude makes one answer of a batch's two parts. An error answer says that nothing
// has changed, so a part's refusal is each of its items' unless the other part had no effect either.
func conclude(b client.Batch, result client.BatchResult, ordersFailed, answersFailed error) (client.BatchResult, error) {
	orders, ordersRefused := errors.AsType[*client.Error](ordersFailed)
	answers, answersRefused := errors.AsType[*client.Error](answersFailed)
	switch {
	case ordersFailed != nil && !ordersRefused:
		return result, ordersFailed
	case answersFailed != nil && !answersRefused:
		return result, answersFailed
	case (ordersRefused || len(b.Orders) == 0) && (answersRefused || len(b.Accept)+len(b.Decline) == 0):
		return result, cmp.Or(ordersFailed, answersFailed)
	case ordersRefused:
		result.Orders = refuseAll(b.Orders, orders)
	case answersRefused:
		result.Accept, result.Decline = refuseAll(b.Accept, answers), refuseAll(b.Decline, answers)
	}
	return result, nil
}

func refuseAll[T any](items []T, why *client.Error) map[int]*client.Error {
	return refusals(items, func(T) *client.Error { return why })
}

func refusals[T any](items []T, do func(T) *client.Error) map[int]*client.Error {
	refused := map[int]*client.Error{}
	for i, item := range items {
		if refusal := do(item); refusal != nil {
			refused[i] = refusal
		}
	}
	return refused
}
