// Package accounts is a provider's back office: its customers' accounts, their cash, its staff's tokens, and the day's export.
//
// An account needs no row. The ledger has each one's standing, and every deed is a record in the
// history of the provider's float, made in the same step as its effect. That history is the audit log.
package accounts

import (
	"context"
	"errors"
	"sync/atomic"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Wallet is the wallet's core, as plain calls.
type Wallet interface {
	// AskAll sends some requests to the ledger until each is answered.
	AskAll(ctx context.Context, requests ...wire.Value) ([]*protocol.Reply, error)
	History(ctx context.Context, address string, from uint64, backward bool) (wallet.Page, error)
	// Ordering reports which of some accounts have orders that have not ended.
	Ordering(ctx context.Context, accounts []string) (map[string]bool, error)
	// Reopened refuses while a restored ledger is getting its lost payments back.
	Reopened(ctx context.Context) (uint64, error)
	// Resume returns a cursor itself, unless a restore has lost it. Then it returns the last that was kept.
	Resume(ctx context.Context, after uint64) (uint64, error)
	Eras(ctx context.Context) (protocol.Lineage, error)
}

// An Office acts on one ledger. A refusal is a *client.Error. After any other error, a call may yet take effect.
// The context of a call that changes something must come from the rows' During, so that all its steps are in one era.
type Office struct {
	// These must be set. Forget ends whatever else a closed account's holder has left in the rows.
	Forget func(t *state.Tx, account string)
	// Owes reports whether the rows have a payment of an account's that is yet to be ordered.
	Owes func(v state.View, account string) bool
	// Numbered reports whether the ledger began with an account.
	Numbered func(account string) bool
	// Witness is needed only if some accounts are pooled.
	Witness Witness
	// Screen, unless nil, asks the bank's core about a deposit or a withdrawal.
	Screen func(ctx context.Context, account string, deposit bool, cash client.Cash) error

	wallet Wallet
	rows   *state.Store
	ledger client.Ledger
	pooled func(account string) bool
	turn   chan struct{}

	logUnreadable atomic.Bool // See KeepHolders.
}

// New returns an office that leaves the pooled accounts to their bank's core.
func New(w Wallet, rows *state.Store, ledger client.Ledger, pooled func(account string) bool) *Office {
	return &Office{wallet: w, rows: rows, ledger: ledger, pooled: pooled, turn: make(chan struct{}, 1)}
}

func (o *Office) address(account string) string { return o.ledger.ID + ":" + account }

// account reads the address of one whose money is on our ledger.
func (o *Office) account(address string) (string, *client.Error) {
	account, refusal := customer.AccountOn(o.ledger.ID, address)
	if refusal == nil && o.pooled(account) {
		refusal = wallet.Refuse(protocol.Unsupported, "%s is kept in the bank's own core: do this there", address)
	}
	return account, refusal
}

// alone runs a change that reads before it writes. The fence keeps other processes out, and this keeps other calls out.
func (o *Office) alone(ctx context.Context, change func() error) error {
	select {
	case o.turn <- struct{}{}:
		defer func() { <-o.turn }()
		return change()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func newSlot() protocol.Slot { return protocol.SlotOf(client.Float, client.NewKey()) }

// begin comes before a deed. It opens the float, unless that is open.
func (o *Office) begin(ctx context.Context, by string) error {
	balance, err := ask[*protocol.Balance](ctx, o, &protocol.GetBalance{Account: client.Float, Stale: true})
	switch refusal := wallet.RefusalOf(err); {
	case refusal == protocol.UnknownAccount:
		deed := customer.Deed{By: by, Action: string(client.Open), Subject: o.address(client.Float)}
		_, err = ask[*protocol.Escrow](ctx, o, &protocol.Administer{Slot: newSlot(), Account: client.Float, Note: deed.Note()})
	case refusal == protocol.NotAuthorized, err == nil && balance.Watched:
		err = wallet.Refuse(protocol.NotAuthorized, "the wallet must own %s, and another member does", o.address(client.Float))
	}
	return err
}

// log records a deed whose effect is not on the ledger's book. It comes first, so that nothing is done unrecorded.
func (o *Office) log(ctx context.Context, deed customer.Deed) error {
	err := o.begin(ctx, deed.By)
	if err == nil {
		_, err = ask[*protocol.Escrow](ctx, o, &protocol.Administer{Slot: newSlot(), Account: client.Float, Note: deed.Note()})
	}
	return err
}

func ask[R wire.Value](ctx context.Context, o *Office, request wire.Value) (none R, _ error) {
	replies, err := o.wallet.AskAll(ctx, request)
	if err != nil {
		return none, err
	}
	if body, ok := replies[0].Body.(R); ok && replies[0].Refusal == protocol.OK {
		return body, nil
	}
	return none, explain(replies[0].Refusal)
}

func explain(refusal protocol.Refusal) *client.Error {
	if words, ours := explanations[refusal]; ours {
		return wallet.Refuse(refusal, "%s", words)
	}
	return customer.Explain(refusal, "")
}

var explanations = map[protocol.Refusal]string{
	protocol.Lookalike: "another account's name differs only in case, in - and _, in zeros in front, or in characters that look alike: " +
		"a slip would pay a stranger, so choose another",
	protocol.NameTaken:         "a connector has that name: choose another",
	protocol.Malformed:         "the ledger keeps that name for itself: choose another",
	protocol.NotEmpty:          "the account has money, payments under way, or an open break from a restore: withdraw it all first, and have the ledger's operator settle any break",
	protocol.UnknownAccount:    "there is no such account, or it is closed: open or reopen it first",
	protocol.NotAuthorized:     "another member owns that account",
	protocol.AccountFrozen:     "the account is frozen: unfreeze it first, or if the ledger's operator has frozen it, ask the operator",
	protocol.KeyReused:         "this account has had another deposit or withdrawal with this key",
	protocol.InsufficientFunds: "the account has less than that available",
	protocol.OverLimit:         "the ledger has no room for this",
}

// refusalOfRows puts an error of the rows in a caller's words, if it means that nothing has changed.
func refusalOfRows(err error) error {
	if refusal, _ := errors.AsType[protocol.Refusal](err); refusal == protocol.OverLimit || refusal == protocol.DiskFull {
		return explain(refusal)
	}
	return err
}

// List reads a page of the accounts that the wallet owns.
func (o *Office) List(ctx context.Context, after string) (client.AccountPage, error) {
	page := client.AccountPage{Accounts: []client.ListedAccount{}}
	name, refusal := customer.AccountOn(o.ledger.ID, after)
	if refusal != nil && after != "" {
		return page, refusal
	}
	some, err := ask[*protocol.Balances](ctx, o, &protocol.ListAccounts{After: name})
	if err != nil {
		return page, err
	}
	for _, b := range some.Accounts {
		page.Accounts = append(page.Accounts, client.ListedAccount{
			Account: o.address(b.Account), Standing: b.Standing.String(), Available: int64(b.Available), Held: int64(b.Held),
		})
	}
	if some.More {
		page.Next = page.Accounts[len(page.Accounts)-1].Account
	}
	return page, nil
}

// Audit reads a page of the deeds before a cursor.
func (o *Office) Audit(ctx context.Context, before uint64) (client.AuditPage, error) {
	page := client.AuditPage{Entries: []client.AuditEntry{}}
	history, err := ask[*protocol.Page](ctx, o, &protocol.History{Account: client.Float, From: before, Backward: true, Limit: customer.PageSize})
	if wallet.RefusalOf(err) == protocol.UnknownAccount {
		return page, nil
	} else if err != nil {
		return page, err
	}
	// We also see the notes of accounts that we only watch, and those are a stranger's.
	var reads []wire.Value
	for i := range history.Escrows {
		reads = append(reads, &protocol.GetBalance{Account: history.Escrows[i].Payer, Stale: true})
	}
	payers, err := o.wallet.AskAll(ctx, reads...)
	for i, reply := range payers {
		e := &history.Escrows[i]
		payer, _ := reply.Body.(*protocol.Balance)
		if d, ok := customer.DeedIn(e); ok && payer != nil && !payer.Watched {
			page.Entries = append(page.Entries, client.AuditEntry{
				Cursor: e.Cursor, Time: customer.Updated(e), By: d.By, Action: d.Action, Subject: d.Subject, Amount: int64(e.Amount), Key: d.Key, Text: d.Text,
			})
		}
	}
	if history.More {
		page.Before = history.Next
	}
	return page, err
}
