package life

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/examples/bank/books"
)

// An audit compares all that a provider can see with the model, once every act has had its answer.
type audit struct {
	*provider
	ends []end
	// What is wrong can never come right. What is lacking may be on its way.
	wrongs, lacking []string
}

func (a *audit) wrong(format string, args ...any) {
	a.wrongs = append(a.wrongs, fmt.Sprintf(format, args...))
}

func (a *audit) lacks(format string, args ...any) {
	a.lacking = append(a.lacking, fmt.Sprintf(format, args...))
}

func (w *world) audit() {
	w.note("AUDIT %d", w.chapter)
	for _, p := range w.providers {
		p.audit()
		p.tryEndedTokens()
		together(w, only(w.holders, func(h *holder) bool { return h.at == p && h.gone.Load() && h.closingKey != "" }), (*holder).closeAgain)
	}
	w.askAgain(only(w.moves, func(m *move) bool { return m.chapter > w.chapter-4 || m.customer().left == w.chapter }))
	w.stopIfBreached()
}

func (p *provider) audit() {
	for began := time.Now(); ; p.sleep(100*time.Millisecond + time.Since(began)/4) {
		late := time.Since(began) > *patience
		a := &audit{provider: p}
		x := p.export()
		a.learn(x)
		a.ends = p.endsAt(p)
		a.compare(theExport, x.entries, end.onLedger)
		a.postings()
		a.webhooks()
		if len(a.lacking) == 0 {
			a.balances(x)
			a.accounts()
			a.returns()
		}
		if late {
			a.wrongs = append(a.wrongs, a.lacking...)
		}
		for _, wrong := range a.wrongs {
			p.breach("%s", wrong)
		}
		if len(a.lacking) == 0 || p.t.Failed() {
			return
		}
		p.note("the audit of %s waits: %q", p.ledger, a.lacking)
	}
}

// learn finds out the two things that a sender's answer leaves open: whether a universal payment that stalled reached
// its receiver all the same, and the amounts of one whose only answer was that the core has posted it.
func (a *audit) learn(x export) {
	posted := a.posted()
	for _, e := range a.endsAt(a.provider) {
		at := mention{e.memo, e.incoming}
		switch {
		case a.mayStray(e.move) && e.incoming && len(x.entries[at]) > 0:
			e.strayed, e.amount = true, x.entries[at][0].change
		case e.state != coreOnly || e.change != 0 || len(posted[at]) == 0:
		case e.incoming:
			e.amount = posted[at][0].change
		default:
			e.cost = -posted[at][0].change
		}
	}
}

// theExport is the only book in which a fee is an entry of its own.
const theExport = "the export"

// compare expects some books to have each end that belongs there once, and nothing else.
func (a *audit) compare(where string, seen sightings, belongs func(end) bool) {
	seen = maps.Clone(seen)
	expect := func(e end, memo string, change int64) {
		at := mention{memo, e.incoming}
		var want []sighting
		if belongs(e) {
			want = []sighting{{e.holder.account, change}}
		}
		if got := seen[at]; len(got) < len(want) {
			a.lacks("%s of %s lacks %v of %v", where, a.ledger, want, e.move)
		} else if !slices.Equal(got, want) {
			a.wrong("%s of %s has %v, and should have %v, of %v", where, a.ledger, got, want, e.move)
		}
		delete(seen, at)
	}
	for _, e := range a.ends {
		if where == theExport && e.charged() {
			expect(e, e.feesMemo(), -e.fee)
			e.change += e.fee
		}
		expect(e, e.memo, e.change)
	}
	for at, got := range seen {
		a.wrong("%s of %s has %v for %q, which nobody asked for", where, a.ledger, got, at.memo)
	}
}

func (p *provider) posted() sightings {
	seen := sightings{}
	p.core.With(func(r *books.Round) {
		for _, one := range r.Postings {
			switch {
			case providersOwn(one.Account):
			case one.Incoming:
				p.sight(seen, one.Memo, one.Credit, one.Amount)
			default:
				p.sight(seen, one.Memo, one.Debit, -one.Amount)
			}
		}
	})
	return seen
}

func (p *provider) hasPosted(m *move) (found bool) {
	p.core.With(func(r *books.Round) {
		found = slices.ContainsFunc(r.Postings, func(one books.Posting) bool { return one.Memo == m.memo })
	})
	return found
}

func posts(e end) bool { return e.holder.pooled && e.counts() && !e.atTill() }

func (a *audit) postings() {
	a.compare("the core", a.posted(), posts)
	open, err := a.core.Reservations(a.ctx, "")
	a.check(err)
	for _, r := range open {
		a.lacks("the core of %s still has the reservation %s", a.ledger, r.ID)
	}
}

