package receive

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// The room is made small, so that B's wallet can fill its part in a moment. It invents a sender for each payment.
func TestWalletsShareTheLedgersBars(t *testing.T) {
	const room = 64
	for _, held := range []bool{false, true} {
		c := newCounter(t)
		c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
		c.bars.room.Size = room
		// withdraw returns how many bars the wallet asked for. A held escrow waits for a consent that never comes.
		withdraw := func(ledger string, sender int, later time.Duration, held bool) int {
			terms, details := madeUp("0")
			details.Sender = protocol.Address{Ledger: ledger, Account: fmt.Sprint(sender)}
			in := protocol.Invitation{Details: details, Requirements: []protocol.Requirement{{Connector: "honest"}}}
			terms.Details, terms.Deadline = details.Digest(), terms.Deadline.Add(later)
			terms.Consents = protocol.ConsentsOf(protocol.HashesOf(in.Requirements))
			if held {
				e := protocol.Escrow{ID: protocol.EscrowID(terms.Details), Prepare: protocol.Prepare{Payee: "0", Amount: 1, Terms: terms}}
				e.Route = protocol.Route{Origin: "B/wallet", Letters: [][]byte{postboxOfB.Seal(terms.Signer(), terms.ID(), e.ID, &in)}}
				if c.Show(e); c.offers[terms.ID()] == nil {
					t.Fatal("set-up: the escrow was not taken")
				}
			}
			c.Step(clock.Add(later), ledger+"/wallet", &protocol.Withdraw{Terms: terms, Invitation: in})
			c.At(later)
			for tag := range requests[*protocol.Find](c) { // It has no record.
				c.Step(clock.Add(later), "A/0", &protocol.Reply{Tag: tag, Refusal: protocol.NotFound})
				c.At(later)
			}
			asked := len(requests[*protocol.Bar](c))
			c.answerBars(protocol.OK)
			return asked
		}
		taken := 0
		for sender := range 2 * room {
			taken += withdraw("B", sender, 0, held)
		}
		if taken == 0 || taken > room/2 {
			t.Errorf("held %v: one wallet took %d of %d bars", held, taken, room)
		}
		if withdraw("A", 0, 0, false) != 1 {
			t.Errorf("held %v: another wallet's payment is not barred", held)
		}
		if withdraw("B", 0, time.Minute+2*protocol.BarTime, false) != 1 {
			t.Errorf("held %v: its room is not free once the ledger has lifted its bars", held)
		}
	}
}
