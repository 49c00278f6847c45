package wallet

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// at runs a round at a later time.
func (c *counter) at(later time.Duration) {
	c.sent = nil
	for _, e := range c.Ready(clock.Add(later)).Send {
		c.sent = append(c.sent, e.Message)
	}
}

// requests returns the bodies of one kind that the last round sent to ledgers, by tag.
func requests[T any](c *counter) map[uint64]T {
	bodies := map[uint64]T{}
	for _, r := range sent[*protocol.Request](c) {
		if body, ok := r.Body.(T); ok {
			bodies[r.Tag] = body
		}
	}
	return bodies
}

// hold takes an order as far as its first escrow.
func (c *counter) hold(sender, key string) *payment {
	c.t.Helper()
	if refusal := c.pay(sender, key, "B:0"); refusal != nil {
		return nil
	}
	tag, prepare := c.agree()
	c.step("A/0", &protocol.Reply{Tag: tag, Body: &protocol.Escrow{Prepare: *prepare, PreparedAt: clock}})
	c.step("B/wallet", &protocol.Progress{Payment: prepare.Terms.ID()})
	return c.attempts[prepare.Terms.ID()]
}

func TestAFloodTakesOnlyItsPartOfTheWindow(t *testing.T) {
	for window, part := range map[float64]int{maxPayments: maxPart, headroom: headroom / 2} {
		c := newCounter(t)
		c.window, c.adjusted = window, clock
		for i := range client.MaxBatch {
			c.pay("A:0", fmt.Sprint(i), "B:0")
		}
		if c.step(""); len(sent[*protocol.Invite](c)) != part {
			t.Errorf("in a window of %.0f, it began %d of one sender's payments", window, len(sent[*protocol.Invite](c)))
		}
		c.pay("A:1", "k", "B:0")
		if c.step(""); len(sent[*protocol.Invite](c)) != 1 {
			t.Errorf("in a window of %.0f, another sender waits", window)
		}
		c.park(c.payments[paymentKey{"0", protocol.KeyOf("0")}])
		if c.step(""); c.payments[paymentKey{"0", protocol.KeyOf(fmt.Sprint(part))}].stage != proposing || c.moving != part+1 {
			t.Errorf("in a window of %.0f, the next in line did not take the free place", window)
		}
	}
}

func TestALineWhosePaymentsAreTurnedAwayIsForgotten(t *testing.T) {
	c := newCounter(t)
	for i := range 2 * maxPart {
		c.pay("A:0", fmt.Sprint(i), "B:0")
	}
	for range 10 {
		c.at(defaultDeadline)
	}
	if c.at(defaultDeadline + 2*maxTransit); len(c.lines)+c.turns.Len()+c.moving > 0 {
		t.Errorf("%d lines are left, with %d turns and %d moving", len(c.lines), c.turns.Len(), c.moving)
	}
}

func TestDustFillsOnlyItsSendersRoom(t *testing.T) {
	c := newCounter(t)
	open := 0
	for ; open < maxBulk && c.hold("A:0", fmt.Sprint(open)) != nil; open++ {
	}
	if refusal := c.pay("A:0", "more", "B:0"); open != fewPayments+maxBulk/2 || RefusalOf(refusal) != protocol.Busy {
		t.Errorf("with %d open, its next order gets %v", open, refusal)
	}
	if c.hold("A:1", "k") == nil {
		t.Error("another sender is refused")
	}
}

func TestThousandsOfTimersDoNotDelayAnotherSenders(t *testing.T) {
	c := newCounter(t)
	var fired []string
	wake := func(sender string) {
		c.after(time.Second, &payment{note: note{Order: order{Sender: sender}}}, func(*payment) { fired = append(fired, sender) })
	}
	for range 10 * maxChores {
		wake("flood")
	}
	wake("other")
	if c.at(time.Second); len(fired) != maxChores || !slices.Contains(fired, "other") {
		t.Errorf("the first round served %d timers, and the other sender's was number %d", len(fired), slices.Index(fired, "other"))
	}
}

