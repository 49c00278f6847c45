package bench

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/relay/internal/local"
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
