package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

var cheapRoute = []string{"cheap1", "cheap2", "cheap3", "cheap4"}

func (c *sleepyChain) reprice(fee protocol.Amount, firm time.Duration, connectors ...string) {
	for _, name := range connectors {
		c.named[name].reload(func(next *config.Node) {
			next.Connector = new(*next.Connector)
			next.Connector.Pairs = slices.Clone(next.Connector.Pairs)
			for i := range next.Connector.Pairs {
				next.Connector.Pairs[i].Fee, next.Connector.Pairs[i].Firm.Duration = fee, firm
			}
		})
	}
}

func (c *sleepyChain) quote(t *testing.T, firm time.Duration) (q client.Quote) {
	t.Helper()
	refusal := &client.Error{Code: "no answer"}
	c.walletFor("L0:0").call(func(_ *process, core *wallet.Wallet) {
		core.CheckedQuote(client.Order{Sender: "L0:0", Receiver: "L4:1", Amount: 100, FirmMS: firm.Milliseconds()},
			func(quote client.Quote, why *client.Error) { q, refusal = quote, why })
	})
	if !c.await(5*time.Second, func() bool { return refusal == nil }) {
		t.Fatalf("the quote gets %s: %s", refusal.Code, refusal.Message)
	}
	return q
}

func TestAQuoteThroughSleepingConnectorsCanBeFirm(t *testing.T) {
	slow.Medium(t)
	for _, fault := range []string{"", "kill", "pause"} {
		c, cost := newSleepyChain(t), int64(104)
		c.reprice(1, time.Minute, cheapRoute...)
		c.reprice(10, time.Minute, "dear2", "dear3")
		if c.play(t, "wait 5s"); fault != "" {
			c.play(t, fault+" cheap2\n"+fault+" cheap3\nwait 2s") // The other two never sleep.
			cost = 122
		}
		if q := c.quote(t, 30*time.Second); q.Cost != cost || q.FirmUntil.Sub(c.now.Time()) < 30*time.Second {
			t.Errorf("after %q, it costs %d, and is firm until %v", fault, q.Cost, q.FirmUntil)
		}
	}
}

func TestAQuoteThroughSleepingConnectorsHasTheirOwnPrices(t *testing.T) {
	c := newSleepyChain(t)
	for fee := range protocol.Amount(7) { // More changes than are passed on at once.
		c.reprice(2+fee, 0, cheapRoute...)
		c.play(t, "wait 300ms")
	}
	if q := c.quote(t, 0); q.Cost != 132 {
		t.Errorf("it costs %d, and four connectors ask 8 each", q.Cost)
	}
}

// No payment wakes a connector whose listing has no pairs, and hearsay replaces that only with one of a later date.
func TestAFalseListingDoesNotHideASleepingConnectorForGood(t *testing.T) {
	for _, stolen := range []bool{false, true} {
		c := newSleepyChain(t)
		var lies []*protocol.Hearsay
		for _, name := range cheapRoute {
			l := protocol.Listing{Issued: c.now.Add(24 * time.Hour)}
			if stolen {
				l.Issued = c.now.Add(time.Second)
			}
			l.Signature = c.named[name].config.Signer(c.now).Sign(l.Statement())
			lies = append(lies, &protocol.Hearsay{Lister: name, Listing: l})
		}
		c.walletFor("L0:0").call(func(_ *process, core *wallet.Wallet) {
			for _, lie := range lies {
				core.Step(c.now, "L1/wallet", lie)
			}
		})
		if stolen {
			if q := c.quote(t, 0); q.Cost == 104 {
				t.Fatal("set-up: the thief has hidden nobody")
			}
			for _, name := range cheapRoute {
				c.rekey(c.named[name], true)
			}
			c.play(t, "wait 6s")
		}
		c.play(t, "wait 1s")
		c.mustPay(t, "p", 104)
	}
}

func TestTooExpensiveDoesNotRestOnOldHearsay(t *testing.T) {
	c := newSleepyChain(t)
	for fee := range protocol.Amount(8) { // More changes than are passed on at once.
		c.reprice(8-fee, 0, cheapRoute...)
		c.play(t, "wait 300ms")
	}
	refusal := &client.Error{Code: "no answer"}
	c.walletFor("L0:0").call(func(_ *process, core *wallet.Wallet) {
		core.CheckedQuote(client.Order{Sender: "L0:0", Receiver: "L4:1", Amount: 100, MaxCost: 104}, func(_ client.Quote, why *client.Error) { refusal = why })
	})
	if !c.await(5*time.Second, func() bool { return refusal == nil }) {
		t.Errorf("the route costs 104, and the quote gets %s", refusal.Code)
	}
}

func TestAnOrderFindsTheSleeperThatHasJustBecomeTheCheapest(t *testing.T) {
	c := newSleepyChain(t)
	for fee := range protocol.Amount(9) {
		c.reprice(8-fee, 0, "dear1", "dear2", "dear3", "dear4")
		c.play(t, "wait 300ms")
	}
	news := c.play(t, "pay p from=L0:0 to=L4:1 max=100 mode=auto\npay q from=L0:0 to=L4:1 max=99 mode=auto\nsettle")
	if c.byKey["p"].answer.State != client.Paid || c.byKey["q"].answer.Failure.Code != string(protocol.TooExpensive) {
		t.Errorf("a route costs 100:\n%s", news)
	}
}

func TestAQuoteIsFirmOnlyForAsLongAsASilentConnectorHasPledged(t *testing.T) {
	c := newSleepyChain(t)
	c.reprice(1, 12*time.Second, cheapRoute...)
	c.quote(t, 0)
	c.play(t, "wait 5s")
	c.quote(t, 9*time.Second)
	c.play(t, "pause cheap2")
	for remembered := c.now.Add(18 * time.Second); c.now < remembered.Add(5*time.Second); c.play(t, "wait 1s") {
		if q := c.quote(t, 0); q.FirmUntil.After(remembered.Time()) {
			t.Fatalf("it is firm for %v after a restarted connector would have forgotten the price", q.FirmUntil.Sub(remembered.Time()))
		}
	}
}
