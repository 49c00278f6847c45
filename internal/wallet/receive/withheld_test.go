package receive

import (
	"testing"
	"time"

	"example.com/relay/internal/wallet/receive/submit"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// acceptAndWait accepts an offer by hand. What it returns ends a round, and reports whether the caller has been told by then that the answer has left.
func acceptAndWait(t *testing.T, c *counter, e protocol.Escrow) (told func(later time.Duration) bool) {
	c.NeverAutoAccept = func(string) bool { return true }
	c.Show(e)
	if refusal := c.Decide(e.Terms.ID(), "", true); refusal != nil {
		t.Fatal(refusal)
	}
	left := false
	c.WhenSent(func() { left = true }, e.Terms.ID())
	return func(later time.Duration) bool {
		effects := c.Counter.Ready(clock.Add(later))
		for _, e := range effects.Send {
			c.Sent = append(c.Sent, e.Message)
		}
		for _, news := range effects.Notify {
			if sent, ok := news.(Sent); ok {
				sent()
			}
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
func TestAUniversalAcceptanceIsSaidToHaveLeftOnlyOnceTheLedgerHasItsClaim(t *testing.T) {
	c := accepting(t)
	e, _ := incoming("sender", 0)
	e.Terms.Mode, e.Terms.Committee, e.Expiry = protocol.Universal, protocol.CommitteeID{}, e.Terms.Deadline.Add(time.Minute)
	_, invite := incoming("sender", 0)
	e.Route.Letters[0] = postboxOfB.Seal(e.Terms.Signer(), e.Terms.ID(), e.ID, &protocol.Invitation{Details: invite.Details})
	told := acceptAndWait(t, c, e)
	if told(0) {
		t.Fatal("the caller is told before the ledger has answered")
	}
	claims := requests[*protocol.Claim](c)
	for tag := range claims {
		c.Step(clock, "A/0", &protocol.Reply{Tag: tag})
	}
	if len(claims) != 1 || !told(0) {
		t.Errorf("the ledger has answered %d claims, and the caller still waits", len(claims))
	}
}
