package ledger

import (
	"errors"
	"testing"

	"example.com/relay/internal/ledger/native/store"
)

func TestACheckFailsForACorruptReplicaOnlyIfThatIsAlone(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		c := newCluster(t, replicas, 0).up()
		c.pay(3)
		h := c.leader()
		must(t, Check(c.node(h), h.disk))
		c.condemn(h)
		if err := Check(c.node(h), h.disk); errors.Is(err, store.ErrCorrupt) != (replicas == 1) {
			t.Errorf("with %d replicas, it ends with %v", replicas, err)
		}
	}
}
