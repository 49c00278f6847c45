package receive

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/protocol"
)

// universal returns the nth of some escrows to our account 0 that all have the same terms.
func universal(n byte) protocol.Escrow {
	terms, details := madeUp("0")
	terms.Mode, terms.Committee = protocol.Universal, protocol.CommitteeID{}
	e := protocol.Escrow{ID: protocol.EscrowID{n}, Cursor: uint64(n), PreparedAt: clock}
	e.Prepare = protocol.Prepare{Slot: protocol.Slot{Payer: "honest"}, Payee: "0", Amount: details.Amount, Terms: terms, Expiry: terms.Deadline.Add(time.Second)}
	e.Route = protocol.Route{Origin: "B/wallet", Letters: [][]byte{postboxOfB.Seal(terms.Signer(), terms.ID(), e.ID, &protocol.Invitation{Details: details})}}
	return e
}

func settled(e protocol.Escrow, state protocol.State) protocol.Escrow {
	e.State, e.Cursor = state, e.Cursor+10
	return e
}

// restarted is the wallet's next process, which has the same ledger, and has yet to be shown its older escrows.
func (c *counter) restarted() *counter {
	next := startOn(c.T, c.Rows.Ledger)
	next.slots, next.seenAll = c.slots, false
	return next
}

// told has the ledger report some escrows and answer for their records, and returns what the customers are told.
func (c *counter) told(escrows ...protocol.Escrow) (news []string) {
	c.Untaken = func(*protocol.Escrow) { news = append(news, "transfer") }
	for inputs := []any{&protocol.Changes{Stream: 1, Live: true, Escrows: escrows}}; len(inputs) > 0; {
		for _, input := range inputs {
			c.Step(clock, "A/0", input)
		}
		inputs = nil
		effects := c.Counter.Ready(clock)
		for _, sent := range effects.Send {
			if reply := c.recordReply(sent.Message); reply != nil {
				inputs = append(inputs, reply)
			}
			if c.sayKept(sent.Message) {
				inputs = append(inputs, nil)
			}
		}
		for _, item := range effects.Notify {
			news = append(news, string(item.(*customer.Event).Payment.State))
		}
	}
	return news
}

// history is how a settled escrow is listed.
func (c *counter) history(e protocol.Escrow) (line string) {
	c.Views("0", []protocol.Escrow{e}, func(views []*client.Payment, refusal protocol.Refusal) {
		line = cmp.Or(string(refusal), "no payment")
		if p := views[0]; p != nil {
			line = fmt.Sprintf("%s from %s", p.State, p.Sender)
		}
	})
	c.Round("")
	c.keepRecords()
	return line
}

// revoke has a member report its key as stolen since some time.
func revoke(name string, since protocol.Instant) func(*config.Directory) {
	return func(d *config.Directory) {
		m := &d.Members[slices.IndexFunc(d.Members, func(m config.Member) bool { return m.Name == name })]
		m.Firm = firms.Rekeyed(m.Firm, wallettest.Key("next").Public(), true)
		m.Firm.Revocations[0].Since = since
	}
}

func expelB(d *config.Directory) {
	d.Members = slices.DeleteFunc(d.Members, func(m config.Member) bool { return m.Name == "B/wallet" })
	d.Ledgers[1].Wallet = ""
}

