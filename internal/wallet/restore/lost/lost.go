// Package lost says what restores of ledgers may have lost of a wallet's outgoing payments, and writes those out again from what is left.
// It knows of no payment under way, and changes nothing: the sender asks it before an attempt, and before it calls an order unpaid.
package lost

import (
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/internal/wallet/orders"
	"example.com/relay/internal/wallet/restore/halt"
	"example.com/relay/internal/wallet/send/letters"
	"example.com/relay/internal/wallet/send/sweep"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// A Judge answers for one wallet. All its fields must be set.
type Judge struct {
	Config  *config.Node
	Home    *customer.Home
	Ledgers *ledgerclient.Set
	Market  *market.Market
	Rows    *state.Store
	Scribe  *letters.Scribe
}

// restored returns a ledger's present era, and whether a restore began that.
func restored(ledger *ledgerclient.Client) (protocol.Era, bool) {
	era := ledger.Eras().Current()
	return era, era.Restored()
}

// Halted reports whether our ledger has been restored, and we lack the provider's word that money may leave.
func (j *Judge) Halted() bool {
	if !j.Rows.Serving() {
		_, is := restored(j.Home.Client)
		return is
	}
	return halt.InForce(j.Rows.Peek())
}

// Anything reports whether our ledger has ever been restored.
func (j *Judge) Anything() bool {
	return slices.ContainsFunc(j.Home.Eras(), func(era protocol.Era) bool { return era.Restored() })
}

// Order reports whether an order's own times show that a restore may have lost an attempt at it, and so that it cannot be called refused.
// If a bank's core has posted it, its failure says more than that.
func (j *Judge) Order(n *notes.Note, keyTime protocol.Instant) bool {
	switch era, is := restored(j.Home.Client); {
	case !is, customer.Posted(n.Failure.Refusal):
		return false
	case keyTime != 0 && keyTime <= era.Began:
		return true
	default: // A later time in its key shows nothing, since the clock that made it may be ahead.
		return n.Order.Deadline != 0 && n.Order.Deadline <= min(j.Home.Now(), era.Began.Add(customer.MaxDeadline))
	}
}

// Attempt reports whether one may have been made in the time that our ledger's last restore lost, or before it.
func (j *Judge) Attempt(terms *protocol.Terms) bool {
	era, is := restored(j.Home.Client)
	return is && terms.Deadline <= era.Began.Add(customer.MaxDeadline+orders.ClockSlack)
}

// A Refund is an attempt whose first hop has come back.
type Refund struct {
	Route            []protocol.Hop
	Held, RefundedAt protocol.Instant // When that hop was prepared, and refunded.
}

func (r *Refund) ends() (first, last string) {
	return r.Route[0].Ledger, r.Route[len(r.Route)-1].Ledger
}

// since returns a ledger's era, and whether it has been restored since the attempt was made.
func (r *Refund) since(ledger *ledgerclient.Client) (protocol.Era, bool) {
	era, is := restored(ledger)
	return era, is && r.Held <= era.Began
}

// Sequel reports whether a restore of our ledger may have lost an order's end. Its sender may have paid some other way since it was told.
// An attempt that was put back is dated after the restore, so one that we only found on the ledger goes by its deadline, and how far ahead that may be.
func (j *Judge) Sequel(r *Refund, found bool, deadline protocol.Instant, ahead time.Duration) bool {
	era, since := r.since(j.Home.Client)
	return since || era.Restored() && found && deadline <= era.Began.Add(ahead)
}

// MayBePutBack reports whether a refunded attempt may have a hop that executed, from which the last ledger could get back one that it has lost.
// That takes a restore of our own ledger under it, or an expiry after a restore of that one. Nobody hands back an escrow whose later hop stands.
func (j *Judge) MayBePutBack(r *Refund, mayHaveExpired bool) bool {
	first, last := r.ends()
	_, may := r.since(j.Ledgers.Of(first))
	if !may && mayHaveExpired {
		_, may = r.since(j.Ledgers.Of(last))
	}
	return may
}

// Listed reports whether an attempt outlasted a restore of its last ledger. If that has lost the hop, it lists it, and its operator may pay the receiver.
func (j *Judge) Listed(r *Refund) bool {
	if !j.Knows(r.Route) {
		return false
	}
	_, last := r.ends()
	era, since := r.since(j.Ledgers.Dormant(last))
	return since && era.Began <= r.RefundedAt
}

// Payout reports whether a refunded attempt may have been paid in a time that both its end ledgers have lost.
func (j *Judge) Payout(r *Refund) bool {
	spans := func(ledger string) bool {
		era, since := r.since(j.Ledgers.Dormant(ledger))
		return since && era.Kept.Time <= r.RefundedAt
	}
	first, last := r.ends()
	return j.Knows(r.Route) && spans(first) && spans(last)
}

// Original reports whether restores of both end ledgers may have lost a payment under a key, which an attempt would then repeat.
func (j *Judge) Original(hops []protocol.Hop, keyTime protocol.Instant) bool {
	lost := func(hop protocol.Hop) bool {
		return slices.ContainsFunc(j.Ledgers.Dormant(hop.Ledger).Eras(), func(era protocol.Era) bool {
			return era.Restored() && keyTime <= era.Began.Add(customer.MaxDeadline)
		})
	}
	return len(hops) > 1 && j.Knows(hops) && lost(hops[0]) && lost(hops[len(hops)-1])
}

// Knows reports whether the directory has all of a route's ledgers. A lost disk may have taken part of it.
func (j *Judge) Knows(hops []protocol.Hop) bool {
	return !slices.ContainsFunc(hops, func(hop protocol.Hop) bool { return j.Config.Network.Ledger(hop.Ledger) == nil })
}

// Rebuild implements replay.Origin.
func (j *Judge) Rebuild(terms *protocol.Terms, sealed []byte) (*protocol.Reinstate, []protocol.Hop) {
	attempt, n, vouched := j.Scribe.OpenStub(terms, sealed)
	if n == nil || len(n.Hops) == 0 || len(n.Hops) > protocol.MaxHops {
		return nil, nil
	}
	slot := protocol.SlotOf(n.Order.Sender, n.Order.Key)
	n.Tidy, slot.Attempt = sweep.Mark(j.Config, 0), attempt
	if receiver := j.Market.WalletOf(n.Order.Receiver.Ledger); receiver != nil {
		n.Grant.Identity, n.Grant.Name, n.Grant.Use, n.Grant.Key = receiver.Identity(), receiver.Firm.Name, protocol.Signing, terms.Receiver
	}
	first := &protocol.Reinstate{Unvouched: !vouched, Prepare: protocol.Prepare{
		Slot: slot, Payee: n.Hops[0].Payee, Amount: n.Hops[0].Amount, Terms: *terms, Expiry: n.Hops[0].Expiry, Note: new(notes.Writer).Note(n), Rider: n.Rider(),
	}}
	// If a payee has left, or an early one has changed its key, the letters cannot be written again. A later hop that is lost too is then a break.
	if a := j.Scribe.Attempt(j.Home.Now(), n, slot, terms); a != nil && a.Terms == *terms && a.Route.Valid() {
		first.Route = a.Route
	}
	if !j.Knows(n.Hops) {
		return first, nil
	}
	return first, n.Hops
}

// Prices returns a connector's tagged ones from a stub.
func (j *Judge) Prices(connector string, terms *protocol.Terms, sealed []byte) []protocol.TaggedPrice {
	if _, n, _ := j.Scribe.OpenStub(terms, sealed); n != nil {
		return protocol.ReadTaggedPrices(n.Prices, n.Hops, connector)
	}
	return nil
}

// RouteOf implements replay.Origin.
func (j *Judge) RouteOf(first *protocol.Escrow) []protocol.Hop {
	if n := slots.Note(first); n != nil && j.Knows(n.Hops) {
		return n.Hops
	}
	return nil
}

// RefundedInDoubt implements replay.Origin. Any other failure rests on the word of the receiver's wallet or ledger, or on a hop that was handed back.
func (j *Judge) RefundedInDoubt(e *protocol.Escrow) (_ protocol.PaymentID, ok bool) {
	if e.State != protocol.Voided || e.Attempt == 0 {
		return
	}
	n := slots.Note(e)
	if n == nil || n.Mode != protocol.Universal {
		return
	}
	return n.Last, slices.Contains([]protocol.Refusal{protocol.Stalled, customer.LostInRestore, customer.ReasonUnknown, customer.PossibleRepeat}, n.Failure.Refusal)
}

// Forgotten reports whether a restore of our ledger may have lost the end of an attempt.
func (j *Judge) Forgotten(attempt *client.Payment) bool {
	era, is := restored(j.Home.Client)
	return is && attempt.State == client.Pending && attempt.Prepared != 0 && protocol.Instant(attempt.Prepared) <= era.Began
}

// Delivery is for delivery.Orders.
func (j *Judge) Delivery(first *protocol.Escrow, ledger string) *protocol.Break {
	n := slots.Note(first)
	if n == nil || len(n.Hops) < 2 || n.Hops[len(n.Hops)-1].Ledger != ledger {
		return nil
	}
	last := len(n.Hops) - 1
	return &protocol.Break{
		Kind: protocol.Undelivered, Payment: first.Terms.ID(), Escrow: first.Terms.Escrows(first.Slot, n.Hops)[last],
		Payer: n.Hops[last-1].Payee, Payee: n.Hops[last].Payee, Amount: n.Hops[last].Amount, Other: j.Home.Ledger.ID,
	}
}
