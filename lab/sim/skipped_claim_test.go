package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// A's wallet parks cents for the connector, and then pays itself through it with a deadline of five minutes.
// The connector is down for 15 s, in which the thief claims. It comes back with minutes in which to claim in turn.
func TestAConnectorThatIsBackInTimeClaimsBehindParkedDust(t *testing.T) {
	bugs.Open(t, 24, bugs.Always)
	for _, test := range []struct {
		name   string
		dust   int
		outage time.Duration
	}{
		{"control: little dust", 100, 15 * time.Second},
		{"control: a short outage", 4500, 5 * time.Second},
		{"45 dollars of dust", 4500, 15 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newStory(t, lines(t, "ledger A replicas=1\nledger B replicas=1\nconnector c on=(A,B)"))
			defer s.close()
			defer func() {
				if err := asError(recover()); err != nil {
					t.Fatal(err)
				}
			}()
			for _, l := range lines(t, "pay for-a-charter\nsettle\nkill B/wallet") { // That wallet is in league, and hands nothing back.
				s.step(l)
			}
			s.audit.beyondBounds = true // So that the verdict is this test's own.
			wait := func(d time.Duration) { s.runUntil(s.now.Add(d)) }
			thief, c := &theft{machine: s.named[walletOf("A")], name: "behind dust"}, s.named["c"]
			letters := protocol.NewPostbox(thief.key())
			padding := slices.Repeat([][]byte{make([]byte, protocol.MaxLetter)}, protocol.MaxHops-1)
			pay := func(terms protocol.Terms, amount protocol.Amount, expiry protocol.Instant, out protocol.Hop) protocol.EscrowID {
				slot := protocol.Slot{Payer: "0", Key: terms.Details}
				letter := letters.Seal(c.Reader(s.now), terms.ID(), slot.On("A"), &protocol.Leg{Out: out, Destination: "B"})
				s.bySlot[slot.Key] = thief.order(&terms)
				thief.command("A", &protocol.Prepare{
					Slot: slot, Payee: "c", Amount: amount, Terms: terms, Expiry: expiry,
					Route: protocol.Route{Origin: thief.Name, Letters: append([][]byte{letter}, padding...)},
				})
				return slot.On("A")
			}

			// The connector refuses each of these as too cheap, and cannot hand back an atomic escrow.
			dust := protocol.Terms{Mode: protocol.Atomic, Committee: s.audit.committee(), Deadline: s.now.Add(9 * time.Minute), Receiver: thief.key().Public().Key()}
			for i := range test.dust {
				dust.Details = protocol.KeyOf(fmt.Sprint("dust ", i))
				if pay(dust, 1, 0, protocol.Hop{Ledger: "B", Payee: "0", Amount: 1}); i%100 == 0 {
					wait(50 * ms)
				}
			}
			wait(time.Second)
			terms := protocol.Terms{Mode: protocol.Universal, Deadline: s.now.Add(5 * time.Minute), Receiver: dust.Receiver, Details: protocol.KeyOf("prize")}
			expiry := terms.Deadline.Add(time.Minute)
			in := pay(terms, 30_001, expiry, protocol.Hop{Ledger: "B", Payee: "0", Amount: 30_000, Expiry: terms.Deadline})
			out := in.Onward("c").On("B")
			wait(time.Second)

			c.kill(kept)
			s.audit.facts(terms.ID()).accepted = s.now
			thief.command("B", &protocol.Claim{Escrow: out, Signature: thief.key().Sign(terms.ID().Acceptance())})
			wait(test.outage)
			c.start()
			left := expiry.Sub(s.now)
			s.await(left+time.Second, func() bool { return s.audit.escrows[in].State != protocol.Prepared })

			if paid := s.audit.escrows[out]; paid == nil || paid.State != protocol.Executed {
				t.Fatal("the set-up is wrong: the connector has not paid out")
			}
			if owed := s.audit.escrows[in]; owed.State != protocol.Executed {
				t.Errorf("the connector paid 30,000 on B, was back with %v in which to claim, and its 30,001 on A was %s. Losses that it reports: %d",
					left.Round(time.Second), owed.State, len(s.audit.reported))
			}
		})
	}
}
