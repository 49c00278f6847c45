package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// B's operator must move its replicas further apart. It publishes a longer bound on a commit, everybody hears at once, and
// only some minutes later do its commits take longer. They never take as long as it has published.
//
// A's wallet pays itself on B through c, with the gap that c listed before, and claims just before the outgoing escrow expires.
func TestAConnectorLocksNothingUnderAGapThatItKnowsToBeTooShort(t *testing.T) {
	bugs.Open(t, 11, bugs.Always)
	t.Run("control: the bound grows, and nothing was proposed", staleGap{grows: true}.play)
	t.Run("control: it was proposed, and the bound stays", staleGap{proposed: true}.play)
	t.Run("it was proposed just before the bound grew", staleGap{grows: true, proposed: true}.play)
}

type staleGap struct{ grows, proposed bool }

func (g staleGap) play(t *testing.T) {
	s := newStory(t, lines(t, "ledger A\nledger B\nconnector c on=(A,B)"))
	defer s.close()
	defer func() {
		if err := asError(recover()); err != nil {
			t.Fatal(err)
		}
	}()
	play := func(format string, args ...any) {
		for _, l := range lines(t, fmt.Sprintf(format, args...)) {
			s.step(l)
		}
	}
	var listed time.Duration
	s.listener = func(from *machine, e node.Envelope) {
		if m, ok := e.Message.(*protocol.Listing); ok && from.Name == "c" {
			listed = m.Pairs[0].Gap
		}
	}
	play("beyond-bounds\nkill B/wallet") // The first leaves the verdict to this test. B's wallet is in league, and hands nothing back.
	thief, c := &theft{machine: s.named["A/wallet"], name: "stale gap"}, s.named["c"]
	thief.tell(c, &protocol.WatchListing{})
	thief.command("B", &protocol.GetStatus{}) // It makes its links in good time.
	play("wait 1s")

	gap, expiry, slot := listed, s.now.Add(5*time.Minute), protocol.Slot{Payer: "0", Key: protocol.KeyOf(thief.name)}
	terms := protocol.Terms{Mode: protocol.Universal, Deadline: expiry, Receiver: thief.key().Public().Key(), Details: slot.Key}
	hop := protocol.Hop{Ledger: "A", Payee: "c", Amount: 10_001, Expiry: expiry.Add(gap)}
	leg := protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: "0", Amount: 10_000, Expiry: expiry}, Destination: "B"}
	in, out := slot.On("A"), slot.On("A").Onward("c").On("B")
	s.bySlot[slot.Key] = thief.order(&terms)
	s.audit.facts(terms.ID()).accepted = s.now
	fund := func() {
		letter := protocol.NewPostbox(thief.key()).Seal(c.Reader(s.now), terms.ID(), in, &leg)
		thief.command("A", &protocol.Prepare{
			Slot: slot, Payee: "c", Amount: hop.Amount, Terms: terms, Expiry: hop.Expiry,
			Route: protocol.Route{Origin: thief.Name, Letters: [][]byte{letter, []byte("for nobody")}},
		})
		play("wait 500ms")
	}

	if g.proposed { // That is free, so it can be repeated every second until the day comes.
		thief.tell(c, &protocol.Propose{Tag: ownTags, Terms: terms, In: hop, Leg: leg})
	}
	play("wait 500ms")
	if g.grows {
		play("loosen B 10s")
	}
	play("wait 1s")
	t.Logf("c now lists a gap of %v, and is paid with one of %v", listed, gap)
	fund()

	s.runUntil(expiry.Add(-time.Minute))
	if g.grows {
		play("slow B 6s")
	}
	s.runUntil(expiry.Add(-100 * ms))
	thief.command("B", &protocol.Claim{Escrow: out, Signature: thief.key().Sign(terms.ID().Acceptance())})
	play("wait 30s\nheal\nwait 10s")

	balance := func(ledger string) protocol.Amount {
		var b *protocol.Balance
		ask(s.leader(ledger), &protocol.GetBalance{Account: "c"}, func(m *protocol.Balance) bool { b = m; return true })
		if !s.await(5*time.Second, func() bool { return b != nil }) {
			t.Fatalf("%s does not answer", ledger)
		}
		return b.Available + b.Held
	}
	onA, onB := balance("A"), balance("B")
	t.Logf("c began with 100000 on each, and has %d on A and %d on B", onA, onB)
	if onA+onB < 200_000 {
		t.Errorf("PROMISE 2 BROKEN: c has lost %d, with every delay within the bound that was published. It says: %s",
			200_000-onA-onB, s.audit.reported[deed{"c", terms.ID()}])
	}
}
