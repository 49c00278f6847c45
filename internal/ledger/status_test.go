package ledger

import (
	"strings"
	"testing"
)

func TestAShutLedgersStatusNamesTheCommandThatOpensIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	c.pay(1)
	c.restore(c.leader().backUp(), RestoreOptions{})
	if got := c.up().leader().replica.Status().Waiver; !strings.HasPrefix(got, "relay ledger waive L ") || !strings.Contains(got, " carol") {
		t.Errorf("it names %q", got)
	}
}
