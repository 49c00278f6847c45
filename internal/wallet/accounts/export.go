package accounts

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"strconv"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/text/sheet"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// An export reads the first balances that the ledger has from after its period, and takes off what has executed in between. Those may be
// the present ones, and each page has its own cursor. A balance here includes what is held in payments under way.

// A Day is a period whose totals have been read, and which is ready to be written.
type Day struct {
	*Office
	after, through uint64           // Its cursors.
	seen           uint64           // Every movement from its start up to here is in moved.
	since          protocol.Instant // No page need go into the ledger's archive for what is earlier.
	moved          map[string]*movement
}

// A movement is what one account has paid and been paid.
type movement struct {
	debit, credit int64 // In the period.
	since         int64 // Its gain after that.
	ours          bool
}

// Close finds a period's cursors and totals. It reads the period briefly, and what follows it up to those balances.
func (o *Office) Close(ctx context.Context, p client.Period) (*Day, error) {
	switch {
	case p.After != 0 && !p.From.IsZero(), p.Through != 0 && !p.Until.IsZero():
		return nil, wallet.Refuse(protocol.Malformed, "give from or after, and until or through, but not both of either")
	case p.Through != 0 && p.Through < p.After, !p.Until.IsZero() && p.Until.Before(p.From):
		return nil, wallet.Refuse(protocol.Malformed, "the period ends before it begins")
	}
	if err := o.AwaitEnd(ctx, p.Until); err != nil {
		return nil, err
	}
	if p.Until.IsZero() { // Otherwise it has ended.
		if err := o.awaitStart(ctx, p.From); err != nil {
			return nil, err
		}
	}
	ended := new(protocol.ListAccounts)
	if p.Through != 0 || !p.Until.IsZero() {
		ended.From, ended.Since = max(p.After, p.Through), protocol.Instant(max(p.Until.UnixMicro(), 0))
	}
	later, err := ask[*protocol.Balances](ctx, o, ended)
	if err != nil {
		return nil, err
	}
	if max(p.After, p.Through) > later.Cursor {
		return nil, wallet.Refuse(protocol.Malformed, "the ledger has come only to the cursor %d", later.Cursor)
	}
	for _, cursor := range []uint64{p.After, p.Through} {
		if kept, err := o.wallet.Resume(ctx, cursor); err != nil {
			return nil, err
		} else if kept != cursor {
			return nil, wallet.Refuse(protocol.NotFound,
				"a restore of the ledger has lost the cursor %d: take back the entries that you have beyond %d, and export after that", cursor, kept)
		}
	}
	d := &Day{Office: o, after: p.After, through: p.Through, seen: later.Cursor, moved: map[string]*movement{}}
	if d.since = protocol.Instant(max(p.From.UnixMicro(), 0)); p.Through == 0 && p.Until.IsZero() {
		d.through = d.seen
	}
	err = d.executed(ctx, d.seen+1, true, func(e *protocol.Escrow) bool {
		at := e.SettledAt.Time()
		if d.through == 0 && at.Before(p.Until) {
			d.through = e.Cursor
		}
		if at.Before(p.From) {
			d.after = e.Cursor
		}
		if e.Cursor > d.after {
			d.add(e)
		}
		return e.Cursor > d.after
	})
	d.through = max(d.through, d.after)
	return d, err
}

// executed passes on the escrows that have moved money, from beyond a cursor, for as long as more wants them.
func (d *Day) executed(ctx context.Context, from uint64, backward bool, more func(*protocol.Escrow) bool) error {
	var since protocol.Instant
	if backward {
		since = d.since
	}
	for page := (&protocol.Page{Next: from, More: true}); page.More; {
		var err error
		if page, err = ask[*protocol.Page](ctx, d.Office, &protocol.History{From: page.Next, Backward: backward, Limit: customer.PageSize, Since: since, Only: &protocol.Sieve{Brief: true}}); err != nil {
			return err
		}
		for i := range page.Escrows {
			if e := &page.Escrows[i]; e.State == protocol.Executed && !more(e) {
				return nil
			}
		}
		if backward && page.Next-1 <= d.after {
			return nil
		}
		if backward && !page.More && d.since != 0 { // All that is earlier came before the period, and may have been left out.
			d.after = page.Next - 1
		}
	}
	return nil
}

// of counts the pooled accounts as one, as the ledger does.
func (d *Day) of(account string) *movement {
	if d.pooled(account) {
		account = ""
	}
	if d.moved[account] == nil {
		d.moved[account] = new(movement)
	}
	return d.moved[account]
}

