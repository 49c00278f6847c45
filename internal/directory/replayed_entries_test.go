package directory

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A node comes back with an old disk. A firm has signed thirty entries since, a month apart. A member that has kept them is the first to
// reach the node, and goes on offering them, the oldest first. The node has a perfect link to an honest peer, and must catch up within 20 s.
func TestAFirmsOldEntriesHoldUpNoneOfItsNewOnes(t *testing.T) {
	for _, replay := range []bool{false, true} {
		t.Run(fmt.Sprint("replayed: ", replay), func(t *testing.T) {
			firm := connector("firm")
			old, superseded := register(t, firm), []protocol.Entry{}
			for i := range 30 {
				firm.Replace("firm", key(fmt.Sprint("next", i)), 1)
				superseded = append(superseded, firm.Sign())
			}
			current, err := old.With(entries(superseded[29]), Operator)
			if err != nil {
				t.Fatal(err)
			}

			// The honest peer's messages take 20 ms.
			now, began := protocol.Instant(1e15), protocol.Instant(1e15)
			var behind, honest *Gossip
			var inFlight []func()
			link := func(from string, to **Gossip) func(string, wire.Value) {
				return func(name string, m wire.Value) {
					if name != "member" {
						inFlight = append(inFlight, func() { (*to).Hear(now, from, m) })
					}
				}
			}
			behind, honest = NewGossip(old, link("behind", &honest)), NewGossip(current, link("honest", &behind))
			honest.Hear(now, "behind", &protocol.Hello{})
			for ; behind.Held().Firm("firm").Entry.Serial < firm.Serial && now.Sub(began) < time.Hour; now = now.Add(20 * time.Millisecond) {
				for i := 0; replay && i < 29; i++ {
					behind.Hear(now, "member", entries(superseded[i]))
				}
				arriving := inFlight
				inFlight = nil
				for _, arrive := range arriving {
					arrive()
				}
				behind.Ready(now)
				honest.Ready(now)
			}
			if took := now.Sub(began); took > 20*time.Second {
				t.Errorf("PROMISES 8 AND 10 BROKEN: for %v the node refused the firm's key, and took one that was revoked", took)
			}
		})
	}
}

// changedKeys returns a register that knows a firm, and the thirty entries that the firm has signed since.
func changedKeys(t *testing.T) (old *Register, since []protocol.Entry) {
	firm := connector("firm")
	old = register(t, firm)
	for i := range 30 {
		firm.Replace("firm", key(fmt.Sprint("next", i)), 1)
		since = append(since, firm.Sign())
	}
	return old, since
}

// A connector cannot wait 10 s for a ledger's key or address. The replayer has the stolen keys too, and so can make handshakes.
func TestAReplayerDoesNotDelayWhatAnotherBrings(t *testing.T) {
	for _, test := range []struct{ replayers, honest string }{{"member", "peer"}, {"member", ""}, {"", "peer"}} {
		old, since := changedKeys(t)
		c := newChain(old)
		for _, e := range since[:29] {
			c.nodes[0].Take(c.now, test.replayers, entries(e))
		}
		c.nodes[0].Take(c.now, test.honest, entries(since[29]))
		if held := c.last().Firm("firm").Entry.Serial; held != since[29].Serial {
			t.Errorf("%+v: the node has the serial %d", test, held)
		}
	}
}

func TestTheLatestEntryGetsItsFirmsNextTurn(t *testing.T) {
	old, since := changedKeys(t)
	c := newChain(old)
	forged := since[29]
	forged.Serial = 1 << 60
	for _, e := range slices.Concat(since[:5], []protocol.Entry{forged, since[29]}, since[5:29]) {
		c.nodes[0].Take(c.now, "member", entries(e))
	}
	c.now = c.nodes[0].Ready(c.now)
	c.nodes[0].Take(c.now, "member", entries(since[5]))
	if held := c.last().Firm("firm").Entry.Serial; held != since[29].Serial || c.now.Sub(1e15) > CompareEvery+time.Millisecond {
		t.Errorf("after %v the node has the serial %d", c.now.Sub(1e15), held)
	}
}

func TestAStrangerCannotReplayAnEntryInAHandshake(t *testing.T) {
	old, since := changedKeys(t)
	if !old.Introduces(&since[0], key("next0").Public()) || old.Introduces(&since[0], key("stranger").Public()) {
		t.Error("an entry must introduce the key that it lists, and no other")
	}
}

func TestAFirmThatChangesKeysEverySecondIsAlwaysIntroduced(t *testing.T) {
	old, since := changedKeys(t)
	c := newChain(old)
	for _, e := range since {
		c.nodes[0].Take(c.now, "", entries(e))
		if c.last().Firm("firm").Entry.Serial != e.Serial {
			t.Fatalf("its entry %d is refused", e.Serial)
		}
		c.pass(IntroduceEvery)
	}
}
