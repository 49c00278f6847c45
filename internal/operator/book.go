package operator

import (
	"context"
	"errors"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// patience is how long a ledger may take over one request. A report makes many.
	patience = 30 * time.Second
	pageSize = 512
	maxKey   = 128
)

// A Book is a ledger as its operator sees it. It has the methods of a client.Book, and a refusal is a *client.Error.
type Book struct{ line *Line }

// NewBook refuses the line of any other member.
func NewBook(l *Line) (*Book, error) {
	if l.config.Name != l.ledger.Operator {
		return nil, refuse(protocol.NotAuthorized, "only the operator of %s can do this, and that file is of %s", l.ledger.ID, l.config.Name)
	}
	return &Book{l}, nil
}

// A visit is the requests of one call, which must all be answered in one era.
type visit struct {
	*Line
	ctx   context.Context
	era   *protocol.EraID
	pools []protocol.Pool
	only  *protocol.Sieve // For its readings of history.
	turn  turn
}

func (b *Book) visit(ctx context.Context, do func(*visit) error) error {
	v := &visit{Line: b.line, ctx: ctx}
	defer v.turn.end()
	return do(v)
}

var advice = map[protocol.Refusal]string{
	protocol.UnknownAccount: "there is no such account, or it is closed",
	protocol.Unsupported:    "that name draws on a bank's pool, and only the bank's own core can freeze it alone",
	protocol.Archived:       "part of the period, or of the time since, is in an archive that is out of reach: bring it back",
	protocol.TooOld:         "that is from beyond the ledger's horizon",
}

func ask[R wire.Value](v *visit, request wire.Value) (none R, _ error) {
	if err := v.turn.take(v.ctx, v.Line); err != nil {
		return none, err
	}
	ctx, cancel := context.WithTimeout(v.ctx, patience)
	defer cancel()
	reply, era, err := v.Ask(ctx, request)
	switch {
	case errors.Is(err, ErrSilent):
		return none, refuse(protocol.Unavailable, "%s has not answered: it is safe to repeat this", v.ledger.ID)
	case err != nil:
		return none, err
	case v.era != nil && *v.era != era:
		return none, refuse(protocol.Unavailable, "%s was restored meanwhile: ask again", v.ledger.ID)
	}
	v.era = &era
	if body, ok := reply.Body.(R); ok && reply.Refusal == protocol.OK {
		return body, nil
	} else if words := advice[reply.Refusal]; words != "" {
		return none, refuse(reply.Refusal, "%s", words)
	}
	return none, refuse(reply.Refusal, "%s has refused, and changed nothing", v.ledger.ID)
}

func (v *visit) address(account string) string { return v.ledger.ID + ":" + account }

// account reads an address on our ledger.
func (v *visit) account(address string) (string, error) {
	switch a, err := protocol.ParseAddress(address); {
	case err != nil:
		return "", refuse(protocol.Malformed, "%v", err)
	case a.Ledger != v.ledger.ID:
		return "", refuse(protocol.UnknownAccount, "this is the book of %s, and not of %s", v.ledger.ID, a.Ledger)
	case a.Account == protocol.Mint:
		return "", refuse(protocol.UnknownAccount, "the mint is no account: the journal has its issues and redemptions")
	default:
		return a.Account, nil
	}
}

// Totals reads what has been issued, and where that is.
func (b *Book) Totals(ctx context.Context) (t client.Totals, err error) {
	err = b.visit(ctx, func(v *visit) error {
		s, err := v.status()
		if err == nil {
			t = client.Totals{Ledger: v.ledger.ID, Asset: v.ledger.Asset, Scale: v.ledger.Scale, Issued: int64(s.Issued), Available: int64(s.Available), Held: int64(s.Held)}
		}
		return err
	})
	return t, err
}

// status follows a read that only a true leader answers, and so has all that was committed before the call.
func (v *visit) status() (*protocol.Status, error) {
	if _, err := ask[*protocol.Page](v, &protocol.History{Account: protocol.Mint, From: protocol.Present, Backward: true, Limit: 1}); err != nil {
		return nil, err
	}
	return ask[*protocol.Status](v, new(protocol.GetStatus))
}

// Account reads any account's money and standing.
func (b *Book) Account(ctx context.Context, address string) (a client.BookAccount, err error) {
	err = b.visit(ctx, func(v *visit) (err error) {
		if a, err = v.read(address); err == nil {
			err = v.ownBalance(address)
		}
		return err
	})
	if err != nil {
		return client.BookAccount{}, err
	}
	return a, nil
}

