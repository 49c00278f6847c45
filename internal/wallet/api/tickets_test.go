package api_test

import (
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
)

func TestEachStreamIsToldOfAnOfferOnceWithATicketOrWithout(t *testing.T) {
	n := pocket.New(t, local.Options{})
	ctx, plain, keeper := t.Context(), n.Wallet("B"), *n.Wallet("B")
	keeper.Tickets = true
	without, err := plain.Events(ctx, client.Now)
	n.Check(err)
	with, err := keeper.Events(ctx, client.Now)
	n.Check(err)
	n.Check(plain.SetAutoAccept(ctx, "B:1", false)) // This commits after the row that tickets need.
	_, err = n.Wallet("A").Pay(ctx, client.Order{Key: "k", Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 200})
	n.Check(err)
	next := func(s *client.Stream, want client.State) client.Event {
		e, err := s.Next()
		if n.Check(err); e.Payment.State != want {
			t.Fatalf("the next event is %+v, and not %s", e, want)
		}
		return e
	}
	early, late := next(with, client.Offered), next(without, client.Offered)
	if !strings.HasPrefix(early.Ticket, late.Payment.ID) || late.Ticket != "" {
		t.Fatalf("the tickets are %q and %q", early.Ticket, late.Ticket)
	}
	n.Check(keeper.Accept(ctx, early.Ticket))
	next(with, client.Paid)
	next(without, client.Paid)
}
