package wallet

import (
	"strconv"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/accounts/payee"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Info describes the wallet.
func (w *Wallet) Info() client.Info {
	info := client.Info{Ledger: w.home.Ledger.ID, Ready: w.Serving() && w.home.Live() && !w.market.LacksCommittee(), Unheard: w.market.Unheard()}
	info.Restored = w.Rows().Peek().Restored()
	for _, l := range w.config.Network.Ledgers {
		info.Ledgers = append(info.Ledgers, client.Ledger{ID: l.ID, Asset: l.Asset, Scale: l.Scale})
	}
	return info
}

// Account reads a balance.
func (w *Wallet) Account(address string, done Answer[client.Account]) {
	// The balance and the term are read side by side, and whichever comes last gives the answer.
	var balance *protocol.Balance
	var unconfirmed error
	awaited := 2
	arrived := func() {
		switch awaited--; {
		case awaited > 0:
		case unconfirmed != nil:
			done(client.Account{}, customer.Explain(protocol.Unavailable, ""))
		default:
			done(client.Account{
				Account: address, Asset: w.home.Ledger.Asset, Scale: w.home.Ledger.Scale,
				Available: int64(balance.Available), Held: int64(balance.Held), AutoAccept: w.receiver.AutoAccepts(balance.Account),
				Standing: balance.Standing.String(), Name: payee.Name(w.rows.Peek(), balance.Account),
				AvailableText: strconv.FormatInt(int64(balance.Available), 10), HeldText: strconv.FormatInt(int64(balance.Held), 10),
			}, nil)
		}
	}
	ask := func(account string) wire.Value {
		w.receiver.WithChoices(func(err error) { unconfirmed = err; arrived() })
		return &protocol.GetBalance{Account: account}
	}
	customer.Read(w.home, address, ask, done, func(b *protocol.Balance) {
		w.home.LearnFrom(b.Account, b)
		balance = b
		arrived()
	})
}

// Received reads a payment that has been made to an account. Unless a time is zero, the ledger searches its archive from then.
func (w *Wallet) Received(address, id string, since protocol.Instant, done Answer[customer.Received]) {
	var payment protocol.PaymentID
	account, refusal := w.home.Account(address)
	if refusal == nil && payment.UnmarshalText([]byte(id)) != nil {
		refusal = Refuse(protocol.Malformed, "a payment's id is 64 hexadecimal digits, as in the account's history")
	}
	if refusal != nil {
		done(customer.Received{}, refusal)
		return
	}
	w.receiver.Received(account, payment, since, func(received customer.Received, why protocol.Refusal) {
		if why == protocol.TooOld {
			refusal = Refuse(why, "the ledger's archive is too long to search: give the payment's day as from")
		} else if why != protocol.OK {
			refusal = customer.Explain(why, "")
		}
		done(received, refusal)
	})
}

// A Page is some ended payments, and the cursor to go on from if there are more.
type Page struct {
	Events []client.Event
	Next   uint64
	More   bool
	Era    protocol.EraID // In which it was read.

	Escrows []protocol.Escrow // All that the ledger showed.
}

// History reads the payments that ended beyond a cursor: those of one account,
// or of all if address is empty.
func (w *Wallet) History(address string, from uint64, backward bool, done Answer[Page]) {
	w.history(address, &protocol.History{From: from, Backward: backward, Limit: customer.PageSize}, done)
}

// HistoryUntil reads forward. Unless a time is zero, it may end where no payment is left that ended before then.
func (w *Wallet) HistoryUntil(address string, from uint64, until protocol.Instant, done Answer[Page]) {
	w.history(address, &protocol.History{From: from, Limit: customer.PageSize, Until: until}, done)
}

func (w *Wallet) history(address string, request *protocol.History, done Answer[Page]) {
	ask := func(account string) wire.Value {
		request.Account = account
		return request
	}
	customer.Read(w.home, address, ask, done, func(m *protocol.Page) {
		w.market.Record(m.Charters)
		w.receiver.Views(request.Account, m.Escrows, func(incoming []*client.Payment, refusal protocol.Refusal) {
			if refusal != protocol.OK {
				done(Page{}, customer.Explain(refusal, ""))
			} else {
				done(w.page(address, m, incoming), nil)
			}
		})
	})
}

// Start returns a cursor, at or beyond another, after which come all the payments that ended since a time.
// It refuses if the ledger cannot reach them.
func (w *Wallet) Start(address string, from uint64, since protocol.Instant, done Answer[uint64]) {
	ask := func(account string) wire.Value {
		return &protocol.History{Account: account, From: from, Limit: 1, Since: since}
	}
	customer.Read(w.home, address, ask, done, func(m *protocol.Page) {
		if len(m.Escrows) > 0 {
			done(m.Escrows[0].Cursor-1, nil)
		} else {
			done(m.Next, nil)
		}
	})
}

// Reopened gives a cursor that is beyond all that a restored ledger had put back when it began to take payments again.
// It refuses until then.
func (w *Wallet) Reopened(done Answer[uint64]) {
	progress := func(string) wire.Value { return new(protocol.GetBreaks) }
	latest := func(string) wire.Value { return &protocol.History{Backward: true, Limit: 1} }
	customer.Read(w.home, "", progress, done, func(b *protocol.Breaks) {
		if !b.Open {
			done(0, Refuse(protocol.Unavailable, "the ledger is still getting its lost payments back, and they must be counted first: try again later"))
			return
		}
		customer.Read(w.home, "", latest, done, func(m *protocol.Page) {
			if len(m.Escrows) == 0 {
				done(0, nil)
			} else {
				done(m.Escrows[0].Cursor, nil)
			}
		})
	})
}

// page lists what some escrows ended for an address, given the incoming payment of each, or nil.
func (w *Wallet) page(address string, m *protocol.Page, incoming []*client.Payment) Page {
	page := Page{Next: m.Next, More: m.More, Era: w.home.Era(), Escrows: m.Escrows}
	for i := range m.Escrows {
		e := &m.Escrows[i]
		for _, p := range w.ends(e, incoming[i]) {
			if Concerns(&p, address) {
				page.Events = append(page.Events, client.Event{Cursor: e.Cursor, Payment: p})
			}
			if TransferTo(&p, address) {
				p.Incoming = true
				page.Events = append(page.Events, client.Event{Cursor: e.Cursor, Payment: p})
			}
		}
	}
	return page
}

// Concerns reports whether a view of a payment is for an account. All are for the empty address.
func Concerns(p *client.Payment, address string) bool { return address == "" || address == Party(p) }

// TransferTo reports whether a payment is a plain transfer to an address. That address sees it as incoming, and
// as outgoing too if it is also the sender.
func TransferTo(p *client.Payment, address string) bool {
	return p.State == client.Paid && p.Mode == "" && !p.Incoming && p.Receiver == address
}

// Party is the account that a view of a payment is for.
func Party(p *client.Payment) string {
	if p.Incoming {
		return p.Receiver
	}
	return p.Sender
}

// ends returns the payments that a settled escrow ended: one for each of its
// two accounts that is our customer's.
func (w *Wallet) ends(e *protocol.Escrow, in *client.Payment) (ends []client.Payment) {
	out, sent := w.sender.Slots.View(e)
	if sent && e.State != protocol.Refunded {
		ends = append(ends, out)
	}
	if in != nil {
		ends = append(ends, *in)
	}
	if !sent && in == nil && e.State == protocol.Executed {
		ends = append(ends, customer.Transfer(w.home.Ledger.ID, e))
	}
	return ends
}
