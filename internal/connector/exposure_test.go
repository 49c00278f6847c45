package connector

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// newCautiousDesk has the default cap on universal money.
func newCautiousDesk(t *testing.T, change func(*config.ConnectorSettings)) *desk {
	d, s := newDesk(t, vfs.NewMem()), settings(1)
	s.UniversalPercent = 0
	change(s)
	if err := d.configure(s); err != nil {
		t.Fatal(err)
	}
	return d
}

func TestAtMostHalfOfAnAccountIsInUniversalPayments(t *testing.T) {
	d := newCautiousDesk(t, func(s *config.ConnectorSettings) { s.Limits.Off = true })
	if d.propose(1, money, money/2+1, protocol.OverLimit); d.answer.Passing {
		t.Error("it says that more than its cap may fit later")
	}
	paid := d.fund(d.propose(1, money, 30_000, protocol.OK))
	d.propose(2, money, 20_000, protocol.OK)
	d.propose(3, 10, 1, protocol.OverLimit)

	d.accept(paid) // It now has 70,000, of which 20,000 are set aside.
	d.answerClaim(protocol.OK)
	d.propose(3, money, 15_001, protocol.OverLimit)
	d.propose(3, money, 15_000, protocol.OK)
	d.clock = d.clock.Add(holdTime + time.Millisecond)
	if d.step("", nil); d.accounts["B"].exposure.money != 0 || d.accounts["A"].exposure.claims.Total() != 0 {
		t.Errorf("with nothing under way it counts %+v", d.accounts["B"].exposure)
	}
}

func TestGriefersLeaveRoomUnderTheCap(t *testing.T) {
	d := newCautiousDesk(t, func(*config.ConnectorSettings) {})
	d.useUp(anyLine) // Nor is a wallet refused that stays within its line.
	if left := d.universalLeft(d.accounts["B"]); left < money/10 {
		t.Errorf("they have left %d", left)
	}
}

func TestAConnectorCanDeclineUniversalMode(t *testing.T) {
	d := newCautiousDesk(t, func(s *config.ConnectorSettings) { s.AtomicOnly = true })
	d.propose(1, 102, 100, protocol.Unsupported)
	if len(d.shown.Pairs) != 2 || d.shown.Pairs[0].Gap != config.LongestLock {
		t.Errorf("wallets are told %+v", d.shown.Pairs)
	}
}

func TestAConnectorThatLagsTakesNoMoreForAGap(t *testing.T) {
	for _, late := range []string{"nothing", "the news", "the claim"} {
		t.Run(late, func(t *testing.T) {
			d := newDesk(t, vfs.NewMem())
			d.askedOf = map[*protocol.Request]string{}
			gap := gap(&d.accounts["A"].venue, &d.accounts["B"].venue, 0)
			took := map[string]time.Duration{"the news": gap / 2, "the claim": gap / 2}
			took[late] += time.Millisecond
			wait := func(time time.Duration) { // The ledgers answer all else, and so are not slow.
				for _, r := range d.requests {
					if _, claim := r.Body.(*protocol.Claim); !claim {
						d.step(cmp.Or(d.askedOf[r], "A/0"), &protocol.Reply{Tag: r.Tag})
						d.step(cmp.Or(d.askedOf[r], "B/0"), &protocol.Reply{Tag: r.Tag})
					}
				}
				d.requests = slices.DeleteFunc(d.requests, func(r *protocol.Request) bool { return d.askedOf[r] == "" })
				d.clock = d.clock.Add(time)
			}
			out := d.fund(d.propose(1, 102, 100, protocol.OK))
			out.State, out.SettledAt, out.Acceptance = protocol.Executed, d.clock, accepted(out.Terms)
			wait(took["the news"])
			d.show("B", out)
			wait(took["the claim"])
			d.answerClaim(protocol.OK)
			if late != "nothing" {
				d.propose(1, 102, 100, protocol.LedgerSlow)
				wait(gap)
			}
			d.propose(1, 102, 100, protocol.OK)
		})
	}
}

func TestAConnectorThatIsBehindWithItsNewsPaysNothingOut(t *testing.T) {
	for _, late := range []time.Duration{0, time.Millisecond} {
		d := newDesk(t, vfs.NewMem())
		d.fund(d.propose(1, 102, 100, protocol.OK))
		d.prepare = nil
		m := d.propose(1, 102, 100, protocol.OK)
		in := onA(m.Terms.ID(), protocol.Prepare{Payee: "C", Amount: m.In.Amount, Terms: m.Terms, Expiry: m.In.Expiry})
		in.PreparedAt = d.clock.Add(-d.gapBetween(d.accounts["A"], d.accounts["B"])/2 - late)
		in.Route = protocol.Route{Origin: wallet, Letters: [][]byte{d.postbox.Seal(d.config.Key.Public(), m.Terms.ID(), in.ID, &m.Leg)}}
		d.show("A", in)
		voids := slices.ContainsFunc(d.requests, func(r *protocol.Request) bool { _, ok := r.Body.(*protocol.Void); return ok })
		if paysOut := d.prepare != nil; paysOut != (late == 0) || voids == paysOut {
			t.Errorf("%v beyond half of its gap, it pays out: %v, and voids: %v", late, paysOut, voids)
		}
	}
}

// What a gap has for an outage, or for another pair's slow ledger, is no time for the line.
func TestALongerGapGivesALineNoMoreClaims(t *testing.T) {
	room := func(change func(*desk)) int {
		d := newDesk(t, vfs.NewMem())
		change(d)
		d.propose(1, 1000, 100, protocol.OK)
		return d.accounts["B"].exposure.claims.Size
	}
	withDowntime := func(downtime time.Duration) func(*desk) {
		return func(d *desk) {
			s := settings(1)
			s.Downtime.Duration = downtime
			if err := d.configure(s); err != nil {
				t.Fatal(err)
			}
		}
	}
	if usual, got := room(withDowntime(time.Second)), room(withDowntime(10*time.Minute)); got != usual {
		t.Errorf("with a long downtime the line has room for %d, and not %d", got, usual)
	}
	usual := room(func(*desk) {})
	if got := room(func(d *desk) { d.step("A/0", &protocol.Leading{Term: 1, Fragile: true}); d.show("A") }); got != usual {
		t.Errorf("while a ledger is fragile the line has room for %d, and not %d", got, usual)
	}
	beside := func(commitMS int) func(*desk) {
		return func(d *desk) {
			network := &config.Directory{Format: config.Format, Members: slices.Clone(d.config.Network.Members)}
			network.Ledgers = []config.Ledger{{ID: "A", CommitMS: 1e5}, {ID: "B", CommitMS: 1e5}, {ID: "Q", CommitMS: commitMS}}
			network.Members = append(network.Members, config.Member{Name: "Q/0", Role: config.Replica, Key: receiver.Public(), Ledger: "Q"})
			if err := network.Index(); err != nil {
				t.Fatal(err)
			}
			s := settings(1)
			d.config.Network, s.Pairs = network, append(s.Pairs, config.Pair{From: "Q", To: "B", Rate: [2]uint64{1, 1}})
			if err := d.configure(s); err != nil {
				t.Fatal(err)
			}
		}
	}
	if got := room(beside(100)); got >= usual {
		t.Errorf("news for a pair with a shorter gap would wait behind that of %d others, and the usual room is %d", got, usual)
	}
}
