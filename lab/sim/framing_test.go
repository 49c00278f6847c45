package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// Two accounts order more dust with one deadline than the cheaper connector takes. If it agreed, and then
// refused their escrows, their wallet would avoid it for everybody, and another customer would pay the dearer one's fee.
func TestTwoAccountsFloodsFrameNoConnector(t *testing.T) {
	slow.Heavy(t)
	s, play := besieged(t, "ledger A replicas=1\nledger B replicas=1\nconnector cheap on=(A,B) fee=2\nconnector dear on=(A,B) fee=50")
	play("pay warm-up\nsettle")
	refused := 0
	s.listener = func(from *machine, e node.Envelope) {
		if m, ok := e.Message.(*protocol.Answer); ok && from.Name == "cheap" && m.Refusal == protocol.OverLimit {
			refused++
		}
	}
	dust := client.Order{Receiver: "B:2", Amount: 1, MaxCost: 3, Mode: client.Universal, Deadline: s.now.Add(15 * time.Second).Time()}
	for round := range 20 {
		for i := range 400 {
			dust.Sender, dust.Key = fmt.Sprint("A:", 1+i%2), fmt.Sprint(round, "-", i)
			dust.Memo = dust.Key
			s.place(&order{Order: dust, action: workload.Never, dust: true}, dust)
		}
		key := fmt.Sprint("honest", round)
		play("pay %s\nwait 300ms", key)
		if o := s.byKey[key]; !s.await(5*time.Second, func() bool { return o.answer != nil && o.answer.State == client.Paid }) || o.answer.Cost != 102 {
			t.Fatalf("it should cost 102: %s", s.tell(o))
		}
	}
	if refused == 0 {
		t.Error("set-up: the connector took all the dust")
	}
}
