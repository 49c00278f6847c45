package generate_test

import (
	"testing"
	"time"

	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/workload/generate"
)

// A connector that is first on a route can keep the sender's escrow until it expires, and treachery has connectors that do.
func TestTreacherysLongestRouteExpiresWithinItsLimit(t *testing.T) {
	bugs.Open(t, 4700, bugs.Always)
	w := written(t, "treachery", generate.Options{Seed: 54107, Seconds: 20})
	n, err := local.Create(t.TempDir(), w.Network, local.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	c, err := n.Config(w.Network.Connectors[0].ID)
	if err != nil {
		t.Fatal(err)
	}
	hops := 0
	for _, row := range w.Rows {
		hops = max(hops, int(row.MinHops))
	}
	ledger := &n.Directory.Ledgers[0] // They are all alike, as are the connectors.
	bounds := ledger.Bounds()
	gap := c.Connector.Gap(ledger, ledger, bounds, bounds)
	if lock, limit := bounds.Worst()+time.Duration(hops-1)*gap, w.SettleMS.Universal.Duration(); lock > limit {
		t.Errorf("with gaps of %v, the first of %d hops expires %v after the deadline, and the workload allows %v", gap, hops, lock, limit)
	}
}
