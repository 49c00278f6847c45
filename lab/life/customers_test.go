package life

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"example.com/relay/client"
)

// This file has what customers do, with their own tokens.

// unwanted is in the memo of a payment that its receiver declines.
const unwanted = "unwanted"

// send repeats an order until it has a final answer, or a refusal that lasts.
func (w *world) send(m *move) (taken bool, _ client.Payment) {
	p, refusal := ask(w, m.String(), func(ctx context.Context) (client.Payment, error) {
		wallet := m.from.wallet.Load()
		p, err := wallet.Pay(ctx, m.order)
		if refusal := lasting(err); refusal != nil && refusal.Code == "unauthenticated" && !m.from.gone.Load() {
			return p, errors.New("its sender has no new token")
		}
		if err != nil || p.State.Final() {
			return p, err
		}
		taken = true
		if p, err = wallet.Wait(ctx, m.order.Sender, m.order.Key); err != nil {
			err = errors.New("waiting: " + err.Error()) // Only a refusal of the order itself is its answer.
		}
		return p, err
	})
	if refusal != nil {
		p = client.Payment{Failure: refusal}
	}
	return taken, p
}

// pay sees a new order to its end.
func (w *world) pay(m *move) {
	var p client.Payment
	m.taken, p = w.send(m)
	w.hear(m, p)
}

// findEnds has the provider look for the chapter's orders that got only an error. Their senders may have left before they heard.
func (c *plan) findEnds() {
	for _, m := range only(c.moves, func(m *move) bool { return m.chapter == c.chapter && m.kind != cash && m.state == unmade }) {
		history := c.history(m.from.at.office, m.from)
		if i := slices.IndexFunc(history, func(p client.Payment) bool { return p.Memo == m.memo && !p.Incoming }); i >= 0 && c.leaving[m.from] {
			c.hear(m, history[i])
		} else if m.taken && c.lost != m.from.at {
			c.breach("%v was taken, and has no end", m)
		}
	}
}

// history returns an account's, newest first.
func (w *world) history(wallet *client.Client, h *holder) (all []client.Payment) {
	for before := uint64(0); ; {
		page := get(w, "the history of "+h.String(), func(ctx context.Context) (client.History, error) { return wallet.History(ctx, h.address(), before) })
		for _, e := range page.Events {
			all = append(all, e.Payment)
		}
		if before = page.Before; before == 0 {
			return all
		}
	}
}

// answerOffers acts for the receivers that are asked, until the life ends. An offer whose answer fails is listed again.
func (p *provider) answerOffers() {
	for ; ; p.sleep(100 * time.Millisecond) {
		offers, _ := p.office.Offers(p.ctx)
		together(p.world, offers, func(offer client.Payment) {
			if strings.Contains(offer.Memo, unwanted) {
				_ = p.office.Decline(p.ctx, offer.ID)
			} else {
				_ = p.office.Accept(p.ctx, offer.ID)
			}
		})
	}
}

// repeat sends a move that has ended again. Its holder must get the same answer, and a later holder none.
func (w *world) repeat(m *move, by *holder) {
	var p client.Payment
	switch {
	case m.state == unmade, m.kind == cash && by.pooled, m.kind == wage && by != m.from:
		return
	case m.kind == cash:
		p = w.sendSlip(m, false)
	case m.kind == wage:
		p = by.at.lookUp(m)
	default:
		_, p = w.send(&move{memo: m.memo, from: by, order: m.order})
	}
	if by == m.customer() {
		w.hear(m, p)
	} else if p.State != unmade && m.state != coreOnly || p.State == client.Paid {
		w.breach("%v repeated the last holder's %v, and was told %q %v", by, m, p.State, p.Failure)
	}
}

func (p *provider) lookUp(m *move) client.Payment {
	found, refusal := ask(p.world, "reading "+m.String(), func(ctx context.Context) (client.Payment, error) {
		return p.office.Wait(ctx, m.from.address(), m.order.Key)
	})
	if refusal != nil {
		return client.Payment{Failure: refusal}
	}
	return found
}
