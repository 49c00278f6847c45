package upgrade

import (
	"context"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
)

// One ledger is upgraded on its operator's word while a payment is halfway. The other firms follow only after its first hop has expired.
func TestAnUpgradeOnTheOperatorsWordCostsNoConnectorAPayment(t *testing.T) {
	bugs.Open(t, 6054, bugs.Always)
	u := prepare(t, "testdata/"+lastRelease+".tar.gz", 0)
	check(u.Start("europe/0"))
	eventually(t, "europe/0 runs", func() error {
		_, err := u.command("admin", "status", u.config("europe/0"))
		return err
	})
	u.Stop("europe/0")
	u.runAt(u.Stopped.Add(time.Hour))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	check(u.Up(ctx))
	u.ends("held-halfway/universal", client.Paid)
}
