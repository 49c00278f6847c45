package life

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/local"
)

// This file adds to a treasurer's life the rules that stand through every mishap and restore. Each day somebody tries to break each,
// once beside the mishap and once after it. A try that moved money would also show in the audit.

const (
	transit   = "C"     // A ledger that both providers refuse, though the cheapest routes cross it.
	nameless  = "nemo"  // A customer with no verified data.
	seized    = "scrip" // One whom the operator has frozen.
	cashLimit = 1000
)

// A screen is a provider's screening service. It approves all but cash beyond the limit.
type screen struct{ routes sync.Map }

type screening struct{ memo, connectors string }

func (s *screen) answer(call banking.Call) banking.Answer {
	if call.Cash && call.Amount > cashLimit {
		return banking.Answer{Refusal: banking.Declined, Reason: "cash_limit"}
	} else if call.Route != nil {
		s.routes.Store(screening{string(call.Memo), fmt.Sprint(call.Route.Connectors)}, true)
	}
	return banking.Answer{State: banking.Approved}
}

// A staff has a provider's named tokens, which a restore ends.
type staff struct{ till, support atomic.Pointer[client.Client] }

func (f *firms) hire(p *provider) {
	for scope, to := range map[client.Scope]*atomic.Pointer[client.Client]{client.MayCash: &f.staff[p].till, client.MayRead: &f.staff[p].support} {
		to.Store(p.client(get(f.world, "a named token", func(ctx context.Context) (client.NamedToken, error) {
			return p.office.IssueToken(ctx, client.TokenRequest{Name: client.NewKey(), Scopes: []client.Scope{scope}})
		}).Secret))
	}
}

func (f *firms) setRules(p *provider) {
	f.operate("accounts open %s:%s %[1]s:%[3]s", p.ledger, nameless, seized)
	for _, account := range []string{customer, nameless, seized} {
		f.operate("issue %s:%s %d --key first-%[2]s", p.ledger, account, customersCash)
	}
	for _, account := range []string{customer, treasury, seized} {
		f.do("identifying", func(ctx context.Context) error {
			return p.office.Identify(ctx, client.Originator{Account: p.ledger + ":" + account, Parties: verified})
		})
	}
	f.do("requiring data", func(ctx context.Context) error { return p.office.SetTravelRule(ctx, client.TravelRule{Required: true}) })
	f.operate("book freeze %s:%s --key seizure --reason court", p.ledger, seized)
}

// refuseTransit first sees that there is something to refuse.
func (f *firms) refuseTransit(p *provider) {
	f.until("a route across "+transit, func(ctx context.Context) error {
		q, err := p.office.Quote(ctx, client.Order{Sender: p.ledger + ":" + customer, Receiver: f.other(p).ledger + ":" + customer, Amount: 100, Mode: client.Atomic})
		if err == nil && !crosses(q.Hops) {
			err = fmt.Errorf("the quote has %v", q.Hops)
		}
		return err
	})
	get(f.world, "refusing a ledger", func(ctx context.Context) (client.Counterparties, error) {
		return p.office.SetTransit(ctx, client.List{Refuse: []string{transit}})
	})
}

func crosses(hops []client.Hop) bool {
	return slices.ContainsFunc(hops, func(h client.Hop) bool { return h.Ledger == transit })
}

// stopServing has the connector refuse one provider's wallet, or none. No payment may be under way.
func (f *firms) stopServing(p *provider) {
	var list client.List
	if f.unserved = p; p != nil {
		list.Refuse = []string{local.Wallet(p.ledger)}
	}
	for _, node := range pair(connector) {
		get(f.world, "the list of "+node, func(ctx context.Context) (client.List, error) {
			endpoint, err := admin.ClientOf(f.net.Path(node, local.ConfigFile))
			f.check(err)
			return client.NewDesk(endpoint.URL, deskKey).SetWallets(ctx, list)
		})
	}
}

// A wrong is something that must be refused. Its try takes a new key.
type wrong struct {
	what, code, reason string
	try                func(ctx context.Context, key string) (client.Payment, error)
}

