package receive

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// welcome reports whether an invitation from one of the origin's senders is answered with a yes.
func (c *counter) welcome(sender string) bool {
	_, invite := incoming(sender, -1)
	c.home.Learn("0")
	c.Round("B/wallet", invite)
	return sent[*protocol.Answer](c)[0].Refusal == protocol.OK
}

func TestAWalletThatIsFullOfOffersRefusesInvitations(t *testing.T) {
	slow.Heavy(t)
	c := accepting(t)
	c.SetAutoAccept("0", false)
	var open []protocol.Escrow
	for len(open) < OfferRoom && c.welcome(fmt.Sprint(len(open)/500%100)) {
		for range 500 {
			e, _ := incoming(fmt.Sprint(len(open)/500%100), len(open))
			open = append(open, e)
		}
		c.Show(open[len(open)-500:]...)
	}
	if len(open) < 50_000 || len(open) >= OfferRoom || c.room.offers.Total() > OfferRoom/2 {
		t.Fatalf("it has admitted %d from one origin", len(open))
	}
	if !c.welcome("light") {
		t.Error("a sender with no offer open is refused")
	}
	for i := range open {
		open[i].State = protocol.Refunded
	}
	if c.Show(open...); !c.welcome("0") || c.room.offers.Total() != 0 {
		t.Errorf("it holds room for %d once all have ended", c.room.offers.Total())
	}
}

func TestAWalletThatIsNearlyFullAsksToBeInvited(t *testing.T) {
	c := accepting(t)
	c.SetAutoAccept("0", false)
	c.room.offers.Size = 64
	warnings := 0
	for i := range 40 {
		e, _ := incoming(fmt.Sprint(i), i)
		c.Show(e)
		if warnings += len(sent[*protocol.Answer](c)); warnings > 0 && i < 16 {
			t.Fatalf("it warns at offer %d", i)
		}
		if refusal := c.Decide(e.Terms.ID(), "", true); refusal != nil {
			t.Fatalf("offer %d, which was on its way, is refused: %v", i, refusal)
		}
	}
	if warnings != 1 || c.room.unplaced == 0 {
		t.Errorf("it has warned %d times, and %d found no place", warnings, c.room.unplaced)
	}
}

func TestAWalletConfirmsNoAcceptanceThatNotariesWouldDrop(t *testing.T) {
	c := accepting(t)
	c.SetAutoAccept("0", false)
	first, _ := incoming("sender", 1)
	second, _ := incoming("sender", 2)
	c.Show(first, second)
	c.room.accepted = protocol.MaxAccepted - 1
	if refusal := c.Decide(first.Terms.ID(), "", true); refusal != nil {
		t.Fatalf("the last of the room is refused: %v", refusal)
	}
	if c.Decide(second.Terms.ID(), "", true) == nil {
		t.Fatal("one more is confirmed")
	}
	if refusal := c.Decide(first.Terms.ID(), "", true); refusal != nil {
		t.Errorf("a repeat is refused: %v", refusal)
	}
	first.State = protocol.Executed
	c.Show(first)
	if refusal := c.Decide(second.Terms.ID(), "", true); refusal != nil {
		t.Errorf("it is still refused once another has settled: %v", refusal)
	}
}

func TestAnAutomaticAcceptanceWaitsForRoom(t *testing.T) {
	c := accepting(t)
	c.room.accepted = protocol.MaxAccepted
	e, _ := incoming("sender", 1)
	isSent := func() bool {
		return slices.ContainsFunc(submitted(c), func(m protocol.Response) bool { return m.Accept && m.Terms == e.Terms })
	}
	if c.Show(e); isSent() {
		t.Fatal("it is sent with no room")
	}
	c.At(time.Second)
	c.room.accepted--
	if c.At(time.Second + submitLatest); !isSent() {
		t.Error("it is not sent once there is room")
	}
}

func TestAnAcceptanceIsConfirmedOnlyIfItHasItsRation(t *testing.T) {
	const share = 40
	c := accepting(t)
	c.SetAutoAccept("0", false)
	var offers []protocol.Escrow
	for i := range share {
		e, _ := incoming("sender", i)
		offers = append(offers, e)
	}
	c.Show(offers...)
	c.Round("N", &protocol.Shortage{Rationed: []protocol.CommitteeID{wallettest.Committee.ID()}, Ration: share})
	confirmed := 0
	for _, e := range offers {
		if c.Decide(e.Terms.ID(), "", true) == nil {
			confirmed++
		}
	}
	if c.Round(""); confirmed == 0 || len(submitted(c)) != confirmed {
		t.Errorf("%d were confirmed, and %d were sent", confirmed, len(submitted(c)))
	}
}
