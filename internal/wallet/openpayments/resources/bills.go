package resources

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/openpayments/auth"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/openpayments/site"
	"example.com/relay/internal/wallet/state"
)

const (
	// MemoPrefix starts the memo of a payment to a bill, and the key of an outgoing payment. Their IDs follow.
	MemoPrefix = customer.BillPrefix

	maxLifetime = 30 * 24 * time.Hour
	maxAccepted = 256 // Offers under way to one bill.
)

// Ours reports whether a memo names a bill. The wallet must leave the answer to such an offer to this package.
func Ours(memo string) bool { return strings.HasPrefix(memo, MemoPrefix) }

// A Bill is an incoming payment: an invitation to pay an account.
type Bill struct {
	records.Head
	Amount   *records.Amount `json:",omitempty"`
	Expires  time.Time
	Metadata json.RawMessage `json:",omitempty"`
	auth.Backing

	Completed bool
	Received  int64
	Uncounted bool             `json:",omitempty"` // It may have had money that can never be counted, so it stays in doubt.
	Accepted  map[string]int64 `json:",omitempty"` // The offers that we may have signed for, until their ends are counted.
}

// LoadBill reads a bill, or refuses.
func LoadBill(v state.View, id string) (*Bill, error) {
	b, err := records.Load[Bill](v, records.Bills, id)
	if err != nil || b.Expires.Add(records.Grace).Year() > 9999 { // That is a thief's, and could not be saved.
		return nil, call.NotFound(records.Bills)
	}
	return b, nil
}

func (b *Bill) inDoubt() bool { return b.Doubted && !b.Completed || b.Suspect }

// Save writes a bill. One that money has touched, or may have, does not perish.
func (b *Bill) Save(t *state.Tx) {
	b.Perishes = time.Time{}
	if b.Received == 0 && len(b.Accepted) == 0 {
		b.Perishes = b.Expires.Add(records.Grace)
	}
	records.Save(t, b)
}

// unfinished reports whether a bill is open as far as its row says.
func (b *Bill) unfinished(now time.Time) bool { return !b.Completed && now.Before(b.Expires) }

func (b *Bill) view(at *site.Site) call.Object {
	v := view(at, &b.Head)
	v["completed"], v["receivedAmount"], v["expiresAt"] = b.Completed, at.Asset().Of(b.Received), b.Expires
	if b.Amount != nil {
		v["incomingAmount"] = b.Amount
	}
	if b.Metadata != nil {
		v["metadata"] = b.Metadata
	}
	if b.inDoubt() {
		v["relay"] = call.Object{"inDoubt": true}
	}
	return v
}

// withMethods lists none: the only method in the specification is ILP's STREAM.
func withMethods(v call.Object, err error) (any, error) {
	if err != nil {
		return nil, err
	}
	v["methods"] = []call.Object{}
	return v, nil
}

func (s *Server) createBill(r *call.Request) (any, error) {
	var body struct {
		WalletAddress  string          `json:"walletAddress"`
		IncomingAmount *records.Amount `json:"incomingAmount"`
		ExpiresAt      *time.Time      `json:"expiresAt"`
		Metadata       json.RawMessage `json:"metadata"`
	}
	p, account, err := s.creating(r, records.Bills, &body, &body.WalletAddress)
	if err != nil {
		return nil, err
	}
	if err := body.IncomingAmount.Check("incomingAmount", s.site.Asset()); err != nil {
		return nil, err
	}
	b := &Bill{Head: records.NewHead(records.Bills, account, p.Grant.Client, s.site.Now()), Amount: body.IncomingAmount, Backing: p.BackingFor(account)}
	if b.Metadata, err = checkMetadata(body.Metadata); err != nil {
		return nil, err
	}
	if b.Expires = b.Created.Add(maxLifetime); body.ExpiresAt != nil {
		b.Expires = body.ExpiresAt.UTC()
	}
	if life := b.Expires.Sub(b.Created); life <= 0 || life > maxLifetime {
		return nil, call.Invalid("expiresAt must be within the next 30 days")
	}
	b.Perishes = b.Expires.Add(records.Grace)
	holder := s.site.Holder(b.Client, r.Source)
	return withMethods(b.view(s.site), p.Do(r, func(t *state.Tx) error {
		b.Since = holders.Since(t.View, account)
		return s.room.Add(t, b, holder)
	}))
}

// listBills reads a page again if it had to wait for the count of a bill in it.
func (s *Server) listBills(r *call.Request) (any, error) {
	p, err := s.auth.Authorize(r)
	if err != nil {
		return nil, err
	}
	before := s.rows.Peek()
	page, ids, err := pageOf[Bill](s, r, p, records.Bills)
	open := acceptances(before, ids...)
	if err != nil || len(open) == 0 {
		return page, err
	}
	if err := s.awaitCount(r.Context(), open); err != nil {
		return nil, err
	}
	return listFor[Bill](s, r, p, records.Bills)
}

