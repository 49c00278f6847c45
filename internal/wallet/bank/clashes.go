package bank

import (
	"context"
	"time"

	"example.com/relay/client/banking"
	"example.com/relay/internal/wallet/customer"
)

// A core refuses a reserve whose ID it has with another ticket. That may be for another order, or for the same one
// with other data about its sender. The process that made it may be gone, so only the core's list can say which.

var originatorChanged = banking.Answer{Refusal: string(customer.OriginatorChanged)}

// judgeClashes answers such orders until ctx ends. Any customer can cause one, so they take no asker's time.
func (d *Desk) judgeClashes(ctx context.Context) {
	for {
		select {
		case <-d.clashes.news:
		case <-ctx.Done():
			return
		}
		for _, q := range d.clashes.take(1) {
			d.judgeClash(ctx, q)
		}
	}
}

func (d *Desk) judgeClash(ctx context.Context, q *question) {
	answer := unanswered
	if time.Now().Before(q.giveUp) {
		id := q.call.ID
		open, err := try(ctx, d, answerTime, func(ctx context.Context) ([]banking.Reservation, error) {
			return d.core.Reservations(ctx, id[:len(id)-1]) // An ID ends in a digest, so none comes between the two.
		})
		listed := len(open) > 0 && open[0].ID == id
		if err != nil || !listed && !q.unlisted { // It may have ended meanwhile, which the next reserve shows.
			q.unlisted = err == nil
			d.askLater(q)
			return
		}
		if answer = (banking.Answer{Refusal: banking.KeyReused}); listed && sameOrder(open[0].Ticket, q.call.Ticket) {
			answer = originatorChanged
		}
	}
	d.answer(ctx, []*question{q}, func(int) banking.Answer { return answer })
}

func sameOrder(first, second string) bool {
	a, ours := parseTicket(first)
	b, _ := parseTicket(second)
	return ours && ticket{Order: a.Order}.String() == ticket{Order: b.Order}.String()
}
