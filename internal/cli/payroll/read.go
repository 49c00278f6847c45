// Package payroll pays many receivers from one spreadsheet. It keeps nothing itself: each row's key is
// made from the run's name and the receiver, so the wallet knows what an earlier run has paid.
package payroll

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/text/pattern"
	"example.com/relay/internal/text/sheet"
	"example.com/relay/internal/wallet/accounts/payee"
	"example.com/relay/protocol"
)

// The places of the columns.
const (
	receiverColumn = iota
	amountColumn
	assetColumn
	memoColumn
	senderColumn
)

var columns = []sheet.Column{
	receiverColumn: {Names: []string{"receiver", "recipient", "payee", "account", "to"}, Required: true, Distinct: true},
	amountColumn:   {Names: []string{"amount"}, Required: true},
	assetColumn:    {Names: []string{"asset", "currency"}},
	memoColumn:     {Names: []string{"memo", "reference"}},
	senderColumn:   {Names: []string{"sender"}},
}

// A Row is one payment of a file, and how far it has come.
type Row struct {
	Line     int    `json:"line"`
	Receiver string `json:"receiver"`
	Amount   int64  `json:"amount"`
	Memo     string `json:"memo,omitempty"`
	Name     string `json:"name,omitempty"` // The receiver's, if it is to be checked.

	State   client.State  `json:"state"`
	Earlier bool          `json:"earlier,omitempty"` // An earlier run sent it.
	Key     string        `json:"key,omitempty"`
	ID      string        `json:"id,omitempty"`
	Cost    int64         `json:"cost,omitempty"` // As quoted, until it is sent.
	Failure *client.Error `json:"failure,omitempty"`

	mode     client.Mode // As quoted.
	quoted   int64
	try      int // That of its key.
	doubtful bool
}

// A row may be in these states too.
const (
	Unsent  client.State = "unsent"
	Unknown client.State = "unknown" // The wallet did not answer. It may yet be paid.
)

// A Reader reads the files of one sender.
type Reader struct {
	Sender  string
	Ledgers []client.Ledger
	Assets  []string // What the payer says that the amounts are in, if it has said.
	Names   string   // The heading of the column that the receivers' names must match, if any.
	// Amount reads one of a ledger that is written with a decimal point, and perhaps with its asset.
	Amount func(ledger, text string) (int64, error)
}

// A Sheet is what a file has been read as.
type Sheet struct {
	Rows    []*Row
	Ignored []string // Its titles and other columns.
	// Unclear quotes the first few texts that are not understood. If there are any, the payer must confirm the Totals.
	Unclear []string
	Totals  Totals
}

// Read returns nothing of a file if any of its rows is wrong.
func (r Reader) Read(path string) (*Sheet, error) {
	table, err := sheet.Open(path, sheet.Layout{Columns: columns, IsRow: r.isRow})
	if err != nil {
		return nil, err
	}
	f := file{Reader: r, Table: table, habits: habitsOf(table), lines: map[string]int{}}
	if err := f.findCurrencies(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	names := slices.IndexFunc(table.Others, func(o sheet.Other) bool {
		return r.Names != "" && strings.EqualFold(strings.TrimSpace(o.Heading), r.Names)
	})
	if names < 0 && r.Names != "" {
		return nil, fmt.Errorf("%s: it has no column %q of names to check: name that column, as in --check-names='Full name'", path, r.Names)
	}
	var rows []*Row
	var wrong problems
	for i, cells := range table.Rows {
		if label := cells.Cells[receiverColumn]; i > 0 && i == len(table.Rows)-1 && (label == "" || sheet.IsTotal(label)) {
			if len(wrong) == 0 {
				wrong.add(cells.Line, f.checkTotal(cells, rows))
			}
			break
		}
		row, err := f.row(cells)
		if err == nil && names >= 0 {
			if row.Name = cells.Other(table.Others[names]); !payee.Valid(row.Name) {
				err = errors.New("it has no name to check")
			}
		}
		wrong.add(cells.Line, err)
		rows = append(rows, row)
	}
	if len(wrong) > 0 {
		return nil, fmt.Errorf("%s:\n%w", path, wrong)
	}
	totals := r.totalsOf(rows)
	ignored := slices.DeleteFunc(table.Ignored(), func(part string) bool { return names >= 0 && part == table.Others[names].String() })
	return &Sheet{Rows: rows, Ignored: ignored, Unclear: f.unclear(rows, totals), Totals: totals}, nil
}

var (
	likeReceiver = pattern.Lazy(`\d|:\s*\S`)
	likeAmount   = pattern.Lazy(`^(\pL{3} ?|[^\pL\d]*)\d[\d\pZ.,'’]*\PN{0,5}$`)
)

// isRow takes a line for a row if it names a ledger's account, or has something like one and an amount.
func (r Reader) isRow(cells []string) bool {
	separates := func(c rune) bool { return strings.ContainsRune(",;\t", c) } // It may have been typed with another separator.
	for cell := range strings.FieldsFuncSeq(strings.Join(cells, ","), separates) {
		if receiver, err := protocol.ParseAddress(strings.TrimSpace(cell)); err == nil {
			if _, err := r.ledger(receiver.Ledger); err == nil {
				return true
			}
		}
	}
	return likeReceiver().MatchString(cells[receiverColumn]) && likeAmount().MatchString(cells[amountColumn])
}

// problems are what is wrong with some rows.
type problems []string

func (p *problems) add(line int, err error) {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		err = errors.New(refusal.Message)
	}
	if err != nil {
		*p = append(*p, fmt.Sprintf("  line %d: %v", line, err))
	}
}

