package bank

import (
	"encoding/base64"
	"encoding/json"
	"strings"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// This file puts payments in the words of the contract.

// orderID is the same for all attempts under a key, as the ledger executes one of them at most.
func orderID(sender, key string) string {
	return "out-" + protocol.Digest("bank order", &sender, &key).String()
}

// text keeps out the one character that most databases refuse. A stranger's memo could otherwise stop every commit.
func text(s string) string { return strings.ReplaceAll(s, "\x00", "\ufffd") }

// A ticket has what a later process needs to find out how a reserved payment ended.
type ticket struct {
	Order *client.Order   `json:"order,omitempty"`
	Offer *protocol.Probe `json:"offer,omitempty"`
	// The ledger cannot say these of an offer.
	Sender string `json:"sender,omitempty"`
	Memo   string `json:"memo,omitempty"`
	Payee  string `json:"payee,omitempty"`
}

func (t ticket) String() string {
	data, _ := json.Marshal(t) // An order's deadline has been checked.
	return base64.RawURLEncoding.EncodeToString(data)
}

func parseTicket(text string) (t ticket, ok bool) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	ok = err == nil && json.Unmarshal(data, &t) == nil
	return t, ok && (t.Order != nil) != (t.Offer != nil)
}

func (d *Desk) reserve(a *wallet.Approval) banking.Call {
	if o := a.Order; o != nil {
		account, _ := d.Account(o.Sender)
		return banking.Call{
			Do: banking.Reserve, Account: account, ID: orderID(o.Sender, o.Key), Amount: o.MaxCost,
			Counterparty: o.Receiver, Memo: text(o.Memo), Key: text(o.Key), Ticket: ticket{Order: o}.String(),
		}
	}
	p := a.Offer
	t := ticket{Offer: &protocol.Probe{Escrow: a.Escrow, Deadline: protocol.Instant(p.Deadline.UnixMicro())}, Sender: p.Sender, Memo: p.Memo, Payee: p.Receiver}
	_ = t.Offer.Payment.UnmarshalText([]byte(p.ID)) // The core wrote it.
	call := d.credit(p)
	call.Do, call.Ticket = banking.Reserve, t.String()
	return call
}

func (d *Desk) credit(p *client.Payment) banking.Call {
	account, _ := d.Account(p.Receiver)
	return banking.Call{Account: account, ID: "in-" + p.ID, Incoming: true, Amount: p.Amount, Counterparty: p.Sender, Memo: text(p.Memo), Payment: p.ID}
}

func (d *Desk) debit(p *client.Payment) banking.Call {
	account, _ := d.Account(p.Sender)
	call := banking.Call{Account: account, ID: "out-" + p.ID, Amount: p.Amount, Counterparty: p.Receiver, Memo: text(p.Memo), Key: text(p.Key), Payment: p.ID}
	if !wallet.TransferTo(p, p.Receiver) {
		call.ID, call.Amount = orderID(p.Sender, p.Key), p.Cost
	}
	return call
}

// sides says which ends of a payment's view are in the pool. Only a plain transfer has one view for both.
func (d *Desk) sides(p *client.Payment) (debits, credits bool) {
	_, debits = d.Account(p.Sender)
	_, credits = d.Account(p.Receiver)
	return debits && !p.Incoming, credits && (p.Incoming || wallet.TransferTo(p, p.Receiver))
}

// appendEnds adds the calls that tell the core of a final payment.
func (d *Desk) appendEnds(calls []banking.Call, p *client.Payment) []banking.Call {
	end := func(call banking.Call) banking.Call {
		if call.Do = banking.Commit; p.State != client.Paid {
			call.Do, call.Amount = banking.Release, 0
		}
		return call
	}
	debits, credits := d.sides(p)
	if debits {
		calls = append(calls, end(d.debit(p)))
	}
	if credits {
		calls = append(calls, end(d.credit(p)))
	}
	return calls
}
