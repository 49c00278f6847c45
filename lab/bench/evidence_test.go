package bench

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
)

func TestAnInterruptedRunCallsNothingOverdue(t *testing.T) {
	var said strings.Builder
	r := &run{screen: newScreen(&said), Workload: must(workload.Read(smoke))}
	r.held.Store(3)
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	if r.awaitEnd(ctx, now()); said.Len() > 0 {
		t.Error(said.String())
	}
}

// The workload says that its one payment has no route, so to make it is a breach.
func TestARunWithABreachKeepsItsRecord(t *testing.T) {
	slow.Test(t)
	_, rows, _ := strings.Cut(string(must(os.ReadFile(filepath.Join(smoke, workload.PaymentsFile)))), "\n")
	folder, out := smokeWith(t, workload.PaymentsFile, rows, "0,L00:0,L02:0,100,150,atomic,60000,accept,0,honest,0\n"), t.TempDir()
	relay(t, 1, " bad_route)", "bench", folder, "--out", out)

	next := &run{Options: Options{Out: out}, screen: newScreen(nil)}
	if err := next.prepare(folder); err != nil {
		t.Fatal(err)
	}
	kept := must(filepath.Glob(filepath.Join(out, "breached-*")))
	if len(kept) != 1 {
		t.Fatalf("the next run has left %v", kept)
	}
	if list := string(must(os.ReadFile(filepath.Join(kept[0], breachesFile)))); !strings.HasPrefix(list, "bad_route\trow 0: ") {
		t.Errorf("the list is %q", list)
	}
	if len(must(filepath.Glob(filepath.Join(kept[0], networkFolder, "nodes", "*", local.DataFolder, "*")))) == 0 {
		t.Error("the nodes' data is gone")
	}
	relay(t, 1, "bad_route", "audit", kept[0])
}
