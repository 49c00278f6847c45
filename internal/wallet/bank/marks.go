package bank

import (
	"cmp"
	"context"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A payment within our ledger has no hop elsewhere, so after a restore only the core remembers it. The core keeps
// every ID for good, so a mark is an ID that is released and was never reserved. See journal/marks-in-the-core.md.

// creditMark says that an order from an account on the ledger has paid a pooled one. A credit's own ID is its attempt's.
func creditMark(sender, key string) string {
	return "mark-" + protocol.Digest("bank credit", &sender, &key).String()
}

// arrivalMark says that an order on another ledger has paid a pooled account. It is empty for any other view.
func (d *Desk) arrivalMark(p *client.Payment) string {
	if _, pooled := d.Account(p.Receiver); !pooled || p.OrderTag == 0 || strings.HasPrefix(p.Sender, d.ledger+":") {
		return ""
	}
	return "mark-" + protocol.Digest("bank arrival", &p.Sender, &p.Receiver, &p.OrderTag).String()
}

// A span is some milliseconds that are aligned to their number, which is a power of spanRatio.
// Any time is in ten of them, and any lost window is made of a few dozen.
//
// A backup can end within a millisecond, which its cursors then divide. So a span with a tick is some cursors within that
// millisecond. If it has no length, it stands for those payments of the millisecond whose cursors are not known.
type span struct{ from, length, tick int64 }

func (s *span) Code(c *wire.Coder) { c.Fields(&s.from, &s.length, &s.tick) }

const (
	spanRatio   = 16
	longestSpan = 1 << 36
	// longestInTick is in cursors. A millisecond is taken to have fewer than spanRatio times as many, even if the ledger's time stands still.
	longestInTick = 1 << 20
)

// returnMark says that some of a payment was sent back in a span.
func returnMark(original string, s span) string {
	return "mark-" + protocol.Digest("bank return", &original, &s).String()
}

// likeMark says that a pooled account paid, in a span, an order whose key has the same likeness as some key.
func likeMark(sender, key string, s span) string {
	likeness := customer.LikenessIn(key)
	return "mark-" + protocol.Digest("bank likeness", &sender, &likeness, &s).String()
}

// spansAround takes a cursor of zero for one that is not known.
func spansAround(t time.Time, cursor uint64) (spans []span) {
	around := func(at, longest, tick int64) {
		for length := int64(1); length <= longest; length *= spanRatio {
			spans = append(spans, span{at - at%length, length, tick})
		}
	}
	if around(t.UnixMilli(), longestSpan, 0); cursor == 0 {
		return append(spans, span{tick: t.UnixMilli()})
	}
	around(int64(cursor), longestInTick, t.UnixMilli())
	return spans
}

func spansLostBy(era protocol.Era) (spans []span) {
	cover := func(at, end, longest, tick int64) {
		for at < end {
			length := longest
			for at%length != 0 || at+length > end {
				length /= spanRatio
			}
			spans, at = append(spans, span{at, length, tick}), at+length
		}
	}
	tick, next := int64(era.Kept.Time)/1000, int64(era.Kept.Cursor)+1
	cover(tick+1, int64(era.Began)/1000+1, longestSpan, 0)
	cover(next, (next/longestInTick+spanRatio+1)*longestInTick, longestInTick, tick)
	return append(spans, span{tick: tick})
}

// pooledEnd is the account that an order's marks are under.
func (d *Desk) pooledEnd(sender, receiver string) (account string, ok bool) {
	if account, ok = d.Account(sender); ok {
		return account, true
	}
	return d.Account(receiver)
}

// leavesMarks reports whether a view is the sender's, of an order with a pooled end.
func (d *Desk) leavesMarks(p *client.Payment) bool {
	_, pooled := d.pooledEnd(p.Sender, p.Receiver)
	return pooled && !p.Incoming && !wallet.TransferTo(p, p.Receiver)
}

// appendMarks comes before a payment's commits, so that none of those is without its marks.
func (d *Desk) appendMarks(calls []banking.Call, p *client.Payment, cursor uint64) []banking.Call {
	account, _ := d.pooledEnd(p.Sender, p.Receiver)
	mark := func(id string) { calls = append(calls, banking.Call{Do: banking.Release, Account: account, ID: id}) }
	markReturn := func() {
		for _, s := range spansAround(p.Updated, cursor) {
			mark(returnMark(p.Returns, s))
		}
	}
	if id := d.arrivalMark(p); id != "" && p.State == client.Paid {
		if mark(id); p.Returns != "" {
			for _, id := range nameMarks(p, cursor) {
				mark(id)
			}
			markReturn()
		}
	}
	if !d.leavesMarks(p) {
		return calls
	}
	_, debits := d.Account(p.Sender)
	switch {
	case debits: // The ID of the debit is the order's.
	case p.State == client.Paid:
		mark(creditMark(p.Sender, p.Key))
	default:
		mark(orderID(p.Sender, p.Key))
	}
	switch receiver, _ := d.Account(p.Receiver); {
	case p.State != client.Paid || p.Receiver != d.ledger+":"+receiver:
	case p.Returns != "":
		markReturn()
	case debits && customer.LikenessIn(p.Key) != "":
		for _, s := range spansAround(p.Updated, cursor) {
			mark(likeMark(p.Sender, p.Key, s))
		}
	}
	return calls
}

// askStates asks for the states of some IDs, by reserves that cannot succeed. Each question is otherwise like the one given.
func (d *Desk) askStates(like question, account string, ids []string, use func([]banking.Answer)) {
	answers, left := make([]banking.Answer, len(ids)), len(ids)
	for i, id := range ids {
		q := like
		q.call = banking.Call{Do: banking.Reserve, Account: account, ID: id, Amount: banking.Unpayable, Ticket: "question"}
		q.answer = func(a banking.Answer) {
			answers[i] = a
			if left--; left == 0 {
				use(answers)
			}
		}
		d.questions.push(&q)
	}
}

// unlessCredited puts an offer to the core, unless that has credited its order before, or another return of its original that is lost.
// The sender's ledger may have lost that return too, and so not count it.
func (d *Desk) unlessCredited(q *question) {
	offer := q.approval.Offer
	ids := []string{d.arrivalMark(offer)}
	if ids[0] == "" || !d.rows.Peek().Restored() {
		d.questions.push(q)
		return
	}
	for _, era := range d.Eras() {
		if offer.Returns != "" && era.Restored() {
			for _, s := range spansLostBy(era) {
				ids = append(ids, returnMark(offer.Returns, s))
			}
		}
	}
	d.askForOffer(q, ids, func(answers []banking.Answer) {
		switch found := finding(banking.Answer{}, answers); {
		case found == protocol.OK:
			d.questions.push(q)
		case found == customer.AlreadyPosted && finding(banking.Answer{}, answers[:1]) == protocol.OK:
			d.unlessLost(q)
		default:
			q.approval.Decide(found)
		}
	})
}

func (d *Desk) askForOffer(q *question, ids []string, use func([]banking.Answer)) {
	account, _ := d.Account(q.approval.Offer.Receiver)
	d.askStates(question{sender: q.sender, deadline: q.deadline, giveUp: q.giveUp}, account, ids, use)
}

// inquire asks for the state of each ID that a lost payment would have left.
func (d *Desk) inquire(q customer.Inquest) {
	ids := []string{orderID(q.Sender, q.Key)}
	if _, debits := d.Account(q.Sender); !debits {
		ids = append(ids, creditMark(q.Sender, q.Key))
	}
	for _, era := range q.Eras {
		for _, s := range spansLostBy(era) {
			if q.Alike {
				ids = append(ids, likeMark(q.Sender, q.Key, s))
			} else {
				ids = append(ids, returnMark(q.Returns, s))
			}
		}
	}
	account, _ := d.pooledEnd(q.Sender, cmp.Or(q.Receiver, q.Sender))
	d.askStates(question{sender: q.Sender, giveUp: time.Now().Add(answerTime)}, account, ids, func(answers []banking.Answer) {
		q.Done(finding(answers[0], answers[1:]))
	})
}

// Lost says why a key that the ledger lacks cannot be called unused, or is nil.
func (d *Desk) Lost(ctx context.Context, sender, key string) error {
	if len(d.pool) == 0 || !d.rows.Peek().Restored() {
		return nil
	}
	answered := make(chan protocol.Refusal, 1)
	d.inquire(customer.Inquest{Sender: sender, Key: key, Done: func(found protocol.Refusal) { answered <- found }})
	select {
	case found := <-answered:
		if found == protocol.OK || found == customer.AlreadyEnded {
			return nil
		}
		return customer.Explain(found, customer.CoreOf(d.ledger))
	case <-ctx.Done():
		return ctx.Err()
	}
}

// finding takes a refusal for an ID that has not ended, and silence for nothing.
func finding(order banking.Answer, marks []banking.Answer) protocol.Refusal {
	silent, marked := order == unanswered, false
	for _, a := range marks {
		silent, marked = silent || a == unanswered, marked || a.State == banking.Released
	}
	switch {
	case order.State == banking.Committed:
		return customer.AlreadyDebited
	case marked:
		return customer.AlreadyPosted
	case silent:
		return protocol.Unavailable
	case order.State == banking.Released:
		return customer.AlreadyEnded
	}
	return protocol.OK
}
