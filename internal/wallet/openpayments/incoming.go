package openpayments

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

const (
	memoPrefix  = "open-payments/"
	maxLifetime = 30 * 24 * time.Hour
	maxAccepted = 256 // Offers under way to one incoming payment.
	maxAnswers  = 256 // Before we count what has ended again.
)

// Ours reports whether a memo names an incoming payment. The wallet must leave
// the answer to such an offer to this package.
func Ours(memo string) bool { return strings.HasPrefix(memo, memoPrefix) }

// An incoming payment is an invitation to pay an account.
type incoming struct {
	head
	Amount   *amount `json:",omitempty"`
	Expires  time.Time
	Metadata metadata `json:",omitempty"`

	// What speaks for the account's holder, for as long as it stands.
	Grant string `json:",omitempty"` // The grant that made it, if that has the holder's consent.
	Key   string `json:",omitempty"` // The key that made it, if that is published at the holder's own wallet address.

	Life      string  `json:",omitempty"` // That of the process that made it.
	Uncounted *uint64 `json:",omitempty"` // If it came from the ledger: the cursor beyond which Received may lack payments.

	Completed bool
	Received  int64
	Accepted  map[string]int64 // The offers that we have signed for, until they end.
}

func (in *incoming) view(s *Server) object {
	v := s.view(&in.head)
	v["completed"], v["receivedAmount"], v["expiresAt"] = in.Completed, amount{in.Received, assetOf(s.ledger)}, in.Expires
	if in.Amount != nil {
		v["incomingAmount"] = in.Amount
	}
	if in.Metadata != nil {
		v["metadata"] = in.Metadata
	}
	return v
}

// withMethods lists none: the only method in the specification is ILP's STREAM.
func withMethods(v object, err error) (any, error) {
	if err != nil {
		return nil, err
	}
	v["methods"] = []object{}
	return v, nil
}

func (s *Server) createIncoming(r *request) (any, error) {
	var body struct {
		WalletAddress  string
		IncomingAmount *amount
		ExpiresAt      time.Time
		Metadata       metadata
	}
	g, account, err := s.creating(r, incomingPayments, &body, &body.WalletAddress)
	if err == nil {
		err = body.IncomingAmount.check("incomingAmount", assetOf(s.ledger))
	}
	if err == nil {
		err = s.exists(r.ctx, account)
	}
	if err != nil {
		return nil, err
	}
	in := &incoming{
		head: s.newHead(incomingPayments, account, g.Client), Amount: body.IncomingAmount, Expires: body.ExpiresAt.UTC(),
		Metadata: body.Metadata, Accepted: map[string]int64{}, Life: s.life,
	}
	if g.account() == account {
		in.Grant = g.ID
	}
	if g.Client == s.WalletAddress(account) {
		in.Key = r.signer
	}
	if in.Expires.IsZero() {
		in.Expires = in.Created.Add(maxLifetime)
	}
	if life := in.Expires.Sub(in.Created); life <= 0 || life > maxLifetime {
		return nil, invalid("expiresAt must be within the next 30 days")
	}
	in.Perishes = in.Expires.Add(grace)
	if err := s.add(in, sourceOf(r.ctx)); err != nil { // First, so that its room bounds what a stranger has us inscribe.
		return nil, err
	}
	return withMethods(in.view(s), s.inscribeBill(r.ctx, in))
}

func (s *Server) listIncoming(r *request) (any, error) { return list[incoming](s, r, incomingPayments) }

// An invoice is what a sender's wallet needs to know. Whoever has an incoming payment's URL may read it.
type invoice struct {
	Ledger string `json:"ledger"`
	Open   bool   `json:"open"`
	Due    int64  `json:"due,omitempty"` // Zero if any amount will do.
}

func (in *incoming) invoice(now time.Time) invoice {
	v := invoice{Open: !in.Completed && now.Before(in.Expires)}
	if v.Open && in.Amount != nil {
		v.Due = in.Amount.Value - in.Received
	}
	return v
}

