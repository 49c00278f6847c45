package hooks

import (
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

func TestASettledBreakAndItsRepaymentAreAnnouncedAsTheirPayment(t *testing.T) {
	names, id := naming{ledger: "A"}, protocol.PaymentID{7}
	first := names.message(&client.Event{Cursor: 5, Payment: client.Payment{
		ID: id.String(), Incoming: true, State: client.Paid, Mode: client.Atomic, Sender: "B:1", Receiver: "A:2", Amount: 50, Updated: time.Now(),
	}})
	for payer, payee := range map[string]string{protocol.Suspense: "2", "2": protocol.Suspense} {
		e := &protocol.Escrow{State: protocol.Executed, SettledAt: protocol.InstantOf(time.Now()), Prepare: protocol.Prepare{
			Slot: protocol.Slot{Payer: payer, Key: protocol.Hash(id), Attempt: protocol.LedgersAttempt}, Payee: payee, Amount: 50,
		}}
		if m := names.message(&client.Event{Cursor: 900, Payment: customer.Transfer("A", e)}); m.ID != first.ID || m.Type != first.Type {
			t.Errorf("the transfer from %s is %s %s, and the payment was %s %s", payer, m.Type, m.ID, first.Type, first.ID)
		}
	}
}

func TestAWithdrawalIsNotAnnouncedAsAnOrderWithItsKey(t *testing.T) {
	deed := customer.Deed{By: "provider", Action: "withdraw", Subject: "A:1", Key: "17"}
	e := &protocol.Escrow{State: protocol.Executed, SettledAt: protocol.InstantOf(time.Now()), Prepare: protocol.Prepare{
		Slot: protocol.Slot{Payer: "1"}, Payee: client.Float, Amount: 50, Note: deed.Note(),
	}}
	m := naming{ledger: "A"}.message(&client.Event{Cursor: 9, Payment: customer.Transfer("A", e)})
	if m.Type != "transfer.paid" || !strings.HasPrefix(m.ID, "A-outgoing-paid-") {
		t.Errorf("it is %s %s", m.Type, m.ID)
	}
}
