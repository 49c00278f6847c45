package webhooks

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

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

func TestTheAPIsDocumentHasEveryTypeOfWebhook(t *testing.T) {
	var document struct {
		Components struct {
			Schemas struct {
				Type struct{ Enum []string } `yaml:"WebhookType"`
			}
		}
	}
	text, err := os.ReadFile("../api/openapi.yaml")
	if err := errors.Join(err, yaml.Unmarshal(text, &document)); err != nil {
		t.Fatal(err)
	}
	payments := []client.Payment{customer.Transfer("A", &protocol.Escrow{}), {Incoming: true, State: client.Offered}, {Key: "k", State: client.Refused}}
	for _, state := range []client.State{client.Paid, client.Refunded} {
		payments = append(payments, client.Payment{Key: "k", State: state, Mode: client.Atomic}, client.Payment{Incoming: true, State: state, Mode: client.Atomic})
	}
	var sent []string
	for _, p := range payments {
		p.Updated = time.Now()
		for _, names := range []naming{{ledger: "A"}, {ledger: "A", lost: 1}} {
			sent = append(sent, names.message(&client.Event{Payment: p}).Type)
		}
	}
	sent = slices.Compact(slices.Sorted(slices.Values(sent)))
	if listed := slices.Sorted(slices.Values(document.Components.Schemas.Type.Enum)); !slices.Equal(sent, listed) {
		t.Errorf("WebhookType in openapi.yaml has\n%q, and should have\n%q", listed, sent)
	}
}

func TestAPaymentThatHasHadAnotherIDIsNotAnnouncedAsPaid(t *testing.T) {
	p := client.Payment{ID: "new", EarlierID: "old", Incoming: true, State: client.Paid, Mode: client.Atomic, Receiver: "A:2", Updated: time.Now()}
	if m := (naming{ledger: "A"}).message(&client.Event{Cursor: 5, Payment: p}); m.Type != "incoming.restored" {
		t.Errorf("it is %s", m.Type)
	}
}

func TestARefundIsNamedByItsOrderUnlessAnEarlierReleaseMayHavePostedIt(t *testing.T) {
	upgraded := time.Now()
	name := func(attempt string, deadline, ended time.Duration) string {
		p := client.Payment{ID: attempt, State: client.Refunded, Key: "k", Sender: "A:1", Receiver: "B:2", Amount: 50, Deadline: upgraded.Add(deadline), Updated: upgraded.Add(ended)}
		return naming{ledger: "A", lastByAttempt: protocol.InstantOf(upgraded)}.message(&client.Event{Cursor: uint64(ended), Payment: p}).ID
	}
	first := name("second attempt", time.Minute, time.Second)
	if again := name("", time.Minute, time.Hour); again != first {
		t.Errorf("it is %s, and after a restore %s", first, again)
	}
	if name("second attempt", 2*time.Minute, time.Second) == first {
		t.Error("another order with its key has its ID")
	}
	earlier := protocol.Digest("webhook", new("attempt"), new("B:2"), new(int64(50)))
	if got := name("attempt", time.Minute, 0); got != "A-outgoing-refunded-"+earlier.String()[:32] {
		t.Errorf("one from before the upgrade is %s", got)
	}
}
