package wallet

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

// withdrawing returns a wallet that has just been asked, twice, to decline a payment that has not arrived.
func withdrawing(t *testing.T) (*counter, *protocol.Withdraw) {
	c := newCounter(t)
	c.step("B/wallet", charter(clock.Add(time.Hour)))
	terms, details := madeUp("0")
	m := &protocol.Withdraw{Terms: terms, Invitation: protocol.Invitation{Details: details}}
	c.step("B/wallet", m, m)
	return c, m
}

func (c *counter) answerBars(refusal protocol.Refusal) {
	var replies []any
	for _, r := range sent[*protocol.Request](c) {
		if _, ok := r.Body.(*protocol.Bar); ok {
			replies = append(replies, &protocol.Reply{Tag: r.Tag, Refusal: refusal})
		}
	}
	c.step("A/0", replies...)
}

func TestAWithdrawnPaymentIsDeclinedOnlyOnceItIsBarred(t *testing.T) {
	c, m := withdrawing(t)
	if len(c.sent) != 1 || len(c.Offers("")) > 0 {
		t.Errorf("before the ledger answered, it sent %d messages and offered %d payments", len(c.sent), len(c.Offers("")))
	}
	if c.answerBars(protocol.OverLimit); len(c.sent) > 0 {
		t.Errorf("with no bar it sent %d messages", len(c.sent))
	}
	c.step("B/wallet", m)
	if c.answerBars(protocol.OK); len(sent[*protocol.Submit](c)) != 1 || len(sent[*protocol.Progress](c)) != 1 {
		t.Errorf("with a bar it sent %d messages", len(c.sent))
	}
	if c.show(lastHop(m.Terms, m.Invitation.Details)); len(c.Offers("")) > 0 {
		t.Error("it offers what it has declined")
	}
}

func TestAnEscrowThatIsAheadOfItsBarIsOffered(t *testing.T) {
	c, m := withdrawing(t)
	bar := c.sent
	c.show(lastHop(m.Terms, m.Invitation.Details))
	c.sent = bar
	if c.answerBars(protocol.OK); len(c.sent) > 0 || len(c.Offers("")) != 1 || c.origins.of("B/wallet").withdrawn.Total() != 0 {
		t.Errorf("it sent %d messages, offers %d payments and counts %v as withdrawn", len(c.sent), len(c.Offers("")), c.origins.of("B/wallet").withdrawn.Total())
	}
}

func TestWithdrawalsDoNotPileUpOnOurLedger(t *testing.T) {
	c, first := withdrawing(t)
	pending := c.home.Pending()
	withdraw := func(step time.Duration) int {
		for i := range 2 * maxBarring {
			m := *first
			m.Terms.Deadline = clock.Add(time.Duration(i+1) * step)
			c.step("B/wallet", &m)
		}
		return c.home.Pending() - pending
	}
	if n := withdraw(-time.Microsecond); n > 0 {
		t.Errorf("it would bar %d payments that are past their deadlines", n)
	}
	if n := 1 + withdraw(time.Microsecond); n != maxBarring/2 { // One sender has half the room.
		t.Errorf("%d bars are waiting", n)
	}
}

func TestAReceiverCannotFrameAConnectorWithABar(t *testing.T) {
	for state, wantCallOff := range map[protocol.State]bool{0: false, protocol.Voided: true} {
		c := newCounter(t)
		c.pay("A:0", "k", "B:0")
		tag, prepare := c.agree()
		c.step("A/0", &protocol.Reply{Tag: tag, Body: &protocol.Escrow{Prepare: *prepare, PreparedAt: clock}})
		c.step("honest", &protocol.Progress{Payment: prepare.Terms.ID(), Refusal: protocol.Withdrawn})
		c.step("A/0", &protocol.Reply{Tag: sent[*protocol.Request](c)[0].Tag, Body: &protocol.Sighting{Found: true, PreparedAt: clock}})
		c.step("B/0", &protocol.Leading{Term: 1})
		c.step("B/0", &protocol.Reply{Tag: sent[*protocol.Request](c)[0].Tag, Body: &protocol.Sighting{Now: clock, State: state}})
		// An accusation begins with a question to the ledger.
		if accused, calledOff := len(sent[*protocol.Request](c)) > 0, len(sent[*protocol.Withdraw](c)) > 0; accused == wantCallOff || calledOff != wantCallOff {
			t.Errorf("with the last hop missing and %v: accused %v, called off %v", state, accused, calledOff)
		}
	}
}

// The ledger answers each probe, with a missing hop, but never the question that an accusation begins with.
func TestAnotherLedgerCannotMakeQuestionsPileUp(t *testing.T) {
	c := newCounter(t)
	c.ledgers.Of("B")
	c.step("B/0", &protocol.Leading{Term: 1})
	p := c.hold("A:0", "k")
	c.shares.probesOf("B").Size = 16
	for range 100 { // As if for so many payments.
		c.investigate(p)
		c.step("")
		for _, r := range sent[*protocol.Request](c) {
			if r.Body.(*protocol.Probe).Escrow == p.escrows()[0] {
				c.step("A/0", &protocol.Reply{Tag: r.Tag, Body: &protocol.Sighting{Found: true, PreparedAt: clock}})
			} else {
				c.step("B/0", &protocol.Reply{Tag: r.Tag, Body: &protocol.Sighting{Now: clock.Add(time.Minute)}})
			}
		}
	}
	if n := c.ledgers.Of("B").Pending(); n != 8 {
		t.Errorf("%d questions wait, and one sender may have 8", n)
	}
}

func TestAFewSendersCannotUseUpAWalletsWithdrawals(t *testing.T) {
	c, first := withdrawing(t)
	room := &c.origins.of("B/wallet").withdrawn
	for _, sender := range "abcdefghijklmnopqrst" {
		for room.Fits(string(sender), 1) {
			room.Take(string(sender), 1)
		}
	}
	m := *first
	m.Terms.Deadline++
	if c.step("B/wallet", &m); len(requests[*protocol.Bar](c)) != 1 {
		t.Error("twenty senders have left no room for another's withdrawal")
	}
}
