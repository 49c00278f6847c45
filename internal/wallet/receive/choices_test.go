package receive

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/storage/space"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// withDefault is the wallet's next process, which first finds its ledger at a cursor. The ledger has kept no record of any offer.
func withDefault(t *testing.T, rows *statetest.Rows, on bool, cursor uint64, held ...protocol.Escrow) *counter {
	c := startOn(t, rows)
	c.Config.Wallet.AutoAccept, c.rebuilt, c.seenAll = on, false, false
	c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: cursor, Escrows: held})
	c.CaughtUp()
	c.SeenAll()
	c.settle()
	return c
}

// settle lets the ledger answer for rows and records.
func (c *counter) settle() {
	for range 3 {
		c.keepRecords()
		c.Round("")
	}
}

func (c *counter) hasAccepted(e protocol.Escrow) bool {
	o := c.offers[e.Terms.ID()]
	return o.answer == accepted
}

// The two runs differ only in whether a process ran in between, with the default off and a ledger that had no space.
func TestTheDefaultAcceptsWhatCameWhileTheWalletWasDownAndNothingThatWasLeftWaiting(t *testing.T) {
	for _, asked := range []bool{false, true} {
		rows, e := statetest.NewRows(), universal(5)
		withDefault(t, rows, true, 1)
		if asked {
			rows.Disk = space.AtFloor
			if c := withDefault(t, rows, false, 5, e); len(c.Offers("")) != 1 {
				t.Fatal("with the default off, the offer is not shown")
			}
			rows.Disk = space.Ample
		}
		if c := withDefault(t, rows, true, 9, e); c.hasAccepted(e) == asked || (len(c.Offers("")) == 1) != asked {
			t.Errorf("left waiting: %v, accepted: %v, listed: %d", asked, c.hasAccepted(e), len(c.Offers("")))
		}
	}
}

func TestNoOfferIsShownUntilTheLedgerHasTheDefaultAsOff(t *testing.T) {
	rows := statetest.NewRows()
	withDefault(t, rows, true, 1)
	c := startOn(t, rows)
	c.Rows.Paused = true
	if c.Show(universal(5)); len(c.Offers("")) > 0 {
		t.Error("a later process could accept what has been shown")
	}
	c.Rows.Paused = false
	if c.settle(); len(c.Offers("")) != 1 {
		t.Error("it is never shown")
	}
}

func TestInANewEraTheProviderConfirmsForLaterOffersAlone(t *testing.T) {
	rows, before := statetest.NewRows(), universal(5)
	withDefault(t, rows, true, 1)
	rows.Restore(rows.Backup())
	c := withDefault(t, rows, true, 9, before)
	if c.hasAccepted(before) || c.AllAutomatic() || c.AutoAccepts("0") {
		t.Fatal("the default is in force")
	}
	c.ConfirmChoices(func(error) {})
	c.Round("")
	if withDefault(t, rows, true, 9, before).hasAccepted(before) {
		t.Error("an offer that was left waiting is accepted")
	}
	if after := universal(12); !withDefault(t, rows, true, 20, after).hasAccepted(after) {
		t.Error("a later offer is not accepted")
	}
	rows.Restore(rows.Backup())
	if withDefault(t, rows, true, 30).AutoAccepts("0") {
		t.Error("the confirmation holds in the next era too")
	}
}

func TestANewEraForgetsLostOffersAndKeepsTheAnswersToTheRest(t *testing.T) {
	for _, kept := range []bool{false, true} {
		c, e := newCounter(t), universal(5)
		c.Show(e)
		c.NewEra()
		if len(c.Offers("")) > 0 {
			t.Fatal("an offer that the ledger may have lost is listed")
		}
		c.Changed(&e)
		c.settle()
		if refusal := c.Decide(e.Terms.ID(), "", false); refusal != nil {
			t.Fatal("one that it has kept cannot be answered:", refusal)
		}
		if c.NewEra(); kept {
			c.Changed(&e)
		}
		c.SeenAll()
		want := map[bool]protocol.Refusal{false: protocol.NotFound, true: protocol.KeyReused}[kept]
		if refusal := c.Decide(e.Terms.ID(), "", true); refusal == nil || refusal.Code != string(want) {
			t.Errorf("kept: %v, and the opposite answer gets %v", kept, refusal)
		}
	}
}

func TestAnAnswerIsConfirmedOnceARowHasItOrItsOfferHasEnded(t *testing.T) {
	for _, disk := range []space.Level{space.Short, space.AtFloor} {
		c, e, saved := newCounter(t), universal(5), false
		c.Show(e)
		c.Rows.Ledger.Disk, c.Rows.Paused = disk, true
		c.Decide(e.Terms.ID(), "", false)
		c.WhenSaved([]protocol.PaymentID{e.Terms.ID()}, func(err error) { saved = err == nil })
		if c.Round(""); saved || len(requests[*protocol.HandBack](c)) != 1 {
			t.Fatal("the answer must leave at once, and be confirmed only later")
		}
		c.Rows.Paused = false
		if c.Round(""); saved != (disk == space.Short) {
			t.Errorf("at level %d, saved: %v", disk, saved)
		}
		if c.Show(settled(e, protocol.Refunded)); !saved {
			t.Errorf("at level %d it is never confirmed", disk)
		}
	}
}

