package api

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/text/sheet"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/openpayments"
	"example.com/relay/internal/wallet/search"
	"example.com/relay/protocol"
)

const statementHeader = "time,id,state,counterparty,debit,credit,asset,key,memo,failure,balance,fee,other_amount,other_asset,description,returns,returned\n"

// statement streams an account's ended payments as CSV, oldest first.
func (s *server) statement(r *request) (any, error) {
	from, until, badPeriod := r.period()
	account, badAccount := s.core.Account(r.Context(), r.PathValue("account"))
	era, unserved := s.core.Era(r.Context())
	since, ended := r.since()
	if err := cmp.Or(badPeriod, badAccount, unserved, ended); err != nil {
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
	if st.money, err = s.core.currencies(r.Context()); err == nil && r.query("balances") == "true" {
		err = s.openStatement(r, &st)
	}
	if err != nil {
		return nil, err
	}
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
	money          currencies

	balanced bool             // Its balances are known.
	balance  int64            // At the cursor that has been reached. It includes what is locked in payments under way.
	returned map[string]int64 // How much has come or gone back, by the original's ID.
}

// openStatement works back from the present balance, since a ledger keeps no earlier ones. So it reads all that has happened since the period began.
func (s *server) openStatement(r *request, st *statement) error {
	address := st.account.Account
	present, pooled, err := s.office.Balance(r.Context(), address)
	if err != nil {
		return err
	}
	st.balance, st.returned = int64(present.Available+present.Held), map[string]int64{}
	err = s.walk(r, address, search.Query{}, st.after, present.Cursor+1, func(ends []client.Event) bool {
		for i := range ends {
			p := &ends[i].Payment
			if st.balance -= search.Change(p); p.Returns != "" && p.State == client.Paid {
				st.returned[p.Returns] += search.Size(p)
			}
		}
		return true
	})
	st.balanced = !pooled
	return err
}

// writeStatement returns the cursor of the last payment that it read. One that has no line may still count in the opening balance.
func (s *server) writeStatement(r *request, st statement, to io.Writer) (last uint64, err error) {
	out := bufio.NewWriter(to) // Flush reports the error of any write.
	_, _ = out.WriteString(statementHeader)
	opened, closing := false, st.balance
	open := func() {
		if !opened {
			_, _ = out.WriteString(st.frame("opening", st.from, closing))
		}
		opened = true
	}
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
			if e.Cursor > st.through {
				break
			}
			last = e.Cursor
			// A later page may have earlier times, if an operator has put the ledger's time back.
			p := &e.Payment
			switch st.balance += search.Change(p); {
			case !p.Updated.Before(st.from) && (st.until.IsZero() || p.Updated.Before(st.until)):
				open()
				_, _ = out.WriteString(st.line(p, openpayments.Description(s.core.rows.Peek(), p)))
				closing = st.balance
			case !opened && p.Updated.Before(st.from):
				closing = st.balance
			}
		}
		if err = cmp.Or(err, out.Flush()); err != nil {
			return 0, err
		}
	}
	open()
	_, _ = out.WriteString(st.frame("closing", st.until, closing))
	return last, out.Flush()
}

func (st *statement) frame(state string, at time.Time, balance int64) string {
	if !st.balanced {
		return ""
	}
	var when string
	if !at.IsZero() {
		when = at.UTC().Format(time.RFC3339Nano)
	}
	return when + ",," + state + ",,,," + sheet.Cell(st.account.Asset) + ",,,," + client.Decimal(balance, st.account.Scale) + ",,,,,,\n"
}

func (st *statement) line(p *client.Payment, description string) string {
	var debit, credit, failure, balance string
	own := func(amount int64) string {
		if amount == 0 {
			return ""
		}
		return client.Decimal(amount, st.account.Scale)
	}
	fee, other := "", ","
	switch {
	case p.Failure != nil:
		failure = p.Failure.Code
	case p.State == client.Paid && p.Incoming:
		credit = own(p.Amount)
	case p.State == client.Paid:
		debit, fee = own(search.Size(p)), own(p.Fee)
	}
	if p.State != client.Paid || !p.Incoming && search.LedgerOf(p.Receiver) != search.LedgerOf(p.Sender) {
		other = st.money.cells(p.Receiver, p.Amount)
	}
	if st.balanced {
		balance = client.Decimal(st.balance, st.account.Scale)
	}
	return strings.Join([]string{
		p.Updated.Format(time.RFC3339Nano), p.ID, string(p.State), sheet.Cell(search.Counterparty(p)),
		debit, credit, sheet.Cell(st.account.Asset), sheet.Cell(p.Key), sheet.Cell(p.Memo), failure,
		balance, fee, other, sheet.Cell(description), p.Returns, own(st.returned[p.ID]),
	}, ",") + "\n"
}

// currencies are those of the network's ledgers, by ID.
type currencies map[string]client.Ledger

func (c core) currencies(ctx context.Context) (currencies, error) {
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[currencies]) {
		all := currencies{}
		for _, l := range w.Directory().Ledgers {
			all[l.ID] = client.Ledger{ID: l.ID, Asset: l.Asset, Scale: l.Scale}
		}
		done(all, nil)
	})
}

// cells writes an amount at an address, and its asset. Both are empty if its ledger is unknown.
func (all currencies) cells(address string, amount int64) string {
	l, known := all[search.LedgerOf(address)]
	if !known {
		return ","
	}
	return client.Decimal(amount, l.Scale) + "," + sheet.Cell(l.Asset)
}
