package bank

import (
	"context"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// This file has the core say whether it has posted a payment: one attempt of a universal one within our ledger, or one that has two IDs.

// attemptMark is needed unless that leaves a credit, since a debit's ID is the same for every attempt.
func (d *Desk) attemptMark(p *client.Payment) (_ banking.Call, needed bool) {
	account, debits := d.Account(p.Sender)
	if _, credits := d.Account(p.Receiver); credits || !debits || p.Mode != client.Universal || !strings.HasPrefix(p.Receiver, d.ledger+":") {
		return banking.Call{}, false
	}
	return banking.Call{Do: banking.Release, Account: account, ID: "mark-" + p.ID}, true
}

func (d *Desk) askPosted(q customer.Posting) {
	left, posted := d.credit(q.Offer), banking.Committed
	if mark, needed := d.attemptMark(q.Offer); needed {
		left, posted = mark, banking.Released
	}
	d.askStates(question{sender: q.Offer.Sender, giveUp: time.Now().Add(answerTime)}, left.Account, []string{left.ID}, func(answers []banking.Answer) {
		switch a := answers[0]; {
		case a == unanswered:
			q.Done(protocol.Unavailable)
		case a.State == posted:
			q.Done(customer.AlreadyPosted)
		default:
			q.Done(protocol.OK)
		}
	})
}

// asCredited gives a payment its EarlierID, if the core has credited it under that. It asks until it is answered, or ctx ends.
func (d *Desk) asCredited(ctx context.Context, p *client.Payment) (*client.Payment, error) {
	if p.EarlierID == "" {
		return p, nil
	}
	earlier := *p
	earlier.ID = p.EarlierID
	if _, credits := d.sides(p); !credits {
		return p, nil
	}
	for call, answered := d.credit(&earlier), make(chan banking.Answer, 1); ; {
		d.askStates(question{giveUp: time.Now().Add(answerTime)}, call.Account, []string{call.ID}, func(a []banking.Answer) { answered <- a[0] })
		select {
		case a := <-answered:
			if a.State == banking.Committed {
				return &earlier, nil
			} else if a != unanswered {
				return p, nil
			}
		case <-ctx.Done():
		}
		if !node.Sleep(ctx, tryAgain) {
			return nil, ctx.Err()
		}
	}
}
