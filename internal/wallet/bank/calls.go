package bank

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"strings"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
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
	// Identity is a digest of the provider's data about an order's sender. A core decides nothing about a reserve
	// that it has seen, so one with other data must have another ticket, and be refused.
	Identity string `json:"identity,omitempty"`
	// The ledger cannot say these of an offer.
	Sender string `json:"sender,omitempty"`
	Memo   string `json:"memo,omitempty"`
	Payee  string `json:"payee,omitempty"`
}

func (t ticket) String() string {
	var data bytes.Buffer
	encoder := json.NewEncoder(&data)
	encoder.SetEscapeHTML(false) // That could make party data six times as long.
	_ = encoder.Encode(t)        // An order's deadline has been checked.
	return base64.RawURLEncoding.EncodeToString(data.Bytes())
}

func parseTicket(text string) (t ticket, ok bool) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	ok = err == nil && json.Unmarshal(data, &t) == nil
	return t, ok && (t.Order != nil) != (t.Offer != nil)
}

func (d *Desk) reserve(a *wallet.Approval) banking.Call {
	if o := a.Order; o != nil {
		account, _ := d.Account(o.Sender)
		t := ticket{Order: o}
		if a.Originator != "" {
			t.Identity = protocol.Digest("bank originator", &a.Originator).String()
		}
		return banking.Call{
			Do: banking.Reserve, Account: account, ID: orderID(o.Sender, o.Key), Amount: max(o.MaxCost, o.Send),
			Counterparty: o.Receiver, Memo: text(o.Memo), Key: text(o.Key), Ticket: t.String(),
			Returns: o.Returns, Parties: client.Parties(a.Parties), Route: a.Route,
		}
	}
	p := a.Offer
	t := ticket{Offer: &protocol.Probe{Escrow: a.Escrow, Deadline: protocol.Instant(p.Deadline.UnixMicro())}, Sender: p.Sender, Memo: p.Memo, Payee: p.Receiver}
	_ = t.Offer.Payment.UnmarshalText([]byte(p.ID)) // The core wrote it.
	call := d.credit(p)
	call.Do, call.Ticket, call.Parties = banking.Reserve, t.String(), client.Parties(a.Parties)
	return call
}

// vet is a reserve for a pooled account, and for any other only a screening.
func (d *Desk) vet(a *wallet.Approval) banking.Call {
	call := d.reserve(a)
	if !d.pool.Has(call.Account) || a.OnlyScreen {
		call.Do, call.ID, call.Ticket = banking.Screen, "", ""
	}
	return call
}

func (d *Desk) credit(p *client.Payment) banking.Call {
	account, _ := d.Account(p.Receiver)
	return banking.Call{
		Account: account, ID: "in-" + p.ID, Incoming: true, Amount: p.Amount, Counterparty: p.Sender, Memo: text(p.Memo), Payment: p.ID, Returns: p.Returns,
	}
}

func (d *Desk) debit(p *client.Payment) banking.Call {
	account, _ := d.Account(p.Sender)
	call := banking.Call{Account: account, ID: "out-" + p.ID, Amount: p.Amount, Counterparty: p.Receiver, Memo: text(p.Memo), Key: text(p.Key), Payment: p.ID}
	if !wallet.TransferTo(p, p.Receiver) {
		call.ID, call.Amount, call.Fee, call.Returns = orderID(p.Sender, p.Key), p.Cost, p.Fee, p.Returns
	}
	return call
}

// sides says which ends of a payment's view are in the pool. Only a plain transfer has one view for both.
func (d *Desk) sides(p *client.Payment) (debits, credits bool) {
	_, debits = d.Account(p.Sender)
	_, credits = d.Account(p.Receiver)
	return debits && !p.Incoming, credits && (p.Incoming || wallet.TransferTo(p, p.Receiver))
}

// appendEnds adds the calls that tell the core of a final payment. Its cursor is zero if that is not known.
func (d *Desk) appendEnds(calls []banking.Call, p *client.Payment, cursor uint64) []banking.Call {
	end := func(call banking.Call) banking.Call {
		if call.Do = banking.Commit; p.State != client.Paid {
			call.Do, call.Amount, call.Fee = banking.Release, 0, 0
		}
		return call
	}
	calls = d.appendMarks(calls, p, cursor)
	if mark, needed := d.attemptMark(p); needed && p.State == client.Paid && !p.Incoming {
		calls = append(calls, mark)
	}
	if standsFor, settles := customer.Settles(d.ledger, p); settles {
		return d.appendSettlement(calls, p, standsFor)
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

// appendSettlement is for a transfer of the suspense account. One that stands for a payment is posted as that payment, which
// the core may have already. So is the hop, if that is put back after all, and the transfer's repayment is then not posted.
// An advance to a payer is the bank's: it was the pool that lacked the money, and the core has debited the customer.
func (d *Desk) appendSettlement(calls []banking.Call, p *client.Payment, standsFor string) []banking.Call {
	var call banking.Call
	switch debits, credits := d.sides(p); {
	case credits && standsFor != "":
		payment := *p
		payment.ID = standsFor
		call = d.credit(&payment)
	case credits:
		call = d.credit(p)
		call.Account = banking.Pool
	case debits && standsFor == "":
		call = d.debit(p)
		call.Account = banking.Pool
	default:
		return calls
	}
	call.Do = banking.Commit
	return append(calls, call)
}
