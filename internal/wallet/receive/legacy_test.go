package receive

import (
	"cmp"
	"slices"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func TestWhatAnEarlierReleaseListedStandsDespiteATheft(t *testing.T) {
	const never = protocol.Present
	for name, row := range map[string]struct {
		start, remembered, record uint64 // The escrow settles at 11.
		listed                    bool
	}{
		"this is the upgrade":                          {start: 20, remembered: never, record: never, listed: true},
		"an earlier process began the sweep":           {start: 20, remembered: 15, record: 16, listed: true},
		"that process's disk is lost":                  {start: 20, remembered: never, record: 16, listed: true},
		"it is forged while we run":                    {start: 10, remembered: never, record: never},
		"it is forged while we are down":               {start: 20, remembered: 10, record: never},
		"it is forged while we are down, with no disk": {start: 20, remembered: never, record: 10},
	} {
		for firm, state := range map[string]protocol.State{"A/wallet": protocol.Executed, "B/wallet": protocol.Refunded} {
			w, e := wallettest.New(t), settled(universal(1), state)
			c := &counter{w, New(w.Config, &w.Out, w.Home, w.Market, protocol.NewPostbox(w.Config.Key)), map[protocol.Slot]*protocol.Escrow{}}
			w.Part = c.Receiver
			c.RememberBegan(row.remembered)
			c.Counter.Reload(revoke(firm, 0))
			c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: row.start})
			c.CaughtUp()

			history := []protocol.Escrow{{Cursor: 1}, e}
			if row.record != never {
				other := protocol.Escrow{Cursor: row.record, State: protocol.Voided}
				other.Note = wire.Append([]byte{recordMark}, new(record))
				history = append(history, other)
			}
			slices.SortFunc(history, func(a, b protocol.Escrow) int { return cmp.Compare(a.Cursor, b.Cursor) })
			var views []*client.Payment
			c.Views("0", []protocol.Escrow{e}, func(v []*client.Payment) { views = v })
			c.Round("")
			c.keepRecords()
			for i := range history { // One in each page.
				for tag := range requests[*protocol.History](c) {
					page := &protocol.Page{Escrows: history[i : i+1], Next: history[i].Cursor, More: i+1 < len(history)}
					c.Round("A/0", &protocol.Reply{Tag: tag, Body: page})
				}
			}
			c.keepRecords()
			delete(c.slots, protocol.Slot{Payer: "0", Key: BeganKey}) // It names no escrow.
			if len(views) != 1 || (views[0] != nil) != row.listed || (len(c.slots) == 1) != row.listed {
				t.Errorf("%s, and %s's key is stolen: the views are %v, with %d records", name, firm, views, len(c.slots))
			}
		}
	}
}

// startedAt is a process that first sees the ledger at a cursor, with these records on it.
func startedAt(t *testing.T, cursor, began uint64, slots map[protocol.Slot]*protocol.Escrow, rollbacks ...Rollback) *counter {
	w := wallettest.New(t)
	c := &counter{w, New(w.Config, &w.Out, w.Home, w.Market, protocol.NewPostbox(w.Config.Key)), slots}
	w.Part = c.Receiver
	c.RememberBegan(began)
	c.RememberRollbacks(rollbacks)
	c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: cursor})
	c.CaughtUp()
	c.Round("")
	c.keepRecords()
	return c
}

// lists reports whether an escrow is shown as a payment, if all else in history came before it.
func (c *counter) lists(e protocol.Escrow) bool {
	page := new(protocol.Page)
	for _, voided := range c.slots {
		page.Escrows = append(page.Escrows, *voided)
	}
	page.Escrows = append(page.Escrows, e)
	var views []*client.Payment
	c.Views("0", []protocol.Escrow{e}, func(v []*client.Payment) { views = v })
	c.Round("")
	c.keepRecords()
	for tag := range requests[*protocol.History](c) {
		c.Round("A/0", &protocol.Reply{Tag: tag, Body: page})
	}
	c.keepRecords()
	return views[0] != nil
}

// The forgery settles at 11, after this release first ran and while the wallet is down.
func TestAWalletThatWasNeverPaidBelievesNoForgeryAfterLosingItsDisk(t *testing.T) {
	first := startedAt(t, 5, protocol.Present, map[protocol.Slot]*protocol.Escrow{})
	c := startedAt(t, 20, protocol.Present, first.slots)
	c.Counter.Reload(revoke("A/wallet", 0))
	if c.lists(settled(universal(1), protocol.Executed)) {
		t.Error("what a thief sealed is listed as a payment")
	}
}

