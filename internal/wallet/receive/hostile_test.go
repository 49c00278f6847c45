package receive

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// madeUp is a payment that B's wallet says is on its way.
func madeUp(receiver string) (protocol.Terms, protocol.Details) {
	d := protocol.Details{Sender: protocol.Address{Ledger: "B", Account: "0"}, Receiver: protocol.Address{Ledger: "A", Account: receiver}, Amount: 1}
	return protocol.Terms{
		Mode: protocol.Atomic, Committee: wallettest.Committee.ID(), Deadline: clock.Add(time.Minute), Receiver: wallettest.Key("A/wallet").Public().Key(), Details: d.Digest(),
	}, d
}

func TestWithdrawalsAreBounded(t *testing.T) {
	c := newCounter(t)
	c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
	terms, details := madeUp("0")
	huge := protocol.Invitation{Details: details, Ledgers: []string{strings.Repeat("x", 1<<20)}}
	if c.Round("B/wallet", &protocol.Withdraw{Terms: terms, Invitation: huge}); len(c.Sent)+len(c.offers) > 0 {
		t.Error("it kept a megabyte, and passed it on")
	}
	withdraw := &protocol.Withdraw{Terms: terms, Invitation: protocol.Invitation{Details: details}}
	c.Round("B/wallet", withdraw)
	c.answerBars(protocol.OK)
	submits := len(submitted(c))
	for range 2 * withdrawalBurst {
		c.Round("B/wallet", withdraw)
		submits += len(submitted(c))
	}
	if submits != withdrawalBurst/2 {
		t.Errorf("for one sender, it spent %d of its quota with the notary", submits)
	}
}

func lastHop(terms protocol.Terms, details protocol.Details) protocol.Escrow {
	e := protocol.Escrow{Prepare: protocol.Prepare{Payee: "0", Amount: details.Amount, Terms: terms}}
	letter := protocol.NewPostbox(wallettest.Key("B/wallet")).Seal(terms.Signer(), terms.ID(), e.ID, &protocol.Invitation{Details: details})
	e.Route = protocol.Route{Origin: "B/wallet", Letters: [][]byte{letter}}
	return e
}

func TestASenderCannotKeepTheVerdictFromOurLedger(t *testing.T) {
	c := newCounter(t)
	c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
	c.SetAutoAccept("0", true)
	terms, details := madeUp("0")
	if c.Show(lastHop(terms, details)); !slices.Contains(submitted(c)[0].Ledgers, "A") {
		t.Error("the notaries are not asked to tell it")
	}
}

func TestMadeUpReceiversCostFewReads(t *testing.T) {
	c := newCounter(t)
	c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
	invite := func(receiver string) {
		terms, details := madeUp(receiver)
		c.Round("B/wallet", &protocol.Invite{Terms: terms, Details: details})
	}
	for i := range 2 * maxLookups {
		invite(fmt.Sprint("nobody", i))
	}
	if invite("0"); c.home.Pending() != maxLookups/2 || sent[*protocol.Answer](c)[0].Refusal != protocol.OK {
		t.Errorf("%d reads are waiting, and a real customer gets %+v", c.home.Pending(), c.Sent[0])
	}
}

func TestAReceiverHearsOfAPaymentWhoseOriginHasChangedItsKey(t *testing.T) {
	c := newCounter(t)
	c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
	e := lastHop(madeUp("0"))
	c.Show(e)
	c.Rekey("B/wallet")
	e.State = protocol.Executed
	c.Step(clock, "A/0", &protocol.Changes{Stream: 1, Live: true, Escrows: []protocol.Escrow{e}})
	if c.ended[client.Paid] != 1 {
		t.Error("it was offered the payment, and never told that it was paid")
	}
}
