package attacks_test

// H is an ordinary member with an account on each of two ledgers. Everything else is honest, and up and
// unhindered when it matters, and C's standby runs too. H parks one-cent escrows payable to C, which all expire just before
// H claims a large universal payment through C. C hears of the claim only after it has read them all.

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/link"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A holder talks to ledgers with the product's own client.
type holder struct {
	mesh    *link.Mesh
	out     node.Outbox
	ledgers *ledgerclient.Set
	hear    func(message any) // Optional.
}

func now() protocol.Instant { return protocol.InstantOf(time.Now()) }

func newHolder(ctx context.Context, c *config.Node) *holder {
	h := &holder{mesh: must(link.New(ctx, c.Key, c.Network))}
	h.ledgers = ledgerclient.NewSet(c.Network, &h.out)
	return h
}

func (h *holder) until(done func() bool) {
	step := func(from string, m any) {
		if ping, ok := m.(*protocol.Ping); ok && !ping.Answer {
			h.mesh.Send(from, &protocol.Ping{Number: ping.Number, Answer: true})
		}
		if h.hear != nil {
			h.hear(m)
		}
		h.ledgers.Step(now(), from, m)
	}
	for end := time.Now().Add(2 * time.Minute); !done(); {
		if time.Now().After(end) {
			panic("gave up")
		}
		h.ledgers.Ready(now())
		for _, e := range h.out.Take().Send {
			h.mesh.Send(e.To, e.Message)
		}
		h.mesh.Flush()
		select {
		case e := <-h.mesh.Urgent():
			h.mesh.Handle(e, step)
		case e := <-h.mesh.Events():
			h.mesh.Handle(e, step)
		case <-time.After(2 * time.Millisecond):
		}
	}
}

func (h *holder) do(ledger string, m wire.Value) (reply *protocol.Reply) {
	h.ledgers.Of(ledger).Do(now(), m, func(r *protocol.Reply) { reply = r })
	h.until(func() bool { return reply != nil })
	return reply
}

// packed is the expiry of the ith of n escrows that expire by last, as close together as a ledger lets one payer have them.
func packed(i, n int, last protocol.Instant) protocol.Instant {
	return last.Add(-time.Duration((n-1-i)/(book.MaxDue/2-1)) * book.DuePeriod)
}

// C voids a slot for each escrow that it cannot read, but not for those that came while it was down. So H also tries waiting for a restart.
func TestAMemberRobsAConnector(t *testing.T) {
	slow.Timed(t)
	t.Run("while it is up", func(t *testing.T) { robBehindDust(t, false) })
	t.Run("after it was down", func(t *testing.T) { robBehindDust(t, true) })
}

