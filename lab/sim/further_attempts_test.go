package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

func TestAnOrderWaitsForItsOnlyConnectorThoughThatHasStalledOnce(t *testing.T) {
	s := newStory(t, lines(t, "ledger A\nledger B\nconnector c0 on=(A,B)"))
	defer s.close()
	for _, l := range lines(t, "pay rent deadline=50s\nuntil A/wallet sends=Prepare\npause c0\nwait 8s\nheal\nsettle") {
		s.step(l)
	}
	if o := s.byKey["rent"]; o.answer.State != client.Paid || o.answer.Attempt != 1 {
		t.Error(s.tell(o))
	}
}

// The backup has the first attempt, which c0 stalls. In the lost window that is called off, and the order ends.
func TestAnOrderWhoseEndARestoreHasLostIsNotTriedAgain(t *testing.T) {
	attack(t, func(d *disaster) {
		d.listener = func(from *machine, e node.Envelope) {
			if r, ok := e.Message.(*protocol.Request); ok && from.Name == "A/wallet" {
				if _, ok := r.Body.(*protocol.Prepare); ok {
					d.listener = nil
					d.named["c0"].pause()
				}
			}
		}
		d.send(time.Second, client.Atomic, workload.Decline, 50*time.Second)
		o := d.orders[0]
		d.at(8*time.Second, d.named["c0"].resume)
		d.at(15*time.Second, func() {
			if o.action = workload.Accept; o.answer == nil || o.answer.State != client.Refunded {
				t.Errorf("set-up: its sender has been told %+v", o.answer)
			}
		})
		before := d.available("A", o.Sender[2:])
		d.lose("A", 1300*ms, 16*time.Second, time.Second)
		d.runUntil(d.end.Add(time.Minute))
		if spent := before - d.available("A", o.Sender[2:]); spent != 0 {
			t.Errorf("after the restore it has cost %d", spent)
		}
	})
}
