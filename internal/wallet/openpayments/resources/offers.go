package resources

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// This file answers offers to bills. An offer's room in its bill is committed before we sign for it,
// so no later process, and no twin, can promise the same room to another.

const maxAnswers = 256 // At once, of those that nobody has asked for.

// An Answer accepts or declines an offer.
type Answer struct {
	Offer, Receiver string
	Accept          bool
	Awaited         bool // A caller waits to hear that it has been sent. Any other answer may be left waiting for its turn.
}

type offer struct {
	client.Payment
	willing bool // Its receiver has accepted it, or had chosen to accept all.
	awaited bool // It has accepted it in a call that is still open.

	ruling  ruling
	refusal *client.Error
}

// A ruling is what a bill makes of an offer.
type ruling int

const (
	leftToReceiver ruling = iota
	ended
	postponed // We have yet to ask whether its account is in arrears.
	declined
	tookRoom
	hadRoom // So we may have signed for it already.
)

// Offered takes an offer that waits for an answer, and whether its receiver has chosen to accept all. It does not block.
func (s *Server) Offered(p *client.Payment, automatic bool) {
	s.offers.add(&offer{Payment: *p, willing: automatic})
}

// Answered says that an offer waits no longer. It does not block.
func (s *Server) Answered(id string) { s.offers.remove(id) }

// answerOffers gives those that meet an error another turn later, since anybody can send one.
func (s *Server) answerOffers(ctx context.Context) {
	for ctx.Err() == nil {
		batch := s.offers.next()
		if len(batch) == 0 {
			s.offers.came.Await(ctx, time.Minute)
			continue
		}
		err := s.answer(ctx, batch)
		s.offers.release(batch)
		if err != nil && ctx.Err() == nil {
			slog.Warn("Open Payments will try again to answer offers", "error", err.Error())
		}
		for _, o := range batch {
			if err != nil || o.refusal != nil && call.Refused(o.refusal, protocol.Unavailable) {
				s.offers.retry(o)
			}
		}
	}
}

// Accept is a receiver's own answer to offers that are Ours. One that its bill has no room for is declined instead.
// It returns a refusal or nil for each.
func (s *Server) Accept(ctx context.Context, payments ...*client.Payment) ([]*client.Error, error) {
	var batch []*offer
	byID := map[string]*offer{}
	for _, p := range payments {
		if byID[p.ID] == nil {
			byID[p.ID] = &offer{Payment: *p, willing: true, awaited: true}
			batch = append(batch, byID[p.ID])
		}
	}
	if err := s.offers.claim(ctx, batch); err != nil {
		return nil, err
	}
	defer s.offers.release(batch)
	if err := s.answer(ctx, batch); err != nil {
		return nil, err
	}
	var refusals []*client.Error
	for _, p := range payments {
		refusals = append(refusals, byID[p.ID].refusal)
	}
	return refusals, nil
}

// answer notes the refusal, if any, of each offer that the caller has claimed. After an error, room that was taken stays so until its offer ends.
func (s *Server) answer(ctx context.Context, batch []*offer) error {
	batch = s.retrieveFor(ctx, batch)
	err := records.Each(ctx, s.rows, batch, func(t *state.Tx, o *offer) { o.ruling, o.refusal = s.rule(t, o), nil })
	if err != nil {
		return err
	}
	var ruled, unsigned []*offer
	var answers []Answer
	for _, o := range batch {
		if o.ruling == ended {
			o.refusal = customer.Refuse(protocol.NotFound, "this offer has ended")
		} else if o.ruling == postponed {
			o.refusal = errArrears
		} else if o.ruling != leftToReceiver {
			ruled, answers = append(ruled, o), append(answers, Answer{o.ID, o.Receiver, o.ruling != declined, o.awaited})
		}
	}
	if len(ruled) == 0 {
		return nil
	}
	refusals, err := s.wallet.Answer(ctx, answers)
	if all, refused := errors.AsType[*client.Error](err); refused {
		refusals = slices.Repeat([]*client.Error{all}, len(ruled))
	} else if err != nil {
		return err
	}
	for i, o := range ruled {
		switch o.refusal = refusals[i]; {
		case o.refusal == nil && o.ruling == declined:
			o.refusal = customer.Refuse(protocol.KeyReused,
				"this offer is declined: its incoming payment is unknown, complete, expired or in doubt, or would be overpaid")
		case o.refusal != nil && o.ruling == tookRoom:
			unsigned = append(unsigned, o)
		}
	}
	// The room must come back: it would keep other payers out, and have the offer accepted unasked after a restart.
	return records.Each(ctx, s.rows, unsigned, func(t *state.Tx, o *offer) {
		if b := s.billFor(t.View, &o.Payment); b != nil {
			delete(b.Accepted, o.ID)
			t.Vital()
			b.Save(t)
		}
	})
}

// rule declines an offer that does not fit its bill. One that fits is accepted if its receiver is willing,
// or stands behind the bill. Otherwise it is left to the receiver, since anybody can make a bill in its name.
func (s *Server) rule(t *state.Tx, o *offer) ruling {
	b, surveyed := s.billFor(t.View, &o.Payment), s.arrears.Load() != nil
	switch {
	case s.offers.hasEnded(o.ID):
		return ended
	case b == nil:
		return declined
	case b.Accepted[o.ID] != 0:
		return hadRoom
	case !b.fits(o.Amount, s.site.Now()):
		return declined
	case !o.willing && !b.Backing.Stands(t.View, b.Account()):
		return leftToReceiver
	case b.Amount == nil || !s.inArrears(t.View, payee, b.Account(), b.ID):
	case surveyed: // To keep it waiting would prolong the arrears, since its sender's wallet checks only once it has ended.
		return declined
	default:
		return postponed
	}
	if b.Accepted == nil {
		b.Accepted = map[string]int64{}
	}
	b.Accepted[o.ID] = o.Amount
	b.Save(t)
	return tookRoom
}
