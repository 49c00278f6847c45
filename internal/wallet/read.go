package wallet

import (
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	pageSize  = 200
	traceTime = 2 * time.Second // After this, a ledger that has not answered is "unknown".
)

// Info describes the wallet.
func (w *Wallet) Info() client.Info {
	info := client.Info{Ledger: w.home.Ledger.ID, Ready: w.Serving() && w.home.Live() && !w.lacksCommittee(), Unheard: w.market.unheard}
	for _, l := range w.config.Network.Ledgers {
		info.Ledgers = append(info.Ledgers, client.Ledger{ID: l.ID, Asset: l.Asset, Scale: l.Scale})
	}
	return info
}

// Quote prices an order.
func (w *Wallet) Quote(in client.Order) (client.Quote, *client.Error) {
	if in.Key == "" {
		in.Key = "quote"
	}
	if in.MaxCost == 0 {
		in.MaxCost = int64(protocol.MaxAmount)
	}
	o, refusal := w.parse(in)
	if refusal != nil {
		return client.Quote{}, refusal
	}
	n := w.newNote(o)
	mode, plan, why := w.price(n.limits(), n.Deadline)
	if plan == nil {
		return client.Quote{}, failure{Refusal: why}.explain()
	}
	plan = w.quotable(n.limits(), mode, n.Deadline, plan)
	hops := w.hops(plan, &o, mode, n.Deadline)
	q := client.Quote{Mode: client.Mode(mode.String()), Cost: int64(plan.Cost()), Hops: hopViews(hops)}
	if mode == protocol.Universal {
		q.LockMS = (hops[0].Expiry.Sub(n.Deadline) + time.Millisecond - 1).Milliseconds()
		q.MaxLockMS = n.MaxLock.Milliseconds()
	}
	return q, nil
}

// read asks our ledger something about an account, and passes on a reply of the right kind.
func read[R wire.Value, T any](w *Wallet, address string, ask func(account string) wire.Value, done Answer[T], use func(R)) {
	var none T
	account, refusal := w.account(address)
	if refusal != nil && address != "" {
		done(none, refusal)
		return
	}
	if !w.shares.reading.Fits(account, 1) {
		done(none, failure{Refusal: protocol.Busy}.explain())
		return
	}
	w.shares.reading.Take(account, 1)
	w.home.Do(w.now, ask(account), func(r *protocol.Reply) {
		w.shares.reading.Free(account, 1)
		if body, ok := r.Body.(R); ok {
			use(body)
		} else {
			done(none, failure{Refusal: r.Refusal}.explain())
		}
	})
}

// Account reads a balance.
func (w *Wallet) Account(address string, done Answer[client.Account]) {
	ask := func(account string) wire.Value { return &protocol.GetBalance{Account: account} }
	read(w, address, ask, done, func(b *protocol.Balance) {
		done(client.Account{
			Account: address, Asset: w.home.Ledger.Asset, Scale: w.home.Ledger.Scale,
			Available: int64(b.Available), Held: int64(b.Held), AutoAccept: w.AutoAccepts(b.Account),
		}, nil)
	})
}

// find reads the latest slot under a key.
func (w *Wallet) find(sender, key string, done Answer[client.Payment], use func(*protocol.Escrow, *note)) {
	ask := func(account string) wire.Value { return &protocol.Find{Payer: account, Key: protocol.KeyOf(key)} }
	read(w, sender, ask, done, func(e *protocol.Escrow) {
		if n := w.noteOf(e); n != nil {
			use(e, n)
		} else {
			done(client.Payment{}, failure{Refusal: protocol.NotFound}.explain())
		}
	})
}

// Payment reads an outgoing payment, at once or when it is final.
func (w *Wallet) Payment(sender, key string, final bool, done Answer[client.Payment]) {
	account, _ := w.account(sender)
	under := paymentKey{account, protocol.KeyOf(key)}
	if p := w.payments[under]; p != nil && (final || p.saved == nil) {
		p.wait(waiter{final: final, done: done})
		return
	}
	w.find(sender, key, done, func(e *protocol.Escrow, n *note) {
		if e.State == protocol.Refunded && w.payments[under] == nil {
			w.sent(e, n) // The sweep has yet to reach it.
		}
		if view := w.outgoing(e, n); view.State.Final() || !final {
			done(view, nil)
		} else if p := w.payments[under]; p != nil {
			p.wait(waiter{final: true, done: done})
		} else {
			w.Payment(sender, key, final, done) // It ended, or began, while we were asking.
		}
	})
}

// Trace reads a payment, and asks each ledger of its latest attempt about its hop.
func (w *Wallet) Trace(sender, key string, done Answer[client.Payment]) {
	w.find(sender, key, done, func(e *protocol.Escrow, n *note) {
		view := w.outgoing(e, n)
		t := &payment{note: *n, slot: e.Slot, id: e.Terms.ID()}
		t.slot.Attempt = view.Attempt
		if e.State == protocol.Voided {
			t.id = n.Last
		}
		if len(view.Hops) == 0 {
			done(view, nil)
			return
		}
		for i := range view.Hops {
			view.Hops[i].State = "unknown"
		}
		finish := func(*payment) { t.then = nil; done(view, nil) }
		w.after(traceTime, t, finish)
		w.sight(t, 0, func(sightings []*protocol.Sighting) {
			if t.then == nil {
				return
			}
			for i, s := range sightings {
				if hop := &view.Hops[i]; s != nil && s.Found {
					hop.State, hop.PreparedAt, hop.SettledAt = s.State.String(), timeOf(s.PreparedAt), timeOf(s.SettledAt)
				} else if s != nil {
					hop.State = "absent"
				}
			}
			if !slices.Contains(sightings, nil) {
				finish(t)
			}
		})
	})
}

// A Page is some ended payments, and the cursor to go on from if there are more.
type Page struct {
	Events []client.Event
	Next   uint64
	More   bool
}

// History reads the payments that ended beyond a cursor: those of one account,
// or of all if address is empty.
func (w *Wallet) History(address string, from uint64, backward bool, done Answer[Page]) {
	ask := func(account string) wire.Value {
		return &protocol.History{Account: account, From: from, Backward: backward, Limit: pageSize}
	}
	read(w, address, ask, done, func(m *protocol.Page) {
		w.record(m.Charters)
		page := Page{Next: m.Next, More: m.More}
		for i := range m.Escrows {
			e := &m.Escrows[i]
			for _, p := range w.ends(e) {
				if p.Mode == "" && p.Receiver == address {
					p.Incoming = true
				}
				if Concerns(&p, address) {
					page.Events = append(page.Events, client.Event{Cursor: e.Cursor, Payment: p})
				}
			}
		}
		done(page, nil)
	})
}

// Concerns reports whether a view of a payment is for an account. All are for the empty address.
func Concerns(p *client.Payment, address string) bool { return address == "" || address == Party(p) }

// Party is the account that a view of a payment is for.
func Party(p *client.Payment) string {
	if p.Incoming {
		return p.Receiver
	}
	return p.Sender
}
