package replay

import (
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/protocol"
)

// An inquiry asks the other ledgers of a universal payment whether it stands, before its first hop is put back.
// An acceptance has no date, so it shows only that the payment may be made. Our ledger may have refunded it and forgotten that.
// The payment is confirmed if one later hop stands and none speaks against it. An atomic payment has its verdict instead.
type inquiry struct {
	desk   *Desk
	party  ledgerclient.Party
	first  *protocol.Reinstate
	hops   []protocol.Hop
	answer func(protocol.Refusal) // To the connector. Nil once our ledger has been sent a command.

	missing int // Later hops that have not been shown, or that speak against it.
	stands  bool
}

// A testimony is what one later hop says of its payment.
type testimony uint8

const (
	against testimony = iota
	neither
	standing
)

func (q *inquiry) begin() {
	terms := &q.first.Terms
	if terms.Mode != protocol.Universal || len(q.hops) < 2 {
		q.reinstate(terms.Mode != protocol.Universal)
		return
	}
	q.missing = len(q.hops) - 1
	for i, id := range terms.Escrows(q.first.Slot, q.hops) {
		ledger := q.desk.ledgers.Of(q.hops[i].Ledger)
		if ledger.QueuedWhileShut(q.party.Member) >= maxWaiting {
			q.reinstate(false)
			return
		}
		ledger.DoFor(q.desk.now, q.party, &protocol.Probe{Escrow: id, Payment: terms.ID(), Deadline: terms.Deadline}, func(r *protocol.Reply) { q.sighted(i, r) })
	}
}

func (q *inquiry) sighted(hop int, r *protocol.Reply) {
	seen, ok := r.Body.(*protocol.Sighting)
	switch {
	case !ok, hop == 0 && !seen.InDoubt: // Our own ledger has lost nothing, so nothing need wait for the others.
		q.reinstate(false)
	case hop == 0:
	case weigh(seen, q.hops[hop]) == against:
		q.reinstate(false)
	default:
		q.stands = q.stands || weigh(seen, q.hops[hop]) == standing
		if q.missing--; q.missing == 0 {
			q.reinstate(q.stands)
		}
	}
}

func weigh(seen *protocol.Sighting, want protocol.Hop) testimony {
	switch {
	case seen.InDoubt && seen.State != protocol.Voided:
		return neither
	case !seen.Found, seen.State == protocol.Refunded: // If the hop is yet to come, so is a proof.
		return against
	case seen.Payee != want.Payee, seen.Amount != want.Amount, seen.Expiry != want.Expiry:
		return against
	case seen.SettledAt >= seen.Expiry:
		return neither // It was put back on the same acceptance, and so cannot date that.
	}
	return standing
}

// reinstate sends our ledger the command. An unconfirmed one becomes a break that holds the key, which a confirmed one may later mend.
func (q *inquiry) reinstate(confirmed bool) {
	answer := q.answer
	if answer == nil && !confirmed {
		return
	}
	command := *q.first
	command.Unconfirmed, q.answer = !confirmed, nil
	q.desk.ledgers.Of(q.desk.home).DoFor(q.desk.now, q.party, &command, func(r *protocol.Reply) {
		if answer != nil {
			answer(r.Refusal)
		}
		if !confirmed && len(q.hops) > 1 && r.Refusal != protocol.OK && r.Refusal != protocol.AlreadyRefunded {
			q.desk.seekProof(q.party, q.first, q.hops)
		}
	})
}
