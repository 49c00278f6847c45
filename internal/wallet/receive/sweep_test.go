package receive

import (
	"testing"

	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// sweepThrough has a sweep read a history, the latest first, with one escrow in each page. It returns how many pages were read.
func (c *counter) sweepThrough(history ...protocol.Escrow) (pages int) {
	c.Sweep()
	for range history {
		c.At(sweepRest)
		for tag := range requests[*protocol.History](c) {
			page := &protocol.Page{Escrows: history[pages : pages+1], Next: history[pages].Cursor, More: pages+1 < len(history)}
			pages++
			c.Round("A/0", &protocol.Reply{Tag: tag, Body: page})
			c.keepRecords()
		}
	}
	return pages
}

func TestAStartingWalletRecordsThePaymentsThatHaveNoRecord(t *testing.T) {
	c, old := newCounter(t), settled(universal(1), protocol.Executed)
	c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: 50})
	c.sweepThrough(protocol.Escrow{Cursor: 50}, old)

	next := lastHop(madeUp("0"))
	c.keepRecord(payerOf(&next), &next, wallettest.Key("B/wallet").Public(), nil, func(*record) {})
	c.Round("")
	c.keepRecords()
	latest := *c.slots[recordSlot(&next, next.Terms.ID())]
	latest.Cursor = 52

	c = c.restarted()
	c.Counter.Reload(expelB)
	if pages := c.sweepThrough(latest, protocol.Escrow{Cursor: 51}, protocol.Escrow{Cursor: 50}, old); pages != 3 {
		t.Errorf("the next process read %d pages, and should stop at the third", pages)
	}
	if line := c.history(old); line != "paid from B:0" {
		t.Errorf("nobody had read it before its origin left, and it is listed as %q", line)
	}
}

func TestARecordClaimsNothingUntilTheSweepHasEnded(t *testing.T) {
	c, e := newCounter(t), universal(1)
	c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: 50})
	c.Sweep()
	if c.Show(e); recordIn(c.slots[recordSlot(&e, e.Terms.ID())]).Tidy != 0 {
		t.Error("after a restart, the rest of the history would never be read")
	}
}

func TestARecordThatFindsNoSpaceIsLeftToTheNextSweep(t *testing.T) {
	c := newCounter(t)
	c.sweepThrough(protocol.Escrow{Cursor: 1})
	c.Counter.Show(universal(2))
	for tag := range requests[*protocol.Receive](c) {
		c.Round("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.DiskFull})
	}
	c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: 50})
	if len(c.Offers("")) != 1 || c.records.tidy != 0 {
		t.Errorf("it lists %d offers, and its next record would vouch for all up to %d", len(c.Offers("")), c.records.tidy)
	}
}

func TestASweepAsksAgainForAPageThatIsRefused(t *testing.T) {
	c := newCounter(t)
	c.Sweep()
	c.At(sweepRest)
	for tag := range requests[*protocol.History](c) {
		c.Round("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.Busy})
	}
	if c.At(10 * sweepRest); len(requests[*protocol.History](c)) != 1 {
		t.Error("it has not asked again")
	}
}
