package openpayments

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
)

// An unreadable wallet answers offers, but cannot read an inscription.
type unreadable struct{ tallying }

func (*unreadable) Ended(_ context.Context, after uint64) (wallet.Page, error) {
	return wallet.Page{Next: after}, nil
}

func (*unreadable) Inscribe(context.Context, string, string, []byte) ([]byte, error) {
	return nil, errors.New("unreadable")
}

func TestOneOffersErrorDoesNotHoldUpTheNext(t *testing.T) {
	w := new(unreadable)
	s := bareServer(t, w)
	s.received = node.NewBell()
	bill, honest := billOf200(t, s, "honest")
	dust := client.Payment{ID: "dust", Incoming: true, Receiver: "B:2", Amount: 1, Memo: memoPrefix + bill.ID + "x"}
	s.offers.add(&offer{Payment: dust, willing: true})
	s.offers.add(&offer{Payment: *honest, willing: true})
	if err := s.receive(t.Context()); err != nil || w.accepted != 1 {
		t.Errorf("want one offer accepted, got %d and %v", w.accepted, err)
	}
	select {
	case <-s.received:
	case <-time.After(20 * time.Second):
	}
	if again := s.offers.next(); again == nil || again.ID != dust.ID {
		t.Errorf("want another turn for the offer that met the error, got %+v", again)
	}
}

// A stumbling wallet fails to send its first answers.
type stumbling struct {
	unreadable
	stumbled bool
}

func (w *stumbling) Answer(ctx context.Context, answers []Answer) ([]*client.Error, error) {
	if !w.stumbled {
		w.stumbled = true
		return nil, errors.New("not sent")
	}
	return w.unreadable.Answer(ctx, answers)
}

func TestAnAnswerThatFailsDoesNotHoldUpTheNext(t *testing.T) {
	w := new(stumbling)
	s := bareServer(t, w)
	for _, id := range []string{"first", "second"} {
		_, half := billOf200(t, s, id)
		s.offers.add(&offer{Payment: *half, willing: true})
	}
	if err := s.receive(t.Context()); err == nil || w.accepted != 1 {
		t.Errorf("want one offer accepted and the other's error, got %d and %v", w.accepted, err)
	}
}
