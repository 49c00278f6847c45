package bank

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

const (
	// askers is how many requests of reserves and look-ups may be with the core. Each takes all that
	// has gathered, so few make for large transactions, and more than one lets the rest pass one that is lost.
	askers = 3
	// answerTime is for one such request. A question is repeated for patience, and then no answer means no.
	answerTime = 3 * time.Second
	patience   = 10 * time.Second
	// firstPause comes after the first answer that a question is pending.
	firstPause = 15 * time.Millisecond
)

// A question is a call that somebody waits for. Its answer is given in the wallet's turn.
type question struct {
	approval *wallet.Approval // Nil for a look-up.
	call     banking.Call     // An approval's is made when it is first sent.
	sender   string           // An address, or empty for a look-up of our own.
	deadline time.Time        // The payment's, if it has one. It is asked once even after that, so that the core is not blamed.
	giveUp   time.Time
	pause    time.Duration // The last, if the core has called it pending.
	unlisted bool          // It has met another ticket, which the core then did not list.
	answer   func(banking.Answer)
}

// questions take turns by who caused them, so that dust delays only its own sender.
type questions struct {
	*sync.Mutex
	queue flow.Queue[*question]
	news  node.Bell
}

func newQuestions() questions { return questions{Mutex: new(sync.Mutex), news: node.NewBell()} }

func (qs *questions) push(q *question) {
	ledger, _, _ := strings.Cut(q.sender, ":")
	qs.Lock()
	defer qs.Unlock()
	qs.queue.Push(q, 1, ledger, cmp.Or(q.sender, q.call.Account))
	qs.news.Ring()
}

func (qs *questions) take(most int) (some []*question) {
	qs.Lock()
	defer qs.Unlock()
	for len(some) < most && qs.queue.Len() > 0 {
		q, _ := qs.queue.Pop()
		some = append(some, q)
	}
	if qs.queue.Len() > 0 {
		qs.news.Ring()
	}
	return some
}

// Notify takes the news of a round, in the core's turn.
func (d *Desk) Notify(news []any) {
	for _, item := range news {
		switch item := item.(type) {
		case wallet.Approval:
			d.approve(item)
		case customer.Lookup:
			d.confirm(item)
		case customer.Inquest:
			d.inquire(item)
		case customer.Posting:
			d.askPosted(item)
		}
	}
}

// confirm looks up an account for another wallet, and then screens its order if it has one. That wallet asks again if it has time.
func (d *Desk) confirm(l customer.Lookup) {
	giveUp := time.Now().Add(answerTime)
	d.questions.push(&question{call: banking.Call{Do: banking.LookUp, Account: l.Account}, sender: l.Sender, giveUp: giveUp, answer: func(found banking.Answer) {
		switch {
		case found == unanswered, found.Refusal == banking.UnknownAccount && d.pool.Has(l.Account):
			l.Done(protocol.Refusal(found.Refusal), "")
		case l.Offer == nil:
			l.Done(protocol.OK, found.Name)
		default:
			call := d.credit(l.Offer)
			call.Do, call.ID, call.Parties = banking.Screen, "", client.Parties(l.Parties)
			d.questions.push(&question{call: call, sender: l.Sender, giveUp: giveUp, answer: func(a banking.Answer) {
				l.Done(screened(a, protocol.Declined), found.Name)
			}})
		}
	}})
}

// screened takes anything but a plain yes for a no.
func screened(a banking.Answer, no protocol.Refusal) protocol.Refusal {
	switch {
	case a.State == banking.Approved && a.Refusal == "":
		return protocol.OK
	case a == unanswered:
		return protocol.Unavailable
	}
	return no
}

func (d *Desk) approve(a wallet.Approval) {
	q := &question{approval: &a, giveUp: time.Now().Add(patience)}
	q.answer = func(got banking.Answer) {
		if a.Explain != nil {
			got = explain(got, a.Explain)
		}
		if q.call.Do == banking.Screen {
			a.Decide(screened(got, customer.NotApproved))
		} else {
			a.Decide(verdict(got))
		}
	}
	if a.Order != nil {
		q.sender, q.deadline = a.Order.Sender, a.Order.Deadline
		d.questions.push(q)
	} else {
		q.sender, q.deadline = a.Offer.Sender, a.Offer.Deadline
		d.unlessCredited(q)
	}
}

