package hubs

import (
	"strings"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

func TestAGatewayUsesOrRefusesTablesFromBeforeTheColumnPaid(t *testing.T) {
	slow.Test(t)
	w := newWorld(t, options{})
	g := w.a.gateways[0]
	g.kill()
	w.check(w.a.sql(`ALTER TABLE payments DROP COLUMN paid; UPDATE book SET format = 1`))
	g.start()
	w.eventually(func() error {
		if err := g.admin().Ready(t.Context()); err != nil && !strings.Contains(err.Error(), "its tables have format") {
			return err
		}
		return nil
	})
}
