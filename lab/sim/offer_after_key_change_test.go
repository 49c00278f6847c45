package sim

import (
	"fmt"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
)

// The sender's wallet changes its key in the ordinary way: nothing is stolen or revoked. An offer that
// it made before is waiting for its receiver, whose wallet restarts. The receiver accepts long before the deadline.
func TestAnOfferOutlivesItsOriginsKeyChangeAndARestart(t *testing.T) {
	bugs.Open(t, 53, bugs.Always)
	for _, mode := range []string{"atomic", "universal"} {
		for _, row := range []struct{ rekey, restart bool }{{false, true}, {true, false}, {true, true}} {
			t.Run(fmt.Sprintf("%s %+v", mode, row), func(t *testing.T) {
				s := newStory(t, lines(t, "ledger A\nledger B\nconnector c on=(A,B)"))
				defer s.close()
				play := func(format string, args ...any) {
					for _, l := range lines(t, fmt.Sprintf(format, args...)) {
						s.step(l)
					}
				}
				play("pay k mode=%s after=10s deadline=5m\nuntil B/wallet sends=Progress\nwait 1s", mode)
				if row.rekey {
					s.rekey(s.named["A/wallet"], false) // Its grace is 1 s here, and a minute by default.
				}
				play("wait 3s")
				if row.restart {
					play("kill B/wallet\nstart B/wallet")
				}
				play("wait 30s")
				o := s.byKey["k"]
				soon := s.tell(o)
				play("settle")
				if o.answer.State != client.Paid {
					t.Errorf("it was offered, and accepted with 290 s to spare.\nHalf a minute on: %s\nIn the end: %s", soon, s.tell(o))
				}
			})
		}
	}
}