// ownBalance reads the pools, and refuses a name that draws on one: the ledger gives that the pool's balance.
func (v *visit) ownBalance(address string) error {
	none, err := ask[*protocol.Balances](v, &protocol.ListAccounts{After: "~"}) // No name comes so late.
	if err != nil {
		return err
	}
	_, account, _ := strings.Cut(address, ":")
	if v.pools = none.Pools; v.holder(account) != account {
		return refuse(protocol.Unsupported, "%s has no balance of its own here, since it draws on %s: ask about that one", address, v.address(v.holder(account)))
	}
	return nil
}

func (v *visit) read(address string) (client.BookAccount, error) {
	account, err := v.account(address)
	if err != nil {
		return client.BookAccount{}, err
	}
	b, err := ask[*protocol.Balance](v, &protocol.GetBalance{Account: account})
	if err != nil {
		return client.BookAccount{}, err
	}
	return client.BookAccount{Account: address, Available: int64(b.Available), Held: int64(b.Held), Standing: b.Standing.String(), ByOperator: b.ByOperator}, nil
}

// Freeze freezes an account or lifts that, and returns it as it then is. A repeat changes nothing.
func (b *Book) Freeze(ctx context.Context, f client.FreezeOrder) (a client.BookAccount, err error) {
	act := protocol.Freeze
	if f.Lift {
		act = protocol.Unfreeze
	}
	switch {
	case f.Key == "" || len(f.Key) > maxKey:
		return a, refuse(protocol.Malformed, "give a key of up to %d bytes, so that a late repeat undoes nothing", maxKey)
	case strings.TrimSpace(f.Reason) == "" || len(f.Reason) > protocol.MaxMemo:
		return a, refuse(protocol.Malformed, "give a reason of up to %d bytes, for the journal", protocol.MaxMemo)
	}
	err = b.visit(ctx, func(v *visit) error {
		account, err := v.account(f.Account)
		if err != nil {
			return err
		}
		deed, slot := customer.Deed{By: v.config.Name, Action: act.String(), Subject: f.Account, Key: f.Key, Text: f.Reason}, protocol.SlotOf(protocol.Mint, f.Key)
		slot.Key = protocol.Digest("operator's deed", &deed.Action, &account, &f.Key) // One order may name many accounts, and be lifted under its own name.
		if _, err = ask[*protocol.Escrow](v, &protocol.Administer{Slot: slot, Account: account, Act: act, Note: deed.Note()}); err != nil {
			return err
		}
		if a, err = v.read(f.Account); err == nil && a.ByOperator == f.Lift {
			return refuse(protocol.KeyReused, "that key has been used for this already, and undone since: use a new key to do it again")
		}
		return err
	})
	return a, err
}

// Journal reads a page of the operator's deeds before a cursor, or the latest if that is zero.
func (b *Book) Journal(ctx context.Context, before uint64) (client.JournalPage, error) {
	page := client.JournalPage{Entries: []client.JournalEntry{}}
	if before == 0 {
		before = protocol.Present
	}
	err := b.visit(ctx, func(v *visit) error {
		history, err := ask[*protocol.Page](v, &protocol.History{Account: protocol.Mint, From: before, Backward: true, Limit: pageSize})
		if err != nil {
			return err
		}
		for i := range history.Escrows {
			if entry, ok := v.entryOf(&history.Escrows[i]); ok {
				page.Entries = append(page.Entries, entry)
			}
		}
		if history.More {
			page.Before = history.Next
		}
		return nil
	})
	return page, err
}

func (v *visit) entryOf(e *protocol.Escrow) (_ client.JournalEntry, ok bool) {
	entry := client.JournalEntry{Time: e.SettledAt.Time(), ID: e.ID.String(), Amount: int64(e.Amount), Reference: e.Reference()}
	switch deed, done := customer.DeedIn(e); {
	case e.State == protocol.Executed && e.Payer == protocol.Mint:
		entry.Action, entry.Account = "issue", v.address(e.Payee)
	case e.State == protocol.Executed:
		entry.Action, entry.Account = "redeem", v.address(e.Payer)
	case done:
		entry.Action, entry.Account, entry.Reference = deed.Action, deed.Subject, deed.Text
	}
	return entry, entry.Action != ""
}
