package resources

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/openpayments/auth"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// This file tells a repeat of a payment with no quote, for which the specification has no idempotency key.
// Such a payment's ID has a stem, which comes from the very bytes that were signed, and ends in a likeness, which comes from
// what they ask for. A request is a repeat if a payment has its stem. It may be one if a payment has its likeness, and is unread and has not failed.
// See journal/bugs/2657-each-signature-is-a-new-payment.md.

const (
	// A row under each of these has a payment's ID.
	unreadPrefix = "op/unread/" // Then an account, a likeness and that ID. A restore can leave several like payments unread.
	repeatPrefix = "op/repeat/" // Then the stem of a request that was taken for its repeat.
)

// listed takes the place of the ID in an unread payment's row, once a list may have shown its URL.
var listed = call.Encode("listed")

// stemOf is secret, since a token is among what was signed.
func stemOf(account string, signed auth.Signature) string {
	return records.ID(account, signed.Created, records.Digest(signed.Base)[:customer.StemSize])
}

func likenessOf(client string, body *paymentRequest) string {
	var metadata any // Decoded, so that the order of its members does not count.
	decoder := json.NewDecoder(bytes.NewReader(body.Metadata))
	decoder.UseNumber()
	_ = decoder.Decode(&metadata) // It is JSON, or there is none.
	sum := sha256.Sum256(call.Encode([]any{client, body.IncomingPayment, body.DebitAmount, metadata}))
	return base64.RawURLEncoding.EncodeToString(sum[:])[:customer.LikenessSize]
}

// unreadLike starts the keys of the unread payments that are like one. It is empty for an ID that has no likeness.
func unreadLike(id string) string {
	if likeness := customer.LikenessIn(MemoPrefix + id); likeness != "" {
		return unreadPrefix + records.AccountIn(id) + "." + likeness + "/"
	}
	return ""
}

func (s *Server) point(t *state.Tx, key, id string, life time.Duration) {
	t.Set(state.Row{Key: key, Value: call.Encode(id), Expires: protocol.InstantOf(s.site.Now().Add(life))})
}

// noteUnread has like requests taken for a payment's repeats, for as long as its bill can last.
func (s *Server) noteUnread(t *state.Tx, id string) {
	if like := unreadLike(id); like != "" {
		s.point(t, like+id, id, maxLifetime)
	}
}

func isUnread(v state.View, id string) bool {
	like := unreadLike(id)
	_, found := v.Get(like + id)
	return found && like != ""
}

// awaitsRead reports whether an unread payment's URL can have come only from an answer to its request, or to a repeat of that.
// A restore may have lost the note that a list has shown it.
func awaitsRead(v state.View, id string) bool {
	like := unreadLike(id)
	row, found := v.Get(like + id)
	return found && like != "" && !row.Doubted && !bytes.Equal(row.Value, listed)
}

// markListed keeps a payment unread for good. Whoever reads it now may have its URL from a list, while another part of the client still repeats its request.
func markListed(t *state.Tx, id string) {
	if awaitsRead(t.View, id) {
		row, _ := t.Get(unreadLike(id) + id)
		t.Set(state.Row{Key: row.Key, Value: listed, Expires: row.Expires})
	}
}

// noteListed must succeed before a list shows some payments.
func (s *Server) noteListed(ctx context.Context, ids []string) error {
	if view := s.rows.Peek(); !slices.ContainsFunc(ids, func(id string) bool { return awaitsRead(view, id) }) {
		return nil
	}
	return s.rows.Do(ctx, func(t *state.Tx) error {
		for _, id := range ids {
			markListed(t, id)
		}
		return nil
	})
}

// noteRead takes a client's next like request for another payment, if its read shows that it was answered.
func (s *Server) noteRead(ctx context.Context, client, id string) error {
	answered := func(v state.View) bool {
		if !awaitsRead(v, id) {
			return false
		}
		p, err := LoadPayment(v, id)
		return err == nil && p.Client == client
	}
	if !answered(s.rows.Peek()) {
		return nil
	}
	return s.rows.Do(ctx, func(t *state.Tx) error {
		if answered(t.View) {
			t.Delete(unreadLike(id) + id)
		}
		return nil
	})
}

// answerTo returns what a request with some stem must be told, if it has made a payment or was taken for a repeat.
func (s *Server) answerTo(v state.View, stem string) error {
	for _, prefix := range []string{records.Payments.Key(""), PaidPrefix + MemoPrefix} {
		for row := range v.Scan(prefix+stem, "", false) {
			return s.alreadyMade(strings.TrimPrefix(row.Key, prefix))
		}
	}
	var first string
	if _, found := records.Get(v, repeatPrefix+stem, &first); found {
		return s.possibleRepeat(first)
	}
	return nil
}

// asRepeat returns the answer to a request that is or may be a repeat, given the ID that its payment would have.
func (s *Server) asRepeat(t *state.Tx, id string, lostAlike bool) error {
	stem := id[:len(id)-customer.LikenessSize]
	if before := s.answerTo(t.View, stem); before != nil {
		return before
	}
	like := unreadLike(id)
	for row := range t.Scan(like, "", true) { // The latest is the likeliest to have lost its answer.
		first := strings.TrimPrefix(row.Key, like)
		if p, err := LoadPayment(t.View, first); err == nil && p.Failure == nil || paidUnrecorded(t.View, first) {
			s.point(t, repeatPrefix+stem, first, 2*auth.MaxSignatureAge) // These bytes must pay nothing once the first has been read, either.
			return s.possibleRepeat(first)
		}
		t.Delete(row.Key) // Or each failure would leave a row for the next request to read.
	}
	if lostAlike {
		return errLostAlike
	}
	return nil
}

// alreadyMade is only for the very bytes that made a payment.
func (s *Server) alreadyMade(id string) error {
	return &call.Problem{
		Status: http.StatusConflict, Code: "already_made", Details: call.Object{"id": s.site.URL("outgoing-payments", id)},
		Description: "this request has already made the payment in details.id: if another is meant, give it other metadata",
	}
}

// possibleRepeat shares no status with alreadyMade, since a client that meant a second payment must not take it for made.
func (s *Server) possibleRepeat(first string) error {
	return &call.Problem{
		Status: errLostAlike.Status, Code: errLostAlike.Code, Details: call.Object{"id": s.site.URL("outgoing-payments", first)},
		Description: "this request has paid nothing, since it may repeat the like payment in details.id: if another is meant, give this one other metadata",
	}
}

// errLostAlike names no payment, since a core can say only that there was one, and not how many.
var errLostAlike = &call.Problem{
	Status: http.StatusBadRequest, Code: "possible_repeat",
	Description: "this request has paid nothing, since a like payment was paid, whose record was lost when the ledger was restored: if another is meant, give it other metadata",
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
			if before := s.answerTo(t.View, stemOf(records.AccountIn(auth.TokenOf(r)), signed)); before != nil {
				return before
			}
		}
		return refusal
	})
}
