package sim

import (
	"encoding/json"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// An order is one idempotency key, as its sender and its receiver live it. The
// key is also the memo, which is how the receiver knows it.
type order struct {
	client.Order
	action workload.Action
	wait   time.Duration // As a row's ActionMS.
	fickle bool          // After a crash the sender may ask again with another amount.
	sure   bool          // Nothing in this run may keep it from being paid.
	spends bool          // Its sender pays all of MaxCost.
	dust   bool          // It is part of a flood, and may be turned away.

	asked   []client.Order
	locks   bool            // A connector has been sent a Lock for it.
	slots   []*entry        // The sender's, as its ledger has shown them.
	answer  *client.Payment // The latest, and once final the only one.
	refusal *client.Error   // Of the latest request, if the wallet did not take it.
	waiting int             // Requests that have yet to get a final answer.
}

func (w *world) walletFor(address string) *machine {
	a, _ := protocol.ParseAddress(address)
	return w.named[walletOf(a.Ledger)]
}

// call runs something in a wallet's turn, as its API would, trying until the wallet is serving.
func (m *machine) call(do func(*process, *wallet.Wallet)) { m.callIf((*wallet.Wallet).Serving, do) }

func (m *machine) callIf(ready func(*wallet.Wallet) bool, do func(*process, *wallet.Wallet)) {
	p, done := m.active().process, false
	if p != nil {
		p.post(wallet.Call(func(core *wallet.Wallet) {
			done = ready(core)
			if done {
				do(p, core)
			}
		}))
	}
	var check func()
	check = func() {
		switch {
		case done:
		case p != nil && p.alive() && p.inbox.Len("") > 0:
			m.after(100*ms, check)
		default:
			m.callIf(ready, do)
		}
	}
	m.after(100*ms, check)
}

// place sends an order, and sends it again after each crash until the answer is final.
func (w *world) place(o *order, request client.Order) {
	if w.byKey[o.Key] == nil {
		w.orders, w.byKey[o.Key], w.bySlot[protocol.KeyOf(o.Key)] = append(w.orders, o), o, o
	}
	o.waiting++
	w.walletFor(o.Sender).call(func(p *process, core *wallet.Wallet) {
		w.say("%s orders %s: %+v", o.Sender, o.Key, request)
		o.asked, o.refusal = append(o.asked, request), nil
		over, known := false, o.answer != nil && o.answer.State.Final()
		end := func() {
			if !over {
				over = true
				o.waiting--
			}
		}
		again := func() {
			if !over {
				over = true
				w.after(500*ms, func() { o.waiting--; w.place(o, request) })
			}
		}
		refused := func(refusal *client.Error) {
			if w.awaitsArchive(o, refusal) {
				again()
				return
			} else if !w.comesTooLate(o, refusal) {
				w.audit.refused(o, refusal)
			}
			o.refusal = refusal
			end()
		}
		refusal := core.Pay(o.worded(request), func(saved client.Payment, refusal *client.Error) {
			if refusal != nil {
				refused(refusal)
				return
			}
			if !o.meets(request.Amount, saved.Amount) {
				w.breach("a key has one order", "%s asked for %d, and was told of %d", o.Key, request.Amount, saved.Amount)
			}
			if known && !saved.State.Final() {
				w.breach("an answer is final", "%s was %s, and is now %s", o.Key, o.answer.State, saved.State)
			}
			w.told(o, saved)
			p.post(wallet.Call(func(core *wallet.Wallet) {
				core.Payment(o.Sender, o.Key, true, func(final client.Payment, refusal *client.Error) {
					if refusal != nil && w.awaitsArchive(o, refusal) {
						again()
						return
					} else if refusal != nil {
						w.breach("a saved payment can be read", "%s: %v", o.Key, refusal)
					}
					w.told(o, final)
					end()
				})
			}))
		})
		if refusal != nil {
			refused(refusal)
		}
		p.hangUps = append(p.hangUps, func() {
			if !over {
				end()
				request := request // A process that was only paused may yet answer the first.
				if o.fickle && w.oneIn(2) {
					request.Amount++
				}
				w.place(o, request)
			}
		})
	})
}

// hear takes a node's news, as a customer or an operator would.
func (p *process) hear(news any) {
	switch news := news.(type) {
	case state.Deposed:
		p.deposed()
	case connector.Loss:
		p.say("%s reports a loss: %s", p.Name, news.Cause)
		p.audit.reported[deed{p.Name, news.Payment}] = news.Cause
	case *wallet.Early:
		if o := p.byKey[news.Payment.Memo]; o == nil {
			p.hear(&wallet.Event{Event: news.Event})
		} else if news.Ticket != nil {
			p.offered(o, news.Payment, string(news.Ticket.Append(nil)))
		}
	case *wallet.Event:
		o := p.byKey[news.Payment.Memo]
		switch {
		case wallet.TransferTo(&news.Payment, news.Payment.Receiver) && !p.audit.carriesAnOrder(news.Payment.ID): // A cheat or a thief may give its own money away.
		case strings.HasSuffix(news.Payment.Receiver, protocol.Fees):
		case o == nil:
			p.breach("a payment has an order", "%s tells of %+v", p.Name, news.Payment)
		case !news.Payment.Incoming:
			p.told(o, news.Whole())
		case news.Payment.State == client.Offered:
			p.offered(o, news.Payment, "")
		case p.disaster != nil && news.Payment.State.Final():
			p.disaster.received[o] = append(p.disaster.received[o], news.Payment.State)
			p.disaster.heard(o, news.Payment)
		}
	}
}

func (w *world) told(o *order, answer client.Payment) {
	defer w.meter.Charge(w.meter.Charge(""))
	if w.disaster != nil {
		w.disaster.told(o, answer)
		return
	}
	if w.trace != nil {
		text, _ := json.Marshal(answer)
		w.say("%s is told %.400s", o.Sender, text)
	}
	if !w.unwatched {
		w.audit.told(o, answer)
	}
	if o.answer == nil || !o.answer.State.Final() {
		o.answer = &answer
	}
}

func (w *world) offered(o *order, offer client.Payment, ticket string) {
	wait := o.wait
	if o.action == workload.AtDeadline {
		wait += protocol.InstantOf(offer.Deadline).Sub(w.now)
	}
	var id protocol.PaymentID
	_ = id.UnmarshalText([]byte(offer.ID))
	if w.audit.facts(id).withdrawn {
		w.breach("a withdrawn payment is never offered", "%s is shown %s", o.Receiver, o.Key)
	}
	if o.action == workload.Never || o.action == workload.Unasked {
		return
	}
	w.after(max(wait, 0), func() {
		w.walletFor(o.Receiver).callIf((*wallet.Wallet).TakesAnswers, func(_ *process, core *wallet.Wallet) {
			core.Redeem(id, o.Receiver, ticket)
			refusal := core.Decide(id, o.Receiver, o.action.Signs())
			w.say("%s does %s on %s: %v", o.Receiver, o.action, o.Key, refusal)
		})
	})
}
