package operator

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/text/sheet"
	"example.com/relay/protocol"
)

// A ledger keeps no old balances. So a report reads the present ones, and takes off what has executed since its cut-off.
// It takes time in proportion to that. Money that is locked counts as its payer's, so only an execution moves any.

// clockSlack is for how long a report waits for a ledger whose clock is behind the caller's.
const clockSlack = 2 * time.Second

// awaitTime refuses a time unless nothing more can be dated before it. That takes a committed record from then or later.
func (v *visit) awaitTime(t time.Time) error {
	if t.IsZero() {
		return nil
	}
	latest, err := ask[*protocol.Page](v, &protocol.History{From: protocol.Present, Backward: true, Limit: 1})
	if err != nil || len(latest.Escrows) > 0 && !latest.Escrows[0].SettledAt.Time().Before(t) {
		return err
	}
	for now, tries := time.Now(), 0; ; tries++ {
		if t.Sub(now) > clockSlack || tries == 3 || !node.Sleep(v.ctx, t.Sub(now)) {
			return refuse(protocol.Malformed, "%s has not come yet, since the time is %s. A day without an offset is in UTC", t.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
		}
		mark, err := ask[*protocol.Escrow](v, &protocol.Void{Slot: protocol.SlotOf(protocol.Mint, client.NewKey()), Note: []byte{protocol.InscriptionMark}})
		if err != nil || !mark.SettledAt.Time().Before(t) {
			return err
		}
		now = mark.SettledAt.Time()
	}
}

// each shows the records of a history in turn, for as long as more wants them.
func (v *visit) each(h protocol.History, more func(*protocol.Escrow) bool) error {
	for h.Limit, h.Only = pageSize, cmp.Or(h.Only, v.only); ; {
		v.turn.share(v.ctx)
		page, err := ask[*protocol.Page](v, new(h))
		if err != nil {
			return err
		}
		for i := range page.Escrows {
			if !more(&page.Escrows[i]) {
				return nil
			}
		}
		if h.From = page.Next; !page.More {
			return nil
		}
	}
}

// back shows what has executed in a history from a time up to a cursor, the latest first. It returns the cursor after which all that came.
func (v *visit) back(account string, since time.Time, through uint64, take func(*protocol.Escrow)) (after uint64, err error) {
	from, after := protocol.Instant(max(since.UnixMicro(), 0)), through
	h := protocol.History{Account: account, From: through + 1, Backward: true, Since: from}
	if v.only != nil { // Only amounts are taken, which the ledger has without decoding anything.
		h.Only = &protocol.Sieve{Brief: true, Bare: true}
	}
	err = v.each(h, func(e *protocol.Escrow) bool {
		if e.SettledAt < from {
			return false
		}
		if after = e.Cursor - 1; e.State == protocol.Executed {
			take(e)
		}
		return true
	})
	return after, err
}

// forward shows the records of a history between two cursors.
func (v *visit) forward(account string, after, through uint64, more func(*protocol.Escrow) bool) error {
	if after >= through {
		return nil
	}
	return v.each(protocol.History{Account: account, From: after}, func(e *protocol.Escrow) bool { return e.Cursor <= through && more(e) && e.Cursor < through })
}

// holder names the account that has a name's money.
func (v *visit) holder(name string) string {
	for _, p := range v.pools {
		if strings.HasPrefix(name, p.Prefix) {
			return p.Account
		}
	}
	return name
}

// gain is what an executed escrow has brought to an account. The mint loses what is issued.
func (v *visit) gain(account string, e *protocol.Escrow) (gain int64) {
	if v.holder(e.Payee) == account {
		gain += int64(e.Amount)
	}
	if v.holder(e.Payer) == account {
		gain -= int64(e.Amount)
	}
	return gain
}

// A table is CSV. Nothing is written until its buffer fills or it ends well, so an early error can still be a refusal.
type table struct {
	*bufio.Writer
	v *visit
}

func (v *visit) table(to io.Writer, header string) table {
	t := table{bufio.NewWriterSize(yielding{to, &v.turn}, 64<<10), v}
	t.line(header)
	return t
}

func (t table) line(cells ...string) { _, _ = t.WriteString(strings.Join(cells, ",") + "\n") } // Flush reports the error of any write.

func (t table) money(amount int64) string { return client.Decimal(amount, t.v.ledger.Scale) }
func (t table) asset() string             { return sheet.Cell(t.v.ledger.Asset) }

func (t table) end(err error) error {
	if err != nil {
		return err
	}
	return t.Flush()
}

func moment(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format(time.RFC3339Nano)
}

// TrialBalance writes every account that had money just before a time, or has it now if that is zero, and then their total and what was issued.
func (b *Book) TrialBalance(ctx context.Context, at time.Time, to io.Writer) error {
	return b.visit(ctx, func(v *visit) error {
		t := v.table(to, "line,account,balance,asset,standing")
		return t.end(v.trialBalance(t, at))
	})
}

func (v *visit) trialBalance(t table, at time.Time) error {
	v.only = &protocol.Sieve{Brief: true}
	if err := v.awaitTime(at); err != nil {
		return err
	}
	status, err := v.status()
	if err != nil {
		return err
	}
	page, err := ask[*protocol.Balances](v, new(protocol.ListAccounts))
	if err != nil {
		return err
	}
	v.pools = page.Pools
	gains := map[string]int64{} // Since the cut-off, and up to the cursor seen.
	add := func(e *protocol.Escrow) {
		gains[v.holder(e.Payee)] += int64(e.Amount)
		gains[v.holder(e.Payer)] -= int64(e.Amount)
	}
	if !at.IsZero() {
		if _, err := v.back("", at, status.Cursor, add); err != nil {
			return err
		}
	}
	issued, total := int64(status.Issued)+gains[protocol.Mint], int64(0)
	for seen := status.Cursor; ; {
		v.pools = page.Pools // One may have been made meanwhile, but only of names that had no money.
		err := v.forward("", seen, page.Cursor, func(e *protocol.Escrow) bool {
			if e.State == protocol.Executed {
				add(e)
			}
			return true
		})
		if seen = page.Cursor; err != nil {
			return err
		}
		for _, a := range page.Accounts {
			if balance := int64(a.Available+a.Held) - gains[a.Account]; balance != 0 || a.Standing == protocol.Frozen {
				total += balance
				t.line("account", sheet.Cell(v.address(a.Account)), t.money(balance), t.asset(), standingOf(&a))
			}
		}
		if !page.More {
			break
		}
		v.turn.share(v.ctx)
		if page, err = ask[*protocol.Balances](v, &protocol.ListAccounts{After: page.Accounts[len(page.Accounts)-1].Account}); err != nil {
			return err
		}
	}
	if total != issued {
		return refuse("unbalanced", "the accounts add up to %s, and %s was issued: keep the replicas' disks, and report this", t.money(total), t.money(issued))
	}
	t.line("total", "", t.money(total), t.asset(), "")
	t.line("issued", "", t.money(issued), t.asset(), "")
	return nil
}

func standingOf(b *protocol.Balance) string {
	if b.ByOperator {
		return "frozen by the operator"
	}
	return b.Standing.String()
}

// A period is the part of one account's history that a statement or a journal shows.
type period struct {
	*visit
	account, history string // A pool's history is spread over its names, so it has to be picked out of the whole ledger's.
	from, until      time.Time
}

// show is given the account's present balance and the cursor of that. It passes on its opening balance with no record, and then each record with the balance after that.
func (p period) show(balance int64, through uint64, take func(e *protocol.Escrow, balance int64)) (closing int64, _ error) {
	after, err := p.back(p.history, p.from, through, func(e *protocol.Escrow) { balance -= p.gain(p.account, e) })
	if err != nil {
		return 0, err
	}
	take(nil, balance)
	err = p.forward(p.history, after, through, func(e *protocol.Escrow) bool {
		if !p.until.IsZero() && !e.SettledAt.Time().Before(p.until) {
			return false
		}
		if e.State == protocol.Executed {
			balance += p.gain(p.account, e)
		}
		take(e, balance)
		return true
	})
	return balance, err
}

func (v *visit) period(account string, from, until time.Time) (period, error) {
	p := period{v, account, account, from, until}
	switch {
	case !until.IsZero() && until.Before(from):
		return p, refuse(protocol.Malformed, "the period ends before it begins")
	case until.IsZero():
		return p, v.awaitTime(from)
	}
	return p, v.awaitTime(until)
}

// Statement writes all that has moved an account's money in a period, between its opening and closing balances.
func (b *Book) Statement(ctx context.Context, address string, from, until time.Time, to io.Writer) error {
	return b.visit(ctx, func(v *visit) error {
		t := v.table(to, "line,time,id,counterparty,debit,credit,balance,asset,reference")
		return t.end(v.statement(t, address, from, until))
	})
}

func (v *visit) statement(t table, address string, from, until time.Time) error {
	v.only = &protocol.Sieve{Brief: true}
	account, err := v.account(address)
	if err != nil {
		return err
	}
	p, err := v.period(account, from, until)
	if err != nil {
		return err
	}
	present, err := ask[*protocol.Balance](v, &protocol.GetBalance{Account: account})
	if err != nil {
		return err
	}
	if err := v.ownBalance(address); err != nil {
		return err
	}
	for _, pool := range v.pools {
		if pool.Account == account {
			p.history = ""
		}
	}
	closing, err := p.show(int64(present.Available+present.Held), present.Cursor, func(e *protocol.Escrow, balance int64) {
		if e == nil {
			t.line("opening", moment(from), ",,,", t.money(balance), t.asset(), "")
			return
		}
		var debit, credit, other string
		if v.holder(e.Payer) == account {
			debit, other = t.money(int64(e.Amount)), e.Payee
		}
		if v.holder(e.Payee) == account {
			credit, other = t.money(int64(e.Amount)), e.Payer
		}
		if kind, id := kindOf(e); e.State == protocol.Executed && other != "" {
			t.line(kind, moment(e.SettledAt.Time()), id, sheet.Cell(v.address(other)), debit, credit, t.money(balance), t.asset(), sheet.Cell(e.Reference()))
		}
	})
	t.line("closing", moment(until), ",,,", t.money(closing), t.asset(), "")
	return err
}

// kindOf also returns the ID by which the wallets know the movement.
func kindOf(e *protocol.Escrow) (kind, id string) {
	switch payment, fee := e.FeeFor(); {
	case e.Terms.Mode != protocol.Plain:
		return "payment", e.Terms.ID().String()
	case fee:
		return "fee", payment.String()
	case e.Payer == protocol.Mint:
		return "issue", e.ID.String()
	case e.Payee == protocol.Mint:
		return "redeem", e.ID.String()
	}
	return "transfer", e.ID.String()
}

// JournalCSV writes the issues, redemptions and freezes of a period, each with how much money there then was.
func (b *Book) JournalCSV(ctx context.Context, from, until time.Time, to io.Writer) error {
	return b.visit(ctx, func(v *visit) error {
		p, err := v.period(protocol.Mint, from, until)
		if err != nil {
			return err
		}
		status, err := v.status()
		if err != nil {
			return err
		}
		t := v.table(to, "line,time,id,account,amount,outstanding,asset,reference")
		closing, err := p.show(-int64(status.Issued), status.Cursor, func(e *protocol.Escrow, balance int64) {
			if e == nil {
				t.line("opening", moment(from), ",,", t.money(-balance), t.asset(), "")
			} else if entry, ok := v.entryOf(e); ok {
				var amount string
				if entry.Amount != 0 {
					amount = t.money(entry.Amount)
				}
				t.line(entry.Action, moment(entry.Time), entry.ID, sheet.Cell(entry.Account), amount, t.money(-balance), t.asset(), sheet.Cell(entry.Reference))
			}
		})
		t.line("closing", moment(until), ",,", t.money(-closing), t.asset(), "")
		return t.end(err)
	})
}
