package send

import (
	"cmp"
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/protocol"
)

// shown reports whether our ledger has an order, in a slot or in a row. Until then it may turn out to be a repeat, or be lost.
func (p *payment) shown() bool { return p.saved != nil || p.keeping == kept || p.overtaken }

// Resumed reports whether we have taken up every order that an earlier process left. Until then UnderWay may lack some.
func (s *Sender) Resumed() bool {
	return s.resuming == 0 && s.Sweep.Swept()
}

// UnderWay lists the orders that have been answered and have not ended: one account's, or all if that is empty.
func (s *Sender) UnderWay(account string) client.UnderWay {
	var found []*payment
	for key, p := range s.payments {
		if (account == "" || key.Sender == account) && p.shown() {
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

// FromPool lists, in no order, every order of a pooled account that has not ended. One that has not been answered may be paid all the same.
func (s *Sender) FromPool() []client.Payment {
	found := []client.Payment{}
	for _, p := range s.payments {
		if s.home.InPool(p.Order.Sender) {
			found = append(found, s.waiting(p))
		}
	}
	return found
}

// Ordering reports which of some accounts have orders that have not ended. It does not know until the sweep has.
func (s *Sender) Ordering(accounts []string) (_ map[string]bool, known bool) {
	ordering := make(map[string]bool, len(accounts))
	for _, account := range accounts {
		ordering[account] = false
	}
	note := func(key slots.Key) {
		if _, asked := ordering[key.Sender]; asked {
			ordering[key.Sender] = true
		}
	}
	for key := range s.payments {
		note(key)
	}
	for key := range s.Sweep.Loose {
		note(key)
	}
	return ordering, s.Sweep.Swept()
}

// EachOrder names, in no order, every order that has not ended, whether or not our ledger has it.
// A key is empty while it is being read. Until the sweep has ended, some may be missing.
func (s *Sender) EachOrder(f func(account, key string)) {
	for _, p := range s.payments {
		f(p.Order.Sender, p.Order.Key)
	}
	for key := range s.Sweep.Loose {
		if s.payments[key] == nil {
			f(key.Sender, "")
		}
	}
}

// UnderWayTo counts the payments to a ledger that were locked by some time, and have not ended.
func (s *Sender) UnderWayTo(ledger string, by protocol.Instant) (n int) {
	for _, p := range s.payments {
		if p.Order.Receiver.Ledger == ledger && p.ordered <= by && (p.saved != nil || p.stage >= preparing) {
			n++
		}
	}
	return n
}

// Attempt returns the order whose latest attempt has an ID, if it has not ended. Read it by its key for the rest.
func (s *Sender) Attempt(id protocol.PaymentID) (client.Payment, bool) {
	if p := s.attempts[id]; p != nil {
		return s.Slots.Ordered(&p.note), true
	}
	return client.Payment{}, false
}

// waiting describes an order that is kept in a row, and has had no attempt.
func (s *Sender) waiting(p *payment) client.Payment {
	view := s.Slots.Ordered(&p.note)
	view.Updated = customer.TimeOf(p.ordered)
	return view
}
