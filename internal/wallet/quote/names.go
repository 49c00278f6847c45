package quote

import (
	"example.com/relay/client"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/wallet/accounts/payee"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/inquiry"
	"example.com/relay/internal/wallet/orders"
	"example.com/relay/protocol"
)

// CheckName asks a receiver's wallet whether its account has a name.
func (d *Desk) CheckName(in client.NameCheck, done customer.Answer[client.NameResult]) {
	sender, refusal := d.home.Account(in.Sender)
	receiver, err := protocol.ParseAddress(in.Receiver)
	switch {
	case refusal != nil:
	case err != nil:
		refusal = customer.Refuse(protocol.Malformed, "receiver: %v", err)
	case !payee.Valid(in.Name):
		refusal = customer.BadName("name")
	}
	if refusal != nil {
		done(client.NameResult{}, refusal)
		return
	}
	d.inquire(sender, receiver, in.Name, func(why orders.Failure) {
		switch why.Refusal {
		case protocol.OK:
			done(client.NameResult{Result: "match"}, nil)
		case protocol.CloseMatch, protocol.NoMatch, protocol.NoName:
			done(client.NameResult{Result: string(why.Refusal)}, nil)
		case protocol.Busy:
			done(client.NameResult{}, customer.Refuse(protocol.Busy, "%s has been asked too many wrong names: try again in 10 s", why.By))
		default:
			done(client.NameResult{}, why.Explain())
		}
	})
}

// inquire finds out whether a sender is ours, and then whether a receiver exists, and has a name unless that is empty.
func (d *Desk) inquire(sender string, receiver protocol.Address, name string, done func(orders.Failure)) {
	d.home.IsCustomer(ledgerclient.Party{Account: sender}, sender, func(refusal protocol.Refusal) {
		switch to := d.market.WalletOf(receiver.Ledger); {
		case refusal != protocol.OK:
			done(orders.Failure{Refusal: refusal, By: d.home.Ledger.ID})
		case to == nil:
			done(orders.Failure{Refusal: protocol.UnknownLedger})
		case !d.market.Reach(to):
			done(orders.Failure{Refusal: protocol.Unavailable, By: to.Name})
		default:
			wait := inquiry.AnswerTime
			if name != "" || to.WantsConfirm() {
				wait = inquiry.ConfirmTime
			}
			tag := d.inquiries.Open(to, d.now.Add(wait+d.market.RoundTrip(to)), func(why protocol.Refusal, _ bool) { done(orders.Failure{Refusal: why, By: to.Name}) })
			d.out.Send(to.Name, &protocol.Confirm{Tag: tag, Sender: sender, Receiver: receiver.Account, Name: name})
		}
	})
}
