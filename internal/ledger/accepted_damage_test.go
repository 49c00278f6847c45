package ledger

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
)

// beyondRepair is more bad bytes than a checksum can correct.
const beyondRepair = 8

func TestThreeReplicasServeAfterARestoreThatAcceptsDamage(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c := forgetful(t, 3, 0)
	h := c.replicas[0]
	must(t, files.Touch(h.disk, "/data/archive")) // It is no folder, so no segment leaves.
	c.up().payOverTime(100)
	c.pass(5 * shortHorizon)
	c.kill(h)
	rotBytes(t, h, 1, beyondRepair)
	c.restore(h.disk, RestoreOptions{AcceptDamage: true})
	c.up().wantBalance("1", opening-100, 0)
}

func withRecentDamage(t *testing.T, bytes int) (*cluster, *host) {
	c := newCluster(t, 3, 0).up()
	c.payWithLongNotes(200)
	c.pass(time.Second)
	h := c.replicas[0]
	c.kill(h)
	rotBytes(t, h, 1, bytes)
	return c, h
}

func TestARestoreCorrectsABadBitThatNoOtherCopyCouldMend(t *testing.T) {
	t.Parallel()
	c, h := withRecentDamage(t, 1)
	c.restore(h.disk, RestoreOptions{AcceptDamage: true})
	c.up().wantBalance("1", opening-200, 0)
	c.payWithLongNotes(200)
	c.wantBalance("1", opening-200, 0)
}

func TestThreeReplicasServeAfterARestoreThatAcceptsRecentDamage(t *testing.T) {
	bugs.Open(t, 2793, bugs.Always)
	c, h := withRecentDamage(t, beyondRepair)
	c.restore(h.disk, RestoreOptions{AcceptDamage: true})
	c.up().wantBalance("1", opening-200, 0)
}

// Within the horizon, the damaged records are all that keeps their keys from paying again.
func TestARestoreRefusesDamageThatNoOtherReplicaCouldCopy(t *testing.T) {
	t.Parallel()
	c, h := withRecentDamage(t, beyondRepair)
	if _, err := Restore(c.node(h), h.disk, RestoreOptions{AcceptDamage: true, Now: c.now}); !errors.Is(err, ErrUnlendable) || !strings.Contains(err.Error(), "/history/") {
		t.Fatalf("it gives %v", err)
	}
	rotBytes(t, h, 1, beyondRepair) // That mends it.
	c.restore(h.disk, RestoreOptions{})
	c.up().wantBalance("1", opening-200, 0)
}
