package clearing

import (
	"fmt"
	"strconv"
	"strings"

	"example.com/relay/client/banking"
	"example.com/relay/internal/gateway/iso"
)

const (
	noticeKind = "camt.054.001.08"
	// PageSize keeps a page of a statement to about half a megabyte.
	PageSize = 500
	// maxPages is the most that a statement can number. A day with more has further statements.
	maxPages = 99_999
)

// An Entry is one movement of the pool.
type Entry struct {
	Day     string `json:"day"`
	Number  int64  `json:"number"` // Within its day, from 1.
	EndID   string `json:"end_id"`
	Amount  int64  `json:"amount"`  // Negative for a debit.
	Balance int64  `json:"balance"` // After it.

	Payment      string `json:"payment"`
	Account      string `json:"account"`
	Counterparty string `json:"counterparty"`
	Memo         string `json:"memo"`
	EndToEndID   string `json:"end_to_end_id"`
	UETR         string `json:"uetr"`
	TxID         string `json:"tx_id"`
}

func (r *Round) enter(c *banking.Call, p *Payment) *Entry {
	amount := c.Amount
	if !c.Incoming {
		amount = -amount
	}
	r.Book.Entries++
	r.Book.Mirror += amount
	r.Entries = append(r.Entries, Entry{
		Day: r.Book.Day, Number: r.Book.Entries, EndID: c.ID, Amount: amount, Balance: r.Book.Mirror,
		Payment: c.Payment, Account: c.Account, Counterparty: c.Counterparty, Memo: c.Memo, EndToEndID: p.EndToEndID, UETR: p.UETR, TxID: p.TxID,
	})
	return &r.Entries[len(r.Entries)-1]
}

func (b *Book) signed(amount int64) []*iso.Element {
	if amount < 0 {
		return []*iso.Element{b.money("Amt", -amount), iso.Text("CdtDbtInd", "DBIT")}
	}
	return []*iso.Element{b.money("Amt", amount), iso.Text("CdtDbtInd", "CRDT")}
}

func (b *Book) entry(e *Entry) *iso.Element {
	ledger, other, _ := strings.Cut(e.Counterparty, ":")
	family, debtor, creditor, agent := "RRCT", other, e.Account, "DbtrAgt"
	if e.Amount < 0 {
		family, debtor, creditor, agent = "IRCT", e.Account, other, "CdtrAgt"
	}
	return iso.New("Ntry", b.signed(e.Amount)...).With(
		iso.Text("Sts/Cd", "BOOK"), iso.Text("BookgDt/Dt", e.Day), iso.Text("ValDt/Dt", e.Day), iso.Text("AcctSvcrRef", fmt.Sprintf("%.32s", e.Payment)),
		iso.New("BkTxCd/Domn", iso.Text("Cd", "PMNT"), iso.New("Fmly", iso.Text("Cd", family), iso.Text("SubFmlyCd", "OTHR"))),
		iso.New("NtryDtls/TxDtls",
			iso.New("Refs", iso.Text("EndToEndId", e.EndToEndID), iso.Text("UETR", e.UETR), iso.Text("TxId", e.TxID)),
			iso.New("RltdPties", account("DbtrAcct", debtor), account("CdtrAcct", creditor)),
			iso.Text("RltdAgts/"+agent+"/FinInstnId/Nm", ledger), iso.New("RmtInf", iso.Lines("Ustrd", e.Memo, 140)...)))
}

func (r *Round) pool() *iso.Element {
	return account("Acct", banking.Pool).With(iso.Text("Ccy", r.Book.Ledger.Asset), iso.Text("Ownr/Id/OrgId/AnyBIC", r.Settings.BIC))
}

// notice is the camt.054 of an entry that the hub does not expect.
func (r *Round) notice(e *Entry) string {
	return r.headed(noticeKind, "BkToCstmrDbtCdtNtfctn", iso.New("Ntfctn", iso.Text("Id", digest(e.EndID)), r.pool(), r.Book.entry(e)))
}

// A Page is part of one day's statement.
type Page struct {
	Day     string
	Number  int64 // From 1.
	Last    bool
	Opening int64
	Entries []Entry
}

// Statement is the camt.053 of a page. Its first and last balances are the day's own, and those between pages are interim.
// So is the last one of a day that has not ended.
func (r *Round) Statement(p *Page) string {
	balance := func(amount int64, code string, ofDay bool) *iso.Element {
		if !ofDay {
			code = "ITBD"
		}
		return iso.New("Bal", iso.Text("Tp/CdOrPrtry/Cd", code)).With(r.Book.signed(amount)...).With(iso.Text("Dt/Dt", p.Day))
	}
	closing := p.Opening
	if n := len(p.Entries); n > 0 {
		closing = p.Entries[n-1].Balance
	}
	id, number := p.Day, (p.Number-1)%maxPages+1
	if p.Number > maxPages {
		id = fmt.Sprintf("%s/%d", p.Day, (p.Number-1)/maxPages+1)
	}
	statement := iso.New("Stmt", iso.Text("Id", id),
		iso.New("StmtPgntn", iso.Text("PgNb", strconv.FormatInt(number, 10)), iso.Text("LastPgInd", strconv.FormatBool(p.Last || number == maxPages))),
		iso.Text("CreDtTm", iso.Time(r.Now)), r.pool(), balance(p.Opening, "OPBD", p.Number == 1), balance(closing, "CLBD", p.Last && p.Day < r.Book.Day))
	for i := range p.Entries {
		statement.Children = append(statement.Children, r.Book.entry(&p.Entries[i]))
	}
	return r.headed("camt.053.001.08", "BkToCstmrStmt", statement)
}