// The escrow settles at 11, with a letter that a thief could have sealed.
func TestOnlyWhatWasListedBeforeRecordsStandsDespiteATheft(t *testing.T) {
	for name, row := range map[string]struct {
		stretches []Stretch
		listed    bool
	}{
		"no release without records has run": {},
		"one ran until later":                {[]Stretch{{Through: 11}}, true},
		"one ran until just before":          {[]Stretch{{Through: 10}}, false},
		"one ran again":                      {[]Stretch{{Through: 2}, {After: 10, Through: 20}}, true},
		"one ran again later":                {[]Stretch{{Through: 2}, {After: 11, Through: 20}}, false},
	} {
		for firm, outcome := range map[string]protocol.State{"A/wallet": protocol.Executed, "B/wallet": protocol.Refunded} {
			first := newCounter(t)
			first.write(func(t *state.Tx) { KeepTransfers(t, 20, 0) }) // It is from before the upgrade.
			if row.stretches != nil {
				first.write(func(t *state.Tx) { (&Unrecorded{row.stretches}).Save(t) })
			}
			c := first.restarted()
			c.Counter.Reload(revoke(firm, 0))
			var views []*client.Payment
			c.Views("0", []protocol.Escrow{settled(universal(1), outcome)}, func(v []*client.Payment, _ protocol.Refusal) { views = v })
			c.Round("")
			if c.keepRecords(); len(views) != 1 || (views[0] != nil) != row.listed || (len(c.slots) == 1) != row.listed {
				t.Errorf("%s, and %s's key is stolen: the views are %v, with %d records", name, firm, views, len(c.slots))
			}
		}
	}
}

// The notaries have heard nothing when the wallet dies.
func TestALaterProcessGivesTheNotariesTheSameAnswer(t *testing.T) {
	for _, accept := range []bool{true, false} {
		p, saved := newParallel(t), false
		p.Show(p.escrow)
		p.consent("honest", "cheap")
		id := p.escrow.Terms.ID()
		p.escrow.Consents = p.offers[id].consents // As the ledger keeps them.
		if refusal := p.Decide(id, "", accept); refusal != nil {
			t.Fatal(refusal)
		}
		p.WhenSaved([]protocol.PaymentID{id}, func(err error) { saved = err == nil })
		if p.settle(); !saved {
			t.Fatal("the answer is never confirmed")
		}
		c := p.restarted()
		c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
		c.Show(p.escrow)
		answers := submitted(c)
		if len(answers) != 1 || answers[0].Accept != accept || (len(answers[0].Consents) == 2) != accept || len(c.Offers("")) > 0 {
			t.Errorf("accept=%v: it submits %+v, and lists %d offers", accept, answers, len(c.Offers("")))
		}
	}
}

// The claim is lost with the first process, but its signature may be out, so the customer must not be able to decline.
func TestAnOfferThatWasAcceptedUnaskedStaysSoThoughItsCustomerChoosesAgain(t *testing.T) {
	first, e := newCounter(t), universal(5)
	first.SetAutoAccept("0", true)
	first.Show(e)
	first.SetAutoAccept("0", false)
	c := first.restarted()
	if c.Show(e); !first.hasAccepted(e) || !c.hasAccepted(e) || len(c.Offers("")) > 0 {
		t.Errorf("accepted: %v, and then %v, with %d offers listed", first.hasAccepted(e), c.hasAccepted(e), len(c.Offers("")))
	}
}

// The first process dies with its acceptance on the way to the notaries, and in no row.
func TestAnAtomicDeclineOfAnInheritedOfferIsConfirmedOnlyByItsEnd(t *testing.T) {
	for _, end := range []protocol.State{protocol.Executed, protocol.Refunded} {
		p, confirmed := newParallel(t), false
		p.Show(p.escrow)
		p.consent("honest", "cheap")
		id := p.escrow.Terms.ID()
		p.escrow.Consents = p.offers[id].consents
		c := p.restarted()
		c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
		c.Show(p.escrow)
		c.inherited = max(p.escrow.Cursor, 1)
		if refusal := c.Decide(id, "", false); refusal != nil {
			t.Fatal(refusal)
		}
		c.WhenSaved([]protocol.PaymentID{id}, func(err error) { confirmed = err == nil })
		if c.settle(); confirmed {
			t.Fatal("the decline is confirmed, though the notaries may yet have an acceptance")
		}
		c.Show(settled(p.escrow, end))
		if c.settle(); !confirmed || c.Thwarted(id) != (end == protocol.Executed) {
			t.Errorf("once it is %v, confirmed: %v, and thwarted: %v", end, confirmed, c.Thwarted(id))
		}
	}
}

// A twin may see the refund that its successor's decline has caused, before it hears that it is deposed.
func TestAnAnswerThatItsOfferEndsAgainstWaitsForTheTerm(t *testing.T) {
	c, e, confirmed := newCounter(t), universal(5), false
	c.Show(e)
	c.Rows.Paused = true
	c.Decide(e.Terms.ID(), "", true)
	c.WhenSaved([]protocol.PaymentID{e.Terms.ID()}, func(err error) { confirmed = err == nil })
	if c.Show(settled(e, protocol.Refunded)); confirmed {
		t.Fatal("an accept is confirmed by a refund alone")
	}
	c.Rows.Paused = false
	if c.settle(); !confirmed {
		t.Error("a late accept is never answered")
	}
}
