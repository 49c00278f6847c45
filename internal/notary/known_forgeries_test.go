package notary_test

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestAQuestionDoesNotPayForAWalletsForgeries(t *testing.T) {
	slow.Medium(t)
	s := newStory(t, 4)
	responses, ask := s.withFalseConsents(500, s.now.Add(-time.Second)), new(protocol.Ask)
	for _, r := range responses {
		ask.Payments = append(ask.Payments, r.Terms)
	}
	s.tell(ask, s.names...)
	before := protocol.SignaturesChecked()
	for range 3 {
		for some := range slices.Chunk(responses, 50) {
			s.tell(s.receiver.Submit(some...), s.names...)
		}
	}
	s.run(500 * time.Millisecond)
	// A false signature is checked twice: in its batch, and then by itself.
	if checked := (protocol.SignaturesChecked() - before) / 2 / uint64(len(s.names)); checked > 2*observe.MaxChecks {
		t.Errorf("each member checked %d signatures in half a second, and one job is %d", checked, observe.MaxChecks)
	}
}

func TestAWalletIsSoonItselfAgainAfterAThiefHasGone(t *testing.T) {
	slow.Test(t)
	s := newStory(t, 4)
	for some := range slices.Chunk(s.withFalseConsents(1500, s.now.Add(time.Hour)), 50) {
		s.tell(s.receiver.Submit(some...), s.names...)
	}
	s.run(5 * time.Second)
	for paid := range 10 {
		s.crowd(1, "1m", "accept")
		s.run(400 * time.Millisecond)
		if s.expect(paid+1, "execute"); t.Failed() {
			return
		}
	}
}

// The wallet's new answers come before its ledger's word for them.
func TestAThiefsOldAnswersLeaveAWalletSomeTrust(t *testing.T) {
	s := newStory(t, 4)
	submit := func(m *protocol.Submit) {
		for _, name := range s.names {
			s.send("wallet", name, m)
		}
	}
	for range 10 {
		refusals := make([]protocol.Response, 250)
		for i := range refusals {
			refusals[i].Terms = s.terms(s.now.Add(time.Hour))
		}
		m := s.receiver.Submit(refusals...)
		m.Signature = s.receiver.Sign(protocol.Hash{})
		submit(m)
	}
	s.run(5 * time.Second)
	for range 100 {
		submit(s.submit(s.terms(s.now.Add(time.Minute)), true))
	}
	s.run(200 * time.Millisecond)
	s.expect(100, "execute")
}
