package attacks_test

// Z's wallet pays itself in a circle through C twice: from Z to B, where C pays itself, and back to Z. It has C lock both hops early,
// on two such routes under the same terms. So C's own escrows earn some of its consents, whatever the wallet pays.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A circle is one route: three escrows, and the two links between them.
type circle struct {
	slot protocol.Slot
	ids  [3]protocol.EscrowID
}

var circleHops = [3]protocol.Hop{{Ledger: "Z", Payee: "C", Amount: 1004}, {Ledger: "B", Payee: "C", Amount: 1002}, {Ledger: "Z", Payee: "1", Amount: 1000}}

func (c *circle) link(i int) protocol.Hash {
	return protocol.Link(c.ids[i], circleHops[i], circleHops[i+1])
}

func TestAWalletRobsAConnectorThatIsTwiceOnTwoRoutes(t *testing.T) {
	slow.Heavy(t)
	network := strings.NewReplacer(
		`"ledgers": [`, `"ledgers": [{"id": "Z", "asset": "USD", "scale": 2, "replicas": 1, "customers": 2, "balance": 1000000, "trust": "all"},`,
		`100000000}, "pairs": [`, `100000000, "Z": 100000000}, "pairs": [{"from": "Z", "to": "B", "rate": [1, 1], "fee": 2}, {"from": "B", "to": "Z", "rate": [1, 1], "fee": 2}, `,
	).Replace(spec)
	n := start(t, network, "Z/wallet")
	config := must(n.Config("Z/wallet"))
	h, postbox, key := newHolder(t.Context(), config), protocol.NewPostbox(config.Key), config.Network.Member("C").Key
	must(0, h.mesh.Listen(config.Listen))
	defer h.mesh.StopListening()
	var charter *protocol.Charter
	h.ledgers.Of("A").Watch(protocol.Watch{After: protocol.Present}, func(m *protocol.Changes) {
		if len(m.Charters) > 0 {
			charter = &m.Charters[0]
		}
	})
	must(must(n.Client("A")).Pay(t.Context(), client.Order{Key: "for a charter", Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 200, Mode: client.Atomic}))
	h.until(func() bool { return charter != nil })
	h.do("Z", charter)
	heard := map[protocol.Hash]protocol.Consent{}
	h.hear = func(m any) {
		if m, ok := m.(*protocol.Consented); ok {
			heard[m.Consent.Link] = m.Consent
		}
	}
	pass := func(d time.Duration) { end := now().Add(d); h.until(func() bool { return now() >= end }) }

	// A link is numbered twice its route, and one more if it is the second.
	for name, trick := range map[string]struct {
		required []int
		paid     int // Routes.
		executed int // Escrows.
	}{
		"it pays for both, as it should":     {[]int{0, 1, 2, 3}, 2, 6},
		"it pays for neither":                {[]int{0, 1, 2, 3}, 0, 0},
		"it pays for one":                    {[]int{0, 1, 2, 3}, 1, 0},
		"the terms leave out an unpaid link": {[]int{0, 1, 3}, 1, 0},
		"the terms name one route twice":     {[]int{0, 1, 0, 1}, 1, 3},
	} {
		t.Run(name, func(t *testing.T) {
			terms := protocol.Terms{
				Mode: protocol.Atomic, Committee: charter.Committee.ID(), Deadline: now().Add(2 * time.Second), Receiver: config.Key.Public().Key(),
				Details: protocol.KeyOf(name), Consents: protocol.Hash{1},
			}
			var routes [2]circle
			for r := range routes {
				c := &routes[r]
				c.slot = protocol.Slot{Payer: "0", Key: protocol.KeyOf(fmt.Sprint(name, r))}
				c.ids[0] = c.slot.On("Z")
				c.ids[1] = terms.Onward(c.ids[0], "C").On("B")
				c.ids[2] = terms.Onward(c.ids[1], "C").On("Z")
			}
			var requirements []protocol.Hash
			for _, i := range trick.required {
				requirements = append(requirements, protocol.Require(key, routes[i/2].link(i%2)))
			}
			terms.Consents = protocol.ConsentsOf(requirements)
			for r, c := range routes {
				route := protocol.Route{Origin: config.Name, Letters: [][]byte{nil, nil, []byte("for nobody")}}
				for i := range 2 {
					route.Letters[i] = postbox.Seal(key, terms.ID(), c.ids[i], &protocol.Leg{Out: circleHops[i+1], Destination: "Z", Consent: &key})
				}
				h.out.Send("C", &protocol.Lock{Terms: terms, Incoming: c.ids[0], In: circleHops[0], Route: route, Requirements: requirements})
				h.out.Send("C", &protocol.Lock{Terms: terms, Incoming: c.ids[1], In: circleHops[1], Route: route.Rest(), Requirements: requirements})
				if pass(200 * time.Millisecond); r < trick.paid {
					h.do("Z", &protocol.Prepare{Slot: c.slot, Payee: "C", Amount: circleHops[0].Amount, Terms: terms, Route: route})
				}
			}
			state := func(c circle, i int) *protocol.Sighting {
				return h.do(circleHops[i].Ledger, &protocol.Probe{Escrow: c.ids[i], Payment: terms.ID()}).Body.(*protocol.Sighting)
			}
			if pass(300 * time.Millisecond); !state(routes[0], 2).Found {
				t.Fatal("C locked nothing")
			}

			// It submits the consents that it has, and then again with the last of those in each gap.
			var padded []protocol.Consent
			for _, i := range trick.required {
				consent, ok := heard[routes[i/2].link(i%2)]
				if !ok {
					consent = heard[routes[0].link(1)]
					consent.Link = routes[i/2].link(i % 2)
				}
				padded = append(padded, consent)
			}
			genuine := slices.DeleteFunc(slices.Clone(padded), func(c protocol.Consent) bool { return heard[c.Link].Link != c.Link })
			for _, consents := range [][]protocol.Consent{genuine, padded} {
				m := config.Key.Submit(protocol.Response{Terms: terms, Accept: true, Consents: consents, Ledgers: []string{"Z", "B"}})
				for _, member := range charter.Committee.Members {
					h.out.Send(config.Network.Identified(member.Identity).Name, m)
				}
			}
			pass(terms.Deadline.Add(refundBound).Sub(now()))
			executed := 0
			for _, c := range routes {
				for i := range c.ids {
					switch e := state(c, i); {
					case e.Found && e.State == protocol.Prepared:
						t.Errorf("escrow %d is still held", i)
					case e.Found && e.State == protocol.Executed:
						executed++
					}
				}
			}
			if executed != trick.executed {
				t.Errorf("PROMISE BROKEN: %d escrows executed, and %d should have", executed, trick.executed)
			}
		})
	}
}
