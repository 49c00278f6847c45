package restore

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/protocol"
)

// A break that owes us money is no loss while any connector may yet put its hop back, however long that takes.
// So we follow the restored ledger's list. What is open once all have finished, or been waived, is a loss, until it is made good.

// slowestReading is the longest time between two readings of a list. They are further apart the longer nothing has changed.
const slowestReading = time.Minute

// A debtor is a restored ledger whose list may have such breaks.
type debtor struct {
	*Reconciler
	ledger string
	era    protocol.EraID
	debts  map[protocol.Hash]*debt

	readings     int
	reading      bool
	changed, due protocol.Instant // The next reading is never, if due is zero.
}

type debt struct {
	protocol.Break
	seen          int // In which reading.
	doubted, lost bool
}

func (r *Reconciler) debtorOf(ledger string) *debtor {
	i := slices.IndexFunc(r.debtors, func(d *debtor) bool { return d.ledger == ledger })
	if i < 0 {
		i = len(r.debtors)
		r.debtors = append(r.debtors, &debtor{Reconciler: r, ledger: ledger, debts: map[protocol.Hash]*debt{}})
	}
	return r.debtors[i]
}

// Recall is for when a ledger's era is known. If that is a restored one, an earlier run may have listed breaks there, and not seen their end.
func (r *Reconciler) Recall(ledger string) {
	if era := r.ledgers.Of(ledger).Eras().Current(); era.Restored() {
		r.debtorOf(ledger).stir()
	}
}

// Ready ends a round.
func (r *Reconciler) Ready(now protocol.Instant) {
	r.now = now
	r.Signatures.Ready(now, r.out)
	for _, d := range r.debtors {
		switch {
		case d.reading || d.due == 0:
		case now < d.due && d.due.Sub(now) <= slowestReading:
			r.out.WakeAt(d.due)
		default:
			d.readings, d.reading, d.due, d.era = d.readings+1, true, 0, r.ledgers.Of(d.ledger).Era()
			d.read(protocol.Hash{}, true)
		}
	}
}

func (d *debtor) stir() {
	if d.changed = d.now; d.due == 0 || d.due.Sub(d.now) > lookEvery {
		d.due = d.now.Add(lookEvery)
	}
}

func (d *debtor) readAgain() {
	if d.due == 0 {
		d.due = d.now.Add(min(max(d.now.Sub(d.changed)/8, lookEvery), slowestReading))
	}
}

// list takes a break that the ledger has listed.
func (d *debtor) list(b *protocol.Break) {
	if id := b.ID(); d.debts[id] == nil && len(d.debts) < maxWatched {
		d.debts[id] = &debt{Break: *b, seen: d.readings}
		d.stir()
	}
}

// read takes one page at a time. It is told whether every connector had finished at all the pages before.
func (d *debtor) read(after protocol.Hash, finished bool) {
	ledger := d.ledgers.Of(d.ledger)
	ledger.DoFor(d.now, ledgerclient.Party{Member: "reconciling " + d.ledger}, &protocol.GetBreaks{After: after}, func(r *protocol.Reply) {
		page, _ := ledgerclient.Found[protocol.Breaks](r)
		if page == nil || ledger.Era() != d.era {
			d.reading = false
			d.readAgain()
			return
		}
		finished = finished && page.Open && len(page.Unfinished) <= len(page.Away)
		for i := range page.Breaks {
			after = page.Breaks[i].ID()
			d.see(&page.Breaks[i], finished)
		}
		if page.More && len(page.Breaks) > 0 {
			d.read(after, finished)
		} else {
			d.endReading(finished)
		}
	})
}

func (d *debtor) see(b *protocol.Break, finished bool) {
	if (b.Kind == protocol.Unpaid || b.Kind == protocol.Stranded) && b.Payee == d.config.Name && !b.Closed {
		d.list(&protocol.Break{Kind: b.Kind, Payment: b.Payment, Escrow: b.Escrow, Payee: b.Payee, Amount: b.Amount}) // The rest may be of any length.
	}
	x := d.debts[b.ID()]
	if x == nil {
		return
	}
	switch x.seen = d.readings; {
	case b.Closed && b.Advanced > 0:
		d.paid(x)
	case b.Closed:
		if delete(d.debts, b.ID()); !x.lost {
			d.trader.Unpaid(d.ledger, &x.Break, "its operator has dismissed this break")
		}
	case x.lost:
	case finished:
		x.lost, d.changed = true, d.now
		d.trader.Unpaid(d.ledger, &x.Break, "lists this as a break ("+b.Kind.String()+") for its operator to settle")
	case !x.doubted:
		x.doubted = true
		slog.Warn("a payment to us is in doubt until every connector has finished reconciling", "payment", b.Payment, "ledger", d.ledger, "amount", b.Amount)
	}
}

// endReading takes the breaks that are no longer listed to have mended. Until all have finished, another restore may only have lost them.
func (d *debtor) endReading(finished bool) {
	for _, id := range slices.SortedFunc(maps.Keys(d.debts), protocol.Hash.Compare) {
		if x := d.debts[id]; finished && x.seen < d.readings {
			d.paid(x)
		}
	}
	if d.reading = false; len(d.debts) > 0 {
		d.readAgain()
	}
}

func (d *debtor) paid(x *debt) {
	if delete(d.debts, x.ID()); x.lost {
		d.trader.Repaid(d.ledger, &x.Break)
	}
}
