package send

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func (c *counter) pay(sender, key, receiver string) *client.Error {
	return c.PayFor(nil, client.Order{Key: key, Sender: sender, Receiver: receiver, Amount: 10, MaxCost: 20, Mode: client.Universal}, nil)
}

// agree has everybody say yes, and returns the wallet's request for the first hop.
func (c *counter) agree() (tag uint64, prepare *protocol.Prepare) {
	c.T.Helper()
	for tag, q := range c.questions {
		c.Step(clock, q.to.Name, &protocol.Answer{Tag: tag, Room: 1000, Share: 1000})
	}
	c.Round("")
	for _, r := range sent[*protocol.Request](c) {
		if prepare, ok := r.Body.(*protocol.Prepare); ok {
			return r.Tag, prepare
		}
	}
	c.T.Fatal("it prepared nothing")
	return 0, nil
}

func TestAConnectorWithNoAccountCannotFailOurPayments(t *testing.T) {
	c := newCounter(t)
	c.List("cheap", protocol.Pair{From: "A", To: "B", Num: 1, Den: 1})
	for _, key := range []string{"first", "second"} {
		c.pay("A:0", key, "B:0")
		tag, prepare := c.agree()
		if key == "first" && prepare.Payee == "cheap" {
			c.Round("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.UnknownAccount})
			_, prepare = c.agree()
		}
		if prepare.Payee != "honest" {
			t.Errorf("the %s payment goes by %s", key, prepare.Payee)
		}
	}
}

// A payment's failure goes into its customer's record, and its code becomes a label of a metric.
func TestAConnectorCannotMakeUpAFailuresCode(t *testing.T) {
	c := newCounter(t)
	c.pay("A:0", "proposed", "B:0")
	for tag, q := range c.questions {
		c.Step(clock, q.to.Name, &protocol.Answer{Tag: tag, Refusal: "made_up"})
	}
	c.Round("")
	var n *note
	var err error
	for _, void := range requests[*protocol.Void](c) {
		if n, err = notes.Read(void.Note); err != nil {
			t.Fatal(err)
		}
	}
	if n.Failure.Refusal != protocol.Malformed {
		t.Errorf("a refused proposal fails as %q", n.Failure.Refusal)
	}

	c = newCounter(t)
	c.pay("A:0", "locked", "B:0")
	_, prepare := c.agree()
	c.Round("honest", &protocol.Progress{Payment: prepare.Terms.ID(), Refusal: "made_up"})
	if why := c.attempts[prepare.Terms.ID()].Excuse("honest"); why != protocol.Malformed {
		t.Errorf("a refused escrow is noted as %q", why)
	}
}

func TestAnswersAboutAnotherRouteAreDropped(t *testing.T) {
	c := newCounter(t)
	c.pay("A:0", "k", "B:0")
	_, prepare := c.agree()
	c.Round("honest", &protocol.Progress{Payment: prepare.Terms.ID(), Refusal: protocol.NoLiquidity})
	probe := sent[*protocol.Request](c)[0]
	c.Round("B/0", &protocol.Leading{Term: 1})
	n := c.attempts[prepare.Terms.ID()].note
	onward := &protocol.Sighting{Found: true, Payee: "0", Amount: 10, Expiry: n.Hops[1].Expiry}
	c.Round("B/0", &protocol.Reply{Tag: sent[*protocol.Request](c)[0].Tag, Body: onward})

	// The slot was filled before the wallet started, by way of one more connector.
	n.Hops = append(n.Hops[:2:2], n.Hops[1])
	prepare.Note = new(notes.Writer).Note(&n)
	c.Show(protocol.Escrow{Prepare: *prepare})
	c.Round("A/0", &protocol.Reply{Tag: probe.Tag, Body: &protocol.Sighting{Found: true}})
	if len(c.Sent) > 0 {
		t.Errorf("it acted on them: %+v", c.Sent)
	}
}

func TestOneSenderCannotMakeTheWalletBusy(t *testing.T) {
	c := newCounter(t)
	for i := 0; c.pay("A:0", fmt.Sprint(i), "Z:0") == nil; i++ {
	}
	if refusal := c.pay("A:1", "k", "B:0"); refusal != nil {
		t.Error(refusal)
	}
}

func TestAnotherLedgerCannotSpoilATrace(t *testing.T) {
	c := newCounter(t)
	c.pay("A:0", "k", "B:0")
	_, prepare := c.agree()
	err := errors.New("no answer")
	c.Trace(nil, "A:0", "k", func(p client.Payment, _ *client.Error) { _, err = json.Marshal(p) })
	c.Round("")
	answer := func(ledger string, body wire.Value) {
		c.Round(ledger, &protocol.Reply{Tag: sent[*protocol.Request](c)[0].Tag, Body: body})
	}
	answer("A/0", &protocol.Escrow{Prepare: *prepare})
	answer("A/0", &protocol.Sighting{Found: true})
	c.Round("B/0", &protocol.Leading{Term: 1})
	if answer("B/0", &protocol.Sighting{Found: true, PreparedAt: 1 << 62, SettledAt: -1 << 62}); err != nil {
		t.Error(err)
	}
}

// A ledger refuses escrows to a payee that leaves its changes unread, and the payee can go on agreeing.
func TestAConnectorThatTheLedgerWillNotPayCannotFailOurPayments(t *testing.T) {
	c := newCounter(t)
	c.List("cheap", protocol.Pair{From: "A", To: "B", Num: 1, Den: 1})
	c.List("1", protocol.Pair{From: "A", To: "B", Num: 1, Den: 1, Fee: 6})
	c.pay("A:0", "k", "B:0")
	for _, want := range []string{"cheap", "honest"} {
		tag, prepare := c.agree()
		if prepare.Payee != want {
			t.Fatalf("it pays %s, not %s", prepare.Payee, want)
		}
		c.Round("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.OverLimit})
	}
	if len(c.questions) > 0 {
		t.Error("it goes on asking, though the limit must be the sender's own")
	}
}

func TestAReceiverCannotFrameAConnectorWithABar(t *testing.T) {
	for state, wantCallOff := range map[protocol.State]bool{0: false, protocol.Voided: true} {
		c := newCounter(t)
		c.pay("A:0", "k", "B:0")
		tag, prepare := c.agree()
		c.Round("A/0", &protocol.Reply{Tag: tag, Body: &protocol.Escrow{Prepare: *prepare, PreparedAt: clock}})
		c.Round("honest", &protocol.Progress{Payment: prepare.Terms.ID(), Refusal: protocol.Withdrawn})
		c.Round("A/0", &protocol.Reply{Tag: sent[*protocol.Request](c)[0].Tag, Body: &protocol.Sighting{Found: true, PreparedAt: clock}})
		c.Round("B/0", &protocol.Leading{Term: 1})
		c.Round("B/0", &protocol.Reply{Tag: sent[*protocol.Request](c)[0].Tag, Body: &protocol.Sighting{Now: clock, State: state}})
		// An accusation begins with a question to the ledger.
		if accused, calledOff := len(sent[*protocol.Request](c)) > 0, len(sent[*protocol.Withdraw](c)) > 0; accused == wantCallOff || calledOff != wantCallOff {
			t.Errorf("with the last hop missing and %v: accused %v, called off %v", state, accused, calledOff)
		}
	}
}

func TestWhenNothingIsPaidAWalletDialsFewLedgersToAskWhy(t *testing.T) {
	c := newCounter(t)
	p := c.hold("A:0", "k")
	p.Mode = protocol.Atomic
	c.shares.dials.Charge(c.now, "", c.shares.dials.Burst)
	if c.investigate(p); c.ledgers.Awake("B") {
		t.Fatal("it dials beyond its allowance")
	}
	c.now = c.now.Add(time.Second)
	if c.investigate(p); !c.ledgers.Awake("B") {
		t.Error("a second later it still does not ask")
	}
}

func TestWhileTheNetworkSettlesALatePaymentDialsNobodyForAQuarterOfItsTime(t *testing.T) {
	c := newCounter(t)
	p := c.hold("A:0", "k")
	p.Mode, p.began, p.Deadline = protocol.Atomic, c.now, c.now.Add(10*time.Second)
	c.Market.Beat(protocol.LongestBeat)
	c.now = c.now.Add(2 * time.Second)
	if c.investigate(p); c.ledgers.Awake("B") {
		t.Fatal("it dials at once")
	}
	c.now = c.now.Add(time.Second)
	if c.investigate(p); !c.ledgers.Awake("B") {
		t.Error("a second later it still does not ask")
	}
}

// The ledger answers each probe, with a missing hop, but never the question that an accusation begins with.
func TestAnotherLedgerCannotMakeQuestionsPileUp(t *testing.T) {
	c := newCounter(t)
	c.ledgers.Of("B")
	c.Round("B/0", &protocol.Leading{Term: 1})
	p := c.hold("A:0", "k")
	c.shares.probesOf("B").Size = 16
	for range 100 { // As if for so many payments.
		c.investigate(p)
		c.Round("")
		for _, r := range sent[*protocol.Request](c) {
			if r.Body.(*protocol.Probe).Escrow == p.escrows()[0] {
				c.Round("A/0", &protocol.Reply{Tag: r.Tag, Body: &protocol.Sighting{Found: true, PreparedAt: clock}})
			} else {
				c.Round("B/0", &protocol.Reply{Tag: r.Tag, Body: &protocol.Sighting{Now: clock.Add(time.Minute)}})
			}
		}
	}
	if n := c.ledgers.Of("B").Pending(); n != 8 {
		t.Errorf("%d questions wait, and one sender may have 8", n)
	}
}

func TestAReceiverCannotFrameAConnectorByChangingItsKey(t *testing.T) {
	c := newCounter(t)
	c.pay("A:0", "k", "B:0")
	_, prepare := c.agree()
	p, rest := c.attempts[prepare.Terms.ID()], prepare.Route.Rest()
	c.Rekey("B/wallet")
	first := &protocol.Sighting{Found: true, Route: prepare.Route.Digest()}
	second := &protocol.Sighting{Found: true, Payee: "0", Amount: 10, Expiry: p.Hops[1].Expiry, Route: rest.Digest()}
	if c.wrongHop(p, []*protocol.Sighting{first, second}) != 0 {
		t.Error("the connector passed the letter on intact, and is blamed")
	}
}

func TestAForgedNoteIsNoPayment(t *testing.T) {
	c := newCounter(t)
	transfer := protocol.Escrow{State: protocol.Executed, Prepare: protocol.Prepare{Slot: protocol.Slot{Payer: "watched"}, Amount: 1}}
	for _, hops := range [][]protocol.Hop{nil, {{}}} {
		transfer.Note = new(notes.Writer).Note(&note{Order: order{Sender: "watched", Amount: 1000}, Hops: hops})
		c.Show(transfer)
		if view, ours := c.Slots.View(&transfer); ours {
			t.Errorf("it shows %+v", view)
		}
	}
}
