package bench

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node/counts"
	"example.com/relay/lab/audit"
)

func TestLogsAreNotCountedAsKept(t *testing.T) {
	folder := t.TempDir()
	m, before := &meter{nodes: make([]local.Node, 1)}, sizeOf(folder)
	for name, bytes := range map[string]int{"log-1": 100, "000004.log": 200, "000005.sst": 10, "catalog-1": 20} {
		if err := os.WriteFile(filepath.Join(folder, name), make([]byte, bytes), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	r, idle := Report{Result: &audit.Result{Tally: audit.Tally{Paid: 10}}, RunS: 1}, make([]time.Duration, 1)
	if r.account(m, reading{cpu: idle, disk: []size{before}}, reading{cpu: idle, disk: []size{sizeOf(folder)}}); r.DiskBytes != 33 || r.KeptBytes != 3 {
		t.Errorf("each payment wrote 33 bytes and kept 3, and the report has %+v", r.Usage)
	}
}

// A hundred payments are paid in ten seconds. The wallet is asked over twenty, and one notary restarts.
func TestSteadyCountsAreForEachPaymentOfANodesOwnWindow(t *testing.T) {
	counted := func(started int64, seconds time.Duration, n uint64) *admin.Counts {
		return &admin.Counts{
			Started: time.Unix(started, 0), Uptime: seconds * time.Second, Work: map[string]uint64{"cpu_us": 1000 * n, "packets": n},
			Sent:    []counts.Traffic{{To: "ledger", Type: "Votes", Messages: 2 * n, Batches: n}},
			Machine: admin.Machine{UserS: float64(seconds) / 2, IdleS: float64(seconds)/2 - float64(n)/100, StolenS: float64(n) / 100},
		}
	}
	nodes := []local.Node{{Name: "W", Role: config.Wallet}, {Name: "N", Role: config.Notary}, {Role: config.Notary}, {Role: config.Notary}}
	from := census{5, 50, []*admin.Counts{counted(0, 5, 100), counted(0, 5, 100), counted(0, 5, 100), nil}}
	until := census{15, 150, []*admin.Counts{counted(0, 25, 500), counted(0, 15, 400), counted(9, 6, 7), counted(0, 15, 400)}}
	s := steadyBetween(nodes, []string{"a", "b", "b", "c"}, from, until, 1)
	if s.Nodes != 2 || s.Work["packets"] != 5 || s.Kinds[config.Wallet]["packets"] != 2 || s.ScoreMS != 6 || s.BusyCores != 0.05 || s.StolenPercent != 30 {
		t.Errorf("it has %+v", s)
	}
	if want := (Machine{Host: "b", Computing: 50, Stolen: 30, Idle: 20, Busiest: "N", BusiestUsed: 0.03}); len(s.Machines) != 2 || s.Machines[0] != want {
		t.Errorf("the machines are %+v", s.Machines)
	}
	if want := (Sent{config.Notary, "ledger", "Votes", 6, 3}); len(s.Sent) != 2 || s.Sent[0] != want {
		t.Errorf("the messages are %+v", s.Sent)
	}
}
