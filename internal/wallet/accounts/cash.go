package accounts

import (
	"context"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/restore/halt"
	"example.com/relay/protocol"
)

// Deposit moves money from the float to an account. Only the ledger's operator can put new money in the float.
func (o *Office) Deposit(ctx context.Context, by, address string, cash client.Cash) (client.Payment, error) {
	p, err := o.move(ctx, customer.Deed{By: by, Action: "deposit", Subject: address}, cash, false)
	if wallet.RefusalOf(err) == protocol.InsufficientFunds {
		err = wallet.Refuse(protocol.InsufficientFunds, "%s has less than that: have the ledger's operator issue more to it", o.address(client.Float))
	}
	return p, err
}

// Withdraw moves money from an account to the float.
func (o *Office) Withdraw(ctx context.Context, by, address string, cash client.Cash) (client.Payment, error) {
	if o.rows.Peek().Restored() { // The balance may still have money that a lost payment has spent.
		if _, err := o.wallet.Reopened(ctx); err != nil {
			return client.Payment{}, err
		}
	}
	if halt.InForce(o.rows.Peek()) && !cash.PaidOut {
		return client.Payment{}, halt.Refusal
	}
	return o.move(ctx, customer.Deed{By: by, Action: "withdraw", Subject: address}, cash, true)
}

func (o *Office) move(ctx context.Context, deed customer.Deed, cash client.Cash, out bool) (none client.Payment, _ error) {
	account, refusal := o.account(deed.Subject)
	switch {
	case refusal != nil:
		return none, refusal
	case account == client.Float:
		return none, wallet.Refuse(protocol.Malformed, "that is the float itself: the ledger's operator issues money to it")
	case cash.Key == "" || len(cash.Key) > maxKey:
		return none, wallet.Refuse(protocol.Malformed, "key must be 1 to %d bytes of text", maxKey)
	case len(cash.Reference) > protocol.MaxMemo:
		return none, wallet.Refuse(protocol.Malformed, "reference must be at most %d bytes of text", protocol.MaxMemo)
	case !protocol.Amount(cash.Amount).Valid():
		return none, wallet.Refuse(protocol.BadAmount, "amount must be from 1 to %d", protocol.MaxAmount)
	}
	// The ledger would let us pay any member's account, from which we could never take a slip back.
	if _, err := ask[*protocol.Balance](ctx, o, &protocol.GetBalance{Account: account}); err != nil {
		return none, err
	}
	if err := o.begin(ctx, deed.By); err != nil {
		return none, err
	}
	deed.Key, deed.Text = cash.Key, cash.Reference
	transfer := &protocol.Transfer{Slot: protocol.SlotOf(client.Float, cash.Key), Payee: account, Amount: protocol.Amount(cash.Amount), Note: deed.Note()}
	transfer.Key = protocol.Digest("cash", &account, &cash.Key) // No key of a customer's own can fill it.
	if out {
		transfer.Payer, transfer.Payee = account, client.Float
	}
	if err := o.screenCash(ctx, deed.By, account, transfer, cash); err != nil {
		return none, err
	}
	e, err := ask[*protocol.Escrow](ctx, o, transfer)
	if err != nil {
		return none, err
	}
	p := customer.Transfer(o.ledger.ID, e)
	if p.Incoming = !out; p.Memo != cash.Reference || holders.Earlier(o.rows.Peek(), account, e.Cursor) {
		return none, explain(protocol.KeyReused)
	}
	return p, ctx.Err() // The rows may have been dropped.
}

const maxKey = 128