func (p problems) Error() string {
	const most = 20
	if len(p) > most {
		p = append(p[:most:most], fmt.Sprintf("  and %d more", len(p)-most))
	}
	return strings.Join(p, "\n")
}

type file struct {
	Reader
	*sheet.Table
	habits     habits
	currencies currencies
	lines      map[string]int // By receiver, in lower case.
}

func (f *file) row(from sheet.Row) (*Row, error) {
	cells := from.Cells
	if cells[receiverColumn] == "" {
		return nil, errors.New("it has no receiver")
	}
	receiver, err := protocol.ParseAddress(cells[receiverColumn])
	if err != nil {
		return nil, err
	}
	ledger, err := f.ledger(receiver.Ledger)
	receiver.Ledger = ledger.ID
	row := &Row{Line: from.Line, Receiver: receiver.String(), Memo: cells[memoColumn], State: Unsent}
	name := strings.ToLower(row.Receiver)
	switch sender := cells[senderColumn]; {
	case err != nil:
		return nil, err
	case row.Receiver == f.Sender:
		return nil, fmt.Errorf("%s is the sender", row.Receiver)
	case sender != "" && !strings.EqualFold(sender, f.Sender):
		return nil, fmt.Errorf("its sender is %q, and this run pays from %s", sender, f.Sender)
	case f.lines[name] != 0:
		return nil, fmt.Errorf("%s is on line %d too: add the two up, or pay one in a run of its own", row.Receiver, f.lines[name])
	case len(row.Memo) > protocol.MaxMemo:
		return nil, fmt.Errorf("its memo is longer than %d bytes", protocol.MaxMemo)
	}
	f.lines[name] = row.Line
	if row.Amount, err = f.amount(ledger, from); err != nil {
		return nil, err
	}
	return row, f.checkCurrency(from, ledger, row.Receiver)
}

func (r Reader) ledger(name string) (client.Ledger, error) {
	alike := slices.DeleteFunc(slices.Clone(r.Ledgers), func(l client.Ledger) bool { return !strings.EqualFold(l.ID, name) })
	if len(alike) > 1 {
		alike = slices.DeleteFunc(alike, func(l client.Ledger) bool { return l.ID != name })
	}
	if len(alike) == 0 {
		return client.Ledger{}, fmt.Errorf("the network has no ledger %q", name)
	}
	return alike[0], nil
}

// ledgerOf is for a row that has been read.
func (r Reader) ledgerOf(row *Row) client.Ledger {
	name, _, _ := strings.Cut(row.Receiver, ":")
	ledger, _ := r.ledger(name)
	return ledger
}

// checkTotal lets a last line pass that has no receiver, if it only adds up the rest.
func (f *file) checkTotal(last sheet.Row, rows []*Row) error {
	ledger := f.ledgerOf(rows[0])
	sum, err := f.amount(ledger, last)
	for _, row := range rows {
		sum -= row.Amount
	}
	if err != nil || sum != 0 || len(rows) == 1 && last.Cells[receiverColumn] == "" {
		return errors.New("it has no receiver, and is not the total of the lines above in one asset: correct it, or remove it")
	}
	return f.checkCurrency(last, ledger, rows[0].Receiver)
}
