package accounts

import (
	"context"
	"slices"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/policy"
	"example.com/relay/internal/wallet/restore/halt"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is the compliance officer's part of the office. Each change is in the audit log.

// Policy reads the provider's.
func (o *Office) Policy(ctx context.Context) (p policy.Policy, _ error) {
	err := o.view(ctx, func(rows state.View) (err error) {
		p, err = policy.Read(rows)
		return err
	})
	return p, err
}

// ChangePolicy returns what edit has made of it.
func (o *Office) ChangePolicy(ctx context.Context, deed customer.Deed, edit func(*policy.Policy)) (policy.Policy, error) {
	err := o.alone(ctx, func() error {
		deed.Text = strings.ToValidUTF8(deed.Text[:min(len(deed.Text), protocol.MaxNote/2)], "")
		if err := o.log(ctx, deed); err != nil {
			return err
		}
		return refusalOfRows(o.rows.Do(ctx, func(t *state.Tx) error { policy.Change(t, edit); return nil }))
	})
	if err != nil {
		return policy.Policy{}, err
	}
	return o.Policy(ctx)
}

// Originator reads what the provider has verified about an account's holder.
func (o *Office) Originator(ctx context.Context, address string) (text string, _ error) {
	account, refusal := customer.AccountOn(o.ledger.ID, address)
	if refusal != nil {
		return "", refusal
	}
	err := o.view(ctx, func(rows state.View) error {
		row, _ := rows.Get(policy.OriginatorRows + account)
		text = string(row.Stated()) // The provider must see what a thief may have written, to confirm it or not.
		return nil
	})
	if err == nil && text == "" {
		err = wallet.Refuse(protocol.NotFound, "%s has no verified data", address)
	}
	return text, err
}

// Identify replaces that for some accounts, or for none if it refuses. Empty data removes it. The log does not have the data.
func (o *Office) Identify(ctx context.Context, by string, all []client.Originator) error {
	if len(all) == 0 || len(all) > client.MaxBatch {
		return wallet.Refuse(protocol.Malformed, "give from 1 to %d accounts", client.MaxBatch)
	}
	accounts, texts := make([]string, len(all)), make([]string, len(all))
	for i, one := range all {
		var refusal *client.Error
		if accounts[i], refusal = customer.AccountOn(o.ledger.ID, one.Account); refusal == nil && one.Parties != "" {
			texts[i], refusal = policy.TidyOriginator(string(one.Parties))
		}
		if refusal == nil && slices.Contains(accounts[:i], accounts[i]) {
			refusal = wallet.Refuse(protocol.Malformed, "it is named twice")
		}
		if refusal != nil {
			return wallet.Refuse(protocol.Refusal(refusal.Code), "%.140s: %s", one.Account, refusal.Message)
		}
	}
	// No account can change hands meanwhile, and have its next holder pay in the name of the last.
	return o.alone(ctx, func() error {
		if err := o.allOpen(ctx, accounts); err != nil {
			return err
		}
		if err := o.logEach(ctx, by, accounts, texts); err != nil {
			return err
		}
		for first := 0; first < len(all); first += originatorsPerWrite {
			err := o.rows.Do(ctx, func(t *state.Tx) error {
				for i := first; i < min(first+originatorsPerWrite, len(all)); i++ {
					policy.SetOriginator(t, accounts[i], texts[i])
				}
				return nil
			})
			if err != nil {
				return refusalOfRows(err)
			}
		}
		return nil
	})
}

const originatorsPerWrite = 200

func (o *Office) allOpen(ctx context.Context, accounts []string) error {
	replies, err := o.wallet.AskAll(ctx, requestsFor(accounts, func(_ int, account string) *protocol.GetBalance { return &protocol.GetBalance{Account: account} })...)
	for i, reply := range replies {
		if b, ours := reply.Body.(*protocol.Balance); reply.Refusal == protocol.Busy {
			return explain(reply.Refusal)
		} else if !ours || b.Watched || b.Standing == protocol.Closed {
			return wallet.Refuse(protocol.UnknownAccount, "%s is no open account of this wallet's", o.address(accounts[i]))
		}
	}
	return err
}

func (o *Office) logEach(ctx context.Context, by string, accounts, texts []string) error {
	if err := o.begin(ctx, by); err != nil {
		return err
	}
	replies, err := o.wallet.AskAll(ctx, requestsFor(accounts, func(i int, account string) *protocol.Administer {
		deed := customer.Deed{By: by, Action: "identify", Subject: o.address(account)}
		if texts[i] == "" {
			deed.Text = "removed"
		}
		return &protocol.Administer{Slot: newSlot(), Account: client.Float, Note: deed.Note()}
	})...)
	for _, reply := range replies {
		if reply.Refusal != protocol.OK {
			return explain(reply.Refusal)
		}
	}
	return err
}

func requestsFor[R wire.Value](accounts []string, request func(i int, account string) R) []wire.Value {
	all := make([]wire.Value, len(accounts))
	for i, account := range accounts {
		all[i] = request(i, account)
	}
	return all
}

// cashMade reports whether a deposit or a withdrawal has been made already, or can no longer be.
func (o *Office) cashMade(ctx context.Context, transfer *protocol.Transfer) (bool, error) {
	_, err := ask[*protocol.Escrow](ctx, o, transfer.Find())
	switch wallet.RefusalOf(err) {
	case protocol.NotFound:
		return false, nil
	case protocol.TooOld, protocol.Archived:
		return true, nil
	}
	return true, err
}

// screenCash asks the core about cash that is new. The provider's own repeats of what a restore has lost were screened the first time.
func (o *Office) screenCash(ctx context.Context, by, account string, transfer *protocol.Transfer, cash client.Cash) error {
	if o.Screen == nil || by == Provider && halt.InForce(o.rows.Peek()) {
		return nil
	}
	if made, err := o.cashMade(ctx, transfer); made {
		return err
	}
	return o.Screen(ctx, account, transfer.Payee == account, cash)
}
