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
	c.NeverAutoAccept = func(string) bool { return true }
	c.Show(e)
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

func TestAnAcceptanceThatARationWithholdsIsNotSaidToHaveLeft(t *testing.T) {
	for _, ends := range []bool{false, true} {
		c := accepting(t)
		c.Round("N", &protocol.Shortage{Rationed: []protocol.CommitteeID{wallettest.Committee.ID()}})
		e, _ := incoming("sender", 0)
		told := acceptAndWait(t, c, e)
		if told(0) || told(time.Second) || len(submitted(c)) > 0 {
			t.Fatalf("with no ration, %d answers have left, or the caller is told so", len(submitted(c)))
		}
		if ends {
			c.Step(clock.Add(time.Second), "A/0", &protocol.Changes{Stream: 1, Live: true, Escrows: []protocol.Escrow{settled(e, protocol.Refunded)}})
			if !told(time.Second) {
				t.Error("the caller waits for an offer that has ended")
			}
		} else if !told(2*submit.RationLasts) || len(submitted(c)) != 1 {
			t.Errorf("after the shortage, %d answers have left, or the caller still waits", len(submitted(c)))
		}
	}
}

// The claim takes its sender's turn at our ledger, and the answer's row another.
func TestAUniversalAcceptanceIsSaidToHaveLeftOnlyOnceItsClaimHas(t *testing.T) {
	c := accepting(t)
	e, invite := incoming("sender", 0)
	e.Terms.Mode, e.Terms.Committee, e.Expiry = protocol.Universal, protocol.CommitteeID{}, e.Terms.Deadline.Add(time.Minute)
	e.Route.Letters[0] = postboxOfB.Seal(e.Terms.Signer(), e.Terms.ID(), e.ID, &protocol.Invitation{Details: invite.Details})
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
