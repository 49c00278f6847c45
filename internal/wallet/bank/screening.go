package bank

import (
	"context"
	"log/slog"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/policy"
	"example.com/relay/protocol"
)

// explain passes on what an answer has beside its yes or no. A yes with spoilt data about the sender
// counts as no answer, since the payment would otherwise go with whatever its customer had written.
func explain(a banking.Answer, to func(reason, originator string)) banking.Answer {
	switch {
	case a.Refusal != "":
		to(a.Reason, "")
	case a.Parties != "":
		originator, spoilt := policy.TidyOriginator(string(a.Parties))
		if spoilt != nil {
			slog.Error("the core's data about a sender cannot be used, so the payment is refused", "cause", spoilt.Message)
			return unanswered
		}
		to("", originator)
	}
	return a
}

// ScreenCash asks the core whether a deposit or a withdrawal may be made.
func (d *Desk) ScreenCash(ctx context.Context, account string, deposit bool, cash client.Cash) error {
	answered := make(chan banking.Answer, 1)
	call := banking.Call{
		Do: banking.Screen, Cash: true, Account: account, Incoming: deposit, Amount: cash.Amount,
		Counterparty: d.ledger + ":" + client.Float, Key: text(cash.Key), Memo: text(cash.Reference),
	}
	d.questions.push(&question{call: call, giveUp: time.Now().Add(patience), answer: func(a banking.Answer) { answered <- a }})
	select {
	case a := <-answered:
		if refusal := screened(a, customer.NotApproved); refusal != protocol.OK {
			return customer.Explain(refusal, customer.WithReason(customer.CoreOf(d.ledger), a.Reason))
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
