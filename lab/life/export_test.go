package life

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"strconv"
	"strings"

	"example.com/relay/client"
)

// A mention names one end of a move, as an export, a history, a core or a webhook has it.
type mention struct {
	memo     string
	incoming bool
}

// A sighting is what is said there.
type sighting struct {
	account string
	change  int64
}

type sightings map[mention][]sighting

// sight adds one. A transfer by which a break is settled, or taken back, counts as the payment that it stands for.
func (w *world) sight(in sightings, memo, address string, change int64) {
	if id, settles := strings.CutPrefix(memo, "in place of payment "); settles {
		for _, m := range only(w.moves, func(m *move) bool { return m.id == id }) {
			memo = m.memo
		}
	}
	at := mention{memo, change > 0}
	in[at] = append(in[at], sighting{address[strings.Index(address, ":")+1:], change})
}

// An export is a ledger's whole past, as its provider sees it.
type export struct {
	entries       sightings // Of customers' accounts.
	balances      map[string]int64
	total, cursor int64
}

func (p *provider) export() export {
	var text bytes.Buffer
	p.do("the export", func(ctx context.Context) error { text.Reset(); return p.office.Export(ctx, client.Period{}, &text) })
	rows, err := table(text.Bytes())
	if p.check(err); len(rows) == 0 || rows[len(rows)-1]["line"] != "total" {
		p.check(errors.New("the export has no total"))
	}
	x := export{entries: sightings{}, balances: map[string]int64{}}
	for _, row := range rows {
		switch account := strings.TrimPrefix(row["account"], p.ledger+":"); {
		case row["line"] == "total":
			x.total, x.cursor = p.number(row["closing"]), p.number(row["cursor"])
		case row["line"] == "balance":
			x.balances[account] = p.number(row["closing"])
		case !providersOwn(account):
			p.sight(x.entries, row["memo"], account, p.number(row["credit"])-p.number(row["debit"]))
		}
	}
	return x
}

func providersOwn(account string) bool {
	return account == client.Float || account == client.FeesAccount || account == "pool"
}

// table reads CSV by the names in its header.
func table(text []byte) (rows []map[string]string, _ error) {
	lines, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	for i := 1; i < len(lines); i++ {
		row := map[string]string{}
		for column, name := range lines[0] {
			row[name] = lines[i][column]
		}
		rows = append(rows, row)
	}
	return rows, err
}

func (w *world) number(cell string) int64 {
	if cell == "" {
		return 0
	}
	n, err := strconv.ParseInt(cell, 10, 64)
	w.check(err)
	return n
}