func TestAfterARestartOnlyARecordedOfferStandsDespiteAChange(t *testing.T) {
	charter := wallettest.Charter(clock.Add(time.Hour))
	for name, row := range map[string]struct {
		escrow protocol.Escrow
		change func(*config.Directory)
	}{
		"our ledger has longer bounds":  {universal(1), func(d *config.Directory) { d.Ledgers[0].CommitMS = 5000 }},
		"its origin is expelled":        {universal(1), expelB},
		"its origin's key is stolen":    {universal(1), revoke("B/wallet", 0)},
		"our key is stolen":             {universal(1), revoke("A/wallet", 0)},
		"its committee's key is stolen": {lastHop(madeUp("0")), revoke("N", 0)},
	} {
		for _, offered := range []bool{true, false} {
			c := newCounter(t)
			c.Round("B/wallet", charter)
			if offered {
				c.Show(row.escrow)
			}
			c = c.restarted()
			c.Market.Record([]protocol.Charter{*charter})
			c.Counter.Reload(row.change)
			c.Show(row.escrow)
			c.SeenAll()
			listed, refusal := len(c.Offers("")) == 1, c.Decide(row.escrow.Terms.ID(), "", true)
			if listed != offered || (refusal == nil) != offered {
				t.Errorf("%s; offered before: %v; listed: %v; an accept gets: %v", name, offered, listed, refusal)
			}
		}
	}
}

func TestAnOfferCannotBeWithdrawnWhileItsRecordIsRead(t *testing.T) {
	terms, details := madeUp("0")
	c, e := newCounter(t), lastHop(terms, details)
	c.seenAll = false
	c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
	c.Counter.Reload(revoke("B/wallet", 0))
	c.Counter.Show(e)
	c.SeenAll()
	if c.Round("B/wallet", &protocol.Withdraw{Terms: terms, Invitation: protocol.Invitation{Details: details}}); len(c.Sent) > 0 {
		t.Errorf("it may have been offered, and the wallet sends %+v", c.Sent[0])
	}
}

func TestOnlyAnAutomaticAcceptanceIsAheadOfTheRecord(t *testing.T) {
	for _, automatic := range []bool{false, true} {
		c := newCounter(t)
		c.SetAutoAccept("0", automatic)
		c.Step(clock, "A/0", &protocol.Changes{Stream: 1, Live: true, Escrows: []protocol.Escrow{universal(1)}})
		effects := c.Counter.Ready(clock)
		if len(effects.Notify)+len(c.Offers("")) > 0 || (len(effects.Send) == 2) != automatic {
			t.Errorf("automatic: %v; it lists %d offers, tells %v and sends %d messages", automatic, len(c.Offers("")), effects.Notify, len(effects.Send))
		}
	}
}

func TestAnEndThatWaitsForItsRecordHoldsTheCursor(t *testing.T) {
	c, paid := newCounter(t), settled(universal(5), protocol.Executed)
	c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: 19, Escrows: []protocol.Escrow{paid}})
	waiting := c.Sent
	announced := func() uint64 {
		c.Home.Announce(&protocol.Escrow{Cursor: 19}, client.Payment{})
		return c.Counter.Ready(clock).Notify[0].(*customer.Event).Cursor
	}
	if cursor := announced(); cursor != 14 {
		t.Errorf("a customer that resumed from %d would never hear of the payment", cursor)
	}
	c.Sent = waiting
	c.keepRecords()
	if cursor := announced(); cursor != 19 || c.ended[client.Paid] != 1 {
		t.Errorf("afterwards the cursor is %d, and the ends are %v", cursor, c.ended)
	}
}

func TestOnlyOneEscrowIsEverThePaymentWithItsID(t *testing.T) {
	first, twin := universal(1), universal(2)
	for name, row := range map[string]struct {
		play func(*counter) []string
		want []string
	}{
		"the twin is refunded while the offer waits": {func(c *counter) []string {
			return slices.Concat(c.told(twin), c.told(settled(twin, protocol.Refunded)), c.told(settled(first, protocol.Executed)))
		}, []string{"paid"}},
		"the twin comes after a refund": {func(c *counter) []string {
			return slices.Concat(c.told(settled(first, protocol.Refunded)), c.told(twin), c.told(settled(twin, protocol.Refunded)))
		}, []string{"refunded"}},
		"the twin is accepted unasked, after a refund and a restart": {func(c *counter) []string {
			news := c.told(settled(first, protocol.Refunded))
			c = c.restarted()
			c.SetAutoAccept("0", true)
			return slices.Concat(news, c.told(twin, settled(twin, protocol.Executed)))
		}, []string{"refunded", "transfer"}},
		"the sender claims the twin with our signature": {func(c *counter) []string {
			return c.told(settled(first, protocol.Executed), settled(twin, protocol.Executed))
		}, []string{"transfer", "paid"}},
		"after a restart the twin is shown first": {func(c *counter) []string {
			c = c.restarted()
			return slices.Concat(c.told(twin, first), c.told(settled(twin, protocol.Refunded), settled(first, protocol.Executed)))
		}, []string{"offered", "paid"}},
	} {
		c := newCounter(t)
		c.Show(first)
		if news := row.play(c); !slices.Equal(news, row.want) {
			t.Errorf("%s: the customer is told %v, and not %v", name, news, row.want)
		}
		if line := c.restarted().history(settled(twin, protocol.Executed)); line != "no payment" {
			t.Errorf("%s: the history has the twin as %s", name, line)
		}
	}
}

