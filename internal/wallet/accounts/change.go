package accounts

import (
	"context"
	"fmt"
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/accounts/payee"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/restore/halt"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file opens, renames, freezes, closes and reopens accounts.

var acts = map[client.Action]protocol.Act{
	client.Open: protocol.OpenAccount, client.Reopen: protocol.OpenAccount, client.Rename: protocol.OpenAccount,
	client.Freeze: protocol.Freeze, client.Unfreeze: protocol.Unfreeze, client.Close: protocol.CloseAccount,
}

// A target is one account of a change.
type target struct {
	account, name string
	pooled        bool
	key           string         // Of a closing.
	lost          bool           // During the halt, the provider says that it repeats what a restore has lost.
	next          holders.Number // Whom it is handed over to.
	refusal       *client.Error
	repeat        bool // It is as the change would leave it.
	kept          bool // So is its holder's row, but the audit log may lack the deed.
}

// A step is one part of a change.
type step func(context.Context, []*target) error

func those(all []*target, wanted func(*target) bool) []*target {
	return slices.DeleteFunc(slices.Clone(all), func(t *target) bool { return !wanted(t) })
}

// live returns the targets that are still to be changed.
func live(all []*target) []*target {
	return those(all, func(t *target) bool { return t.refusal == nil && !t.repeat })
}

// Change acts on each account by itself. by is for the audit log.
func (o *Office) Change(ctx context.Context, by string, c client.AccountChange) (client.ChangeResult, error) {
	result := client.ChangeResult{Refused: map[int]*client.Error{}}
	if refusal := o.checkChange(&c); refusal != nil {
		return result, refusal
	}
	rows := o.rows.Peek()
	halted := c.Action == client.Close && rows.Now() != 0 && halt.InForce(rows)
	if halted { // A payment that is put back after the closing would count as the next holder's, and be listed nowhere.
		if err := o.awaitChecks(ctx); err != nil {
			return result, err
		}
	}
	c.Lost = c.Lost && halted
	all := o.targets(&c)
	deed := customer.Deed{By: by, Action: string(c.Action), Key: c.Key, Text: c.Reason}
	var err error
	if c.Action == client.Freeze { // It reads nothing first, and must not wait for a slow closing.
		err = o.change(ctx, deed, all)
	} else {
		err = o.alone(ctx, func() error { return o.change(ctx, deed, all) })
	}
	if halted && err == nil {
		if result.PutBack, err = o.listPutBack(ctx, all); err != nil {
			err = fmt.Errorf("listing what was put back on the closed accounts: %v", err) // It is no refusal, since they have changed.
		}
	}
	for i, t := range all {
		if t.refusal != nil {
			result.Refused[i] = t.refusal
		} else if t.repeat || t.kept {
			result.Unchanged = append(result.Unchanged, i)
		}
	}
	return result, err
}

func (o *Office) checkChange(c *client.AccountChange) *client.Error {
	switch _, known := acts[c.Action]; {
	case !known:
		return wallet.Refuse(protocol.Malformed, "action must be open, reopen, rename, freeze, unfreeze or close")
	case len(c.Accounts) == 0 || len(c.Accounts) > client.MaxBatch:
		return wallet.Refuse(protocol.Malformed, "name from 1 to %d accounts, and not %d", client.MaxBatch, len(c.Accounts))
	case len(c.Reason) > protocol.MaxMemo:
		return wallet.Refuse(protocol.Malformed, "reason must be at most %d bytes of text", protocol.MaxMemo)
	case c.Key != "" && c.Action != client.Close, len(c.Key) > maxKey:
		return wallet.Refuse(protocol.Malformed, "key goes with the action close, and must be at most %d bytes of text", maxKey)
	case (len(c.Names) > 0 || c.Action == client.Rename) && (!c.Action.TakesNames() || len(c.Names) != len(c.Accounts)):
		return wallet.Refuse(protocol.Malformed, "names go with the actions open, reopen and rename, one for each account")
	}
	return nil
}

func (o *Office) targets(c *client.AccountChange) []*target {
	times := map[string]int{}
	for _, address := range c.Accounts {
		times[address]++
	}
	all := make([]*target, len(c.Accounts))
	for i, address := range c.Accounts {
		t := &target{key: c.Key, lost: c.Lost}
		if all[i] = t; len(c.Names) > 0 {
			t.name = c.Names[i]
		}
		t.account, t.refusal = o.account(address)
		switch t.pooled = t.account != "" && o.pooled(t.account); {
		case t.pooled && c.Action == client.Close:
			t.refusal = nil
		case t.refusal != nil:
		case c.Action.TakesNames() && times[address] > 1:
			t.refusal = wallet.Refuse(protocol.Malformed, "it is in the list %d times, and an account has one holder", times[address])
		case (t.name != "" || c.Action == client.Rename) && !payee.Valid(t.name):
			t.refusal = customer.BadName("its name")
		case (t.account == client.Float || t.account == protocol.Fees) && !c.Action.TakesNames():
			t.refusal = wallet.Refuse(protocol.Unsupported, "the provider's own accounts are never frozen or closed")
		}
	}
	return all
}

// change gives the ledger its command last, so that an account is never open with anything of another holder's. A call that is cut short can be repeated.
func (o *Office) change(ctx context.Context, deed customer.Deed, all []*target) error {
	action := client.Action(deed.Action)
	begin := func(ctx context.Context, _ []*target) error { return o.begin(ctx, deed.By) }
	judge := func(ctx context.Context, some []*target) error { return o.judge(ctx, action, some) }
	command := func(ctx context.Context, some []*target) error { return o.command(ctx, deed, some) }
	var steps []step
	switch action {
	case client.Open:
		steps = append(steps, judge, begin, o.saveNames, command)
	case client.Reopen:
		steps = append(steps, judge, o.refuseBusy, begin, o.reopen, o.saveNames, command)
	case client.Rename:
		steps = append(steps, judge, begin, command, o.saveNames)
	case client.Close:
		steps = append(steps, o.findClosings, o.judgePooled, o.refuseOwed, o.refuseBusy, begin, o.handOverPooled, command)
	default:
		steps = append(steps, begin, command)
	}
	for _, next := range steps {
		if all = live(all); len(all) == 0 {
			break
		}
		if err := next(ctx, all); err != nil {
			return err
		}
	}
	return nil
}

// judge finds out which accounts are in a state to be opened, reopened or renamed.
func (o *Office) judge(ctx context.Context, action client.Action, all []*target) error {
	var reads []wire.Value
	for _, t := range all {
		reads = append(reads, &protocol.GetBalance{Account: t.account})
	}
	replies, err := o.wallet.AskAll(ctx, reads...)
	if err != nil {
		return err
	}
	return o.view(ctx, func(rows state.View) error {
		for i, t := range all {
			switch b, found := replies[i].Body.(*protocol.Balance); {
			case replies[i].Refusal == protocol.UnknownAccount && action == client.Open:
			case !found:
				t.refusal = explain(replies[i].Refusal)
			default:
				o.judgeOne(rows, action, t, b)
			}
		}
		return nil
	})
}

func (o *Office) judgeOne(rows state.View, action client.Action, t *target, b *protocol.Balance) {
	closed, name, reopened := b.Standing == protocol.Closed, payee.Name(rows, t.account), holders.Since(rows, t.account) != 0
	switch {
	case b.Watched:
		t.refusal = explain(protocol.NotAuthorized)
	case closed && action == client.Reopen:
	case closed && action == client.Rename:
		t.refusal = explain(protocol.UnknownAccount)
	case closed:
		t.refusal = wallet.Refuse(protocol.AccountExists, "the account has been closed: reopen it, to give it to a new holder")
	case t.name == name && (action != client.Reopen || reopened):
		t.repeat = true
	case action == client.Rename:
	case action == client.Open && name == "" && !reopened && o.Numbered(t.account): // The ledger began with it, so this is its opening.
	default:
		t.refusal = wallet.Refuse(protocol.AccountExists, "the account is open already, and is somebody's: choose another, or rename it if its holder's name has changed")
	}
}

// command has the ledger change each account, and record that. It only records a change that is not to its book.
func (o *Office) command(ctx context.Context, deed customer.Deed, all []*target) error {
	action := client.Action(deed.Action)
	if action == client.Open { // begin has opened the float.
		all = slices.DeleteFunc(slices.Clone(all), func(t *target) bool { return t.account == client.Float })
	}
	var commands []wire.Value
	restored := o.rows.Peek().Restored() // Its book must then know who has left a pool, since it may yet be shown a payment of theirs.
	for _, t := range all {
		deed.Subject = o.address(t.account)
		m := &protocol.Administer{Slot: newSlot(), Account: t.account, Act: acts[action], Note: customer.HandOver{Deed: deed, Holder: uint64(t.next)}.Note()}
		if action == client.Rename || t.pooled && !restored {
			m.Account, m.Act = client.Float, protocol.OpenAccount
		}
		if t.key != "" {
			m.Slot = closingSlot(t.account, t.key)
		}
		commands = append(commands, m)
	}
	replies, err := o.wallet.AskAll(ctx, commands...)
	var unopened []*target
	for i, r := range replies {
		if r.Refusal == protocol.Unsupported && all[i].pooled { // A replica that is away keeps it at a format before 4.4.
			m := *commands[i].(*protocol.Administer)
			m.Account, m.Act = client.Float, protocol.OpenAccount
			if _, err := ask[*protocol.Escrow](ctx, o, &m); err != nil {
				return err
			}
			continue
		}
		if r.Refusal == protocol.OK {
			continue
		}
		if all[i].refusal = explain(r.Refusal); action == client.Open || action == client.Reopen {
			unopened = append(unopened, &target{account: all[i].account})
		} else if action == client.Unfreeze && r.Refusal == protocol.AccountFrozen {
			all[i].refusal = wallet.Refuse(r.Refusal, "the ledger's operator has frozen the account, and only the operator can lift that")
		}
	}
	_ = o.saveNames(ctx, unopened) // A name that is left behind matches nothing, and the next opening replaces it.
	return err
}

// saveNames takes those of some accounts' holders.
func (o *Office) saveNames(ctx context.Context, all []*target) error {
	rows := o.rows.Peek()
	if !slices.ContainsFunc(all, func(t *target) bool { return t.name != payee.Name(rows, t.account) }) {
		return ctx.Err()
	}
	return refusalOfRows(o.rows.Do(ctx, func(tx *state.Tx) error {
		for _, t := range all {
			payee.SetName(tx, t.account, t.name)
		}
		return nil
	}))
}
