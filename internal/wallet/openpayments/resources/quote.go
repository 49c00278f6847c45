package resources

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/text/pattern"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/openpayments/site"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// QuoteTime is as long as an account holder has for the consent that often follows.
const QuoteTime = 10 * time.Minute

// A Quote locks nothing. Its debit is exact, and keeps our own fee as it is. If connectors' prices rise in the meantime,
// the payment fails. Anybody can ask for any number, so it is sealed into its own URL, and needs no row.
type Quote struct {
	records.Head
	Price
	Expires time.Time

	seal string // What follows its ID in its URL.
}

// A Price is what a payment to a bill costs, and how to make it.
type Price struct {
	Receiver       string // The bill's URL.
	Address, Memo  string
	Mode           client.Mode
	Debit, Receive records.Amount
	MaxLockMS      int64  `json:",omitempty"` // In universal mode.
	Exactly        string `json:",omitempty"` // The ID of the wallet's own quote.
}

func (q *Quote) view(at *site.Site) call.Object {
	v := view(at, &q.Head)
	v["id"] = at.URL("quotes", q.ID+q.seal)
	v["receiver"], v["debitAmount"], v["receiveAmount"], v["expiresAt"] = q.Receiver, q.Debit, q.Receive, q.Expires
	v["method"] = "ilp" // The specification allows no other name.
	return v
}

// A sealer has a key for each quote, made from the quote's ID, which is random. So the nonce can be fixed.
type sealer struct{ secret []byte }

const sealMark = "~"

var sealNonce = make([]byte, 12)

func (s sealer) keyFor(id string) cipher.AEAD {
	mac := hmac.New(sha256.New, s.secret)
	mac.Write([]byte("key of quote " + id))
	block, _ := aes.NewCipher(mac.Sum(nil)) // The key has a size that AES takes,
	aead, _ := cipher.NewGCM(block)         // and GCM takes AES.
	return aead
}

func (s sealer) seal(q *Quote) {
	q.seal = sealMark + base64.RawURLEncoding.EncodeToString(s.keyFor(q.ID).Seal(nil, sealNonce, call.Encode(q), nil))
}

// loadQuote takes what follows "quotes/" in a URL. Without a seal, it looks for a row.
func (s *Server) loadQuote(v state.View, name string) (*Quote, error) {
	id, sealed, found := strings.Cut(name, sealMark)
	if !found {
		return records.Load[Quote](v, records.Quotes, id)
	}
	text, err := base64.RawURLEncoding.Strict().DecodeString(sealed)
	if err == nil {
		text, err = s.sealer.keyFor(id).Open(nil, sealNonce, text, nil)
	}
	q := &Quote{seal: sealMark + sealed}
	if err != nil || json.Unmarshal(text, q) != nil {
		return nil, call.NotFound(records.Quotes)
	}
	return q, nil
}

func (s *Server) getQuote(r *call.Request) (any, error) {
	return get(s, r, records.Quotes, s.loadQuote)
}

func (s *Server) createQuote(r *call.Request) (any, error) {
	var body struct {
		WalletAddress string          `json:"walletAddress"`
		Receiver      string          `json:"receiver"`
		Method        string          `json:"method"`
		DebitAmount   *records.Amount `json:"debitAmount"`
		ReceiveAmount *records.Amount `json:"receiveAmount"`
	}
	p, account, err := s.creating(r, records.Quotes, &body, &body.WalletAddress)
	if err != nil {
		return nil, err
	}
	if body.Method != "ilp" || body.DebitAmount != nil && body.ReceiveAmount != nil {
		return nil, call.Invalid("a quote takes the method ilp, and at most one of debitAmount and receiveAmount")
	}
	q := &Quote{Head: records.NewHead(records.Quotes, account, p.Grant.Client, s.site.Now())}
	if err := s.price(r, q, body.Receiver, body.DebitAmount, body.ReceiveAmount); err != nil {
		return nil, err
	}
	s.sealer.seal(q)
	return q.view(s.site), p.Read(r, func(state.View) error { return nil })
}

var idSyntax = pattern.Lazy(`^[\w-]{1,64}\.[\w-]{1,64}$`)

// readInvoice asks a bill's wallet about it, and returns that with the bill's ID.
func (s *Server) readInvoice(r *call.Request, url string) (_ invoice, id string, _ error) {
	var public struct{ Relay invoice }
	listers, id := s.site.Listed(url, "incoming-payments")
	if listers == nil || !idSyntax().MatchString(id) {
		return public.Relay, "", call.Invalid("the receiver must be an incoming payment at a wallet of this network")
	}
	err := s.site.Fetch(r.Context(), r.Source, url, true, &public)
	switch v := public.Relay; {
	case call.Refused(err, protocol.NotFound):
		err = call.Invalid("there is no such incoming payment")
	case err != nil:
		err = customer.Refuse(protocol.Unavailable, "the receiver's wallet does not answer")
	case !slices.Contains(listers, v.Ledger):
		err = call.Invalid("the incoming payment names no ledger whose wallet lists that URL")
	case v.InDoubt:
		err = call.Invalid("the incoming payment is in doubt after a restore or a theft: its holder must confirm it, or make another")
	case !v.Open:
		err = call.Invalid("the incoming payment is complete, or has expired")
	}
	return public.Relay, id, err
}

// price fills in a quote for a fixed debit, for a fixed amount received, or for all that is due.
func (s *Server) price(r *call.Request, q *Quote, receiver string, debit, receive *records.Amount) error {
	if err := debit.Check("debitAmount", s.site.Asset()); err != nil {
		return err
	}
	bill, id, err := s.readInvoice(r, receiver)
	if err != nil {
		return err
	}
	ledger := s.site.Network().Ledger(bill.Ledger)
	if ledger == nil {
		return call.Invalid("the incoming payment's ledger has left the network")
	}
	theirs := records.AssetOf(ledger)
	if err := receive.Check("receiveAmount", theirs); err != nil {
		return err
	}
	o := client.Order{Sender: s.site.Address(q.Account()), Receiver: ledger.ID + ":" + records.AccountIn(id), Amount: bill.Due}
	switch {
	case debit != nil:
		o.Send, o.Amount = debit.Value, 0
	case receive != nil:
		o.Amount = receive.Value
	case bill.Due == 0:
		return call.Invalid("the incoming payment has no amount, so give debitAmount or receiveAmount")
	}
	route, err := s.wallet.Quote(r.Context(), o)
	if call.Refused(err, customer.TooLittle) {
		return s.tooLittle(r.Context(), o)
	}
	if o.Amount = max(o.Amount, route.Amount); bill.Due != 0 && o.Amount > bill.Due {
		return call.Invalid("the incoming payment takes only %v more", theirs.Of(bill.Due))
	}
	q.Price = Price{receiver, o.Receiver, MemoPrefix + id, route.Mode, s.site.Asset().Of(route.Cost), theirs.Of(o.Amount), route.MaxLockMS, route.ID}
	if q.Expires = q.Created.Add(QuoteTime); !bill.Expires.IsZero() && bill.Expires.Before(q.Expires) {
		q.Expires = q.Created.Add(max(bill.Expires.Sub(q.Created), 0))
	}
	return err
}

// tooLittle says what the least debit is.
func (s *Server) tooLittle(ctx context.Context, o client.Order) error {
	o.Send, o.Amount = 0, 1
	q, err := s.wallet.Quote(ctx, o)
	if err != nil {
		return err
	}
	return customer.Refuse(protocol.TooExpensive, "the debitAmount delivers nothing: the least is %d, which is %v", q.Cost, s.site.Asset().Of(q.Cost))
}
