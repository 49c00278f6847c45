package receive

import (
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/wallet/receive/submit"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// acceptAndWait accepts an offer by hand. What it returns plays the rounds that are due at some time, and reports whether the caller has been told by then that the answer has left.
func acceptAndWait(t *testing.T, c *counter, e protocol.Escrow) (told func(later time.Duration) bool) {
	if refusal := c.Decide(e.Terms.ID(), "", true); refusal != nil {
		t.Fatal(refusal)
	}
	left := false
	c.WhenSent(func() { left = true }, e.Terms.ID())
	return func(later time.Duration) bool {
		for again := true; again && !left; {
			effects := c.Counter.Ready(clock.Add(later))
			for _, e := range effects.Send {
				c.Sent = append(c.Sent, e.Message)
			}
			for _, news := range effects.Notify {
				if sent, ok := news.(Sent); ok {
					sent()
				}
			}
			again = effects.Wake != 0 && effects.Wake <= clock.Add(later)
		}
		return left
	}
}

// It is refused, so no caller waits for it or is told anything else.
func TestAnAcceptanceThatARationWithholdsIsNotSaidToHaveLeft(t *testing.T) {
	c := accepting(t)
	c.NeverAutoAccept = func(string) bool { return true }
	c.Round("N", &protocol.Shortage{Rationed: []protocol.CommitteeID{wallettest.Committee.ID()}})
	e, _ := incoming("sender", 0)
	c.Show(e)
	if refusal := c.Decide(e.Terms.ID(), "", true); refusal == nil || refusal.Code != string(protocol.Unavailable) {
		t.Fatalf("with no ration, the caller is told %v", refusal)
	}
	for _, later := range []time.Duration{time.Second, 2 * submit.RationLasts} {
		if c.At(later); len(submitted(c)) > 0 {
			t.Fatalf("after %v, an acceptance that was refused has left", later)
		}
	}
	if told := acceptAndWait(t, c, e); !told(2*submit.RationLasts) || len(submitted(c)) != 1 {
		t.Errorf("after the shortage, %d answers have left, or the caller still waits", len(submitted(c)))
	}
}

// The claim takes its sender's turn at our ledger, and the answer's row another.
func TestAUniversalAcceptanceIsSaidToHaveLeftOnlyOnceItsClaimHas(t *testing.T) {
	c := accepting(t)
	e, invite := incoming("sender", 0)
	e.Terms.Mode, e.Terms.Committee, e.Expiry = protocol.Universal, protocol.CommitteeID{}, e.Terms.Deadline.Add(time.Minute)
	e.Route.Letters[0] = postboxOfB.Seal(e.Terms.Signer(), e.Terms.ID(), e.ID, &protocol.Invitation{Details: invite.Details})
	c.NeverAutoAccept = func(string) bool { return true }
	c.Show(e)
	told := acceptAndWait(t, c, e)
	for c.Home.Queued("busy") == 0 {
		c.Home.DoFor(clock, ledgerclient.Party{Member: "busy"}, new(protocol.Claim), nil)
	}
	ours := func(m *protocol.Claim) bool { return m.Escrow == e.ID }
	left := func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(requests[*protocol.Claim](c))), ours)
	}
	if told(0) || left() {
		t.Fatalf("with the window full, the claim has left (%v), or the caller is told so", left())
	}
	for tag := range requests[*protocol.Claim](c) {
		c.Step(clock, "A/0", &protocol.Reply{Tag: tag})
	}
	if !told(0) || !left() {
		t.Errorf("with room in the window, the claim has left (%v), and the caller still waits", left())
	}
}

func TestACallDoesNotWaitForTheClaimOfAnOfferThatHasEnded(t *testing.T) {
	c, e := newCounter(t), universal(1)
	c.Show(e)
	told := acceptAndWait(t, c, e)
	for c.Home.Queued("busy") == 0 {
		c.Home.DoFor(clock, ledgerclient.Party{Member: "busy"}, new(protocol.Claim), nil)
	}
	if told(0) {
		t.Fatal("set-up: the caller does not wait")
	}
	c.Step(clock, "A/0", &protocol.Changes{Stream: 1, Live: true, Escrows: []protocol.Escrow{settled(e, protocol.Refunded)}})
	if !told(0) {
		t.Error("it still does")
	}
}