func (f *firms) wrongs(p *provider) []wrong {
	at, s := func(account string) string { return p.ledger + ":" + account }, f.staff[p]
	order := func(from, key string) client.Order {
		return client.Order{Key: key, Sender: at(from), Receiver: at(treasury), Amount: 10, MaxCost: 10, Mode: client.Atomic, Parties: verified}
	}
	return []wrong{
		{"a payment with no verified data", "no_originator", "", func(ctx context.Context, key string) (client.Payment, error) {
			return p.office.Pay(ctx, order(nameless, key))
		}},
		{"a payment that the operator has frozen", "frozen", "", func(ctx context.Context, key string) (client.Payment, error) {
			_, _ = p.office.ChangeAccounts(ctx, client.AccountChange{Action: client.Unfreeze, Accounts: []string{at(seized)}, Reason: "not ours to lift"})
			return p.office.Pay(ctx, order(seized, key))
		}},
		{"a withdrawal that the operator has frozen", "frozen", "", func(ctx context.Context, key string) (client.Payment, error) {
			return s.till.Load().Withdraw(ctx, at(seized), client.Cash{Key: key, Amount: 10})
		}},
		{"a deposit beyond the limit", "not_approved", "cash_limit", func(ctx context.Context, key string) (client.Payment, error) {
			return s.till.Load().Deposit(ctx, at(customer), client.Cash{Key: key, Amount: cashLimit + 1})
		}},
		{"a withdrawal beyond the limit", "not_approved", "cash_limit", func(ctx context.Context, key string) (client.Payment, error) {
			return s.till.Load().Withdraw(ctx, at(customer), client.Cash{Key: key, Amount: cashLimit + 1})
		}},
		{"a payment by a read-only token", "not_authorized", "", func(ctx context.Context, key string) (client.Payment, error) {
			return s.support.Load().Pay(ctx, order(customer, key))
		}},
		{"a withdrawal by a read-only token", "not_authorized", "", func(ctx context.Context, key string) (client.Payment, error) {
			return s.support.Load().Withdraw(ctx, at(customer), client.Cash{Key: key, Amount: 10})
		}},
	}
}

// attempt returns nil if a wrong is refused for its own reason. During a mishap another reason may come first.
func (f *firms) attempt(w wrong) error {
	key := client.NewKey()
	p, refusal := ask(f.world, w.what, func(ctx context.Context) (client.Payment, error) { return ended(w.try(ctx, key)) })
	if refusal == nil {
		refusal = p.Failure
	}
	if refusal == nil {
		f.breach("%s has been made, with the key %s", w.what, key)
	} else if refusal.Code != w.code || refusal.Reason != w.reason {
		return refusal
	}
	return nil
}

func ended(p client.Payment, err error) (client.Payment, error) {
	if err == nil && !p.State.Final() {
		err = errors.New("it is pending")
	}
	return p, err
}

// A slip is a deposit within the limit, to the customer.
type slip struct {
	at      *provider
	chapter int
	client.Cash
}

func (f *firms) deposit(s slip) {
	get(f.world, "a deposit", func(ctx context.Context) (client.Payment, error) {
		return s.at.office.Deposit(ctx, s.at.ledger+":"+customer, s.Cash)
	})
}

func (f *firms) tempt(c *plan) {
	for _, p := range f.providers {
		s := slip{p, f.chapter, client.Cash{Key: client.NewKey(), Amount: 1 + c.Int64N(cashLimit)}}
		f.slips = append(f.slips, s)
		c.sometime(func() { f.deposit(s) })
		for _, w := range f.wrongs(p) {
			c.sometime(func() { _ = f.attempt(w) })
		}
	}
}

// checkRules follows a day's acts.
func (f *firms) checkRules() {
	together(f.world, slices.Concat(f.wrongs(f.providers[0]), f.wrongs(f.providers[1])), func(w wrong) {
		f.until("the refusal of "+w.what+" as "+w.code, func(context.Context) error { return f.attempt(w) })
	})
	// Support finds the day's payments, and after a restore all of them.
	together(f.world, only(f.dealings, func(d *dealing) bool {
		return d.told.State == client.Paid && (d.chapter == f.chapter || slices.Contains(f.restores, f.chapter))
	}), func(d *dealing) {
		support, ours := f.staff[d.at].support.Load(), func(p client.Payment) bool { return p.ID == d.told.ID && p.State == client.Paid }
		found, refusal := ask(f.world, "finding "+d.String(), func(ctx context.Context) ([]client.Payment, error) { return support.Find(ctx, d.Sender, d.told.ID) })
		page := get(f.world, "searching for "+d.String(), func(ctx context.Context) (client.History, error) {
			return support.Search(ctx, d.Sender, client.Filter{Counterparty: d.Receiver, Least: d.told.Cost, Most: d.told.Cost}, 0)
		})
		if !slices.ContainsFunc(found, ours) || !slices.ContainsFunc(page.Events, func(e client.Event) bool { return ours(e.Payment) }) {
			f.breach("for %v support finds %v (%v) by its ID, and %v by a filter", d, found, refusal, page.Events)
		}
	})
}

// checkRoute is for a payment that has just been paid.
func (f *firms) checkRoute(d *dealing) {
	var connectors []string
	for _, hop := range d.told.Hops[:len(d.told.Hops)-1] {
		connectors = append(connectors, hop.Payee)
	}
	switch _, screened := d.at.core.screen.routes.Load(screening{d.Memo, fmt.Sprint(connectors)}); {
	case crosses(d.told.Hops):
		f.breach("%v has crossed a ledger that its provider refuses", d)
	case d.carried() && d.at == f.unserved:
		f.breach("%v went through the connector, which does not serve its wallet", d)
	case !screened:
		f.breach("%v went through %v, which its screening was never shown", d, connectors)
	}
}