// Earlier releases kept no records.
func TestAnUnrecordedPaymentIsRecordedWhenItIsFirstRead(t *testing.T) {
	for state, want := range map[protocol.State]string{protocol.Executed: "paid from B:0", protocol.Refunded: "refunded from B:0"} {
		c, e := newCounter(t), settled(universal(1), state)
		before := c.history(e)
		c = c.restarted()
		c.Counter.Reload(expelB)
		if after := c.history(e); before != want || after != want {
			t.Errorf("it was listed as %q, and then as %q", before, after)
		}
	}
}

func TestAnUnrecordedEscrowIsNotBelievedIfAThiefCouldHaveMadeIt(t *testing.T) {
	for _, row := range []struct {
		firm  string
		since protocol.Instant
		state protocol.State
		want  string
	}{
		{"A/wallet", clock + 1, protocol.Executed, "paid from B:0"},
		{"A/wallet", clock - 1, protocol.Executed, senderless},
		{"B/wallet", clock + 1, protocol.Refunded, "refunded from B:0"},
		{"B/wallet", clock - 1, protocol.Refunded, "no payment"},
		{"B/wallet", clock - 1, protocol.Executed, "paid from B:0"}, // It has our signature.
	} {
		c := newCounter(t)
		c.Counter.Reload(revoke(row.firm, row.since))
		if line := c.history(settled(universal(1), row.state)); line != row.want {
			t.Errorf("%+v: it is listed as %q", row, line)
		}
	}
}

func TestAKeyThatIsTooOldToBeRevokedBringsNoOfferAfterATheft(t *testing.T) {
	for _, theft := range []bool{false, true} {
		c := newCounter(t)
		c.Counter.Reload(func(d *config.Directory) {
			m := &d.Members[slices.IndexFunc(d.Members, func(m config.Member) bool { return m.Name == "A/wallet" })]
			m.Firm = firms.Rekeyed(firms.Entry(wallettest.Key("A/wallet"), wallettest.Key("later").Public()), wallettest.Key("next").Public(), theft)
		})
		if c.Show(universal(1)); (len(c.Offers("")) == 0) != theft {
			t.Errorf("theft: %v; offers: %v", theft, c.Offers(""))
		}
	}
}

// The wallet changes its key many times, and is reloaded once, just as one of its customers pays another.
func TestAPaymentBetweenOurCustomersOutlastsOurKeysGrant(t *testing.T) {
	for _, row := range []struct {
		sender, payer string
		note          []byte // Shown only to the payer's wallet.
		offers        int
	}{
		{"2", "2", nil, 1}, {"2", "3", nil, 0}, {"2", "honest", nil, 0},
		{"shop", "shop", []byte{1}, 1}, {"shop", "cafe", []byte{1}, 0}, {"honest", "honest", nil, 0},
	} {
		c, e := newCounter(t), universal(1)
		details := protocol.Details{Sender: c.Home.Address(row.sender), Receiver: c.Home.Address("0"), Amount: e.Amount}
		e.Payer, e.Note, e.Terms.Details = row.payer, row.note, details.Digest()
		letter := protocol.NewPostbox(c.Config.Key).Seal(e.Terms.Signer(), e.Terms.ID(), e.ID, &protocol.Invitation{Details: details})
		e.Route = protocol.Route{Origin: "A/wallet", Letters: [][]byte{letter}}
		c.Rekey("A/wallet")
		if c.Show(e); len(c.Offers("")) != row.offers {
			t.Errorf("the letter names account %s, and %s pays; offers: %v", row.sender, row.payer, c.Offers(""))
		}
	}
}

