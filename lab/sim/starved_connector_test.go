package sim

import (
	"fmt"
	"testing"

	"example.com/relay/lab/bugs"
)

// Overload is modelled by what it does: the news that a payout has executed reaches the connector late.
func TestAConnectorThatIsStarvedForLongerThanItsGapLosesNothing(t *testing.T) {
	bugs.Open(t, 862, bugs.Always)
	for _, late := range []string{"2s", "15s"} { // The first is a control.
		t.Run(late, func(t *testing.T) {
			s := newStory(t, lines(t, "ledger A\nledger B\nconnector c on=(A,B)"))
			defer s.close()
			play := func(script string) {
				for _, l := range lines(t, script) {
					s.step(l)
				}
			}
			play("pay prize to=B:1 amount=30000 mode=universal deadline=2s after=1s\nuntil B/wallet sends=Claim")
			s.audit.deeds[deed{"c", s.byKey["prize"].slots[0].payment.id}] = "left to this test"
			play(fmt.Sprintf("cut B c\nwait %s\nheal\nwait 30s", late))
			if has := wokenBalance(s, "A", "c") + wokenBalance(s, "B", "c"); has < 200_000 {
				t.Errorf("c has lost %d\n%s", 200_000-has, s.tell(s.byKey["prize"]))
			}
		})
	}
}