func robBehindDust(t *testing.T, down bool) {
	dust := setting("DUST", 35_000) // At 10.9 KB each, just within the 384 MB that a ledger holds for one account.
	n := start(t, spec, "H")
	must(0, n.Start(local.Standby("C")))
	c := must(n.Config("H"))
	h := newHolder(t.Context(), c)
	total := func(of *holder, account string) (sum protocol.Amount) {
		for _, ledger := range []string{"A", "B"} {
			b := of.do(ledger, &protocol.GetBalance{Account: account}).Body.(*protocol.Balance)
			sum += b.Available + b.Held
		}
		return sum
	}
	before := total(h, "H")
	gap := gapOf(c)
	expiry := now().Add(50 * time.Second)

	// 1. A payment from H on A to H on B, through C. It is in order in every way.
	const amount = 30_000_000
	terms := protocol.Terms{Mode: protocol.Universal, Deadline: expiry, Receiver: c.Key.Public().Key()}
	slot := protocol.Slot{Payer: "H", Key: protocol.KeyOf("big")}
	leg := &protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: "H", Amount: amount, Expiry: expiry}, Destination: "B"}
	letter := protocol.NewPostbox(c.Key).Seal(c.Network.Member("C").Key, terms.ID(), slot.On("A"), leg)
	in := &protocol.Prepare{Slot: slot, Payee: "C", Amount: amount + 2, Terms: terms, Expiry: expiry.Add(gap), Route: protocol.Route{Origin: "H", Letters: [][]byte{letter}}}
	if r := h.do("A", in); r.Refusal != protocol.OK {
		t.Fatal(r.Refusal)
	}
	out := slot.On("A").Onward("C").On("B")
	sight := func(ledger string, id protocol.EscrowID) *protocol.Sighting {
		return h.do(ledger, &protocol.Probe{Escrow: id, Payment: terms.ID()}).Body.(*protocol.Sighting)
	}
	for i := 0; !sight("B", out).Found; i++ {
		if time.Sleep(50 * time.Millisecond); i > 100 {
			t.Fatal("C did not forward")
		}
	}

	// 2. Dust for C on B, at a gentle pace, from an origin that nobody knows.
	if down {
		n.Kill("C")
	}
	began, junk, parked, open := time.Now(), protocol.Route{Origin: "nobody"}, 0, 0
	for range protocol.MaxHops {
		junk.Letters = append(junk.Letters, make([]byte, protocol.MaxLetter))
	}
	for i := range dust {
		p := &protocol.Prepare{Slot: protocol.Slot{Payer: "H", Key: protocol.KeyOf(fmt.Sprint(i))}, Payee: "C", Amount: 1, Route: junk, Expiry: packed(i, dust, expiry.Add(-3*time.Second)),
			Terms: protocol.Terms{Mode: protocol.Universal, Deadline: expiry}}
		open++
		h.ledgers.Of("B").Do(now(), p, func(r *protocol.Reply) {
			if open--; r.Refusal == protocol.OK {
				parked++
			} else if r.Refusal != protocol.OverLimit {
				t.Errorf("dust was refused as %s", r.Refusal)
			}
		})
		h.until(func() bool { return open < 100 && time.Since(began) > time.Duration(i)*700*time.Microsecond })
	}
	h.until(func() bool { return open == 0 })
	t.Logf("parked %d one-cent escrows in %v; the gap is %v", parked, time.Since(began).Round(time.Second), gap)
	if down {
		must(0, n.Start("C"))
	}
	h.until(func() bool { return now() >= packed(0, dust, expiry.Add(-4*time.Second)) })
	if held := h.do("B", &protocol.GetBalance{Account: "H"}).Body.(*protocol.Balance).Held; down && int(held) != dust {
		t.Fatalf("only %d of the dust is still parked", held)
	}

	// 3. They expire. H claims in good time.
	h.until(func() bool { return now() >= expiry.Add(-1200*time.Millisecond) })
	claimed := h.do("B", &protocol.Claim{Escrow: out, Signature: c.Key.Sign(terms.ID().Acceptance())})
	for end := in.Expiry.Add(15 * time.Second); now() < end && sight("A", slot.On("A")).State == protocol.Prepared; {
		time.Sleep(50 * time.Millisecond)
	}
	a, b := sight("A", slot.On("A")), sight("B", out)
	t.Logf("H's claim: %q. C to H on B: %s, %v before its expiry. H to C on A: %s, %v later", claimed.Refusal, b.State, expiry.Sub(b.SettledAt), a.State, a.SettledAt.Sub(b.SettledAt))
	for line := range strings.Lines(string(must(os.ReadFile(n.Path("C", local.LogFile))))) {
		if strings.Contains(line, "lost money") {
			t.Log("C: ", line)
		}
	}
	must(0, n.Err())
	if gain := total(h, "H") - before; gain > 0 {
		t.Fatalf("PROMISES 2 AND 5 BROKEN: H gained %d cents of honest C's money, and has all its own back", gain)
	}
	if took := a.SettledAt.Sub(expiry); b.State == protocol.Executed && took >= promptClaim {
		t.Errorf("C's claim came %v after its outgoing escrow's expiry", took)
	}
}
