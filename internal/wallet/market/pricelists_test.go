package market_test

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func TestASavedListingOutlastsAChangeOfKey(t *testing.T) {
	var saved []byte
	start := func() *wallettest.Counter {
		c := wallettest.New(t)
		c.Market.RecallListings(nil, func(data []byte) error { saved = data; return nil })
		return c
	}
	list := func(c *wallettest.Counter, key string, at time.Duration) {
		c.Step(clock.Add(at), "cheap", wallettest.Signed(key, clock.Add(at), 7))
		for _, job := range c.Ready(clock.Add(at)).Jobs {
			outcome, _ := job()
			c.Market.Kept(outcome.(market.ListingsKept))
		}
	}
	rekey := func(c *wallettest.Counter, stolen bool) {
		members := c.Config.Network.Members
		m := &members[slices.IndexFunc(members, func(m config.Member) bool { return m.Name == "cheap" })]
		m.Firm = firms.Rekeyed(m.Firm, wallettest.Key("next").Public(), stolen)
	}
	recalled := func() *protocol.Listing {
		c := wallettest.New(t)
		rekey(c, true)
		c.Market.RecallListings(saved, nil)
		return c.Market.Peer("cheap").Listing()
	}

	c := start()
	if list(c, "cheap", 0); recalled() == nil {
		t.Error("its key was revoked while the connector was down, and the wallet has forgotten it")
	}
	rekey(c, false)
	list(c, "next", 2*time.Second)
	if l := recalled(); l == nil || l.Issued != clock.Add(2*time.Second) {
		t.Errorf("it had a listing under the new key, which other wallets would take, and saved %+v", l)
	}
}

func TestListingsThatWereSavedWithoutLimitsAreRecalled(t *testing.T) {
	const version, count = 1, 1
	c, listing := wallettest.New(t), wallettest.Signed("cheap", clock, 7)
	c.Market.RecallListings(append([]byte{version, count}, wire.Encode(&protocol.Hearsay{Lister: "cheap", Listing: *listing})...), nil)
	if l := c.Market.Peer("cheap").Listing(); l == nil || l.Signature != listing.Signature {
		t.Errorf("it has %+v", l)
	}
}

func TestNewPricesAreSavedInALullOrAfterTenMinutes(t *testing.T) {
	for busy, want := range map[time.Duration]time.Duration{0: 5 * time.Second, time.Minute: 65 * time.Second, time.Hour: 10 * time.Minute} {
		c, start := wallettest.New(t), clock.Add(time.Hour)
		c.Market.RecallListings(nil, func([]byte) error { return nil })
		c.Step(clock, "cheap", wallettest.Signed("cheap", clock, 7))
		outcome, _ := c.Ready(clock).Jobs[0]()
		c.Market.Kept(outcome.(market.ListingsKept))

		c.Step(start, "cheap", wallettest.Signed("cheap", start, 8))
		waited := time.Duration(0)
		for ; waited < time.Hour && len(c.Ready(start.Add(waited)).Jobs) == 0; waited += time.Second {
			if waited <= busy {
				c.Market.Busy()
			}
		}
		if waited != want {
			t.Errorf("with payments for %v, it saved them after %v", busy, waited)
		}
	}
}
