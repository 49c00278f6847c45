package send

import (
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// told plays an order to its refusal, and returns what its sender is told.
func (c *counter) told(o client.Order, receiver protocol.Refusal) *client.Error {
	c.T.Helper()
	c.PayFor(nil, o, nil)
	command, _ := c.play(time.Minute, func(to string, _ time.Duration) protocol.Refusal {
		return map[string]protocol.Refusal{"B/wallet": receiver}[to]
	})
	void, refused := command.(*protocol.Void)
	if !refused {
		c.T.Fatalf("the wallet sends %T", command)
	}
	view, _ := c.Slots.View(&protocol.Escrow{Prepare: protocol.Prepare{Slot: void.Slot, Note: void.Note}, State: protocol.Voided})
	return view.Failure
}

func TestAFailureHasTheTrueReasonAndTheParty(t *testing.T) {
	for name, test := range map[string]struct {
		arrange   func(*counter, *client.Order)
		receiver  protocol.Refusal
		code      protocol.Refusal
		by, words string
	}{
		"the wallet does not watch the account": {nil, protocol.NotAuthorized, protocol.NotAuthorized, "B/wallet", "the account exists"},
		"the wallet is behind":                  {nil, protocol.Unavailable, protocol.Busy, "B/wallet", "too many payments"},
		"the amount is huge": {func(_ *counter, o *client.Order) {
			o.Amount, o.MaxCost = int64(protocol.MaxAmount), int64(protocol.MaxAmount)
		}, "", protocol.BadAmount, "", "too large"},
		"the wallet is down":    {func(c *counter, _ *client.Order) { c.Round("B/wallet", node.Down{}) }, "", protocol.Unavailable, "B/wallet", "B/wallet does not answer"},
		"the connector is down": {func(c *counter, _ *client.Order) { c.Round("honest", node.Down{}) }, "", protocol.Unavailable, "honest", "honest does not answer"},
		"the notary is down": {func(c *counter, o *client.Order) {
			*c, o.Mode = *newFarCounter(c.T), client.Atomic
			c.Round("N", node.Down{})
		}, "", protocol.Unavailable, "N", "N does not answer"},
	} {
		t.Run(name, func(t *testing.T) {
			c, o := newCounter(t), spaceOrder
			c.Market.Peer("B/wallet").Doubt(clock.Add(time.Hour))
			if test.arrange != nil {
				test.arrange(c, &o)
			}
			if got := c.told(o, test.receiver); got.Code != string(test.code) || got.By != test.by || !strings.Contains(got.Message, test.words) {
				t.Errorf("the sender is told %+v", *got)
			}
		})
	}
}

func TestAMistypedReceiverIsNotItsWalletsFault(t *testing.T) {
	for _, vouched := range []bool{false, true} {
		c := newCounter(t)
		p := c.hold("A:0", "k")
		p.welcome = vouched
		p.pursue()
		c.accused(p, 1, false, &protocol.Reply{Refusal: protocol.UnknownAccount})
		c.Round("")
		if c.Market.Peer("B/wallet").Shunned(clock) != vouched || p.cause() != (failure{protocol.UnknownAccount, "B/wallet"}) || len(sent[*protocol.Withdraw](c)) != 1 {
			t.Errorf("the wallet vouched for the account: %v. It is shunned: %v, and the cause is %+v", vouched, c.Market.Peer("B/wallet").Shunned(clock), p.cause())
		}
	}
}

func TestAPaymentOnOneLedgerDoesNotWaitForNotaries(t *testing.T) {
	c := newFarCounter(t)
	own := &protocol.Listing{Trust: c.Config.Trust.Keys()}
	own.Signature = wallettest.Key("A/wallet").Sign(own.Statement())
	c.Round("A/wallet", own)
	o := client.Order{Key: "k", Sender: "A:0", Receiver: "A:1", Amount: 10, MaxCost: 10}
	if q, refusal := c.Quote(o); q.Mode != client.Atomic {
		t.Fatalf("with the notary up, the quote is %+v: %v", q, refusal)
	}
	c.Round("N", node.Down{})
	c.PayFor(nil, o, nil)
	command, at := c.play(time.Minute, func(string, time.Duration) protocol.Refusal { return protocol.OK })
	if prepare, ok := command.(*protocol.Prepare); !ok || prepare.Terms.Mode != protocol.Universal || at > time.Second {
		t.Errorf("after %v the wallet sends %+v", at, command)
	}
}

// It does so while it looks for an earlier release's keys, though it was never restored.
func TestALedgerThatCannotJudgeAKeyIsNotSaidToBeDown(t *testing.T) {
	c := newCounter(t)
	var told *client.Error
	c.PayFor(nil, spaceOrder, func(_ client.Payment, refusal *client.Error) { told = refusal })
	c.Round("")
	tag, _ := c.agree()
	c.Round("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.Unavailable})
	for tag := range requests[*protocol.Void](c) {
		c.Round("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.Unavailable})
	}
	if told == nil || told.Code != string(protocol.Unavailable) || !strings.Contains(told.Message, "what became of this key") {
		t.Errorf("the sender is told %v", told)
	}
}
