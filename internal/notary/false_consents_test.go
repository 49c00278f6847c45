package notary_test

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// withFalseConsents makes up acceptances that each need as many consents as they can. None of those is genuine.
func (c *cast) withFalseConsents(payments int, deadline protocol.Instant) (responses []protocol.Response) {
	consent := protocol.Consent{Key: c.receiver.Public(), Proof: protocol.Proof{Signature: c.receiver.Sign(protocol.Hash{})}}
	for range payments {
		r, met := protocol.Response{Terms: c.terms(deadline), Accept: true}, []protocol.Hash{}
		for link := range protocol.MaxConsents {
			consent.Link[0] = byte(link)
			r.Consents, met = append(r.Consents, consent), append(met, consent.Meets())
		}
		r.Terms.Consents = protocol.ConsentsOf(met)
		responses = append(responses, r)
	}
	return responses
}

func TestALedgersWordDoesNotPayForItsWalletsForgeries(t *testing.T) {
	slow.Medium(t)
	s := newStory(t, 4)
	s.tell(&protocol.Arrivals{Payments: 1 << 20, Held: 1 << 20}, s.names...)
	before := protocol.SignaturesChecked()
	for some := range slices.Chunk(s.withFalseConsents(1000, s.now.Add(time.Hour)), 50) {
		s.tell(s.receiver.Submit(some...), s.names...)
	}
	s.run(500 * time.Millisecond)
	// A false signature is checked twice: in its batch, and then by itself.
	if checked := (protocol.SignaturesChecked() - before) / 2 / uint64(len(s.names)); checked < observe.MaxChecks/2 || checked > 2*observe.MaxChecks {
		t.Errorf("each member checked %d signatures in half a second, and one job is %d", checked, observe.MaxChecks)
	}

	// The wallet's debt holds back no signature that a deadline waits for, and is soon paid.
	s.crowd(1, "100ms", "ask", "accept")
	s.run(300 * time.Millisecond)
	s.expect(1, "execute")
	s.run(2 * time.Second)
	s.crowd(1, "1m", "accept")
	s.run(1500 * time.Millisecond)
	s.expect(2, "execute")
}