func (s *Server) getIncoming(r *request) (any, error) {
	if r.token() != "" {
		return withMethods(get[incoming](s, r, incomingPayments))
	}
	in, err := s.findBill(r.ctx, r.PathValue("id"))
	if err == nil {
		err = recallRecords(r.ctx, s, in)
	}
	invoice := in.invoice(s.now())
	invoice.Ledger = s.ledger.ID
	return object{"receivedAmount": amount{in.Received, assetOf(s.ledger)}, "authServer": s.url("auth"), "relay": invoice}, err
}

// counted is how far the ledger's history has been counted. A new store has nothing that could have been paid.
func (t *tx) counted() wallet.Landmark {
	cursor, at := protocol.Present, wallet.Landmark{}
	t.get("cursor", &cursor)
	if !t.get("landmark", &at) || at.Cursor != cursor { // An earlier release keeps only the cursor.
		return wallet.Landmark{Cursor: cursor, Time: wallet.AnyTime}
	}
	return at
}

func (t *tx) setCounted(at wallet.Landmark) {
	t.set("cursor", at.Cursor)
	t.set("landmark", at)
}

// rejoin goes back to where the ledger's history parts from the one that was counted, if it does.
func (s *Server) rejoin(ctx context.Context) error {
	var saved wallet.Landmark
	marked := protocol.Present // An earlier release may have counted up to here, and left nothing to keep us from counting twice.
	err := s.store.do(func(t *tx) error {
		if saved = t.counted(); saved.Time != wallet.AnyTime {
			t.get("marked", &marked)
		}
		return nil
	})
	if err != nil {
		return err
	}
	at, err := s.wallet.Rejoin(ctx, saved)
	marked = min(marked, at.Cursor)
	if err == nil && saved.LostBy(at) {
		at, err = s.wallet.Rejoin(ctx, at.BeforeTail())
		if err == nil && at.Cursor < marked {
			at, err = s.wallet.Rejoin(ctx, wallet.Landmark{Cursor: marked, Time: wallet.AnyTime})
		}
	}
	if err != nil {
		return err
	}
	return s.store.do(func(t *tx) error {
		t.setCounted(at)
		t.set("marked", marked)
		return nil
	})
}

// countEnded counts the payments that have ended, up to the ledger's present. One count serves all who were
// waiting when it began. One that was under way already does not: it may have read the ledger before they asked.
func (s *Server) countEnded(ctx context.Context) error {
	begun := s.countsBegun.Load()
	s.counting.Lock()
	defer s.counting.Unlock()
	if s.lastCount > begun {
		return nil
	}
	number := s.countsBegun.Add(1)
	if err := s.countToPresent(ctx); err != nil {
		return err
	}
	s.lastCount = number
	return nil
}

func (s *Server) countToPresent(ctx context.Context) error {
	var at wallet.Landmark
	if err := s.store.do(func(t *tx) error { at = t.counted(); return nil }); err != nil {
		return err
	}
	var crossed uint64 // A cursor beyond the last skip that we have looked behind.
	for more := true; more; {
		page, err := s.wallet.Ended(ctx, at.Cursor)
		if err == nil && at.Cursor >= crossed && wallet.Skipped(at.Cursor, page.Next) {
			if err = s.rejoin(ctx); err == nil {
				crossed, err = page.Next, s.store.do(func(t *tx) error { at = t.counted(); return nil })
			}
			if err == nil {
				continue
			}
		}
		if err == nil && page.Next != at.Cursor {
			at.Cursor = page.Next
			if page.Latest.Cursor != 0 {
				at.Time = page.Latest.Time
			}
			err = s.store.do(func(t *tx) error {
				for _, e := range page.Events {
					s.count(t, &e.Payment)
				}
				t.setCounted(at)
				return nil
			})
		}
		if err != nil {
			return err
		}
		if n := len(page.Events); n > 0 {
			s.counted.set(page.Events[n-1].Payment.Updated)
		}
		more = page.More
	}
	s.counted.advance()
	return nil
}

