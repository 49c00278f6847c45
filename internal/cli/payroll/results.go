package payroll

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"math"
	"slices"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/text/sheet"
)

// A Tally is some rows, and what they have cost or would.
type Tally struct {
	Rows int   `json:"rows"`
	Cost int64 `json:"cost"`
}

// A Summary counts a run's rows by where they stand.
type Summary struct {
	Unsent      Tally `json:"unsent"`
	Paid        Tally `json:"paid"`
	PaidEarlier Tally `json:"paid_earlier"`
	Failed      Tally `json:"failed"`
	Doubtful    Tally `json:"doubtful"`   // Ended unpaid, though the receiver may have the money.
	Unfinished  Tally `json:"unfinished"` // Pending or Unknown.
}

// Summarize adds some rows up.
func Summarize(rows []*Row) (s Summary) {
	for _, row := range rows {
		t := &s.Unfinished
		switch {
		case row.State == Unsent:
			t = &s.Unsent
		case row.State == client.Paid && row.Earlier:
			t = &s.PaidEarlier
		case row.State == client.Paid:
			t = &s.Paid
		case row.State.Final() && row.doubtful:
			t = &s.Doubtful
		case row.State.Final():
			t = &s.Failed
		}
		t.Rows, t.Cost = t.Rows+1, t.Cost+min(row.Cost, math.MaxInt64-t.Cost)
	}
	return s
}

// resultsHeader has a byte-order mark, without which Excel takes a file for the system's own encoding.
const resultsHeader = "\ufeffline,receiver,amount,asset,memo,state,cost,cost_asset,key,id,failure,reason\n"

// AreResults reports whether a file is one that Results made.
func AreResults(file []byte) bool { return bytes.HasPrefix(file, []byte(resultsHeader)) }

// Receivers returns those that an earlier file of results has.
func Receivers(results []byte) (receivers []string) {
	lines := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(results, []byte(resultsHeader))))
	lines.FieldsPerRecord, lines.LazyQuotes = -1, true
	for cells, err := lines.Read(); err == nil; cells, err = lines.Read() {
		if len(cells) > 1 {
			receivers = append(receivers, strings.TrimPrefix(cells[1], "'"))
		}
	}
	return receivers
}

// AboutToBeSent returns some rows as they must be recorded before any is sent, since the run may be killed.
func AboutToBeSent(rows []*Row) []*Row {
	rows = slices.Clone(rows)
	for i, row := range rows {
		if row.State == Unsent {
			rows[i] = new(*row)
			rows[i].State = Unknown
		}
	}
	return rows
}

// Results returns CSV with a line for each row.
func (r Reader) Results(rows []*Row) []byte {
	ledgers := map[string]client.Ledger{}
	for _, l := range r.Ledgers {
		ledgers[l.ID] = l
	}
	money := func(address string, amount int64) string {
		id, _, _ := strings.Cut(address, ":")
		return client.Decimal(amount, ledgers[id].Scale) + "," + sheet.Cell(ledgers[id].Asset)
	}
	file := []byte(resultsHeader)
	for _, row := range rows {
		var why client.Error
		if row.Failure != nil {
			why = *row.Failure
		}
		file = fmt.Appendf(file, "%d,%s,%s,%s,%s,%s,%s,%s,%s,%s\n", row.Line, sheet.Cell(row.Receiver), money(row.Receiver, row.Amount), sheet.Cell(row.Memo),
			row.State, money(r.Sender, row.Cost), sheet.Cell(row.Key), sheet.Cell(row.ID), sheet.Cell(why.Code), sheet.Cell(why.Message))
	}
	return file
}
