package bank

import (
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// This file has the core say whether one attempt of a universal payment within our ledger has executed.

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
