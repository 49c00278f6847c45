package receive

import (
	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/wallet/accounts/payee"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

// This file answers another wallet's question about one of our accounts. The answer binds nobody:
// a payment that comes is screened again, whether or not its sender asked first.

func wellFormed(m *protocol.Confirm) bool {
	_, badParties := customer.TidyParties(m.Parties)
	return protocol.ValidName(m.Sender) && protocol.ValidName(m.Receiver) && (m.Name == "" || payee.Valid(m.Name)) &&
		(m.Amount == 0 || m.Amount.Valid()) && len(m.Memo) <= protocol.MaxMemo && len(m.Parties) <= protocol.MaxParties && badParties == nil
}

func (r *Receiver) confirm(from *market.Peer, m *protocol.Confirm) {
	origin := r.origins.of(from.Name)
	switch {
	case from.Role != config.Wallet || !wellFormed(m):
		r.out.Send(from.Name, &protocol.Answer{Tag: m.Tag, Refusal: protocol.Malformed})
		return
	case !r.rebuilt || !r.rows.Serving():
		r.out.Send(from.Name, &protocol.Answer{Tag: m.Tag, Refusal: protocol.LedgerSlow})
		return
	case !origin.confirming.Fits(m.Sender, 1), !origin.mayGuess(r.now, m):
		r.out.Send(from.Name, &protocol.Answer{Tag: m.Tag, Refusal: protocol.Busy})
		return
	}
	origin.confirming.Take(m.Sender, 1)
	r.home.IsCustomer(ledgerclient.Party{Member: from.Name, Account: m.Sender}, m.Receiver, func(refusal protocol.Refusal) {
		lookup := customer.Lookup{Account: m.Receiver, Done: func(refusal protocol.Refusal, name string) { r.lookedUp(from, m, refusal, name) }}
		if lookup.Sender = from.Ledger + ":" + m.Sender; r.home.Screens && m.Amount > 0 {
			lookup.Offer = &client.Payment{Sender: lookup.Sender, Receiver: r.home.Address(m.Receiver).String(), Amount: int64(m.Amount), Memo: m.Memo}
			lookup.Parties = m.Parties
		}
		unnamed := r.home.Screens && m.Name != "" && payee.Vouched(r.rows.Peek(), m.Receiver) == ""
		if refusal == protocol.OK && (lookup.Offer != nil || unnamed || r.home.InPool(m.Receiver)) {
			r.out.Notify(lookup)
		} else {
			lookup.Done(refusal, "")
		}
	})
}

// lookedUp keeps a node that is cut off from speaking for names that its partner may have changed.
func (r *Receiver) lookedUp(from *market.Peer, m *protocol.Confirm, refusal protocol.Refusal, name string) {
	answer := func(err error) {
		if err != nil || !r.rows.Serving() {
			refusal = protocol.LedgerSlow
		}
		r.confirmed(from, m, refusal, name)
	}
	if m.Name != "" && r.config.Self().Standby != "" {
		r.rows.Confirm(answer)
	} else {
		answer(nil)
	}
}

// confirmed answers once the account has been looked up. The name is the one that our provider's core has, if any.
func (r *Receiver) confirmed(from *market.Peer, m *protocol.Confirm, refusal protocol.Refusal, name string) {
	origin := r.origins.of(from.Name)
	origin.confirming.Free(m.Sender, 1)
	switch {
	case m.Name == "":
	case refusal == protocol.UnknownAccount, refusal == protocol.NotAuthorized:
		refusal = protocol.NoMatch
	case refusal == protocol.OK && name != "":
		refusal = payee.Compare(m.Name, name)
	case refusal == protocol.OK:
		refusal = payee.Compare(m.Name, payee.Vouched(r.rows.Peek(), m.Receiver))
	}
	if !origin.mayGuess(r.now, m) { // Its other guesses have been answered meanwhile.
		refusal = protocol.Busy
	}
	origin.guessed(r.now, m, refusal)
	if m.Name != "" && refusal == protocol.OK {
		origin.matched.Put(pairing(m.Receiver, m.Name), true)
	}
	r.out.Send(from.Name, &protocol.Answer{Tag: m.Tag, Refusal: refusal})
}

func pairing(account, name string) protocol.Hash {
	return protocol.Digest("confirmed name", &account, &name)
}

// isGuess reports whether a question could serve to list our customers. An order with no name tells no more than a payment would.
func isGuess(m *protocol.Confirm) bool { return m.Name != "" || m.Amount == 0 }

func (o *origin) mayGuess(now protocol.Instant, m *protocol.Confirm) bool {
	return !isGuess(m) || o.sendersMisses.Wait(now, m.Sender, missCost) == 0 && o.misses.Wait(now, "", missCost) == 0
}

func (o *origin) guessed(now protocol.Instant, m *protocol.Confirm, refusal protocol.Refusal) {
	if isGuess(m) && (refusal == protocol.UnknownAccount || refusal == protocol.NoMatch || refusal == protocol.CloseMatch) {
		o.sendersMisses.Charge(now, m.Sender, missCost)
		o.misses.Charge(now, "", missCost)
	}
}
