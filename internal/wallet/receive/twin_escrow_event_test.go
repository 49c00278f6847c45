package receive

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// Another ledger's wallet has two escrows with the same universal terms made to our customer, from two of its slots.
func TestAnIncomingPaymentHasOneFinalState(t *testing.T) {
	for _, escrows := range []int{1, 2} {
		t.Run(fmt.Sprint(escrows, " escrows"), func(t *testing.T) {
			c := newCounter(t)
			c.SetAutoAccept("0", true)
			terms, details := madeUp("0")
			terms.Mode, terms.Committee = protocol.Universal, protocol.CommitteeID{}
			held := map[protocol.EscrowID]protocol.Escrow{}
			changes := &protocol.Changes{Stream: 1, Live: true}
			for i := range escrows {
				e := protocol.Escrow{ID: protocol.EscrowID{byte(i + 1)}}
				e.Prepare = protocol.Prepare{Payee: "0", Amount: details.Amount, Terms: terms, Expiry: terms.Deadline.Add(time.Minute)}
				letter := protocol.NewPostbox(wallettest.Key("B/wallet")).Seal(terms.Signer(), terms.ID(), e.ID, &protocol.Invitation{Details: details})
				e.Route = protocol.Route{Origin: "B/wallet", Letters: [][]byte{letter}}
				held[e.ID], changes.Escrows = e, append(changes.Escrows, e)
			}

			// The ledger carries out each claim and hand-back, and keeps records.
			var finals []client.State
			var replies []*protocol.Reply
			for kept := false; kept || len(changes.Escrows)+len(replies) > 0; {
				c.Step(clock, "A/0", changes)
				for _, reply := range replies {
					c.Step(clock, "A/0", reply)
				}
				replies, kept = nil, false
				effects := c.Counter.Ready(clock)
				changes = &protocol.Changes{Stream: 1, Live: true}
				settle := func(id protocol.EscrowID, state protocol.State) {
					e := held[id]
					e.State = state
					changes.Escrows = append(changes.Escrows, e)
				}
				for _, sent := range effects.Send {
					if reply := c.recordReply(sent.Message); reply != nil {
						replies = append(replies, reply)
					}
					kept = c.sayKept(sent.Message) || kept
					if r, ok := sent.Message.(*protocol.Request); ok {
						switch m := r.Body.(type) {
						case *protocol.Claim:
							settle(m.Escrow, protocol.Executed)
						case *protocol.HandBack:
							settle(m.Escrow, protocol.Refunded)
						}
					}
				}
				for _, news := range effects.Notify {
					if e, ok := news.(*customer.Event); ok && e.Payment.State.Final() && e.Payment.ID == terms.ID().String() {
						finals = append(finals, e.Payment.State)
					}
				}
			}
			if !slices.Equal(slices.Compact(finals), []client.State{client.Paid}) {
				t.Errorf("the customer is told that one payment ID has ended as: %v", finals)
			}
		})
	}
}
