package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
)

// A payment to a merchant that accepts automatically is under way when its committee loses its quorum, which is the
// fault of neither of its wallets. Two days after all is well again, the merchant must be payable during a siege.
func TestAMerchantIsPayableInASiegeTwoDaysAfterAnOutage(t *testing.T) {
	bugs.Open(t, 107, bugs.Always)
	for _, outage := range []time.Duration{5 * time.Second, 3 * time.Hour} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			s := newStory(t, lines(t, "ledger A\nledger B\nconnector c on=(A,B) money=1000"))
			defer s.close()
			play := func(format string, args ...any) {
				for _, l := range lines(t, fmt.Sprintf(format, args...)) {
					s.step(l)
				}
			}
			// Every node is paused for most of a wait, which only saves the simulator's time.
			pass := func(d time.Duration) {
				s.now = s.now.Add(d)
				play("wait 1s")
			}
			play("auto-accept account=B:1\npay warm-up to=B:0 amount=1\nsettle\nwait 1s")
			// In a first siege the sender's wallet learns of the merchant's standing consent, and the merchant is paid.
			play("pay early-grief from=A:2 to=B:2 amount=500 deadline=3s receiver=never\nwait 200ms\npay first receiver=unasked\nsettle\nwait 1s")
			play("pay caught amount=250 receiver=unasked\nuntil c sends=Prepare")
			play("kill N2\nkill N3\nwait 1s")
			pass(outage)
			play("start N2\nstart N3\nsettle\nwait 5s")
			if slots := s.byKey["caught"].slots; !slots[0].Terms.Prompt {
				t.Fatalf("the payment that was caught was not prompt:\n%s", s.news())
			}
			pass(48 * time.Hour)
			play("wait 2m\npay grief from=A:2 to=B:2 amount=350 deadline=15s receiver=never\nwait 1s")
			play("pay prompt from=A:1 amount=100 deadline=5s receiver=unasked\nsettle")
			if o := s.byKey["prompt"]; o.answer.State != client.Paid {
				t.Errorf("%s\n%s", s.tell(s.byKey["grief"]), s.tell(o))
			}
		})
	}
}
