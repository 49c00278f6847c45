package resources

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"example.com/relay/internal/wallet/openpayments/auth"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// This file tells a repeat of a payment with no quote, for which the specification has no idempotency key.
// Such a payment's ID has a stem, which comes from the very bytes that were signed, and ends in a likeness, which comes from
// what they ask for. A request is a repeat if a payment has its stem, or has its likeness and has not been read or failed.
// See journal/bugs/2657-each-signature-is-a-new-payment.md.

const (
	// A row under each of these has a payment's ID.
	unreadPrefix = "op/unread/" // Then an account and a likeness.
	repeatPrefix = "op/repeat/" // Then the stem of a request that was taken for its repeat.

	stemSize, likenessSize = 24, 10 // With the longest account, they fill an idempotency key.
)

// stemOf is secret, since a token is among what was signed.
func stemOf(account string, signed auth.Signature) string {
	return records.ID(account, signed.Created, records.Digest(signed.Base)[:stemSize])
}

func likenessOf(client string, body *paymentRequest) string {
	var metadata any // Decoded, so that the order of its members does not count.
	decoder := json.NewDecoder(bytes.NewReader(body.Metadata))
	decoder.UseNumber()
	_ = decoder.Decode(&metadata) // It is JSON, or there is none.
	sum := sha256.Sum256(call.Encode([]any{client, body.IncomingPayment, body.DebitAmount, metadata}))
	return base64.RawURLEncoding.EncodeToString(sum[:])[:likenessSize]
}

// unreadKey is empty for an ID that has no likeness.
func unreadKey(id string) string {
	account, rest, _ := strings.Cut(id, ".")
	if _, secret, _ := strings.Cut(rest, "-"); len(secret) == stemSize+likenessSize {
		return unreadPrefix + account + "." + secret[stemSize:]
	}
	return ""
}

func (s *Server) point(t *state.Tx, key, id string, life time.Duration) {
	t.Set(state.Row{Key: key, Value: call.Encode(id), Expires: protocol.InstantOf(s.site.Now().Add(life))})
}

// noteUnread has like requests taken for a payment's repeats, for as long as its bill can last.
func (s *Server) noteUnread(t *state.Tx, id string) {
	if key := unreadKey(id); key != "" {
		s.point(t, key, id, maxLifetime)
	}
}

func isUnread(v state.View, id string) bool {
	var unread string
	records.Get(v, unreadKey(id), &unread)
	return unread == id
}

// madeWith returns the ID of the payment that a request with some stem has made or repeated, if any.
func madeWith(v state.View, stem string) (id string) {
	for _, prefix := range []string{records.Payments.Key(""), PaidPrefix + MemoPrefix} {
		for row := range v.Scan(prefix+stem, "", false) {
			return strings.TrimPrefix(row.Key, prefix)
		}
	}
	records.Get(v, repeatPrefix+stem, &id)
	return id
}

// repeated returns the ID of the payment that a request repeats, if any, given the ID that its own would have.
func (s *Server) repeated(t *state.Tx, id string) (first string) {
	stem := id[:len(id)-likenessSize]
	if first = madeWith(t.View, stem); first != "" {
		return first
	}
	records.Get(t.View, unreadKey(id), &first)
	if p, err := LoadPayment(t.View, first); (err != nil || p.Failure != nil) && !paidUnrecorded(t.View, first) {
		return ""
	}
	s.point(t, repeatPrefix+stem, first, 2*auth.MaxSignatureAge) // These bytes must pay nothing once the first has been read, either.
	return first
}

// alreadyMade is no success, since the request may have meant a second payment.
func (s *Server) alreadyMade(id string) error {
	return &call.Problem{
		Status: http.StatusConflict, Code: "already_made", Details: call.Object{"id": s.site.URL("outgoing-payments", id)},
		Description: "this request has already made the payment in details.id: if another is meant, give it other metadata",
	}
}

// unlessMade passes on the refusal of a request, unless the same bytes have made a payment.
// Their token or key may have ended since, and that must not read as if nothing had been paid.
func (s *Server) unlessMade(r *call.Request, refusal error) error {
	signatures := s.auth.Unverified(r)
	if len(signatures) == 0 || !bytes.Contains(r.Data, []byte("incomingPayment")) {
		return refusal
	}
	return s.rows.Do(r.Context(), func(t *state.Tx) error { // A turn sees a first try that is yet to commit.
		for _, signed := range signatures {
			if id := madeWith(t.View, stemOf(records.AccountIn(auth.TokenOf(r)), signed)); id != "" {
				return s.alreadyMade(id)
			}
		}
		return refusal
	})
}