// receive counts the payments that have ended, and then answers the offers that are open, or puts them aside.
// An offer that meets an error waits by itself, since anybody can send one. The last such error is returned.
func (s *Server) receive(ctx context.Context) (failure error) {
	if err := s.countEnded(ctx); err != nil {
		return err
	}
	for range maxAnswers {
		offer := s.offers.next()
		if offer == nil {
			return failure
		}
		if s.mayNeedLedger(offer) {
			s.putAside(ctx, offer)
		} else if err := s.answerOrRetry(ctx, offer); err != nil {
			failure = err
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	s.received.Ring()
	return failure
}

// answerOrRetry gives an offer another turn later, if it cannot be answered now.
func (s *Server) answerOrRetry(ctx context.Context, o *offer) error {
	switch err := s.answerUnasked(ctx, o); {
	case refused(err, protocol.NotFound), refused(err, protocol.KeyReused), refused(err, protocol.TooLittleTime):
		// It has ended, it has been declined, or it is about to expire.
	case err == errHeld:
		s.answerAfter(holdPause, o)
	case err != nil && ctx.Err() != nil:
		return err
	case err != nil:
		s.answerAfter(retryTime, o)
		return err
	}
	return nil
}

func (s *Server) answerAfter(pause time.Duration, o *offer) {
	time.AfterFunc(pause, func() {
		s.offers.add(o)
		s.received.Ring()
	})
}

// paidBy returns nil unless a payment is to the incoming payment that its memo names.
func (s *Server) paidBy(t *tx, p *client.Payment) *incoming {
	id, ours := strings.CutPrefix(p.Memo, memoPrefix)
	if in := new(incoming); ours && p.Incoming && p.Receiver == s.address(accountIn(id)) && t.get(incomingPayments.key(id), in) {
		return in
	}
	return nil
}

func (s *Server) count(t *tx, p *client.Payment) {
	in := s.paidBy(t, p)
	if in == nil {
		return
	}
	delete(in.Accepted, p.ID)
	delete(s.rivals[in.account()].of(in.ID), p.ID)
	s.ended.add(p.ID)
	// An escrow that was held at the time of a backup is executed a second time after the restore.
	if p.State == client.Paid && !t.get("paid/"+p.ID, new(struct{})) {
		t.set("paid/"+p.ID, nil)
		in.Received, in.Perishes = in.Received+p.Amount, time.Time{}
		in.Completed = in.Completed || in.Amount != nil && in.Received >= in.Amount.Value
	}
	t.put(in)
}

// Accept is a receiver's own answer to offers that are Ours. One that its bill has no room for is declined instead.
// It returns a refusal or nil for each.
func (s *Server) Accept(ctx context.Context, payments ...*client.Payment) ([]*client.Error, error) {
	if err := s.awaitRecall(ctx); err != nil {
		return nil, err
	}
	var offers []*offer
	for _, p := range payments {
		offers = append(offers, &offer{Payment: *p, willing: true, awaited: true})
	}
	refusals, err := s.answer(ctx, offers...)
	for try := 1; err == nil && try < holdTries && slices.Contains(refusals, errHeld) && node.Sleep(ctx, holdPause); try++ {
		s.answerHeld(ctx, offers, refusals)
	}
	return refusals, err
}

// answerHeld tries again the offers that waited for their rivals. If that fails, they still ask to be repeated.
func (s *Server) answerHeld(ctx context.Context, offers []*offer, refusals []*client.Error) {
	var waiting []*offer
	for i, o := range offers {
		if refusals[i] == errHeld {
			waiting = append(waiting, o)
		}
	}
	again, err := s.answer(ctx, waiting...)
	for i := range refusals {
		if err == nil && refusals[i] == errHeld {
			refusals[i], again = again[0], again[1:]
		}
	}
}

func (s *Server) answerUnasked(ctx context.Context, o *offer) error {
	refusals, err := s.answer(ctx, o)
	if err == nil && refusals[0] != nil {
		return refusals[0]
	}
	return err
}

// answer saves which offers it accepts before it signs, so that a restart cannot promise the same room to another.
// All share one sync and one turn of the core, since their deadlines are running.
func (s *Server) answer(ctx context.Context, offers ...*offer) ([]*client.Error, error) {
	if err := s.recallFor(ctx, offers); err != nil {
		return nil, err
	}
	refusals := make([]*client.Error, len(offers))
	var answers, declines []Answer // The latter are to rivals.
	var places []int               // Of the answers, among the offers.
	err := s.store.do(func(t *tx) error {
		for i, o := range offers {
			if s.ended.has(o.ID) {
				refusals[i] = wallet.Refuse(protocol.NotFound, "this offer has ended")
				continue
			}
			switch ruling, losers := s.takeRoom(t, o); ruling {
			case accepted, declined:
				answers, places = append(answers, Answer{o.ID, o.Receiver, ruling == accepted, o.awaited}), append(places, i)
			case held:
				refusals[i] = errHeld
				for _, id := range losers {
					declines = append(declines, Answer{Offer: id, Receiver: o.Receiver})
				}
			}
		}
		return nil
	})
	if err != nil || len(answers)+len(declines) == 0 {
		return refusals, err
	}
	given, err := s.wallet.Answer(ctx, slices.Concat(answers, declines))
	given = given[:min(len(given), len(answers))]
	// If this turn fails, the rooms are freed when their offers end.
	_ = s.store.do(func(t *tx) error {
		for i, place := range places {
			refusal, _ := errors.AsType[*client.Error](err)
			if err == nil {
				refusal = given[i]
			}
			if offers[place].onTrial {
				s.endTrial(t, offers[place], refusal)
			}
		}
		return nil
	})
	for i, refusal := range given {
		if refusal == nil && !answers[i].Accept {
			refusal = wallet.Refuse(protocol.KeyReused, "this offer is declined: its incoming payment is unknown, complete or expired, or would be overpaid")
		}
		refusals[places[i]] = refusal
	}
	return refusals, err
}

// A ruling is what a bill makes of an offer.
type ruling int

const (
	declined ruling = iota
	accepted
	leftToReceiver
	held // Until its bill's payments are counted, or some of its rivals have ended.
)

// takeRoom declines an offer that does not fit its bill. One that fits is accepted if its receiver is willing,
// or stands behind the bill. Otherwise it is left to the receiver, since anybody can make a bill in its name.
func (s *Server) takeRoom(t *tx, o *offer) (_ ruling, losers []string) {
	o.onTrial = false
	in := s.paidBy(t, &o.Payment)
	if in == nil {
		return declined, nil
	}
	switch _, before := in.Accepted[o.ID]; {
	case before:
		o.onTrial = s.trials.join(o.ID, false)
		return accepted, nil
	case !in.fits(o.Amount, s.now()), s.lost(in, o):
		return declined, nil
	case !o.willing && !in.backed(t):
		return leftToReceiver, nil
	}
	if in.Uncounted != nil {
		return held, nil
	}
	if wait, losers := s.contest(in, o); wait {
		return held, losers
	}
	in.Accepted[o.ID], o.onTrial = o.Amount, s.trials.join(o.ID, true)
	t.put(in)
	return accepted, nil
}

// backed reports whether the holder still stands behind a bill. A thief may have made it, so this ends with its grant or key.
func (in *incoming) backed(t *tx) bool {
	if g := new(grant); in.Grant != "" && t.get(grants.key(in.Grant), g) && g.State == issued {
		return true
	}
	signer := unpadded(in.Key)
	return slices.ContainsFunc(t.keys(in.account()).Keys, func(k client.Key) bool { return k.X == signer })
}

func (in *incoming) fits(more int64, now time.Time) bool {
	for _, taken := range in.Accepted {
		more += taken
	}
	v := in.invoice(now)
	return v.Open && len(in.Accepted) < maxAccepted && (in.Amount == nil || more <= v.Due)
}
