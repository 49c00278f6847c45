package api_test

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
)

func TestAStreamResumesBetweenTheTwoEndsOfARefund(t *testing.T) {
	n := pocket.New(t, local.Options{})
	a := n.Wallet("A")
	stream, err := a.Follow(n.Context(), client.Now)
	n.Check(err)
	_, err = a.Pay(t.Context(), client.Order{Key: "tea", Sender: "A:1", Receiver: "A:2", Amount: 5, MaxCost: 5})
	n.Check(err)
	declined, receiverTold := false, false
	for {
		e, err := stream.Next()
		switch n.Check(err); {
		case e.Payment.State == client.Offered:
			n.Check(a.Decline(t.Context(), e.Payment.ID))
			declined = true
		case e.Payment.State == client.Pending && declined:
			stream.Close()
			stream, err = a.Follow(n.Context(), max(stream.Cursor(), e.Cursor))
			n.Check(err)
		case e.Payment.Incoming:
			receiverTold = true
		case e.Payment.State.Final():
			if stream.Close(); !receiverTold {
				t.Error("the order has ended, and the offer's refund was never told")
			}
			return
		}
	}
}
