package audit

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"sync/atomic"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/history"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

type ledger struct {
	*local.LedgerSpec
	driver history.Part // Its clock dates what was seen of this ledger and its wallet.
	hops   map[protocol.EscrowID]*hop
	moved  bool // It changed while its files were written.
	blank  bool // No replica of it could be read.
}

// A hop is a filled slot, with what the driver saw of it.
type hop struct {
	ledger       *ledger
	id           protocol.EscrowID
	cursor       uint64
	state        protocol.State
	payer, payee string
	amount       protocol.Amount
	expiry       protocol.Instant
	terms        *condition // Nil if voided.
	signature    *signature

	preparedAt, settledAt protocol.Instant // By the ledger's clock.
	seen, seenSettled     protocol.Instant // By the driver's.
	unwatched             bool             // The driver had yet to be shown its end, so the ledger's date stands for that.
	claimed               atomic.Bool      // It belongs to some row.
}

func (h *hop) executed() bool { return h.state == protocol.Executed }
func (h *hop) held() bool     { return h.state == protocol.Prepared }
func (h *hop) String() string { return h.ledger.ID + " escrow " + h.id.String()[:16] }

// readLedger checks all that can be checked of one ledger by itself.
func (a *auditor) readLedger(l *ledger) error {
	escrows := sha256.New()
	err := history.ScanWith(a.folder, history.EscrowsFile(l.ID), escrows, func(e *history.Escrow) *hop { return a.readEscrow(l, e) }, a.list)
	if err != nil {
		return err
	}
	exported := map[string]history.Balance{}
	balances, err := history.Scan(a.folder, history.BalancesFile(l.ID), func(b *history.Balance) { exported[b.Account] = *b })
	if err != nil {
		return err
	}
	replicas, err := history.Read[history.Replica](a.folder, history.ReplicasFile(l.ID))
	if err != nil {
		return err
	}
	if a.weighReading(l, replicas, protocol.Hash(escrows.Sum(nil)), balances); l.blank {
		return nil
	}
	for _, r := range replicas {
		if l.Opened && r.Error == "" && r.Empty+len(exported) < l.Customers {
			a.breaches.add(CommitLost, "%s has %d accounts, and %d were opened", r.Name, r.Empty+len(exported), l.Customers)
		}
	}
	issued := a.replay(l, exported)
	read := a.checkReplicas(l, replicas, issued, protocol.Hash(escrows.Sum(nil)), balances)
	var watched uint64
	_, err = history.Scan(a.folder, history.ShownFile(l.ID), func(s *history.Shown) {
		if watched = max(watched, s.Cursor); s.At <= read.At || s.Cursor <= read.Cursor { // Otherwise it is news since the export.
			a.checkShown(l, s)
		}
	})
	a.weighWatching(l, watched)
	return err
}

func (a *auditor) list(h *hop) {
	switch {
	case h == nil:
	case h.ledger.hops[h.id] != nil:
		a.breaches.add(BadRecord, "%s is listed twice", h)
	default:
		h.ledger.hops[h.id] = h
	}
}

// readEscrow returns nil for one that cannot be listed.
func (a *auditor) readEscrow(l *ledger, e *history.Escrow) *hop {
	h := &hop{
		ledger: l, id: e.ID, cursor: e.Cursor, state: e.State, payer: e.Payer, payee: e.Payee, amount: e.Amount,
		expiry: e.Expiry, preparedAt: e.PreparedAt, settledAt: e.SettledAt, seen: never, seenSettled: never,
	}
	if e.ID != e.Slot.On(l.ID) {
		a.breaches.add(BadRecord, "%s is not in its own slot", h)
		return nil
	}
	if e.State == protocol.Voided {
		return h
	}
	if l.Opened && e.Slot == protocol.SlotOf(protocol.Mint, e.Payee) && e.Amount == l.Balance && h.executed() {
		h.claimed.Store(true) // The driver has funded a payer.
		return h
	}
	h.terms, h.signature = a.note(&e.Terms, e.State, e.Acceptance)
	switch {
	case !e.Amount.Valid() || !e.Terms.Valid() || h.terms.id != e.Payment:
		a.breaches.add(BadRecord, "%s has an invalid amount or invalid terms", h)
	case e.State == protocol.Prepared:
	case e.Terms.Mode == protocol.Atomic && !a.certified(e):
		a.breaches.add(BadCertificate, "%s %s without its committee's verdict", h, e.State)
	case e.Terms.Mode == protocol.Universal && h.executed() && e.SettledAt >= e.Expiry:
		a.breaches.add(ExecutedLate, "%s executed %v after its expiry", h, e.SettledAt.Sub(e.Expiry))
	}
	return h
}

