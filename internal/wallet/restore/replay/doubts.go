package replay

import (
	"log/slog"
	"time"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Our ledger lets no doubt be ended until we have looked everywhere for its signature. It asks until we say that we
// have, and its own list says what to look for, so a wallet that restarts begins anew.

// logEvery is the time between words of a wallet that we are waiting for.
const logEvery = 10 * time.Second

// doubts is how far that has come in one era.
type doubts struct {
	era    protocol.EraID
	sought map[protocol.EscrowID]bool
	logged protocol.Instant
}

// Asked is the only timer, since the ledger asks several times a second.
func (d *Desk) Asked(m *protocol.Reconcile) {
	if d.searching > 0 || m.Era != d.ledgers.Of(d.home).Era() {
		return
	}
	if d.doubts.era != m.Era {
		d.doubts = doubts{m.Era, map[protocol.EscrowID]bool{}, d.now}
	}
	d.readDoubts(*m, protocol.Hash{}, true)
}

// readDoubts takes one page at a time. It is told whether every search on the pages before had ended.
func (d *Desk) readDoubts(ask protocol.Reconcile, after protocol.Hash, finished bool) {
	party := ledgerclient.Party{Member: "reconciling " + d.home}
	d.do(party, &protocol.GetBreaks{After: after}, func(r *protocol.Reply) {
		page, _ := ledgerclient.Found[protocol.Breaks](r)
		if page == nil || page.Era != ask.Era {
			return
		}
		for i := range page.Breaks {
			after = page.Breaks[i].ID()
			finished = d.searched(&page.Breaks[i]) && finished
		}
		if page.More {
			d.readDoubts(ask, after, finished)
		} else if finished && d.searching == 0 {
			d.do(party, &protocol.Reconciled{Era: ask.Era, Round: ask.Round, Finished: true}, nil)
		}
	})
}

// searched reports whether a break needs no more questions, and otherwise asks them.
func (d *Desk) searched(b *protocol.Break) bool {
	if b.Kind != protocol.InDoubt || b.Closed || !b.Frozen() && b.By != d.ledgers.Of(d.home).Ledger.Wallet {
		return true
	}
	if !d.doubts.sought[b.Escrow] {
		d.doubts.sought[b.Escrow] = true
		payment := b.Payment
		d.readIfHeld(b.Payer, b.Escrow, payment, func(e *protocol.Evidence) {
			if isFirstHop(&e.Escrow) {
				d.search(&e.Escrow, payment)
			}
		})
		return false
	}
	r, asked := d.recalls[b.Payment]
	if !asked || r.denied {
		return true
	}
	d.out.Send(r.receiver, &protocol.WantSpare{Payment: b.Payment})
	if d.now.Sub(d.doubts.logged).Abs() >= logEvery {
		d.doubts.logged = d.now
		slog.Warn("no escrow in doubt can be ended until a receiver's wallet has said whether it has the signature", "wallet", r.receiver, "payment", b.Payment)
	}
	return false
}

// do sends our ledger a request that is part of a search. Its done may be nil.
func (d *Desk) do(party ledgerclient.Party, request wire.Value, done func(*protocol.Reply)) {
	d.searching++
	d.ledgers.Of(d.home).DoFor(d.now, party, request, func(r *protocol.Reply) {
		if d.searching--; done != nil {
			done(r)
		}
	})
}

// seek calls found if our disk has a payment's signature.
func (d *Desk) seek(payment protocol.PaymentID, found func(*protocol.Signature)) {
	d.searching++
	d.Signatures.Seek(payment, func(signature *protocol.Signature) {
		if d.searching--; signature != nil {
			found(signature)
		}
	})
}
