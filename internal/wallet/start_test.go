package wallet

import (
	"slices"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// A starter is a wallet that has just started. Its ledger keeps its rows, and answers nothing else.
type starter struct {
	*Wallet
	rows    *statetest.Rows
	prepare *protocol.Prepare
	claim   *protocol.Claim
	watches int
}

func newStarter(t *testing.T, rows *statetest.Rows) *starter {
	w, err := New(wallettest.New(t).Config, wallettest.Clock)
	if err != nil {
		t.Fatal(err)
	}
	s := &starter{Wallet: w, rows: rows}
	s.round("A/0", &protocol.Leading{Term: 1})
	return s
}

func (s *starter) round(from string, input any) {
	s.Step(wallettest.Clock, from, input)
	for _, e := range s.note(s.Ready(wallettest.Clock).Send) {
		if r, ok := e.Message.(*protocol.Request); ok {
			s.answer(r)
		} else if e.To == "A/wallet" {
			s.round(e.To, e.Message)
		}
	}
}

func (s *starter) answer(r *protocol.Request) {
	switch m := r.Body.(type) {
	case *protocol.Prepare:
		s.prepare = m
	case *protocol.Claim:
		s.claim = m
	}
	if reply := s.rows.Answer(wallettest.Clock, r.Body); reply != nil {
		reply.Tag = r.Tag
		s.round("A/0", reply)
	}
}

// Its stream shows the offer, and is not yet live, as when thousands of escrows follow.
func TestARestartedWalletTakesAnAcceptanceBeforeItHasCaughtUp(t *testing.T) {
	before := newStarter(t, statetest.NewRows())
	before.round("A/0", &protocol.Changes{Stream: 1, Live: true})
	before.round("", Call(func(w *Wallet) {
		w.Pay(client.Order{Key: "k", Sender: "A:0", Receiver: "A:1", Amount: 10, MaxCost: 20, Mode: client.Universal}, nil)
	}))
	offer := protocol.Escrow{ID: before.prepare.On("A"), Prepare: *before.prepare}

	s := newStarter(t, before.rows)
	s.round("A/0", &protocol.Changes{Stream: 1, Escrows: []protocol.Escrow{offer}})
	s.round("", Call(func(w *Wallet) {
		if !w.TakesAnswers() || w.Serving() {
			t.Errorf("it takes answers: %v, and orders: %v", w.TakesAnswers(), w.Serving())
		} else if refusal := w.Decide(offer.Terms.ID(), "A:1", true); refusal != nil {
			t.Error(refusal)
		}
	}))
	if s.claim == nil || s.claim.Escrow != offer.ID {
		t.Errorf("it claims %v", s.claim)
	}
}

func TestAStartingWalletLinksToOtherFirmsOnceItHasItsOffers(t *testing.T) {
	for name, then := range map[string]func(*starter){
		"its ledger has shown them": func(s *starter) { s.round("A/0", &protocol.Changes{Stream: 1, Live: true}) },
		"its ledger is slow":        func(s *starter) { s.note(s.Ready(wallettest.Clock.Add(homeLead)).Send) },
	} {
		s := newStarter(t, statetest.NewRows())
		if s.watches > 0 {
			t.Fatalf("it has asked %d firms for their listings, before it has its offers", s.watches)
		}
		if then(s); s.watches == 0 {
			t.Errorf("%s, and it has asked no firm for its listing", name)
		}
	}
}

func (s *starter) note(sent []node.Envelope) []node.Envelope {
	for _, e := range sent {
		if _, ok := e.Message.(*protocol.WatchListing); ok {
			s.watches++
		}
	}
	return slices.Clone(sent)
}

func TestAnEarlyAnswerWaitsAMomentForTheOffers(t *testing.T) {
	for name, then := range map[string]func(*starter){
		"its ledger has shown them": func(s *starter) { s.round("A/0", &protocol.Changes{Stream: 1, Live: true}) },
		"its ledger is slow":        func(s *starter) { s.Ready(wallettest.Clock.Add(homeLead)) },
	} {
		s, calls := newStarter(t, statetest.NewRows()), 0
		if s.round("", Call(func(w *Wallet) { w.WhenOffersAreIn(func() { calls++ }) })); calls > 0 {
			t.Fatal("an answer is judged before any offer has come")
		}
		if then(s); calls != 1 {
			t.Errorf("%s, and the answer has been judged %d times", name, calls)
		}
	}
}
