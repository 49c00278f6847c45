package sim

import (
	"fmt"
	"strings"
	"testing"

	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A sleepyChain is twelve ledgers in a row, with a cheap and a dear connector between neighbours.
type sleepyChain struct {
	*story
	watches map[string]bool // Those that L0's wallet has begun since the start, and not ended.
}

func newSleepyChain(t *testing.T) *sleepyChain {
	text := "sleepy\nledger L0 replicas=1"
	for i := 1; i < 12; i++ {
		text += fmt.Sprintf("\nledger L%[2]d replicas=1\nconnector cheap%[2]d on=(L%[1]d,L%[2]d) fee=1\nconnector dear%[2]d on=(L%[1]d,L%[2]d) fee=10", i-1, i)
	}
	c := &sleepyChain{newStory(t, lines(t, text)), map[string]bool{}}
	t.Cleanup(c.close)
	c.listener = func(from *machine, e node.Envelope) {
		if _, begins := e.Message.(*protocol.WatchListing); begins && from.Name == "L0/wallet" {
			c.watches[e.To] = true
		} else if _, ends := e.Message.(*protocol.Unwatch); ends && from.Name == "L0/wallet" {
			delete(c.watches, e.To)
		}
	}
	return c
}

func (c *sleepyChain) play(t *testing.T, text string) string {
	for _, l := range lines(t, text) {
		c.step(l)
	}
	return c.news()
}

func (c *sleepyChain) mustPay(t *testing.T, key string, cost int) {
	t.Helper()
	news := c.play(t, "pay "+key+" from=L0:0 to=L4:1 max=200 mode=auto\nsettle")
	if !strings.Contains(news, fmt.Sprintf("%s: paid, atomic\n  L0: 0 pays cheap1 %d,", key, cost)) {
		t.Fatalf("it should have cost %d:\n%s", cost, news)
	}
}

func TestAWalletLinksOnlyToThePeersInUse(t *testing.T) {
	slow.Medium(t)
	c := newSleepyChain(t)
	c.mustPay(t, "first", 104)
	var woken []string
	for name := range c.watches {
		if woken = append(woken, name); !strings.Contains("cheap1 cheap2 cheap3 cheap4 L4/wallet", name) {
			t.Errorf("the payment woke %s, which is not on its route", name)
		}
	}
	if len(woken) < 2 {
		t.Fatalf("set-up: only %v were asleep", woken)
	}
	if c.play(t, "wait 5m20s"); len(c.watches) > 1 { // One may be having a visit.
		t.Errorf("it still watches %v", c.watches)
	}
	c.mustPay(t, "second", 104)
}

func TestAWalletLinksAheadToItsNearestPeers(t *testing.T) {
	slow.Medium(t)
	c := newSleepyChain(t)
	c.named["L0/wallet"].config.Wallet.LinkToAll = 21 // Of 34. It keeps nine of them in any case.
	c.play(t, "kill L0/wallet\nstart L0/wallet\nwait 6m")
	for hop := 1; hop <= 3; hop++ {
		for _, name := range []string{fmt.Sprint("cheap", hop), fmt.Sprint("dear", hop), fmt.Sprintf("L%d/wallet", hop)} {
			if !c.watches[name] {
				t.Errorf("with no payments, it has no link to %s", name)
			}
		}
	}
	if len(c.watches) > 22 { // One may be having a visit.
		t.Errorf("it watches %d peers: %v", len(c.watches), c.watches)
	}
}

func TestNothingIsLockedForAConnectorThatDiedInItsSleep(t *testing.T) {
	for _, fault := range []string{"kill", "pause"} {
		c := newSleepyChain(t)
		c.play(t, fault+" cheap2\n"+fault+" cheap3\n"+fault+" cheap4\nwait 2s")
		if c.mustPay(t, "p", 131); !c.watches["cheap2"] || !c.watches["cheap3"] || !c.watches["cheap4"] {
			t.Fatalf("set-up: it woke only %v", c.watches)
		}
		if slots := c.orders[0].slots; len(slots) != 1 {
			t.Errorf("after a %s, the payment took %d attempts", fault, len(slots))
		}
	}
}

func TestARestartedWalletWithOffersOpenLinksToConnectorsByDegrees(t *testing.T) {
	slow.Medium(t)
	c := newSleepyChain(t)
	connectors := func() (n int) {
		for name := range c.watches {
			if !strings.HasSuffix(name, "/wallet") {
				n++
			}
		}
		return n
	}
	wallet := c.named["L0/wallet"]
	wallet.config.Wallet.LinkToAll, wallet.keepsFiles = 0, true
	c.play(t, "wait 1m\npay open from=L1:0 to=L0:1 max=200 deadline=60s receiver=never\nwait 1s\nkill L0/wallet")
	clear(c.watches)
	if c.play(t, "start L0/wallet\nwait 500ms"); connectors() > 10 {
		t.Errorf("with an offer open, it dialled %d of its 22 connectors at once", connectors())
	}
	c.mustPay(t, "p", 104)
	if c.play(t, "wait 6m"); connectors() != 22 {
		t.Errorf("in the end it watches %d of the 22", connectors())
	}
}