// replay moves the money of every escrow, starting from genesis, and compares
// the result with the exported balances. It returns the total at genesis.
func (a *auditor) replay(l *ledger, exported map[string]history.Balance) (issued protocol.Amount) {
	accounts := map[string]*history.Balance{}
	open := func(name string, balance protocol.Amount) {
		accounts[name], issued = &history.Balance{Account: name, Available: balance}, issued+balance
	}
	// Only the customers that the ledger speaks of are followed. Any other has what it began with.
	opening, payers := l.Balance, []string(nil)
	if l.Opened {
		opening, payers = 0, a.Payers(l.ID)
	}
	issued = opening*protocol.Amount(l.Customers) + l.Balance*protocol.Amount(len(payers))
	follow := func(name string) {
		if _, customer := a.Customer(l.ID + ":" + name); customer && accounts[name] == nil {
			accounts[name] = &history.Balance{Account: name, Available: opening}
			if _, listed := exported[name]; !listed {
				exported[name] = *accounts[name]
			}
		}
	}
	for name := range exported {
		follow(name)
	}
	for _, h := range l.hops {
		follow(h.payer)
		follow(h.payee)
	}
	if l.Opened { // It ends with nothing only if each payer was funded.
		accounts[protocol.Mint] = &history.Balance{Account: protocol.Mint, Available: issued}
	}
	for _, c := range a.Network.Connectors {
		if balance, ok := c.Accounts[l.ID]; ok {
			open(c.ID, balance)
		}
	}

	for _, m := range a.moves(l, accounts) {
		m.account.Available += m.amount
		if m.amount < 0 && m.account.Available < 0 {
			a.breaches.add(NegativeBalance, "%s:%s was left with %d", l.ID, m.account.Account, m.account.Available)
		}
	}
	for name, want := range accounts {
		if have := exported[name]; have.Available != want.Available || have.Held != want.Held {
			a.mismatches(l.moved).add(NotConserved, "%s:%s has %d and %d held, but its escrows leave it %d and %d held",
				l.ID, name, have.Available, have.Held, want.Available, want.Held)
		}
	}
	for name, have := range exported {
		if accounts[name] == nil && (have.Available != 0 || have.Held != 0) {
			a.breaches.add(NotConserved, "%s:%s has money, but is not an account of the network", l.ID, name)
		}
	}
	return issued
}

type move struct {
	at      protocol.Instant
	account *history.Balance
	amount  protocol.Amount
}

// moves lists the changes to available money in the order of the ledger's
// clock, and adds up what is still held. Within one instant the order is not
// known, so credits go first.
func (a *auditor) moves(l *ledger, accounts map[string]*history.Balance) (moves []move) {
	for _, h := range l.hops {
		payer, payee := accounts[h.payer], accounts[h.payee]
		if h.state == protocol.Voided {
			continue
		} else if payer == nil || payee == nil {
			a.breaches.add(BadRecord, "%s is from %s to %s, and the network lacks one of them", h, h.payer, h.payee)
			continue
		}
		moves = append(moves, move{h.preparedAt, payer, -h.amount})
		switch h.state {
		case protocol.Executed:
			moves = append(moves, move{max(h.settledAt, h.preparedAt), payee, h.amount})
		case protocol.Refunded:
			moves = append(moves, move{max(h.settledAt, h.preparedAt), payer, h.amount})
		default:
			payer.Held += h.amount
		}
	}
	slices.SortFunc(moves, func(x, y move) int { return cmp.Or(cmp.Compare(x.at, y.at), cmp.Compare(y.amount, x.amount)) })
	return moves
}

