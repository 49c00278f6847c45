package send

import (
	"cmp"
	"slices"

	"example.com/relay/client"
)

// shown reports whether our ledger has an order, in a slot or in a row. Until then it may turn out to be a repeat, or be lost.
func (p *payment) shown() bool { return p.saved != nil || p.keeping == kept || p.overtaken }

// Resumed reports whether we have taken up every order that an earlier process left. Until then UnderWay may lack some.
func (s *Sender) Resumed() bool {
	return s.resuming == 0 && s.swept
}

// UnderWay lists the orders that have been answered and have not ended: one account's, or all if that is empty.
func (s *Sender) UnderWay(account string) client.UnderWay {
	var found []*payment
	for key, p := range s.payments {
		if (account == "" || key.sender == account) && p.shown() {
			found = append(found, p)
		}
	}
	slices.SortFunc(found, func(a, b *payment) int {
		if a.ordered != b.ordered {
			return cmp.Compare(b.ordered, a.ordered)
		}
		return cmp.Or(cmp.Compare(b.Deadline, a.Deadline), cmp.Compare(a.Order.Sender, b.Order.Sender), cmp.Compare(a.Order.Key, b.Order.Key))
	})
	list := client.UnderWay{Payments: []client.Payment{}, Count: len(found)}
	for _, p := range found[:min(len(found), client.MaxUnderWay)] {
		if p.saved != nil {
			list.Payments = append(list.Payments, p.saved.Payment)
		} else {
			list.Payments = append(list.Payments, s.waiting(p))
		}
	}
	return list
}
