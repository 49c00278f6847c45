package bank

import (
	"context"

	"example.com/relay/client/banking"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// This file has the core remember which holders its accounts have been given, and which have left, by a mark for each.

// Keeps reports whether the core says that it has an account. One that has no list of them does not.
func (d *Desk) Keeps(ctx context.Context, account string) (bool, error) {
	a, err := d.LookUp(ctx, account)
	if a.Refusal == banking.UnknownAccount {
		return false, nil
	}
	return !a.Unchecked, err
}

// Remember leaves the marks of at most banking.MaxCalls tenures.
func (d *Desk) Remember(ctx context.Context, all []holders.Tenure) error {
	_, err := d.marked(ctx, all, banking.Call{Do: banking.Release})
	return err
}

// Recall reports which of as many have their marks.
func (d *Desk) Recall(ctx context.Context, all []holders.Tenure) ([]bool, error) {
	return d.marked(ctx, all, banking.Call{Do: banking.Reserve, Amount: banking.Unpayable, Ticket: "question"})
}

func (d *Desk) marked(ctx context.Context, all []holders.Tenure, like banking.Call) (marked []bool, _ error) {
	if len(all) == 0 {
		return nil, nil
	}
	var calls []banking.Call
	for _, t := range all {
		tag := "bank holder"
		if t.Ended {
			tag = "bank holder's end"
		}
		like.Account, like.ID = t.Account, "mark-"+protocol.Digest(tag, &t.Account, new(uint64(t.Holder))).String()
		calls = append(calls, like)
	}
	answers, err := try(ctx, d, answerTime, func(ctx context.Context) ([]banking.Answer, error) { return d.core.Do(ctx, calls) })
	if err != nil {
		return nil, customer.Explain(protocol.Unavailable, customer.CoreOf(d.ledger))
	}
	for _, a := range answers {
		marked = append(marked, a.State == banking.Released)
	}
	return marked, nil
}
