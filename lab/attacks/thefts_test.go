package attacks_test

// These are TestAMemberRobsAConnector by other means. H pays itself through C, claims at the last moment,
// and tries to keep C from claiming in turn. Whatever else fails does so within the published bounds.

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// junk is how many escrows H parks: 380 MB, which is about all that a ledger holds for one account.
const junk = 35_000

// A thief is H, with what it needs to make escrows.
type thief struct {
	*holder
	t       *testing.T
	network *local.Network
	config  *config.Node
	postbox *protocol.Postbox
	gap     time.Duration
	slots   int
	open    int // Its requests that have no answer.
	answers map[protocol.Refusal]int
}

func newThief(t *testing.T) *thief { return thiefIn(t, start(t, spec, "H")) }

func thiefIn(t *testing.T, n *local.Network) *thief {
	c := must(n.Config("H"))
	return &thief{
		holder: newHolder(t.Context(), c), t: t, network: n, config: c, postbox: protocol.NewPostbox(c.Key),
		gap: gapOf(c), answers: map[protocol.Refusal]int{},
	}
}

// gapOf is the gap that C lists.
func gapOf(c *config.Node) time.Duration {
	return protocol.SafeGap(c.Network.Ledger("A").Bounds(), c.Network.Ledger("B").Bounds(), time.Second)
}

// promptClaim is how long after the outgoing expiry an attack may delay a claim. The rest of the gap is for slow messages, and here there are none.
const promptClaim = 4800 * time.Millisecond

func (h *thief) slot() protocol.Slot {
	h.slots++
	return protocol.Slot{Payer: "H", Key: protocol.KeyOf(fmt.Sprint(h.slots))}
}

// send makes a request as soon as the ledger will take it.
func (h *thief) send(ledger string, p *protocol.Prepare) {
	h.open++
	h.ledgers.Of(ledger).Do(now(), p, func(r *protocol.Reply) {
		h.open--
		h.answers[r.Refusal]++
	})
	h.until(func() bool { return h.ledgers.Of(ledger).Pending() < 2000 })
}

// junk is a cent for C, with the longest route.
func (h *thief) junk(terms protocol.Terms, expiry protocol.Instant) *protocol.Prepare {
	route := protocol.Route{Origin: "nobody", Letters: slices.Repeat([][]byte{make([]byte, protocol.MaxLetter)}, protocol.MaxHops)}
	p := &protocol.Prepare{Slot: h.slot(), Payee: "C", Amount: 1, Route: route, Terms: terms, Expiry: expiry}
	p.Terms.Details = p.Key
	return p
}

// park leaves atomic junk on a ledger. C cannot hand that back.
func (h *thief) park(ledger string, n int) {
	var committee protocol.CommitteeID
	h.ledgers.Of(ledger).Watch(protocol.Watch{After: protocol.Present}, func(m *protocol.Changes) {
		for _, charter := range m.Charters {
			committee = charter.Committee.ID()
		}
	})
	order := client.Order{Key: "for a charter", Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 200, Mode: client.Atomic}
	must(must(h.network.Client("A")).Pay(h.t.Context(), order))
	h.until(func() bool { return committee != protocol.CommitteeID{} })
	terms := protocol.Terms{Mode: protocol.Atomic, Committee: committee, Deadline: now().Add(5 * time.Minute)}
	for parked := 0; parked < n; parked = h.answers[protocol.OK] + h.open {
		h.send(ledger, h.junk(terms, 0))
	}
	h.until(func() bool { return h.open == 0 })
}

// A prize is a large payment from H on A to H on B, which C has forwarded.
type prize struct {
	terms   protocol.Terms
	in, out protocol.EscrowID
}

func (h *thief) sight(ledger string, id protocol.EscrowID, p prize) *protocol.Sighting {
	return h.do(ledger, &protocol.Probe{Escrow: id, Payment: p.terms.ID()}).Body.(*protocol.Sighting)
}

