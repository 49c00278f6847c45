package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
)

// The connector's link with the outgoing ledger's leader is cut, and it is paused for less than its downtime.
// The leader seeks it three times meanwhile, and gives up. Both followers could relay.
func TestAConnectorIsFoundThoughItWasPausedWhileItWasSought(t *testing.T) {
	slow.Medium(t)
	for i := range 12 { // The directory's gossip, every 10 s, may happen to save it.
		form, idle := []string{"only the cut", "only the pause", "both"}[i%3], time.Duration(1+i/3*3)*time.Second
		t.Run(form+" after "+idle.String(), func(t *testing.T) {
			s := strainedStory{newStory(t, lines(t, "ledger A\nledger B\nconnector c0 on=(A,B)\ndowntime 3s"))}
			t.Cleanup(s.close)
			s.play("pay first mode=universal\nwait %v", idle)
			s.play("pay early mode=universal deadline=3s receiver=deadline after=1650ms")
			s.play("pay late mode=universal deadline=3s receiver=deadline after=1700ms\nwait 4690ms")
			if form != "only the pause" {
				s.sever(s.leader("B"), s.named["c0"])
			}
			if form != "only the cut" {
				s.named["c0"].pause()
				s.after(2900*time.Millisecond, s.named["c0"].resume)
			}
			s.play("wait 15s")
			if o := s.byKey["late"]; o.answer.State != client.Paid {
				t.Error(s.tell(o))
			}
		})
	}
}