// The payment settles at 11, under an earlier release that lists it and writes no record. The theft is reported afterwards.
func TestWhatWasListedDuringARollbackStandsDespiteATheft(t *testing.T) {
	first := startedAt(t, 5, protocol.Present, map[protocol.Slot]*protocol.Escrow{})
	c := startedAt(t, 20, first.Began(), first.slots, Rollback{After: 5, Through: protocol.Present}) // The operator's word.
	c.Counter.Reload(revoke("A/wallet", 0))
	if !c.lists(settled(universal(1), protocol.Executed)) {
		t.Error("it is no longer listed as a payment")
	}
	for _, cursor := range []uint64{3, 25} { // Forgeries from before the rollback, and from a later stop.
		next, forged := startedAt(t, 30, 0, map[protocol.Slot]*protocol.Escrow{}, c.Rollbacks()...), settled(universal(1), protocol.Executed)
		next.Counter.Reload(revoke("A/wallet", 0))
		if forged.Cursor = cursor; next.lists(forged) {
			t.Errorf("what settled at %d is believed too", cursor)
		}
	}
}

func TestAWalletWithNamedAccountsMarksItsLedgerOnceItKnowsOne(t *testing.T) {
	c := newCounter(t)
	c.Config.Wallet.Customers = 0
	c.Home.Reload(c.Config)
	c.RememberBegan(protocol.Present)
	for i, b := range []protocol.Balance{{Account: "watched", Watched: true}, {Account: "shop"}, {Account: "cafe"}} {
		c.Home.LearnFrom(b.Account, &b)
		c.Round("")
		if c.keepRecords(); len(c.slots) != min(i, 1) {
			t.Errorf("once it knows of %s, it has left %d marks", b.Account, len(c.slots))
		}
	}
}

// withNamedAccounts is a process that has no numbered accounts, once it has been shown a history in which it owns only "shop".
func withNamedAccounts(t *testing.T, history ...protocol.Escrow) *counter {
	c := newCounter(t)
	c.Config.Wallet.Customers, c.Config.Wallet.AutoAccept = 0, true
	c.Home.Reload(c.Config)
	c.RememberBegan(protocol.Present)
	c.RememberDefault(0)
	c.Round("")
	for tag := range requests[*protocol.History](c) {
		c.Round("A/0", &protocol.Reply{Tag: tag, Body: &protocol.Page{Escrows: history}})
	}
	for range 2 * len(history) {
		c.keepRecords()
		for tag, m := range requests[*protocol.GetBalance](c) {
			c.Round("A/0", &protocol.Reply{Tag: tag, Body: &protocol.Balance{Account: m.Account, Watched: m.Account != "shop"}})
		}
	}
	c.keepRecords()
	return c
}

func TestAWalletMarksItsLedgerThoughNobodyUsesItsNamedAccounts(t *testing.T) {
	c := withNamedAccounts(t, protocol.Escrow{Prepare: protocol.Prepare{Slot: protocol.Slot{Payer: "shop"}, Payee: "watched"}})
	if c.slots[protocol.Slot{Payer: "shop", Key: BeganKey}] == nil {
		t.Error("it has left no mark")
	}
}

func TestAWalletMarksItsLedgerOnceThatHasSpace(t *testing.T) {
	c := newCounter(t)
	c.RememberBegan(protocol.Present)
	c.Round("")
	for tag := range requests[*protocol.Void](c) {
		c.Round("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.DiskFull})
	}
	if c.keepRecords(); len(c.slots) != 0 {
		t.Fatal("it tries again at once")
	}
	c.At(ledgerRetry)
	if c.keepRecords(); len(c.slots) != 1 {
		t.Error("it has left no mark")
	}
}

// Its accounts have no history, so it knows of none.
func TestAWalletThatCouldLeaveNoMarkBelievesNoForgeryAfterLosingItsDisk(t *testing.T) {
	bugs.Open(t, 646, bugs.Always)
	c := startedAt(t, 20, protocol.Present, map[protocol.Slot]*protocol.Escrow{})
	c.slots = withNamedAccounts(t).slots // What the first process left. The second's own mark comes after the forgery.
	c.Counter.Reload(revoke("A/wallet", 0))
	if c.lists(settled(universal(1), protocol.Executed)) {
		t.Error("what a thief sealed is listed as a payment")
	}
}

// The earlier release ran in a folder of its own, and nobody has told the wallet.
func TestWhatWasListedDuringAnUntoldRollbackStandsDespiteATheft(t *testing.T) {
	bugs.Open(t, 647, bugs.Always)
	first := startedAt(t, 5, protocol.Present, map[protocol.Slot]*protocol.Escrow{})
	c := startedAt(t, 20, first.Began(), first.slots)
	c.Counter.Reload(revoke("A/wallet", 0))
	if !c.lists(settled(universal(1), protocol.Executed)) {
		t.Error("it is no longer listed as a payment")
	}
}
