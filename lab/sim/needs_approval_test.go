package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
)

func TestAnOrderThatNeedsApprovalAfterAllWaitsForItsLastLedger(t *testing.T) {
	slow.Medium(t)
	for _, mode := range bothModes {
		for after := time.Duration(0); after < 30*ms; after += 3 * ms {
			s := newStory(t, lines(t, "ledger A replicas=1\nledger B replicas=1\nconnector c on=(A,B)"))
			s.playAll("auto-accept account=B:1\nwait 1s\npay learn amount=1 deadline=90s receiver=unasked\nsettle\nwait 3s\nauto-accept account=B:1 off\nwait 200ms")
			s.playAll(fmt.Sprintf("pay k mode=%s deadline=40s\nuntil A/wallet sends=Prepare\nwait %v\nkill B\nwait 8s\nstart B\nsettle", mode, after))
			if o := s.byKey["k"]; !o.slots[0].Terms.Prompt || o.answer.Failure != nil {
				t.Errorf("in %s mode, with B lost after %v, prompt is %v, and %s", mode, after, o.slots[0].Terms.Prompt, s.tell(o))
			}
			s.close()
		}
	}
}