// checkReplicas returns the first replica that the files are true of.
func (a *auditor) checkReplicas(l *ledger, replicas []history.Replica,
	issued protocol.Amount, escrows, balances protocol.Hash) history.Replica {
	var agreeing []history.Replica
	unknown := 0 // Those that might have agreed.
	for n := range l.Copies() {
		name := local.Replica(l.ID, n)
		i := slices.IndexFunc(replicas, func(r history.Replica) bool { return r.Name == name })
		if i < 0 {
			i, replicas = len(replicas), append(replicas, history.Replica{Error: "it is not listed"})
		}
		switch r := replicas[i]; {
		case r.Error != "":
			unknown++
			a.warnings.add(ReplicaUnread, "%s: %s", name, r.Error)
		case r.Escrows != escrows || r.Balances != balances:
			if l.moved || r.Moved {
				unknown++
			}
			a.mismatches(l.moved || r.Moved).add(ReplicasDisagree, "%s, at cursor %d, holds other escrows or balances than the history", name, r.Cursor)
		case r.Issued != issued || r.Available+r.Held != issued:
			a.breaches.add(NotConserved, "%s has issued %d and holds %d + %d, but began with %d",
				name, r.Issued, r.Available, r.Held, issued)
			fallthrough
		default:
			agreeing = append(agreeing, r)
		}
	}
	if 2*len(agreeing) <= l.Replicas {
		a.mismatches(len(agreeing)+unknown == l.Copies()).add(NoMajority, "%s: only %d of %d replicas vouch for the history", l.ID, len(agreeing), l.Replicas)
	}
	if len(agreeing) == 0 {
		return history.Replica{At: never}
	}
	return agreeing[0]
}

func (a *auditor) checkShown(l *ledger, s *history.Shown) {
	h := l.hops[s.ID]
	if h == nil {
		a.breaches.add(CommitLost, "%s escrow %.16s was shown %s, and is gone", l.ID, s.ID, s.State)
		return
	}
	kept := history.Change{Cursor: h.cursor, ID: h.id, State: h.state, Payee: h.payee, Amount: h.amount, Expiry: h.expiry}
	if h.terms != nil {
		kept.Payment = h.terms.id
	}
	if s.State == protocol.Prepared && h.state != protocol.Prepared && h.state != protocol.Voided && s.Cursor < h.cursor {
		kept.State, kept.Cursor = s.State, s.Cursor // It has settled since.
	}
	if kept != s.Change {
		a.breaches.add(CommitLost, "%s was shown as %+v, and is now %+v", h, s.Change, kept)
		return
	}
	h.seen = min(h.seen, s.At)
	if s.State != protocol.Prepared {
		h.seenSettled = min(h.seenSettled, s.At)
	}
}

// findStrays looks for money that was locked for no row. Only a cheat may do
// that, with its own, and even it must get its money back in time.
func (a *auditor) findStrays(l *ledger) {
	for _, h := range l.hops {
		if h.state == protocol.Voided || h.claimed.Load() || a.connectors[h.payer] != nil && a.anyBlank() { // Its trail may cross that one.
			continue
		}
		if honest := !a.dishonest(h.payer, a.Zero, h.seen); honest && a.mayBeEarly(h) {
			a.checkUnfunded(h)
			continue
		} else if honest {
			a.breaches.add(StrayEscrow, "%s, from %s to %s, belongs to no payment", h, h.payer, h.payee)
			continue
		}
		row := workload.Row{DeadlineMS: workload.Millis(h.terms.Deadline.Sub(a.Zero).Milliseconds())}
		if h.seenSettled > a.Overdue(&row, client.Mode(h.terms.Mode.String())).After(a.Zero) {
			a.breaches.add(HeldTooLong, "%s, of no payment, was held too long", h)
		}
	}
}
