package sim

import (
	"runtime"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// The wallet loses power as it gives out the ticket, so its ledger never hears of the offer. A connector goes down too.
func TestAnOfferWithATicketStandsWithoutItsWalletsDiskOrItsConnectors(t *testing.T) {
	s := newStory(t, lines(t, "ledger A\nledger B\nledger C\nconnector c0 on=(A,B)\nconnector c1 on=(B,C)"))
	defer s.close()
	play := func(script string) {
		for _, l := range lines(t, script) {
			s.step(l)
		}
	}
	s.tickets = true
	play("kill C/wallet disk=synced\nstart C/wallet\nwait 2s\nslow A 100ms\nslow B 100ms\nslow C 100ms\npay first\nsettle\nwait 20s\ndelay C/wallet C 10ms")
	filing := false
	s.listener = func(from *machine, e node.Envelope) {
		if r, ok := e.Message.(*protocol.Request); ok && !filing {
			if m, ok := r.Body.(*protocol.Receive); ok && len(m.Offers) > 0 {
				r.Body, filing = new(protocol.GetStatus), true
			}
		}
	}
	play("pay k after=4s deadline=18s")
	for end := s.now.Add(5 * time.Second); !filing; s.runUntil(s.agenda.Next()) {
		if s.now > end {
			t.Fatal("set-up: there was no offer with consents")
		}
	}
	s.runUntil(s.now.Add(5 * ms))
	play("kill C/wallet disk=empty\nkill c0\nstart C/wallet\nsettle")
	if o := s.byKey["k"]; o.answer.State != client.Paid {
		t.Errorf("it was offered, and accepted in good time: %s", s.tell(o))
	}
}

func TestSeedsWithTickets(t *testing.T) {
	slow.Medium(t)
	Sweep(t.Context(), RunTickets, 1, 10, runtime.GOMAXPROCS(0), func(r Result) {
		if r.Err != nil {
			t.Errorf("%v\nTo see it: go run ./cmd/relay-lab sim --tickets --trace --seed %d", r.Err, r.Seed)
		}
	})
}