func (d *Day) add(e *protocol.Escrow) {
	payer, payee, amount := d.of(e.Payer), d.of(e.Payee), int64(e.Amount)
	if e.Cursor <= d.through {
		payer.debit += amount
		payee.credit += amount
	} else {
		payer.since -= amount
		payee.since += amount
	}
}

// Write writes the export as CSV: the balances, the entries, and last the totals.
func (d *Day) Write(ctx context.Context, to io.Writer) error {
	out := bufio.NewWriterSize(to, 64<<10) // Flush reports the error of any write.
	line := func(cells ...string) { _, _ = out.WriteString(strings.Join(cells, ",") + "\n") }
	line("line", "cursor", "account", "opening", "debit", "credit", "closing", "asset", "time", "id", "counterparty", "key", "memo")
	sums := func(kind, account string, m movement, closing int64) {
		line(kind, strconv.FormatUint(d.through, 10), sheet.Cell(account),
			d.money(closing+m.debit-m.credit), d.money(m.debit), d.money(m.credit), d.money(closing), sheet.Cell(d.ledger.Asset), ",,,,")
	}
	var total movement
	var all int64
	err := d.balances(ctx, func(account string, m movement, closing int64) {
		total.debit, total.credit, all = total.debit+m.debit, total.credit+m.credit, all+closing
		sums("balance", d.address(account), m, closing)
	})
	if err == nil {
		err = d.entries(ctx, line)
	}
	if err == nil {
		sums("total", "", total, all)
	}
	return cmp.Or(err, out.Flush())
}

func (d *Day) money(amount int64) string { return client.Decimal(amount, d.ledger.Scale) }

// balances passes on each account that had money at the end, or moved any.
func (d *Day) balances(ctx context.Context, take func(account string, m movement, closing int64)) error {
	for after := ""; ; {
		page, err := ask[*protocol.Balances](ctx, d.Office, &protocol.ListAccounts{After: after, From: d.seen})
		if err != nil {
			return err
		}
		if page.Cursor > d.seen {
			err = d.executed(ctx, d.seen, false, func(e *protocol.Escrow) bool {
				if e.Cursor <= page.Cursor {
					d.add(e)
				}
				return e.Cursor < page.Cursor
			})
		}
		if d.seen = page.Cursor; err != nil {
			return err
		}
		for _, b := range page.Accounts {
			var m movement
			if after = b.Account; d.moved[after] != nil || d.pooled(after) {
				d.of(after).ours = true
				m = *d.of(after)
			}
			if closing := int64(b.Available+b.Held) - m.since; closing != 0 || m.debit != 0 || m.credit != 0 {
				take(after, m, closing)
			}
		}
		if !page.More {
			return nil
		}
	}
}

// entries writes a line for each of our ends of each movement. The amounts are the ledger's own, and the rest is what a statement shows.
func (d *Day) entries(ctx context.Context, line func(...string)) (err error) {
	for page := (wallet.Page{Next: d.after, More: true}); page.More && page.Next < d.through; {
		if page, err = d.wallet.History(ctx, "", page.Next, false); err != nil {
			return err
		}
		views := page.Events
		for i := range page.Escrows {
			e, n := &page.Escrows[i], 0
			for n < len(views) && views[n].Cursor == e.Cursor {
				n++
			}
			if e.State == protocol.Executed && e.Cursor <= d.through {
				d.entriesOf(e, views[:n], line)
			}
			views = views[n:]
		}
	}
	return nil
}

func (d *Day) entriesOf(e *protocol.Escrow, views []client.Event, line func(...string)) {
	out := new(customer.Transfer(d.ledger.ID, e))
	in := out
	for i := range views {
		if p := &views[i].Payment; p.Incoming {
			in = p
		} else {
			out = p
		}
	}
	entry := func(account, debit, credit, counterparty string, p *client.Payment) {
		if d.of(account).ours {
			line("entry", strconv.FormatUint(e.Cursor, 10), sheet.Cell(d.address(account)), "", debit, credit, "", sheet.Cell(d.ledger.Asset),
				e.SettledAt.Time().Format(time.RFC3339Nano), p.ID, sheet.Cell(counterparty), sheet.Cell(p.Key), sheet.Cell(p.Memo))
		}
	}
	amount := d.money(int64(e.Amount))
	entry(e.Payer, amount, "", out.Receiver, out)
	entry(e.Payee, "", amount, in.Sender, in)
}
