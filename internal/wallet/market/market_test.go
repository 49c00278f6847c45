package market_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/link"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const clock = wallettest.Clock

func TestFewSignaturesAreCheckedForAPest(t *testing.T) {
	c := wallettest.New(t)
	forged := wallettest.Charter(clock.Add(time.Hour))
	forged.Until++
	if c.Round("cheap", forged, wallettest.Charter(clock.Add(time.Hour))); len(c.Market.Charters()) > 0 {
		t.Error("it went on checking a forger's charters")
	}
	if c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour))); len(c.Market.Charters()) != 1 {
		t.Error("it stopped checking everyone's")
	}
	for fee := range protocol.Amount(2 * market.ListingBurst) {
		c.List("cheap", protocol.Pair{Fee: fee})
	}
	if fee := c.Market.Peer("cheap").Listing().Pairs[0].Fee; fee != market.ListingBurst-1 {
		t.Errorf("it took %d listings at once", fee+1)
	}
}

func TestHearsayIsNeitherForgedNorRolledBack(t *testing.T) {
	c := wallettest.New(t)
	for _, told := range []struct {
		signer       string
		issued, want protocol.Instant
	}{{"cheap", 2, 2}, {"cheap", 1, 2}, {"B/wallet", 4, 2}, {"cheap", 3, 3}} {
		l := protocol.Listing{Issued: told.issued}
		l.Signature = wallettest.Key(told.signer).Sign(l.Statement())
		c.Round("B/wallet", &protocol.Hearsay{Lister: "cheap", Listing: l})
		if p := c.Market.Peer("cheap"); p.Listing().Issued != told.want || p.Reachable() {
			t.Errorf("after %v, it has listing %d, and the connector is reachable: %v", told, p.Listing().Issued, p.Reachable())
		}
	}
}

func TestOneSendersComplaintsSteerOnlyItsOwnPayments(t *testing.T) {
	var connector market.Peer
	now := clock
	for range 10 {
		now = now.Add(time.Minute)
		connector.Penalize(now, "flood")
	}
	if !connector.Avoided(now, "flood") || connector.Avoided(now, "other") {
		t.Error("the connector should be avoided by the one who complained, and by nobody else")
	}
	connector.Penalize(now, "second")
	if !connector.Avoided(now, "other") || connector.Avoided(now.Add(market.FirstPenalty), "other") {
		t.Error("a second sender's complaint should count as the first offence against everybody")
	}
}

func TestAWalletThatAsksAgainIsSentEachListingOnce(t *testing.T) {
	c, sent := wallettest.New(t), map[string]int{}
	for range 3 {
		c.Round("B/wallet", slices.Repeat([]any{&protocol.WatchMarket{}}, 256)...)
		for _, h := range wallettest.Sent[*protocol.Hearsay](c) {
			sent[h.Lister]++
		}
	}
	if len(sent) != 2 || sent["honest"] != 1 || sent["B/wallet"] != 1 {
		t.Errorf("it sent %v", sent)
	}
}

// Whoever is sent more than a link can carry hangs up, and here that would be on us.
func TestAConnectorCannotCutTheLinksBetweenWallets(t *testing.T) {
	for name, listing := range map[string]func(string) *protocol.Listing{
		"no padding": func(string) *protocol.Listing { return new(protocol.Listing) },
		"a pair":     func(s string) *protocol.Listing { return &protocol.Listing{Pairs: []protocol.Pair{{From: s}}} },
		"a delay":    func(s string) *protocol.Listing { return &protocol.Listing{Delays: []protocol.Delay{{Peer: s}}} },
	} {
		l := listing(strings.Repeat("x", link.MaxMessage-85))
		l.Signature = wallettest.Key("cheap").Sign(l.Statement())
		if n := len(wire.EncodeMessage(l)); n > link.MaxMessage {
			t.Fatalf("it could not send %d bytes itself", n)
		}
		c := wallettest.New(t)
		c.Round("cheap", l)
		c.Round("B/wallet", &protocol.WatchMarket{})
		for _, m := range c.Sent {
			if n := len(wire.EncodeMessage(m)); n > link.MaxMessage {
				t.Errorf("with %s, we send another wallet %d bytes", name, n)
			}
		}
	}
}