// An invoice is what a sender's wallet needs to know. Whoever has a bill's URL may read it.
type invoice struct {
	Ledger  string    `json:"ledger"`
	Open    bool      `json:"open"`
	Due     int64     `json:"due,omitempty"` // Zero if any amount will do.
	Expires time.Time `json:"expiresAt,omitzero"`
	InDoubt bool      `json:"inDoubt,omitempty"`
}

// invoice has a bill closed while it is in doubt: it may have been paid or completed in what a restore has lost.
func (b *Bill) invoice(now time.Time) invoice {
	v := invoice{Open: b.unfinished(now) && !b.Doubted, InDoubt: b.inDoubt()}
	if v.Open {
		v.Expires = b.Expires
	}
	if v.Open && b.Amount != nil {
		v.Due = b.Amount.Value - b.Received
	}
	return v
}

func (b *Bill) fits(more int64, now time.Time) bool {
	for _, taken := range b.Accepted {
		more += taken
	}
	v := b.invoice(now)
	return v.Open && len(b.Accepted) < maxAccepted && (b.Amount == nil || more <= v.Due)
}

func (s *Server) getBill(r *call.Request) (any, error) {
	if auth.TokenOf(r) != "" {
		return withMethods(get(s, r, records.Bills, LoadBill))
	}
	shown := call.Object{"authServer": s.site.URL("auth"), "methods": []call.Object{}}
	if b, err := LoadBill(s.rows.Peek(), r.PathValue("id")); err == nil && b.invoice(s.site.Now()).Due > 0 {
		if err := s.awaitArrears(r.Context(), payee, b.Account(), b.ID); err != nil {
			return nil, err
		}
	}
	return shown, s.rows.Read(r.Context(), func(v state.View) error {
		b, err := LoadBill(v, r.PathValue("id"))
		if err != nil {
			return err
		}
		invoice := b.invoice(s.site.Now())
		invoice.Ledger = s.site.Ledger.ID
		shown["receivedAmount"], shown["relay"] = s.site.Asset().Of(b.Received), invoice
		whole := b.view(s.site)
		for _, public := range []string{"id", "completed", "createdAt"} {
			shown[public] = whole[public]
		}
		return nil
	})
}

func (s *Server) completeBill(r *call.Request) (any, error) {
	p, err := s.auth.Authorize(r)
	if err != nil {
		return nil, err
	}
	var b *Bill
	err = p.Do(r, func(t *state.Tx) (err error) {
		if b, err = LoadBill(t.View, r.PathValue("id")); err != nil {
			return err
		}
		switch err := p.Permit(records.Bills, "complete", b.Account(), b.Client); {
		case err != nil || b.Completed:
			return err
		case !b.unfinished(s.site.Now()):
			return call.Invalid("the incoming payment has expired, and cannot be completed")
		}
		b.Completed = true
		t.Vital()
		b.Save(t)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return b.view(s.site), nil
}

// Doubts says how to find and confirm the bills that are in doubt.
func (s *Server) Doubts() records.Doubts {
	return records.Doubts{Name: "bill", Prefix: records.Bills.Key(""), Describe: s.billInDoubt, Confirm: s.confirmBill}
}

// beyondCounting reports whether a bill that is in doubt must stay so. A bank's core keeps the payments from within
// the ledger that a restore loses, and cannot be asked for a list of them.
func (s *Server) beyondCounting(v state.View, b *Bill) bool {
	return b.Doubted && !b.Completed && (b.Uncounted || v.Restored() && s.site.Pooled(b.Account()))
}

func (s *Server) billInDoubt(v state.View, id string) []records.Doubt {
	b, err := LoadBill(v, id)
	if err != nil || !b.inDoubt() || !b.Suspect && !b.unfinished(s.site.Now()) || s.beyondCounting(v, b) {
		return nil
	}
	asks := "any amount"
	if b.Amount != nil {
		asks = b.Amount.String()
	}
	words := fmt.Sprintf("A bill for %s, made by %s. It is known to have had %v.", asks, b.Client, s.site.Asset().Of(b.Received))
	return []records.Doubt{{ID: id, Words: words}}
}

func (s *Server) confirmBill(t *state.Tx, id string) bool {
	if id == shelvedBills {
		t.Vouch(state.OldBills)
		return true
	}
	b, err := LoadBill(t.View, id)
	if err != nil || s.beyondCounting(t.View, b) {
		return false
	} else if b.Doubted { // Otherwise it may stay on the shelf.
		b.Doubted = false
		b.Save(t)
	}
	return true
}
