package api

import (
	"cmp"
	"encoding/csv"
	"net/http"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
)

// statement streams an account's ended payments as CSV, oldest first.
func (s *server) statement(r *request) (any, error) {
	from, badFrom := parseTime("from", r.query("from"))
	until, badUntil := parseTime("until", r.query("until"))
	account, badAccount := s.core.Account(r.Context(), r.PathValue("account"))
	if err := cmp.Or(badFrom, badUntil, badAccount); err != nil {
		return nil, err
	}
	r.response.Header().Set("Content-Type", "text/csv; charset=utf-8")
	out := csv.NewWriter(r.response)
	_ = out.Write([]string{"time", "id", "state", "counterparty", "debit", "credit", "asset", "key", "memo", "failure"})
	for page := (wallet.Page{More: true}); page.More; {
		var err error
		page, err = s.page(r, account.Account, page.Next, false)
		_ = http.NewResponseController(r.response).SetWriteDeadline(time.Now().Add(writeTimeout))
		for _, e := range page.Events {
			// A later page may have earlier times, if an operator has put the ledger's time back.
			if p := &e.Payment; !p.Updated.Before(from) && (until.IsZero() || p.Updated.Before(until)) {
				_ = out.Write(statementLine(p, account))
			}
		}
		out.Flush()
		if err != nil || out.Error() != nil {
			panic(http.ErrAbortHandler) // Part of a statement must not pass for the whole.
		}
	}
	return nil, nil
}

func statementLine(p *client.Payment, a client.Account) []string {
	var debit, credit, failure string
	counterparty := p.Receiver
	if p.Incoming {
		counterparty = p.Sender
	}
	switch {
	case p.Failure != nil:
		failure = p.Failure.Code
	case p.State == client.Paid && p.Incoming:
		credit = client.Decimal(p.Amount, a.Scale)
	case p.State == client.Paid:
		debit = client.Decimal(cmp.Or(p.Cost, p.Amount), a.Scale) // A plain transfer costs its amount.
	}
	return []string{
		p.Updated.Format(time.RFC3339Nano), p.ID, string(p.State), inert(counterparty),
		debit, credit, a.Asset, inert(p.Key), inert(p.Memo), failure,
	}
}

// inert keeps a spreadsheet from running a stranger's text as a formula.
func inert(text string) string {
	if strings.IndexAny(strings.TrimLeft(text, " "), "=+-@\t\r\n") == 0 {
		return "'" + text
	}
	return text
}
