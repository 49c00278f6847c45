package life

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/relay/client"
)

// A payroll is a file that is run under one name, as often as its sender likes.
type payroll struct {
	name           string
	from           *holder
	mode           client.Mode
	rows           []*move
	rounds, copies int
}

// run kills the command after a time, unless that is zero, and then repeats it until every row has ended.
func (r *payroll) run(w *world, killAfter time.Duration) {
	sheet := "receiver,amount,memo\n"
	for _, m := range r.rows {
		sheet += fmt.Sprintf("%s,%d,%s\n", m.to.address(), m.order.Amount, m.memo)
	}
	w.write(r.name+".csv", sheet)
	if killAfter > 0 {
		ctx, cancel := context.WithTimeout(w.ctx, killAfter)
		defer cancel()
		_, _ = r.once(ctx, w, false) // Nobody reads what it says.
	}
	var rows []map[string]string
	retry := true
	w.until("the payroll "+r.name, func(ctx context.Context) (err error) {
		rows, err = r.once(ctx, w, retry)
		retry = false // A row has only five tries.
		return err
	})
	for i, row := range rows {
		m, p := r.rows[i], client.Payment{State: client.State(row["state"]), ID: row["id"], Amount: w.number(row["amount"]), Cost: w.number(row["cost"])}
		if row["failure"] != "" {
			p.Failure = &client.Error{Code: row["failure"], Message: row["reason"]}
		}
		if m.state != client.Paid && m.state != coreOnly && m.order.Key != row["key"] { // It is another try.
			m.state = unmade
		}
		m.order.Key = row["key"]
		w.hear(m, p)
	}
}

// total is what the payer confirms, since the command does not understand the memos.
func (r *payroll) total() string {
	assets, sums := map[string]string{"A": "KES", "B": "JPY"}, map[string]int64{}
	for _, m := range r.rows {
		ledger, _, _ := strings.Cut(m.to.address(), ":")
		sums[assets[ledger]] += m.order.Amount
	}
	var parts []string
	for asset, sum := range sums {
		parts = append(parts, fmt.Sprint(sum, asset))
	}
	return strings.Join(parts, "+")
}

// once returns the results of one command, if they are complete. Each has a file of its own, as on another machine.
func (r *payroll) once(ctx context.Context, w *world, retry bool) ([]map[string]string, error) {
	r.copies++
	results := fmt.Sprintf("%s.%d.csv", r.name, r.copies)
	_, failed := w.relayAs(ctx, r.from.wallet.Load().token, fmt.Sprintf("pay %s --file %s.csv --key %[2]s --mode %s --results %s --wallet %s --retry-failed=%v --total %s",
		r.from.address(), r.name, r.mode, results, r.from.at.urls, retry, r.total()))
	text, err := os.ReadFile(filepath.Join(w.dir, results))
	if err != nil {
		return nil, errors.Join(failed, err)
	}
	rows, err := table(bytes.TrimPrefix(text, []byte("\ufeff")))
	if err != nil || len(rows) != len(r.rows) {
		return nil, errors.Join(failed, err, fmt.Errorf("%s has %d rows", results, len(rows)))
	}
	for _, row := range rows {
		state := client.State(row["state"])
		if failed == nil && state != client.Paid {
			w.breach("the payroll %s exited with 0, and %s has %v", r.name, results, row)
		}
		if !state.Final() {
			return nil, errors.Join(failed, fmt.Errorf("%s has %v", results, row))
		}
	}
	return rows, nil
}