var unanswered = banking.Answer{Refusal: string(protocol.Unavailable)}

// verdict lets a payment go on only while its money is reserved. An ID that has ended is a repeat's, whose slot then gives the true answer.
func verdict(a banking.Answer) protocol.Refusal {
	switch a.Refusal {
	case banking.UnknownAccount, banking.InsufficientFunds, banking.Frozen, banking.KeyReused, unanswered.Refusal, originatorChanged.Refusal:
		return protocol.Refusal(a.Refusal)
	case "":
		switch a.State {
		case banking.Reserved:
			return protocol.OK
		case banking.Committed:
			return customer.AlreadyDebited
		}
		return customer.AlreadyEnded
	}
	return customer.NotApproved
}

// LookUp reads a pooled account from the core.
func (d *Desk) LookUp(ctx context.Context, account string) (banking.Answer, error) {
	answered := make(chan banking.Answer, 1)
	d.questions.push(&question{
		call: banking.Call{Do: banking.LookUp, Account: account}, giveUp: time.Now().Add(answerTime), answer: func(a banking.Answer) { answered <- a },
	})
	select {
	case a := <-answered:
		if a.Refusal != "" {
			return a, customer.Explain(verdict(a), customer.CoreOf(d.ledger))
		}
		return a, nil
	case <-ctx.Done():
		return banking.Answer{}, ctx.Err()
	}
}

// ask puts questions to the core until ctx ends.
func (d *Desk) ask(ctx context.Context) {
	for {
		select {
		case <-d.questions.news:
		case <-ctx.Done():
			return
		}
		var asked, dropped []*question
		var calls []banking.Call
		for _, q := range d.questions.take(banking.MaxCalls) {
			if q.call.Do == "" {
				q.call = d.vet(q.approval)
			}
			if _, forgone := d.forgone.Load(q.call.ID); forgone && q.approval != nil || time.Now().After(q.giveUp) {
				dropped = append(dropped, q)
			} else {
				asked, calls = append(asked, q), append(calls, q.call)
			}
		}
		d.answer(ctx, dropped, func(int) banking.Answer { return unanswered })
		if len(calls) == 0 {
			continue
		}
		answers, err := try(ctx, d, answerTime, func(ctx context.Context) ([]banking.Answer, error) { return d.core.Do(ctx, calls) })
		if err == nil {
			asked, answers = d.postpone(asked, answers)
			d.answer(ctx, asked, func(i int) banking.Answer { return answers[i] })
			continue
		}
		for _, q := range asked {
			d.askAgain(q)
		}
		node.Sleep(ctx, tryAgain)
	}
}

func (d *Desk) askAgain(q *question) {
	if !q.deadline.IsZero() && q.deadline.Before(q.giveUp) {
		q.giveUp = q.deadline
	}
	d.questions.push(q)
}

// postpone has whatever is pending asked again, and any order that meets another ticket compared with that. It returns the rest.
func (d *Desk) postpone(asked []*question, answers []banking.Answer) (rest []*question, theirs []banking.Answer) {
	for i, q := range asked {
		switch {
		case answers[i].State == banking.Pending:
			d.askLater(q)
		case answers[i].Refusal == banking.KeyReused && q.call.Do == banking.Reserve && q.approval != nil && q.approval.Order != nil:
			d.clashes.push(q)
		default:
			rest, theirs = append(rest, q), append(theirs, answers[i])
		}
	}
	return rest, theirs
}

// askLater waits longer each time.
func (d *Desk) askLater(q *question) {
	q.pause = min(max(q.pause*3/2, firstPause), tryAgain)
	time.AfterFunc(q.pause, func() { d.askAgain(q) })
}

func (d *Desk) answer(ctx context.Context, some []*question, answerTo func(int) banking.Answer) {
	if len(some) == 0 {
		return
	}
	_ = d.wallet.InTurn(ctx, func() { // It fails only if the wallet is stopping.
		for i, q := range some {
			q.answer(answerTo(i))
		}
	})
}
