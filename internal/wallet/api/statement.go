package api

import (
	"bufio"
	"cmp"
	"io"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/text/sheet"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// statement streams an account's ended payments as CSV, oldest first.
func (s *server) statement(r *request) (any, error) {
	from, badFrom := parseTime("from", r.query("from"))
	until, badUntil := parseTime("until", r.query("until"))
	account, badAccount := s.core.Account(r.Context(), r.PathValue("account"))
	era, unserved := s.core.Era(r.Context())
	since, ended := r.since()
	if err := cmp.Or(badFrom, badUntil, badAccount, unserved, ended); err != nil {
		return nil, err
	}
	if err := s.office.AwaitEnd(r.Context(), until); err != nil {
		return nil, err
	}
	after, err := s.core.Start(r.Context(), account.Account, since, from)
	if err != nil {
		return nil, err
	}
	st := statement{account: account, from: from, until: until, after: max(after, since), through: protocol.Present, era: era}
	return nil, r.sendCSV(func(to io.Writer) (err error) {
		st.through, err = s.writeStatement(r, st, to) // A second writing ends where the first did.
		return err
	})
}

// A statement is of the payments that ended between two times, and two cursors.
type statement struct {
	account        client.Account
	from, until    time.Time
	after, through uint64
	era            protocol.EraID
}

// writeStatement returns the cursor of the last line.
func (s *server) writeStatement(r *request, st statement, to io.Writer) (last uint64, err error) {
	out := bufio.NewWriter(to) // Flush reports the error of any write.
	_, _ = out.WriteString("time,id,state,counterparty,debit,credit,asset,key,memo,failure\n")
	for page := (wallet.Page{Next: st.after, More: true}); page.More && page.Next <= st.through; {
		if err = r.spend(pageCost); err != nil {
			return 0, err
		}
		page, err = s.core.HistoryUntil(r.Context(), st.account.Account, page.Next, st.until)
		if err == nil && page.Era != st.era { // Earlier lines may have been lost, or be about to come again.
			return 0, errNewEra
		}
		if refusal := r.outlived(); refusal != nil {
			return 0, refusal
		}
		for _, e := range page.Events {
			// A later page may have earlier times, if an operator has put the ledger's time back.
			p := &e.Payment
			if e.Cursor <= st.through && !p.Updated.Before(st.from) && (st.until.IsZero() || p.Updated.Before(st.until)) {
				_, _ = out.WriteString(statementLine(p, st.account))
				last = e.Cursor
			}
		}
		if err = cmp.Or(err, out.Flush()); err != nil {
			return 0, err
		}
	}
	return last, nil
}

func statementLine(p *client.Payment, a client.Account) string {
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
	return strings.Join([]string{
		p.Updated.Format(time.RFC3339Nano), p.ID, string(p.State), sheet.Cell(counterparty),
		debit, credit, sheet.Cell(a.Asset), sheet.Cell(p.Key), sheet.Cell(p.Memo), failure,
	}, ",") + "\n"
}
