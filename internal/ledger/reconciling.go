package ledger

import (
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is the leader's part in reconciling. A connector keeps no memory of it, so the leader asks until it is told to stop.

const (
	askConnectorsEvery = int(250 * time.Millisecond / TickEvery)
	logAwaitedEvery    = int(10 * time.Second / TickEvery)
	maxHops            = 256 // In a page, since the connector looks into each.
	maxBreaksRead      = 4096
)

// connectors are all in the directory. Those with no account here count too: they may have the only hop that is left of a payment.
func (r *Replica) connectors() []string { return r.directory.Names(config.Connector) }

// unchecked are the other ledgers' wallets that have yet to check that their customers' payments are here.
func (r *Replica) unchecked() (names []string) {
	for _, name := range r.directory.Names(config.Wallet) {
		if name != r.ledger.Wallet && r.book.Window().AskWallet(name) != nil {
			names = append(names, name)
		}
	}
	return names
}

// informants are the members that may yet tell a shut ledger of a connector. Those that the replicas had only heard of went with
// their disks. The wallet's may have gone too, so f+1 notaries are needed as well.
func (r *Replica) informants() (names []string) {
	if r.directory.Signed == nil || !r.book.Window().Shut() {
		return nil
	}
	done := func(name string) bool { return name == "" || r.informed[name] || !r.book.Window().Awaits(name) }
	k := &r.timekeepers
	if silent := slices.DeleteFunc(slices.Clone(k.names), done); len(k.names)-len(silent) <= k.f {
		names = silent
	}
	if !done(r.ledger.Wallet) {
		names = append(names, r.ledger.Wallet)
	}
	return names
}

func (r *Replica) awaitsInformants() bool { return len(r.informants()) > 0 }

// awaitsOperator reports whether a shut ledger has lost a payment whose key it cannot hold back. Only the operator can take that risk.
func (r *Replica) awaitsOperator() bool {
	return r.lostUnmarked() || r.book.Window().Awaits(restore.UnknownKeys) &&
		r.book.Breaks().HidesKeys(func(b *protocol.Break) bool {
			return b.Payer != "" && !r.directory.Is(b.Payer, config.Connector) && r.book.Escrow(b.Escrow, false) == nil
		})
}

// dismissesEarly reports whether a command would refund an escrow in doubt while a connector or the wallet may still prove it.
func (l *leader) dismissesEarly(command wire.Value) bool {
	m, settles := command.(*protocol.Settle)
	return settles && l.book.EndsDoubt(m.Break) &&
		(slices.ContainsFunc(l.reporters(), l.book.Window().MayProve) || l.walletSearches() && l.book.Window().MayProve(l.ledger.Wallet))
}

// walletSearches reports whether our own wallet has yet to say that it has sought the signatures of its customers' hops in doubt.
func (r *Replica) walletSearches() bool {
	if w := r.book.Window(); r.ledger.Wallet == "" || w.Shut() || w.Ask(r.ledger.Wallet) == nil {
		return false
	}
	for b := range r.book.InDoubt() {
		if !r.directory.Is(b.Payer, config.Connector) {
			return true
		}
	}
	return r.book.Breaks().HoldsKeys()
}

func (l *leader) tickReconciling() {
	if l.ticks%askConnectorsEvery == 0 {
		l.logExpulsions()
	}
	w := l.book.Window()
	if !w.Restored() || w.Finished && l.ticks%askConnectorsEvery != 0 {
		return
	}
	connectors := l.reporters()
	if m := w.Conclusion(connectors); m != nil && l.ticks >= l.concludeAt && !l.awaitsInformants() {
		l.concludeAt = l.ticks + askConnectorsEvery // The last may still be on its way, and another does no harm.
		if !l.awaitsOperator() {
			l.intake.Own(m, book.Size(m), "!conclusion")
			slog.Info("the restored ledger takes new payments", "finished", m.Finished, "breaks", l.book.Breaks().Open())
		}
	}
	if w.Shut() && l.ticks%logAwaitedEvery == 0 {
		slog.Warn(`the ledger takes no new payments until these have reported or are waived: see "relay ledger breaks"`, "awaited", l.progress().Awaited)
	}
	heard := !slices.ContainsFunc(connectors, w.Unheard) && !l.awaitsInformants()
	for _, name := range l.connectors() {
		if m := w.Ask(name); m != nil && l.ticks%askConnectorsEvery == 0 {
			m.Heard = heard
			l.out.Send(name, m)
		}
	}
	for _, name := range l.informants() {
		if l.ticks%askConnectorsEvery == 0 {
			l.out.Send(name, &protocol.Echo{}) // Directories are compared on any link.
		}
	}
	if l.ticks%askConnectorsEvery == 0 {
		for _, name := range l.askedForStubs() {
			l.out.Send(name, &protocol.Reconcile{Era: w.Era, Since: w.Since, Kept: w.Kept, Began: w.Began, Stubs: true})
		}
	}
	if !w.Shut() && l.ticks%askConnectorsEvery == 0 {
		for _, name := range l.unchecked() {
			l.out.Send(name, w.AskWallet(name))
		}
		if l.walletSearches() {
			l.out.Send(l.ledger.Wallet, w.Ask(l.ledger.Wallet))
		}
	}
}

// authorize checks who gives a command of reconciling, and names that member in it. The book knows no names.
func authorize(c *caller, command wire.Value) protocol.Refusal {
	allowed := true
	switch m := command.(type) {
	case *protocol.Reinstate:
		allowed, m.By = c.Connector || c.Wallet, c.Name
	case *protocol.Break:
		if allowed, m.By = c.Connector, c.Name; m.Kind == protocol.Undelivered {
			allowed = c.Origin
		} else if m.Kind == protocol.InDoubt {
			allowed = c.Origin || c.Connector
		}
	case *protocol.Reconciled:
		allowed, m.Connector = c.Connector || c.Origin || c.Wallet, c.Name
		if m.Provisional && !c.Connector {
			m.Connector, m.Provisional = restore.StubsOf(c.Name), false
		}
	case *protocol.Waive:
		allowed = c.Operator && m.Connector != book.OldKeys
	case *protocol.Settle, *protocol.Prove:
		allowed = c.Operator
	case *protocol.Administer:
		allowed = c.Wallet || c.Operator
	case *protocol.Pool:
		allowed = c.Wallet
	}
	if !allowed {
		return protocol.NotAuthorized
	}
	return protocol.OK
}

// hops answers a ReadHops for an account that the caller may read.
func (l *leader) hops(m *protocol.ReadHops, in source, work *int) *protocol.Hops {
	page, size := &protocol.Hops{Next: m.From}, 0
	add := func(e *protocol.Escrow) {
		if e == nil || e.Payer != m.Account && e.Payee != m.Account {
			return
		}
		hop := protocol.Evidence{Escrow: *e, InDoubt: l.book.Window().Doubts(e, e.Terms.ID())}
		if e.Payer != m.Account {
			hop.Note, hop.Rider = nil, nil
		}
		page.Hops, size = append(page.Hops, hop), size+book.Size(e)
		known := func(c protocol.Charter) bool { return c.Committee.ID() == e.Terms.Committee }
		if e.Terms.Mode == protocol.Atomic && !slices.ContainsFunc(page.Charters, known) {
			page.Charters = append(page.Charters, *l.book.Charter(e.Terms.Committee))
		}
	}
	scanned := 0
	full := func() bool {
		page.More = len(page.Hops) >= maxHops || size >= l.chunk || scanned >= 8*maxScan
		scanned++
		return page.More
	}
	switch {
	case m.Escrow != nil && m.Dismissed:
		for _, item := range l.book.Breaks().OfEscrow(*m.Escrow) {
			if item.Closed && item.Waiting != nil && item.Payer == m.Account && !full() {
				add(&protocol.Escrow{ID: item.Escrow, Prepare: item.Waiting.Prepare, State: protocol.Prepared})
			}
		}
	case m.Escrow != nil:
		add(in.one(l.book.Kept(*m.Escrow, true)))
		if lost := l.book.Breaks().HeldKey(*m.Escrow); len(page.Hops) == 0 && lost != nil && lost.Payer == m.Account && !lost.Unvouched {
			add(&protocol.Escrow{ID: *m.Escrow, Prepare: lost.Prepare, State: protocol.Prepared, PreparedAt: l.book.Window().Dates(&lost.Terms)})
		}
	case m.Held:
		for e := range l.book.Held(m.From) {
			if full() {
				break
			}
			add(e)
			page.Next = e.Cursor
		}
	default:
		w, _ := walkOf(m)
		for r := range in.walk(l.Replica, w) {
			if full() {
				break
			}
			if r.Pause {
				page.Next, page.More = r.Cursor, l.goesOn(w, r)
				break
			}
			if ledgerclient.EndsSearch(&r.Escrow, m.Since) {
				break
			}
			if ledgerclient.MayDateFrom(&r.Escrow, m.Since) {
				r.Certificate = l.store.Certificate(r)
				add(&r.Escrow)
			} else {
				scanned += 7 // It was read from the disk.
			}
			page.Next = r.Cursor
		}
	}
	*work += len(page.Hops) + scanned/32
	return page
}

// breaks answers GetBreaks.
func (l *leader) breaks(c *caller, m *protocol.GetBreaks, work *int) (wire.Value, protocol.Refusal) {
	by := c.Name
	if c.Operator || c.Wallet {
		by = ""
	} else if !c.Connector {
		return nil, protocol.NotAuthorized
	}
	answer := l.progress()
	answer.Breaks, answer.More = l.book.Breaks().Page(by, l.book.InDoubt(), m.After, maxBreaksRead)
	*work += len(answer.Breaks) + l.book.Breaks().Len()/32
	return answer, protocol.OK
}

// progress is Breaks with none listed.
func (r *Replica) progress() *protocol.Breaks {
	w := r.book.Window()
	answer := &protocol.Breaks{Era: w.Era, Kept: w.Kept, Began: w.Began, Open: !w.Shut(), Unchecked: slices.DeleteFunc(r.unchecked(), w.Waived)}
	answer.Awaited, answer.Stubs = r.informants(), r.askedForStubs()
	if r.awaitsOperator() {
		answer.Awaited = append(answer.Awaited, restore.UnknownKeys)
	}
	heard := !slices.ContainsFunc(r.reporters(), w.Unheard) && !r.awaitsInformants()
	for _, name := range r.reporters() {
		if w.Unheard(name) || heard && w.Awaits(name) { // The operator must not waive one that only waits for another.
			answer.Awaited = append(answer.Awaited, name)
		} else if w.Ask(name) != nil {
			answer.Unfinished = append(answer.Unfinished, name)
			if w.Away(name) {
				answer.Away = append(answer.Away, name)
			}
			if w.Waived(name) {
				answer.Waived = append(answer.Waived, name)
			}
		}
	}
	if wallet := r.ledger.Wallet; r.walletSearches() {
		answer.Unfinished, answer.Away = append(answer.Unfinished, wallet), append(answer.Away, wallet)
		if w.Waived(wallet) {
			answer.Waived = append(answer.Waived, wallet)
		}
	}
	return answer
}
