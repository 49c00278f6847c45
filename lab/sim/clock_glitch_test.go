package sim

import (
	"fmt"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
)

// The connector's clock is wrong for a fifth of a second, and right from then on.
func TestAConnectorTradesAgainOnceItsClockIsRight(t *testing.T) {
	bugs.Open(t, 90, bugs.Always)
	for _, step := range []string{"0s", "-1h", "1h"} { // The first two are controls.
		t.Run(step, func(t *testing.T) {
			s := newStory(t, lines(t, "ledger A\nledger B\nconnector c on=(A,B)"))
			defer s.close()
			defer func() {
				if err := asError(recover()); err != nil {
					t.Fatal(err)
				}
			}()
			script := fmt.Sprintf(`pay under-way
				until c sends=Prepare
				skew c %s
				wait 200ms
				heal
				wait 2m
				pay later
				wait 15s`, step)
			for _, l := range lines(t, script) {
				s.step(l)
			}
			if o := s.byKey["later"]; o.answer == nil || o.answer.State != client.Paid {
				t.Errorf("two minutes after its clock was put right: %s", s.tell(o))
			}
		})
	}
}