// A thief of our key can write a record before the key is revoked, and make the escrow afterwards.
func TestARecordThatIsOlderThanItsEscrowProvesNothing(t *testing.T) {
	c, e := newCounter(t), universal(1)
	c.Show(e)
	c = c.restarted()
	c.Counter.Reload(revoke("A/wallet", 0))
	e.PreparedAt = clock.Add(time.Millisecond)
	if line := c.history(settled(e, protocol.Executed)); line != "no payment" {
		t.Errorf("history says: %s", line)
	}
}

// The sender's history has such an escrow as a payment, so it is not listed as a transfer either.
func TestAnUnrecordedPaymentBetweenOurCustomersIsListedThoughItsKeyIsLost(t *testing.T) {
	for _, name := range []string{"A/wallet", "lost"} { // The first is the control.
		c, e, key := newCounter(t), universal(1), wallettest.Key(name)
		details := protocol.Details{Sender: c.Home.Address("2"), Receiver: c.Home.Address("0"), Amount: e.Amount}
		e.Payer, e.Note, e.Terms.Details, e.Terms.Receiver = "2", []byte{1}, details.Digest(), key.Public().Key()
		letter := protocol.NewPostbox(key).Seal(e.Terms.Signer(), e.Terms.ID(), e.ID, &protocol.Invitation{Details: details})
		e.Route = protocol.Route{Origin: "A/wallet", Letters: [][]byte{letter}}
		c.Ordered = func(*protocol.Escrow) (protocol.Details, bool) { return details, true } // As the sender reads its note.
		if line := c.history(settled(e, protocol.Executed)); line != "paid from A:2" {
			t.Errorf("under the key %q, the receiver's history says: %s", name, line)
		}
	}
}

func TestARecordInAnEarlierPageIsNotAskedFor(t *testing.T) {
	c, e := newCounter(t), settled(universal(1), protocol.Executed)
	want := c.history(e)
	record := *c.slots[recordSlot(&e, e.Terms.ID())]
	atOnce := func(e protocol.Escrow) (answered bool) {
		c.Views("", []protocol.Escrow{e}, func([]*client.Payment, protocol.Refusal) { answered = true })
		return answered
	}
	if c = c.restarted(); !atOnce(record) || !atOnce(e) || c.history(e) != want {
		t.Errorf("it asks for the record, or lists %q for %q", c.history(e), want)
	}
	twin := e
	if twin.ID[0]++; c.history(twin) != "no payment" {
		t.Error("the record serves for another escrow with the same terms")
	}
	if c.NewEra(); atOnce(e) {
		t.Error("it goes by a record that a restore may have lost")
	}
}

func TestAPaymentWhoseRecordIsOutOfReachIsNotJudgedAfresh(t *testing.T) {
	c, e := newCounter(t), settled(universal(1), protocol.Executed)
	c.absence = protocol.Archived
	if line := c.history(e); line != "archived" {
		t.Errorf("the history says: %s", line)
	}
	c.otherEnded(e)
	c.Round("")
	if c.keepRecords(); len(c.slots) > 0 || c.ended[client.Paid] > 0 {
		t.Fatal("it was recorded or told")
	}
	c.absence = protocol.OK
	for try := range c.records.archived.Due(protocol.Never) {
		try()
	}
	c.Round("")
	if c.keepRecords(); c.ended[client.Paid] != 1 {
		t.Error("it is not told once the archive is back")
	}
}