// balances checks every account on the ledger, and that together they have all that was issued.
func (a *audit) balances(x export) {
	want, mirror := map[string]int64{client.Float: issued, banking.Pool: issued}, int64(issued)
	for _, e := range a.ends {
		if posts(e) {
			mirror += e.change
		}
		if !e.onLedger() {
			continue
		}
		if e.holder.pooled {
			want[banking.Pool] += e.change
		} else {
			want[e.holder.account] += e.change
		}
		if e.kind == cash {
			want[client.Float] -= e.change
		} else if !e.incoming {
			want[client.FeesAccount] += e.fee
		}
	}
	for account := range x.balances {
		want[account] += 0
	}
	for account, sum := range want {
		if x.balances[account] != sum {
			a.lacks("%s:%s has %d, and should have %d", a.ledger, account, x.balances[account], sum)
		}
	}
	if got := -a.core.Account(books.Mirror).Balance; got != mirror {
		a.lacks("the core of %s mirrors %d, and should mirror %d", a.ledger, got, mirror)
	}
	suspense, traded := issued-a.breaks().FromSuspense, a.connectorHas()
	if x.total+suspense+traded != 3*issued+connectorsCash {
		a.lacks("money is not conserved on %s: the provider has %d, the suspense account %d and the connector %d", a.ledger, x.total, suspense, traded)
	}
	var most int64 // With that bounded, conservation fixes what the connector has.
	for _, m := range only(a.moves, a.mayStray) {
		most += m.order.Amount + m.order.Send + connectorsFee
	}
	if issued-suspense > most {
		a.wrong("the suspense account of %s has paid %d, and payments that stalled explain %d", a.ledger, issued-suspense, most)
	}
}

func (a *audit) connectorHas() (free int64) {
	a.until("reading the connector's accounts", func(context.Context) error {
		text, err := a.relay("liquidity --json %s", a.config(a.active(connector)))
		if err != nil {
			return err
		}
		var status struct {
			Accounts []struct {
				Ledger string
				Free   int64
			}
		}
		a.check(json.Unmarshal(text, &status))
		for _, account := range status.Accounts {
			if free = account.Free; account.Ledger == a.ledger {
				return nil
			}
		}
		return fmt.Errorf("it shows none on %s", a.ledger)
	})
	return free
}

// accounts checks what each holder owns, and what it is shown.
func (a *audit) accounts() {
	for _, h := range only(a.holders, func(h *holder) bool { return h.at == a.provider }) {
		owns := a.owns(h)
		if owns < 0 || h.gone.Load() && owns != 0 {
			a.wrong("%v is left with %d, by what was confirmed (has it gone? %v)", h, owns, h.gone.Load())
		}
		if h.gone.Load() {
			continue
		}
		got := h.read()
		if got.Available != owns || got.Held != 0 {
			a.lacks("%v has %d and %d held, and owns %d", h, got.Available, got.Held, owns)
		}
		if !h.pooled && (got.Name != h.name || (got.Standing == "frozen") != h.frozen) || got.AutoAccept == h.asks {
			a.wrong("%v (frozen? %v; asks? %v) is shown as %+v", h, h.frozen, h.asks, got)
		}
		seen := sightings{}
		for _, p := range only(a.history(h.wallet.Load().Client, h), func(p client.Payment) bool { return p.State == client.Paid }) {
			if p.Receiver == h.address() {
				a.sight(seen, p.Memo, p.Receiver, p.Amount)
			} else {
				a.sight(seen, p.Memo, p.Sender, -max(p.Cost, p.Amount))
			}
		}
		a.compare("the history of "+h.name, seen, func(e end) bool { return e.holder == h && e.onLedger() && !e.misplaced() })
	}
}

func (a *audit) returns() {
	for _, e := range a.ends {
		if e.original != nil && !e.incoming && a.returned(e.original) > e.original.amount {
			a.wrong("%v paid %d, and has been returned for %d", e.original, e.original.amount, a.returned(e.original))
		}
	}
}

func (p *provider) tryEndedTokens() {
	for _, h := range only(p.holders, func(h *holder) bool { return h.at == p && h.gone.Load() }) {
		got, refusal := ask(p.world, "an ended token", func(ctx context.Context) (client.Account, error) { return h.wallet.Load().Account(ctx, h.address()) })
		if refusal == nil {
			p.breach("%v has left, and its token reads %+v", h, got)
		}
	}
}

// askAgain has each account's present holder repeat some moves' keys.
func (w *world) askAgain(moves []*move) {
	together(w, w.current(), func(h *holder) {
		for _, m := range moves {
			if m.customer().address() == h.address() {
				w.repeat(m, h)
			}
		}
	})
}
