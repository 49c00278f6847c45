package resources

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"path"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/openpayments/auth"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/openpayments/site"
	"example.com/relay/internal/wallet/state"
)

// A Payment is an outgoing one. It has the ID of its quote, and so has its idempotency key.
// Without a quote the ID comes from the signed request, as repeat.go describes.
type Payment struct {
	records.Head
	Price
	Quoted   bool
	Seal     string `json:",omitempty"` // Its quote's.
	Grant    string
	Period   int64
	Counted  bool            `json:",omitempty"` // It was lost in a restore, and counted against the grants as reconciling put it back.
	Metadata json.RawMessage `json:",omitempty"`

	State   client.State
	Sent    int64         `json:",omitempty"`
	Failure *client.Error `json:",omitempty"`
}

// LoadPayment reads an outgoing payment, or refuses.
func LoadPayment(v state.View, id string) (*Payment, error) {
	return records.Load[Payment](v, records.Payments, id)
}

// Save writes a payment. One that is pending will be sent.
func (p *Payment) Save(t *state.Tx) {
	records.Save(t, p)
	p.Index(t, records.PendingPrefix+p.ID, !p.State.Final(), nil)
}

// Spend is how it counts against its grant.
func (p *Payment) Spend() auth.Spend {
	return auth.Spend{Receiver: p.Receiver, Debit: p.Debit, Receive: p.Receive, Period: p.Period}
}

// view puts what the specification has no field for in metadata, under "relay".
func (p *Payment) view(at *site.Site) call.Object {
	v, ours := view(at, &p.Head), call.Object{"state": p.State, "mode": p.Mode}
	v["receiver"], v["debitAmount"], v["receiveAmount"] = p.Receiver, p.Debit, p.Receive
	v["sentAmount"], v["failed"] = p.Debit.Of(p.Sent), p.Failure != nil
	if p.MaxLockMS != 0 {
		ours["maxLockMs"] = p.MaxLockMS
	}
	if p.Suspect && p.State.Final() {
		ours["inDoubt"] = true
	}
	if p.Quoted {
		v["quoteId"] = at.URL("quotes", p.ID+p.Seal)
	}
	if p.Failure != nil {
		ours["failure"] = p.Failure
	} else if p.State == client.Paid {
		// Prices may have fallen, and clients take a payment for unfinished while it has sent less than its debit.
		v["debitAmount"], ours["receipt"] = v["sentAmount"], at.URL("outgoing-payments", p.ID, "receipt")
	}
	all := members(p.Metadata)
	v["metadata"], all["relay"] = all, call.Encode(ours)
	return v
}

func members(metadata json.RawMessage) map[string]json.RawMessage {
	var all map[string]json.RawMessage
	if json.Unmarshal(metadata, &all) != nil || all == nil { // There is none.
		return map[string]json.RawMessage{}
	}
	return all
}

func (s *Server) getPayment(r *call.Request) (any, error) {
	pass, err := s.auth.Authorize(r)
	id := r.PathValue("id")
	if err == nil && pass.Grant.Account() == records.AccountIn(id) {
		s.checkSuspects(r.Context(), id)
		err = s.recall(r.Context(), id)
	}
	if err != nil {
		return nil, err
	}
	shown, answer := show(s, r, pass, records.Payments, func(v state.View, id string) (*Payment, error) {
		p, err := LoadPayment(v, id)
		if err != nil && paidUnrecorded(v, id) {
			err = errRecordLost
		}
		return p, err
	})
	return shown, cmp.Or(s.noteRead(r.Context(), pass.Grant.Client, id), answer) // It has the ID, even if its grant lets it read nothing.
}

// errRecordLost must not be taken for a payment that was never made. Only a payment's maker has its ID, so it tells no stranger anything.
var errRecordLost = &call.Problem{
	Status: http.StatusGone, Code: "already_paid",
	Description: "this outgoing payment has been paid, and its record was lost when the ledger was restored: do not make it again",
}

// paidUnrecorded reports whether a payment was found to be paid after a restore had lost its row.
func paidUnrecorded(v state.View, id string) bool {
	_, paid := v.Get(PaidPrefix + MemoPrefix + id)
	return paid
}

func (s *Server) notePaid(t *state.Tx, id string) {
	t.Vital()
	t.Put(PaidPrefix+MemoPrefix+id, call.Encode(nil))
	s.noteUnread(t, id)
	markListed(t, id) // Nothing says that it was not.
}

func (s *Server) listPayments(r *call.Request) (any, error) {
	return list[Payment](s, r, records.Payments)
}

// getReceipt needs only the URL, which cannot be guessed, so that it can be passed on.
func (s *Server) getReceipt(r *call.Request) (any, error) {
	p, err := LoadPayment(s.rows.PeekFor(r.Context()), r.PathValue("id"))
	if err != nil {
		return nil, err
	} else if p.State != client.Paid {
		return nil, call.NotFound("receipt")
	}
	o := p.order(s.site)
	paid, err := s.wallet.Payment(r.Context(), o.Sender, o.Key, true)
	if err == nil && paid.Receipt == nil { // A restore has lost it, and only a bank's core has the payment.
		err = call.NotFound("receipt")
	}
	return paid.Receipt, err
}

type paymentRequest struct {
	WalletAddress   string          `json:"walletAddress"`
	QuoteID         string          `json:"quoteId"`
	IncomingPayment string          `json:"incomingPayment"`
	DebitAmount     *records.Amount `json:"debitAmount"`
	Metadata        json.RawMessage `json:"metadata"`
}

