package ledger

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

func TestARemovedReplicasKeyStopsNoSoundLedger(t *testing.T) {
	t.Parallel()
	c, removed := newCluster(t, 1, 0), keyOf("removed")
	before := c.listKeys(1)
	c.listKeys(2)
	before.Nodes = append(before.Nodes, protocol.Node{Name: "removed", Key: removed.Public()})
	before.Signature = keyOf("L").Sign(before.Statement())
	c.up().pay(1)
	s := &protocol.SignedHead{Head: protocol.Head{Era: protocol.EraID{1}, Index: 1e6, Time: 1}, Key: removed.Public()}
	s.Signature = removed.Sign(s.Statement("L"))
	c.member("mallory").tell(c.replicas[0], &protocol.Witness{Signed: s, Listed: before})
	c.pass(time.Second)
	c.pay(1)
}
