package send

import (
	"example.com/relay/client"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// This file keeps orders from outliving their accounts' holders.

var errInherited = customer.Refuse(protocol.KeyReused, "this key was used by an earlier holder of the account")

// inherited reports whether a slot was filled for an earlier holder of its account. Its key stays used, so that a late repeat pays nothing.
// The present holder's payment may have been put back after a restore, before its reopening was repeated.
func (s *Sender) inherited(e *protocol.Escrow, n *note) bool {
	rows := s.rows.Peek()
	return holders.Earlier(rows, e.Payer, e.Cursor) && !holders.Marked(rows, e.Payer, n.Nonce)
}

var errWhose = customer.Refuse(customer.AlreadyDebited,
	"the account was debited for a payment with this key, and a restore of the ledger has lost which holder made it: ask the bank before you pay again")

// refuseInherited is the answer for such a slot's key. A pooled account's lost closing may have been repeated under another key,
// so a payment that was put back may be the present holder's though it has another mark.
func (s *Sender) refuseInherited(e *protocol.Escrow, n *note) *client.Error {
	if e.State == protocol.Executed && s.home.InPool(e.Payer) && holders.HasMark(n.Nonce) && holders.PutBack(s.home.Eras(), e) {
		return errWhose
	}
	return errInherited
}

// Ordering reports which of some accounts have orders that have not ended. It does not know until the sweep has.
func (s *Sender) Ordering(accounts []string) (_ map[string]bool, known bool) {
	ordering := make(map[string]bool, len(accounts))
	for _, account := range accounts {
		ordering[account] = false
	}
	note := func(key paymentKey) {
		if _, asked := ordering[key.sender]; asked {
			ordering[key.sender] = true
		}
	}
	for key := range s.payments {
		note(key)
	}
	for key := range s.loose {
		note(key)
	}
	return ordering, s.swept
}

// voidUnlessClosed leaves a new order's key free if its sender has no open account. Our ledger would void a closed one's slot.
func (s *Sender) voidUnlessClosed(p *payment) {
	if p.mustEnd() {
		s.void(p)
		return
	}
	t := p.ticket()
	s.home.IsCustomer(ledgerclient.Party{Account: p.slot.Payer}, p.slot.Payer, func(refusal protocol.Refusal) {
		switch {
		case t.stale():
		case refusal == protocol.UnknownAccount:
			find := p.slot.Find()
			find.Sure = true
			s.home.Do(s.now, find, s.replyTo(t, readClosed{}))
		default:
			s.void(p)
		}
	})
}

// closedRead still answers the repeat of an order from before the closing.
func (s *Sender) closedRead(p *payment, r *protocol.Reply) {
	if !p.mustEnd() && (r.Refusal == protocol.NotFound || r.Refusal == protocol.UnknownAccount) {
		s.drop(p, protocol.UnknownAccount)
	} else {
		s.void(p)
	}
}
