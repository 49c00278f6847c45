package receive

import (
	"testing"
	"time"

	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// withdrawals returns a wallet that has just been asked, twice, to decline a payment that has not arrived.
func withdrawals(t *testing.T) (*counter, *protocol.Withdraw) {
	c := newCounter(t)
	c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
	terms, details := madeUp("0")
	m := &protocol.Withdraw{Terms: terms, Invitation: protocol.Invitation{Details: details}}
	c.Round("B/wallet", m, m)
	c.keepRecords()
	return c, m
}

func (c *counter) answerBars(refusal protocol.Refusal) {
	c.keepRecords()
	var replies []any
	for _, r := range sent[*protocol.Request](c) {
		if _, ok := r.Body.(*protocol.Bar); ok {
			replies = append(replies, &protocol.Reply{Tag: r.Tag, Refusal: refusal})
		}
	}
	c.Round("A/0", replies...)
}

func TestAWithdrawnPaymentIsDeclinedOnlyOnceItIsBarred(t *testing.T) {
	c, m := withdrawals(t)
	if len(c.Sent) != 1 || len(c.Offers("")) > 0 {
		t.Errorf("before the ledger answered, it sent %d messages and offered %d payments", len(c.Sent), len(c.Offers("")))
	}
	if c.answerBars(protocol.OverLimit); len(c.Sent) > 0 {
		t.Errorf("with no bar it sent %d messages", len(c.Sent))
	}
	c.Round("B/wallet", m)
	if c.answerBars(protocol.OK); len(submitted(c)) != 1 || len(sent[*protocol.Progress](c)) != 1 {
		t.Errorf("with a bar it sent %d messages", len(c.Sent))
	}
	if c.Show(lastHop(m.Terms, m.Invitation.Details)); len(c.Offers("")) > 0 {
		t.Error("it offers what it has declined")
	}
}

func TestAnEscrowThatIsAheadOfItsBarIsOffered(t *testing.T) {
	c, m := withdrawals(t)
	bar := c.Sent
	c.Show(lastHop(m.Terms, m.Invitation.Details))
	c.Sent = bar
	if c.answerBars(protocol.OK); len(c.Sent) > 0 || len(c.Offers("")) != 1 || c.origins.of("B/wallet").withdrawn.Total() != 0 {
		t.Errorf("it sent %d messages, offers %d payments and counts %v as withdrawn", len(c.Sent), len(c.Offers("")), c.origins.of("B/wallet").withdrawn.Total())
	}
}

func TestWithdrawalsDoNotPileUpOnOurLedger(t *testing.T) {
	c, first := withdrawals(t)
	pending := c.home.Pending()
	withdraw := func(step time.Duration) int {
		for i := range 2 * maxBarring {
			m := *first
			m.Terms.Deadline = clock.Add(time.Duration(i+1) * step)
			c.Round("B/wallet", &m)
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

func TestAFewSendersCannotUseUpAWalletsWithdrawals(t *testing.T) {
	c, first := withdrawals(t)
	room := &c.origins.of("B/wallet").withdrawn
	for _, sender := range "abcdefghijklmnopqrst" {
		for room.Fits(string(sender), 1) {
			room.Take(string(sender), 1)
		}
	}
	m := *first
	m.Terms.Deadline++
	c.Round("B/wallet", &m)
	if c.keepRecords(); len(requests[*protocol.Bar](c)) != 1 {
		t.Error("twenty senders have left no room for another's withdrawal")
	}
}

func TestAnOfferIsNotCalledUnknownWhileOlderOnesAreStillToCome(t *testing.T) {
	c := newCounter(t)
	for seenAll, want := range map[bool]protocol.Refusal{false: protocol.Unavailable, true: protocol.NotFound} {
		c.seenAll = seenAll
		if got := c.Decide(protocol.PaymentID{1}, "", true); got.Code != string(want) {
			t.Errorf("it answers %v, and not %s", got, want)
		}
	}
}
