package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// starve has a connector pay out as many universal payments as it will, of 100,000 on each ledger, and returns what it has lost in the end. It must report each loss.
// Overload is modelled by what it does: the news that the payouts have executed reaches the connector late. If it is alone, the origin never has it.
func starve(t *testing.T, late string, alone bool) (lost int) {
	s := newStory(t, lines(t, "ledger A\nledger B\nconnector c on=(A,B) unlimited"))
	defer s.close()
	s.spec.signedLost = alone
	const orders = 9
	for i := range orders {
		s.playAll(fmt.Sprintf("pay prize%d from=A:%d to=B:1 amount=10000 mode=universal deadline=2s after=1s", i, i%2))
	}
	s.playAll("wait 800ms\ncut B c")
	for i := range orders {
		for _, e := range s.byKey[fmt.Sprint("prize", i)].slots {
			s.audit.deeds[deed{"c", e.payment.id}] = "left to this test"
		}
	}
	s.playAll(fmt.Sprintf("wait %s\nheal\nwait 30s", late))
	if paid := 100_000 - wokenBalance(s, "B", "c"); paid == 0 {
		t.Error("set-up: c has paid out nothing")
	}
	lost = 200_000 - int(wokenBalance(s, "A", "c")+wokenBalance(s, "B", "c"))
	if reported := len(s.audit.reported); reported != (max(lost, 0)+9_999)/10_000 {
		t.Errorf("c has lost %d in payments of 10,000, and reports %d losses", lost, reported)
	}
	return lost
}

func TestAConnectorThatIsStarvedWithinItsGapLosesNothing(t *testing.T) {
	for _, late := range []string{"2s", "5s"} {
		if lost := starve(t, late, true); lost > 0 {
			t.Errorf("%s late, c has lost %d", late, lost)
		}
	}
}

func TestAStarvedConnectorLosesNothingWhileTheOriginHasTheSignature(t *testing.T) {
	if lost := starve(t, "15s", false); lost > 0 {
		t.Errorf("c has lost %d", lost)
	}
}

// The origin has the signature too, with the last ledger's word that it has paid.
func TestAnOriginClaimsForAConnectorThatIsStalled(t *testing.T) {
	slow.Medium(t)
	for _, fault := range []string{"pause c0", "pause c1", "pause c0\npause c1", "kill c1", "cut C c1"} {
		for _, accepts := range []string{"1s", "3900ms"} {
			t.Run(fault+" "+accepts, func(t *testing.T) {
				s := newStory(t, lines(t, "ledger A\nledger B\nledger C\nconnector c0 on=(A,B)\nconnector c1 on=(B,C)"))
				defer s.close()
				s.playAll(fmt.Sprintf("pay k from=A:0 to=C:1 mode=universal deadline=4s after=%s\nwait 800ms\n%s\nwait 40s", accepts, fault))
				if o := s.byKey["k"]; o.answer == nil || o.answer.State != client.Paid {
					t.Errorf("the receiver was paid at a connector's expense:\n%s", s.tell(o))
				}
			})
		}
	}
}

// The limits on liquidity are off, so only the cap keeps it from paying out 90,000.
func TestAConnectorThatIsStarvedForLongerLosesNoMoreThanItsCap(t *testing.T) {
	if lost := starve(t, "15s", true); lost <= 0 || lost > 50_000 {
		t.Errorf("c has lost %d, and its cap is 50,000", lost)
	}
}

func TestAConnectorThatDeclinesUniversalModeIsPaidInAtomicMode(t *testing.T) {
	s := newStory(t, lines(t, "ledger A\nledger B\nconnector c on=(A,B) atomic-only\nconnector dear on=(A,B) fee=5"))
	defer s.close()
	s.playAll("pay one mode=atomic\npay other mode=universal\nsettle")
	for key, want := range map[string]string{"one": "c", "other": "dear"} {
		if o := s.byKey[key]; len(o.slots) != 1 || o.slots[0].Payee != want || o.answer.Failure != nil {
			t.Errorf("it should have gone by %s at the first attempt:\n%s", want, s.tell(o))
		}
	}
}

// ignoreCredits has a wallet believe that each of its payments has arrived as soon as it is locked. That frees its credit, and earns more.
func (w *world) ignoreCredits(from, to string) {
	told, wallet := map[string]bool{}, w.named[walletOf(from)].process
	first := 0
	var look func()
	look = func() {
		for ; first < len(w.orders) && w.orders[first].Deadline.Before(w.now.Time()); first++ {
		}
		for _, o := range w.orders[first:] {
			var id protocol.PaymentID
			if a := o.answer; a != nil && !a.State.Final() && !told[a.ID] && id.UnmarshalText([]byte(a.ID)) == nil {
				told[a.ID] = true
				wallet.core.Step(wallet.clock(), walletOf(to), &protocol.Progress{Payment: id})
			}
		}
		w.after(50*ms, look)
	}
	look()
}

// The nodes could carry about 400 a second, and are left a quarter of that. A short deadline leaves a claim little but its gap.
func TestAStarvedNetworkCostsNoConnectorAUniversalPayment(t *testing.T) {
	slow.Heavy(t)
	const top = 400
	for name, c := range map[string]struct {
		perByte time.Duration
		nodes   []string
	}{"the connector": {1750, []string{"c1"}}, "the hub": {750, []string{"B/0", "B/1", "B/2"}}} {
		for when, calm := range map[string]time.Duration{"at the start": 0, "at the top rate": 3 * time.Second} {
			for _, obeys := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s %s, credits obeyed: %v", name, when, obeys), func(t *testing.T) {
					t.Parallel()
					r := newRush(t, c.perByte, c.nodes...)
					if !obeys {
						r.ignoreCredits("A", "C")
					}
					universal := func() *traffic {
						return &traffic{from: "A", to: "C", perSecond: top, mode: client.Universal, deadline: 4 * time.Second}
					}
					r.offer(calm, universal())
					for _, name := range c.nodes {
						r.named[name].slowByte *= 4
					}
					starved := universal()
					r.offer(12*time.Second, starved)
					r.offer(40 * time.Second)
					if t.Log(starved); obeys && starved.paid < starved.ordered*15/100 {
						t.Error("under 15% is paid")
					}
					s := &story{world: r.world, t: t}
					for _, k := range r.spec.connectors {
						if has := wokenBalance(s, k.ledgers[0], k.name) + wokenBalance(s, k.ledgers[1], k.name); has < 2*k.money || len(r.audit.reported) > 0 {
							t.Errorf("%s has %d of its %d, and %d losses are reported", k.name, has, 2*k.money, len(r.audit.reported))
						}
					}
				})
			}
		}
	}
}

func TestAConnectorThatIsStarvedAtTheTopRatePaysFifteenPercentOnEverySeed(t *testing.T) {
	bugs.Open(t, 4081, bugs.Always)
	for seed := range uint64(10) {
		r := newSeededRush(t, seed+1, meteredSpec(), 1750, "c1")
		before := traffic{from: "A", to: "C", perSecond: 400, mode: client.Universal, deadline: 4 * time.Second}
		starved := before
		r.offer(3*time.Second, &before)
		r.named["c1"].slowByte *= 4
		r.offer(12*time.Second, &starved)
		if r.offer(12 * time.Second); starved.paid < starved.ordered*15/100 {
			t.Errorf("seed %d: %v", seed+1, &starved)
		}
	}
}
