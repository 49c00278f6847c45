package hubs

import (
	"strings"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
)

func TestAGatewayUsesOrRefusesTablesFromBeforeTheColumnPaid(t *testing.T) {
	bugs.Open(t, 7721, bugs.Always)
	slow.Test(t)
	w := newWorld(t, options{})
	g := w.a.gateways[0]
	g.kill()
	w.check(w.a.sql(`ALTER TABLE payments DROP COLUMN paid; UPDATE book SET format = 1`))
	g.start()
	var err error
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if err = g.admin().Ready(t.Context()); err == nil || strings.Contains(err.Error(), "its tables have format") {
			return
		}
	}
	t.Errorf("it neither serves nor says that its tables are of another format: %v", err)
}