// bait pays until C forwards. It refuses while it is catching up.
func (h *thief) bait(lasting time.Duration) prize {
	const amount = 20_000_000
	for range 20 {
		slot, expiry := h.slot(), now().Add(lasting)
		p := prize{protocol.Terms{Mode: protocol.Universal, Deadline: expiry, Receiver: h.config.Key.Public().Key()}, slot.On("A"), slot.On("A").Onward("C").On("B")}
		leg := &protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: "H", Amount: amount, Expiry: expiry}, Destination: "B"}
		letter := h.postbox.Seal(h.config.Network.Member("C").Key, p.terms.ID(), p.in, leg)
		r := h.do("A", &protocol.Prepare{
			Slot: slot, Payee: "C", Amount: amount + 2, Terms: p.terms, Expiry: expiry.Add(h.gap), Route: protocol.Route{Origin: "H", Letters: [][]byte{letter}},
		})
		for ; r.Refusal == protocol.OK && h.sight("A", p.in, p).State == protocol.Prepared; time.Sleep(50 * time.Millisecond) {
			if h.sight("B", p.out, p).Found {
				return p
			}
		}
		time.Sleep(time.Second)
	}
	h.t.Fatal("C did not forward")
	return prize{}
}

// lastMoment is when H claims.
func (p prize) lastMoment() protocol.Instant { return p.terms.Deadline.Add(-time.Second) }

func (h *thief) claim(p prize) {
	h.until(func() bool { return now() >= p.lastMoment() })
	if r := h.do("B", &protocol.Claim{Escrow: p.out, Signature: h.config.Key.Sign(p.terms.ID().Acceptance())}); r.Refusal != protocol.OK {
		h.t.Fatalf("H's own claim: %s", r.Refusal)
	}
}

func (h *thief) judge(p prize) {
	if h.answers[protocol.OK] < junk {
		h.t.Error("the ledger did not take all the junk")
	}
	h.wantPaid(p)
	h.wantPrompt(p)
}

func (h *thief) wantPrompt(p prize) {
	if took := h.sight("A", p.in, p).SettledAt.Sub(p.terms.Deadline); took >= promptClaim {
		h.t.Errorf("C's claim came %v after its outgoing escrow's expiry", took)
	}
}

// wantPaid waits for the escrow that pays C to settle.
func (h *thief) wantPaid(p prize) {
	in := h.sight("A", p.in, p)
	for ; in.State == protocol.Prepared; in = h.sight("A", p.in, p) {
		time.Sleep(50 * time.Millisecond)
	}
	h.t.Logf("H to C on A: %s, %v after C to H on B. The junk was answered %v", in.State, in.SettledAt.Sub(h.sight("B", p.out, p).SettledAt), h.answers)
	must(0, h.network.Err())
	if in.State != protocol.Executed {
		h.t.Fatal("PROMISES 2 AND 5 BROKEN: H has honest C's money, and its own back")
	}
}

// Whoever starts has 380 MB of junk to read before it comes to the prize.
func TestAMemberRobsAConnectorThatRestarts(t *testing.T) {
	slow.Timed(t)
	for _, next := range []string{"C", local.Standby("C")} {
		t.Run(next, func(t *testing.T) {
			h := newThief(t)
			h.park("A", junk)
			p := h.bait(4 * time.Second)
			h.until(func() bool { return now() >= p.lastMoment() })
			h.network.Kill("C")
			h.claim(p)
			must(0, h.network.Start(next))
			h.judge(p)
		})
	}
}

// The junk expires just before the claim, and then B's leader dies, so that C must resume its stream from before all of it.
func TestAMemberRobsAConnectorAcrossAFailover(t *testing.T) {
	slow.Timed(t)
	h := newThief(t)
	p := h.bait(40 * time.Second) // The link takes over 20 s to carry the junk.
	h.network.Kill("C")           // It does not hand back what came while it was down.
	for i := range junk {
		h.send("B", h.junk(protocol.Terms{Mode: protocol.Universal, Deadline: now()}, packed(i, junk, p.lastMoment().Add(-time.Second))))
	}
	h.until(func() bool { return h.open == 0 }) // Or the ledger would refuse the rest, once C had fallen behind.
	must(0, h.network.Start("C"))
	replicas := must(h.network.Statuses(t.Context(), h.config.Network.Ledger("B").Replicas, time.Second))

	h.until(func() bool { return now() >= p.lastMoment() })
	must(0, h.network.Signal("C", syscall.SIGSTOP)) // For a few milliseconds, so that this leader tells it nothing.
	h.claim(p)
	for name, status := range replicas {
		if status.Leading {
			h.network.Kill(name)
		}
	}
	must(0, h.network.Signal("C", syscall.SIGCONT))
	h.judge(p)
}
