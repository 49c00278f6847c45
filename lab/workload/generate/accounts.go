package generate

import (
	"example.com/relay/client"
	"example.com/relay/lab/workload"
)

// accounts is corridor, but one end has a large book, in which any account is as likely to pay as another.
func accounts(w *world) {
	w.traffic(w.corridorNetwork(), 1, kind{mode: client.Atomic})
	large := &w.Ledgers[0]
	large.Customers, large.Opened = 10_000_000, true
	for i := range w.payments {
		if p := &w.payments[i]; p.Sender.Ledger == 0 {
			p.Sender = workload.Customer{Number: int32(between(w.dice, 0, large.Customers-1))}
		} else if p.Receiver.Ledger == 0 {
			p.Receiver = w.customer(0, 0.9, 101)
		}
	}
	w.fund(usualHeadroom)
	w.standardMarks("honest")
}