func TestOneSenderCannotUseUpTheReadsOrTheWaiting(t *testing.T) {
	c := newCounter(t)
	c.step("B/wallet", node.Down{})
	for i := range 2 * maxReading {
		c.Account("A:0", func(client.Account, *client.Error) {})
		if c.pay("A:0", fmt.Sprint(i), "B:0") == nil {
			c.park(c.payments[paymentKey{"0", protocol.KeyOf(fmt.Sprint(i))}])
		}
	}
	c.Account("A:1", func(_ client.Account, refusal *client.Error) { t.Errorf("another's read gets %v", refusal) })
	c.pay("A:1", "k", "B:0")
	if p := c.payments[paymentKey{"1", protocol.KeyOf("k")}]; p.stage != proposing {
		t.Errorf("another's payment does not wait for the receiver to come back: %v", p.Failure)
	}
}

func TestASenderWhoseProposalCameToNothingMustShowItsMoney(t *testing.T) {
	c := newCounter(t)
	c.pay("A:0", "first", "B:0")
	tag, _ := c.agree()
	c.step("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.InsufficientFunds})
	proposals := func(batch string, balance protocol.Amount) int {
		for i := range 10 {
			c.pay("A:0", fmt.Sprint(batch, i), "B:0")
		}
		c.step("")
		early := len(sent[*protocol.Propose](c))
		var replies []any
		for tag := range requests[*protocol.GetBalance](c) {
			replies = append(replies, &protocol.Reply{Tag: tag, Body: &protocol.Balance{Available: balance}})
		}
		c.step("A/0", replies...)
		return early + len(sent[*protocol.Propose](c))
	}
	if none, two := proposals("a", 14), proposals("b", 30); none != 0 || two != 2 {
		t.Errorf("with money for none it proposed %d, and with money for two, %d", none, two)
	}
	c.pay("A:1", "k", "B:0")
	if c.step(""); len(sent[*protocol.Propose](c)) != 1 {
		t.Error("another sender waits for a read")
	}
}

func TestASenderThatAsksForMuchOfAConnectorsMoneyMustShowItsOwn(t *testing.T) {
	c := newCounter(t)
	c.hold("A:1", "k") // The connector says that it has 1,000.
	c.Pay(client.Order{Key: "k", Sender: "A:0", Receiver: "B:0", Amount: 500, MaxCost: 600, Mode: client.Universal}, nil)
	if c.step(""); len(sent[*protocol.Propose](c)) > 0 || len(requests[*protocol.GetBalance](c)) != 1 {
		t.Errorf("it sent %+v", c.sent)
	}
}

func TestOneSendersComplaintsSteerOnlyItsOwnPayments(t *testing.T) {
	var connector peer
	now := clock
	for range 10 {
		now = now.Add(time.Minute)
		connector.penalize(now, "flood")
	}
	if !connector.avoided(now, "flood") || connector.avoided(now, "other") {
		t.Error("the connector should be avoided by the one who complained, and by nobody else")
	}
	connector.penalize(now, "second")
	if !connector.avoided(now, "other") || connector.avoided(now.Add(firstPenalty), "other") {
		t.Error("a second sender's complaint should count as the first offence against everybody")
	}
}

// incoming is the last hop of a payment from a customer of B's wallet to our account 0.
func incoming(sender string, n int, ledgers ...string) (protocol.Escrow, *protocol.Invite) {
	terms, details := madeUp("0")
	details.Sender.Account, details.Memo = sender, fmt.Sprint(n)
	terms.Details = details.Digest()
	e := protocol.Escrow{ID: protocol.EscrowID(details.Digest()), Prepare: protocol.Prepare{Payee: "0", Amount: details.Amount, Terms: terms}}
	letter := postboxOfB.Seal(terms.Receiver, terms.ID(), e.ID, &protocol.Invitation{Details: details, Ledgers: ledgers})
	e.Route = protocol.Route{Origin: "B/wallet", Letters: [][]byte{letter}}
	return e, &protocol.Invite{Terms: terms, Details: details}
}

var postboxOfB = protocol.NewPostbox(key("B/wallet"))

func accepting(t *testing.T) *counter {
	c := newCounter(t)
	c.step("B/wallet", charter(clock.Add(time.Hour)))
	c.SetAutoAccept("0", true)
	return c
}

func TestDustIsSignedForInItsTurnAndWithinOurQuota(t *testing.T) {
	c := accepting(t)
	var escrows []protocol.Escrow
	for i := range 4 * maxChores {
		dust, _ := incoming("flood", i)
		escrows = append(escrows, dust)
	}
	other, _ := incoming("other", 0)
	c.submits.Charge(clock, "", submitBurst-1)
	c.show(append(escrows, other)...)
	submits := sent[*protocol.Submit](c)
	if len(submits) != maxChores || !slices.ContainsFunc(submits, func(m *protocol.Submit) bool { return m.Terms == other.Terms }) {
		t.Errorf("the first round signed for %d, which should be %d with the other sender's among them", len(submits), maxChores)
	}
	if c.step(""); len(c.sent) > 0 {
		t.Error("it goes on beyond its quota")
	}
	if c.at(100 * time.Millisecond); len(sent[*protocol.Submit](c)) != maxChores {
		t.Error("it does not go on once it has quota again")
	}
}

func TestOneSendersOverdueVerdictShutsOutNobodyElse(t *testing.T) {
	c := accepting(t)
	overdue := func(sender string, by time.Duration) {
		e, _ := incoming(sender, 0)
		c.show(e)
		c.at(by)
	}
	answerTo := func(sender string) protocol.Refusal {
		_, invite := incoming(sender, 1)
		c.step("B/wallet", invite)
		return sent[*protocol.Answer](c)[0].Refusal
	}
	overdue("flood", 10*time.Second)
	if its, others := answerTo("flood"), answerTo("other"); its != protocol.Unavailable || others != protocol.OK {
		t.Errorf("it is told %q, and another sender %q", its, others)
	}
	overdue("second", 10*time.Second)
	if others := answerTo("other"); others != protocol.Unavailable {
		t.Errorf("with two senders' verdicts overdue, a third is told %q", others)
	}
}

func TestASenderCannotSpoilOurSubmission(t *testing.T) {
	c := accepting(t)
	e, _ := incoming("0", 0, slices.Repeat([]string{"A"}, protocol.MaxHops+1)...)
	if c.show(e); !slices.Equal(sent[*protocol.Submit](c)[0].Ledgers, []string{"A"}) {
		t.Errorf("it passes on %v", sent[*protocol.Submit](c)[0].Ledgers)
	}
}

func TestOneSenderCannotUseUpItsWalletsLookups(t *testing.T) {
	c := accepting(t)
	invite := func(sender, receiver string) {
		terms, details := madeUp(receiver)
		details.Sender.Account = sender
		terms.Details = details.Digest()
		c.step("B/wallet", &protocol.Invite{Terms: terms, Details: details})
	}
	for i := range 2 * maxLookups {
		invite("flood", fmt.Sprint("nobody", i))
	}
	if invite("other", "alice"); len(requests[*protocol.GetBalance](c)) != 1 {
		t.Errorf("another sender's receiver is not looked up: %+v", c.sent[0])
	}
}

func TestAnInquiryIsAnsweredOnceForEachConnector(t *testing.T) {
	c := newCounter(t)
	if c.step("B/wallet", &protocol.Inquiry{Connectors: slices.Repeat([]string{"honest"}, maxInquiry)}); len(c.sent) != 1 {
		t.Errorf("it sent %d price lists", len(c.sent))
	}
}

func TestALateSignatureIsRepeatedWhileThereIsStillTime(t *testing.T) {
	c := accepting(t)
	e, _ := incoming("0", 0)
	left := e.Terms.Deadline.Sub(clock)
	c.Step(clock.Add(left-500*time.Millisecond), "A/0", &protocol.Changes{Stream: 1, Live: true, Escrows: []protocol.Escrow{e}})
	for _, early := range []time.Duration{500 * time.Millisecond, 250 * time.Millisecond} {
		if c.at(left - early); len(sent[*protocol.Submit](c)) != 1 {
			t.Errorf("%v before the deadline it does not send the signature", early)
		}
	}
}