func TestNewEntriesDoNotProlongTheWaitForPrices(t *testing.T) {
	c := wallettest.New(t)
	awaited := func() []string {
		return c.Market.Missing(&market.Order{Receiver: protocol.Address{Ledger: "B"}}, protocol.Plain, 0)
	}
	for second := range 31 {
		if len(awaited()) != 2 {
			t.Fatalf("after %d s it awaits only %v", second, awaited())
		}
		c.At(time.Duration(second) * time.Second)
		c.Market.Reload(c.Config)
	}
	if awaited() != nil {
		t.Errorf("it still awaits %v, which are down, so auto payments never fall back", awaited())
	}
}

func fee(c *wallettest.Counter, connector string) protocol.Amount {
	return c.Market.Peer(connector).Listing().Pairs[0].Fee
}

func TestTheLatestOfManyListingsWins(t *testing.T) {
	const changes = 1000
	for name, then := range map[string]func(*wallettest.Counter) protocol.Amount{
		"nothing":          func(*wallettest.Counter) protocol.Amount { return changes },
		"the link is lost": func(c *wallettest.Counter) protocol.Amount { c.Round("cheap", node.Down{}); return changes },
		"the listing that we have is sent again": func(c *wallettest.Counter) protocol.Amount {
			c.Round("cheap", c.Market.Peer("cheap").Listing())
			return market.ListingBurst
		},
		"it restarts with its clock set back": func(c *wallettest.Counter) protocol.Amount {
			c.Round("cheap", node.Down{}, wallettest.Signed("cheap", 1, 7))
			return 7
		},
	} {
		c, read := wallettest.New(t), map[*protocol.Listing]bool{}
		for i := range protocol.Amount(changes) {
			c.Round("cheap", wallettest.Signed("cheap", clock+protocol.Instant(i), i+1))
			read[c.Market.Peer("cheap").Listing()] = true
		}
		if len(read) > market.ListingBurst {
			t.Errorf("it read %d listings at once", len(read))
		}
		want, wake := then(c), c.Ready(clock).Wake
		if c.Ready(wake); fee(c, "cheap") != want || wake.Sub(clock) > time.Second && want != market.ListingBurst {
			t.Errorf("after %s: it wakes in %v and has a fee of %d, want %d", name, wake.Sub(clock), fee(c, "cheap"), want)
		}
	}
}

func TestHearsayNeverReplacesAConnectorsOwnWord(t *testing.T) {
	c := wallettest.New(t)
	c.Round("cheap", wallettest.Signed("cheap", 1, 7), node.Down{}) // Its clock was set back.
	if c.Round("B/wallet", &protocol.Hearsay{Lister: "cheap", Listing: *wallettest.Signed("cheap", clock, 1)}); fee(c, "cheap") != 7 {
		t.Error("an older listing with a later date has taken its place")
	}
}

func TestAPeerThatIsLostJustAfterTheStartStopsNothing(t *testing.T) {
	c := wallettest.New(t)
	for _, name := range []string{"A/wallet", "cheap", "1"} {
		c.List(name)
	}
	c.Round("N", &protocol.Charters{})
	if c.Round("cheap", node.Down{}); !c.Market.Surveyed() {
		t.Error("it had heard from everyone, and no longer serves")
	}
}

func TestNoCommitteeIsReplacedWhileLinksAreStillComing(t *testing.T) {
	c := wallettest.New(t)
	four := protocol.Committee{Members: firms.Members([]protocol.PublicKey{wallettest.Key("N").Public(), {1}, {2}, {3}}...)}
	c.Market.Charters()[four.ID()] = &protocol.Charter{Committee: four, Until: protocol.Never}
	slowStart := clock.Add(3 * market.FoundingTime)
	if c.Step(slowStart, "N", &protocol.Charters{}); !c.Market.AwaitsQuorum() {
		t.Error("it does not wait for the others, though the first has only just answered")
	}
	if c.Step(slowStart.Add(2*market.FoundingTime), "N", &protocol.Charters{}); c.Market.AwaitsQuorum() {
		t.Error("it waits for ever")
	}
}

func TestASilentPeerIsAskedForItsListingOnce(t *testing.T) {
	c := wallettest.New(t)
	for range 100 {
		c.Market.TimedOut(c.Market.Peer("honest"))
	}
	if c.Round(""); len(wallettest.Sent[*protocol.WatchListing](c)) != 1 {
		t.Errorf("it is sent %d", len(wallettest.Sent[*protocol.WatchListing](c)))
	}
}
