package bank

import (
	"context"
	"slices"
	"strings"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// This file settles lost postings, on the provider's word. Every step is safe to repeat, and the last
// commits the posting again with a cursor of this era, which takes it off the list unless another restore loses that too.

const (
	// putBackRows has a row for each transfer that stands for a lost payment. It has that payment's ID.
	putBackRows = "bank/put-back/"
	// offsetRows has a row for each posting that is reversed or carried. It names the account that bore that.
	offsetRows = "bank/offset/"
	// forGood is a cursor that no lost window has.
	forGood = 1<<53 - 1
)

// Settle stops at the first that fails. It calls log before it acts on one. Its context must end with the rows' life.
func (d *Desk) Settle(ctx context.Context, s client.Settlement, log func(customer.Deed) error) (found int, _ error) {
	d.settling.Lock()
	defer d.settling.Unlock()
	losses, err := d.losses(ctx)
	if err != nil {
		return 0, err
	}
	for _, l := range losses {
		if !slices.Contains(s.IDs, l.ID) {
			continue
		}
		deed, act := customer.Deed{Action: "settle-posting", Subject: d.address(l.Account), Key: l.ID, Text: string(l.remedy)}, d.offset
		switch {
		case s.Dismiss:
			deed.Text, act = "dismiss", func(ctx context.Context, l loss) error { return d.dismiss(ctx, l.Call) }
		case l.remedy == client.PutBack:
			act = d.putBack
		case l.remedy == client.NoRemedy:
			return found, wallet.Refuse(protocol.Unsupported, "the wallet cannot tell whether %s is lost: check it in your own records, and dismiss it", l.ID)
		}
		if err := log(deed); err != nil {
			return found, err
		}
		if err := act(ctx, l); err != nil {
			return found, err
		}
		d.doubts.end(l.ID)
		found++
	}
	return found, nil
}

func commitAt(cursor uint64, p banking.Call) banking.Call {
	p.Do, p.Cursor = banking.Commit, cursor
	return p
}

// opposite takes some of a posting out of the mirror again, at an account's cost or gain.
func opposite(p banking.Call, account string, amount int64) banking.Call {
	return commitAt(forGood, banking.Call{
		ID: "undo-" + protocol.Digest("bank undo", &p.ID).String(), Account: account, Incoming: !p.Incoming, Amount: amount,
		Counterparty: p.Counterparty, Memo: "for a payment that the ledger has lost", Payment: p.Payment,
	})
}

// creditFor is the other end of a debit within the pool.
func (d *Desk) creditFor(debit banking.Call) banking.Call {
	return d.credit(&client.Payment{ID: debit.Payment, Sender: d.address(debit.Account), Receiver: debit.Counterparty, Amount: debit.Amount - debit.Fee, Memo: debit.Memo})
}

func (d *Desk) dismiss(ctx context.Context, p banking.Call) error {
	calls := []banking.Call{commitAt(forGood, p)}
	if !p.Incoming && d.withinPool(p) {
		credit := d.creditFor(p)
		if answers, err := d.do(ctx, stateOf(credit.Account, credit.ID)); err != nil {
			return err
		} else if answers[0].State == banking.Committed {
			calls = slices.Insert(calls, 0, commitAt(forGood, credit))
		}
	}
	return d.post(ctx, calls)
}

func (d *Desk) offset(ctx context.Context, l loss) error {
	bearer := l.Account
	if l.remedy == client.Carry {
		bearer = banking.Pool
	}
	if err := d.save(ctx, func(t *state.Tx) { t.Put(offsetRows+l.ID, []byte(bearer)) }); err != nil {
		return err
	}
	present, err := d.present(ctx)
	if err != nil {
		return err
	}
	return d.post(ctx, []banking.Call{opposite(l.Call, bearer, l.Amount), commitAt(present, l.Call)})
}

// putBack leaves a pooled sender's fee in the pool, as the bank's own money.
func (d *Desk) putBack(ctx context.Context, l loss) error {
	var calls []banking.Call
	if l.Fee > 0 {
		calls = append(calls, opposite(l.Call, banking.Pool, l.Fee))
	}
	cursor, err := d.present(ctx)
	if d.withinPool(l.Call) {
		calls = append(calls, commitAt(cursor, d.creditFor(l.Call)))
	} else if err == nil {
		cursor, err = d.transferFor(ctx, l.Call)
	}
	if err != nil {
		return err
	}
	return d.post(ctx, append(calls, commitAt(cursor, l.Call)))
}

// transferFor moves a posting's money on the ledger, once.
func (d *Desk) transferFor(ctx context.Context, p banking.Call) (cursor uint64, _ error) {
	other, _ := d.Account(p.Counterparty)
	transfer := &protocol.Transfer{
		Slot: protocol.Slot{Payer: p.Account, Key: protocol.Digest("bank put back", &p.ID)}, Payee: other, Amount: protocol.Amount(p.Amount - p.Fee),
		Note: customer.Deed{Action: "put-back", Text: customer.InPlaceOf(p.Payment)}.Note(),
	}
	if p.Incoming {
		transfer.Payer, transfer.Payee = other, p.Account
	}
	if err := d.save(ctx, func(t *state.Tx) { t.Put(putBackRows+transfer.On(d.ledger).String(), []byte(p.Payment)) }); err != nil {
		return 0, err
	}
	replies, err := d.wallet.AskAll(ctx, transfer)
	if err != nil {
		return 0, err
	}
	reply := replies[0]
	if e, ok := reply.Body.(*protocol.Escrow); ok && reply.Refusal == protocol.OK {
		return e.Cursor, nil
	}
	return 0, wallet.Refuse(reply.Refusal, "to put back %s, %s must pay %d to %s, and the ledger refuses that", p.ID, transfer.Payer, transfer.Amount, transfer.Payee)
}

// StandsFor returns the ID of the lost payment that a transfer puts back, or else "". The core has posted that already.
func StandsFor(rows state.View, p *client.Payment) string {
	if p.Mode != "" || !strings.HasPrefix(p.Memo, customer.InPlaceOf("")) {
		return ""
	}
	row, _ := rows.Get(putBackRows + p.ID) // Any member can write such a memo.
	return string(row.Value)
}

// reposted adds what a commit needs if its payment has come back after its posting was offset, since the core takes that for a repeat.
// The offset comes again too, in case its settling was cut short.
func (d *Desk) reposted(calls []banking.Call, c banking.Call) []banking.Call {
	rows := d.rows.Peek()
	for rows.Restored() {
		row, offset := rows.Get(offsetRows + c.ID)
		if !offset || rows.Suspect(row.Key) {
			break
		}
		undo := opposite(c, string(row.Value), c.Amount)
		c.ID, c.Account = "redo-"+protocol.Digest("bank redo", &c.ID).String(), undo.Account
		calls = append(calls, undo, c)
	}
	return calls
}
