package sim

import (
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/accounts/fees"
	"example.com/relay/internal/wallet/accounts/payee"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// Remittances is the first of the seeds in which providers charge fees, and orders have options.
const Remittances = 1_000_000_000_000

// openForBusiness gives each provider a fee, and its first customer a name.
func (w *world) openForBusiness() {
	if !w.remits {
		return
	}
	for _, l := range w.spec.ledgers {
		schedule := fees.Schedule{Rules: []fees.Rule{{Tariff: fees.Tariff{Fixed: protocol.Amount(w.rand.IntN(20)), BasisPoints: w.rand.Uint64N(300)}}}}
		w.named[walletOf(l.id)].call(func(_ *process, core *wallet.Wallet) {
			core.Rows().Update(func(t *state.Tx) error { payee.SetName(t, "0", "Amina"); return schedule.Save(t) }, nil)
		})
	}
	w.runUntil(w.now.Add(5 * time.Second))
}

// drawOptions may fix what an order sends, and give it party data and a name to check.
func (w *world) drawOptions(o *order) {
	if !w.remits {
		return
	}
	if o.spends = w.oneIn(2); o.spends {
		o.MaxCost = min(o.MaxCost, 2*o.Amount+150)
	}
	if w.oneIn(2) {
		o.Parties = client.Parties(`{"a":"` + strings.Repeat("字", w.rand.IntN(680)) + `"}`)
	}
	if strings.HasSuffix(o.Receiver, ":0") {
		o.ReceiverName = "Amina"
	}
}

// worded is a request as the wallet takes it. Within the simulator, its amount and its limit mean the least and the most.
func (o *order) worded(request client.Order) client.Order {
	if o.spends {
		request.Send, request.MinAmount, request.MaxCost, request.Amount = request.MaxCost, request.Amount, 0, 0
	}
	return request
}

// meets reports whether an amount is what was asked for.
func (o *order) meets(asked, amount int64) bool { return amount == asked || o.spends && amount > asked }

// checkFees expects one for each escrow that executed with one, and no other. Each paid order has cost its sender what it was told.
func (w *world) checkFees(all []*entry) {
	if !w.remits {
		return
	}
	paid := map[protocol.EscrowID]protocol.Amount{}
	for _, e := range all {
		if _, isFee := e.FeeFor(); isFee {
			paid[protocol.EscrowID(e.Key)] += e.Amount
			w.counts["fees"]++
		}
	}
	for _, o := range w.orders {
		for _, e := range all {
			if e.State != protocol.Executed || e.Key != protocol.KeyOf(o.Key) {
				continue
			}
			fee, cost := int64(paid[e.ID]), int64(paid[e.ID]+e.Amount)
			told := o.answer == nil || o.answer.State != client.Paid || o.answer.Fee == fee && o.answer.Cost == cost
			if delete(paid, e.ID); !told || cost > o.MaxCost || o.spends && cost != o.MaxCost {
				w.breach("a fee goes with its payment", "%s cost %d with a fee of %d, and its sender was told %+v", o.Key, cost, fee, o.answer)
			}
		}
	}
	if len(paid) > 0 {
		w.breach("a fee goes with its payment", "%d were taken for no payment", len(paid))
	}
}