// createPayment answers once one commit has both the payment and what it takes of its grant. It is sent afterwards.
func (s *Server) createPayment(r *call.Request) (any, error) {
	var body paymentRequest
	pass, account, err := s.creating(r, records.Payments, &body, &body.WalletAddress)
	if err != nil {
		return nil, s.unlessMade(r, err)
	}
	p := &Payment{Head: records.NewHead(records.Payments, account, pass.Grant.Client, s.site.Now()), Grant: pass.Grant.ID, State: client.Pending}
	if p.Metadata, err = checkMetadata(body.Metadata); err != nil {
		return nil, err
	} else if members(p.Metadata)["relay"] != nil {
		return nil, call.Invalid("metadata.relay is where this wallet shows a payment's state: use another name")
	}
	var unpriced error // No answer to a repeat: the first try may be what closed the bill.
	switch name, ours := strings.CutPrefix(body.QuoteID, s.site.URL("quotes/")); {
	case body.QuoteID == "" && body.DebitAmount != nil:
		p.ID = stemOf(account, pass.Signature) + likenessOf(p.Client, &body)
		q := &Quote{Head: p.Head}
		unpriced = s.price(r, q, body.IncomingPayment, body.DebitAmount, nil)
		p.Price = q.Price
	case ours && records.AccountIn(name) == account && body.DebitAmount == nil && body.IncomingPayment == "":
		p.ID, _, _ = strings.Cut(name, sealMark)
		if q, err := s.loadQuote(s.rows.Peek(), name); err == nil && p.Created.Before(q.Expires) {
			p.Price, p.Seal = q.Price, q.seal
		} else {
			unpriced = call.Invalid("there is no such quote, or it has expired")
		}
		p.Quoted = true
	default:
		return nil, call.Invalid("give the quoteId of a quote for this wallet address, or else incomingPayment and debitAmount")
	}
	if err := s.recallFor(r, records.Payments, p.ID); err != nil {
		return nil, err
	}
	if err := s.recallFirstTry(r.Context(), p, pass.Grant, body.IncomingPayment); err != nil {
		return nil, err
	}
	lostAlike, err := s.lostAlike(r.Context(), p, body.IncomingPayment)
	if err != nil {
		return nil, err
	}
	defer s.unsent.Ring()
	var repeat error
	passed := false
	err = pass.Do(r, func(t *state.Tx) error {
		if passed = true; !p.Quoted {
			if repeat = s.asRepeat(t, p.ID, lostAlike); repeat != nil {
				return nil
			}
		} else if first, err := LoadPayment(t.View, p.ID); err == nil {
			if p = first; p.Grant != pass.Grant.ID {
				return call.QuoteUsed("the quote was already taken up under another grant")
			}
			return nil
		}
		p.Since = holders.Since(t.View, account)
		switch p.Counted = paidUnrecorded(t.View, p.ID); {
		case unpriced != nil && p.Counted:
			return errRecordLost
		case unpriced != nil:
			return unpriced
		case p.Counted:
			p.Save(t) // Its key has been paid, so this only finds that payment.
			return nil
		}
		spend := p.Spend()
		if err := pass.Grant.Spend(&spend, p.Created); err != nil {
			return err
		}
		p.Period = spend.Period
		pass.Grant.Save(t)
		s.noteUnread(t, p.ID)
		p.Save(t)
		return nil
	})
	switch {
	case !passed:
		return nil, s.unlessMade(r, err)
	case err != nil:
		return nil, err
	case repeat != nil:
		return nil, repeat
	}
	v := p.view(s.site)
	debit, receive := pass.Grant.Paid(s.site.Now(), s.site.Asset())
	for name, spent := range map[string]*records.Amount{"grantSpentDebitAmount": debit, "grantSpentReceiveAmount": receive} {
		if spent != nil && s.auth.KnowsSpending(s.rows.Peek(), pass.Grant) {
			v[name] = spent
		}
	}
	return v, nil
}

// recallFirstTry returns once all is counted that a restore may have hidden from a new payment: its own first try, and what its grant has spent.
func (s *Server) recallFirstTry(ctx context.Context, p *Payment, g *auth.Grant, bill string) error {
	view := s.rows.PeekFor(ctx)
	if _, known := view.Get(records.Payments.Key(p.ID)); known {
		return nil
	}
	oldest := []string{p.ID}
	if !p.Quoted { // A like request is only known to be younger than the bill.
		oldest[0] = path.Base(bill)
	}
	restore, _ := records.LastRestore(view)
	if g.Limited(restore.Seen, p.Created) {
		oldest = append(oldest, g.ID)
	}
	if err := s.awaitArrears(ctx, payer, p.Account(), oldest...); err != nil || !restore.Follows(oldest[0]) || !restore.Follows(p.ID) {
		return err
	}
	return s.recall(ctx, p.ID)
}

// lostAlike reports whether only a bank's core has what may be a new payment's first try, under another signature.
func (s *Server) lostAlike(ctx context.Context, p *Payment, bill string) (bool, error) {
	if restore, _ := records.LastRestore(s.rows.Peek()); p.Quoted || !restore.Follows(path.Base(bill)) {
		return false, nil
	}
	lost, err := s.wallet.LostAlike(ctx, p.Account(), MemoPrefix+p.ID)
	if lost {
		err = s.recall(ctx, p.ID) // These very bytes may have made it, whatever their client's clock says.
	}
	return lost, err
}
