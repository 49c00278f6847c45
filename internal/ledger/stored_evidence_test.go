package ledger

import (
	"strings"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
)

func TestABackupDoesNotCountWhileAStoredVolumeLacksItsEvidence(t *testing.T) {
	bugs.Open(t, 7703, bugs.Always)
	c, b := storing(t, 1, 0, true)
	c.up().member("wallet").ok(ours.charter(c.now.Add(time.Hour)))
	c.trade(20)
	c.ship()
	c.pass(5 * time.Second)
	must(t, c.storeBehind(c.leader(), b))
	lost := 0
	for _, v := range b.volumes() {
		names, err := b.disk.List("/store/" + v.Name)
		must(t, err)
		for _, name := range names {
			if strings.HasSuffix(name, ".extra") {
				must(t, b.disk.Remove("/store/"+v.Name+"/"+name))
				lost++
			}
		}
	}
	if lost == 0 {
		t.Fatal("no volume has any evidence")
	}
	if err := c.storeBehind(c.leader(), b); err == nil || !strings.Contains(err.Error(), "has lost") {
		t.Errorf("with %d files of evidence lost, the backup ends with %v", lost, err)
	}
}
