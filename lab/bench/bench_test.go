package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/relay/internal/local"
	"example.com/relay/lab/history"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
)

const smoke = "../testdata/smoke"

var executable string

func TestMain(m *testing.M) {
	folder, err := os.MkdirTemp("", "relay-bench")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(folder)
	executable = filepath.Join(folder, "relay")
	if output, err := exec.Command("go", "build", "-o", executable, "example.com/relay/cmd/relay-lab").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, output))
	}
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// relay runs the program, and expects an exit status and some words.
func relay(t *testing.T, status int, words string, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), executable, args...)
	if output, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != status || !strings.Contains(string(output), words) {
		t.Fatalf("relay %v: %v; want %d and %q\n%s", args, cmd.ProcessState, status, words, output)
	}
}

// recheck runs a checker that was written from the documents, and expects some words.
func recheck(t *testing.T, out, words string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "python3", "../scripts/recheck.py", filepath.Join(out, historyFolder)).CombinedOutput()
	if !strings.Contains(string(output), words) {
		t.Errorf("recheck.py: %v; want %q\n%s", err, words, output)
	}
}

func edit(t *testing.T, path, old, new string) {
	t.Helper()
	text := string(must(os.ReadFile(path)))
	if !strings.Contains(text, old) || os.WriteFile(path, []byte(strings.Replace(text, old, new, 1)), 0o644) != nil {
		t.Fatalf("cannot replace %s in %s", old, path)
	}
}

func smokeWith(t *testing.T, file, old, new string) string {
	folder := t.TempDir()
	if err := must(workload.Read(smoke)).Copy(folder); err != nil {
		t.Fatal(err)
	}
	edit(t, filepath.Join(folder, file), old, new)
	return folder
}

func TestSmokeWorkloadOnRealProcesses(t *testing.T) {
	slow.Test(t)
	out := t.TempDir()
	relay(t, 0, "PASSED smoke", "bench", smoke, "--out", out)

	var report map[string]any
	if err := json.Unmarshal(must(os.ReadFile(filepath.Join(out, reportFile))), &report); err != nil {
		t.Fatal(err)
	}
	for field, want := range map[string]any{"passed": true, "payments": 12.0, "paid": 6.0, "breaches": 0.0, "processes": 24.0} {
		if report[field] != want {
			t.Errorf("%s is %v, want %v", field, report[field], want)
		}
	}
	for _, field := range strings.Fields("p50_ms p99_ms cpu_ms_per_payment driver_cpu_ms_per_payment peak_memory_mb disk_bytes_per_payment") {
		if value, _ := report[field].(float64); value <= 0 && runtime.GOOS == "linux" {
			t.Errorf("%s is %v", field, report[field])
		}
	}
	if page := string(must(os.ReadFile(filepath.Join(out, pageFile)))); !strings.Contains(page, `class="line p99" d="M`) || strings.Contains(page, "http") {
		t.Errorf("the page has no chart, or refers to something outside:\n%s", page)
	}
	if data := must(filepath.Glob(filepath.Join(out, networkFolder, "nodes", "*", local.DataFolder, "*"))); len(data) > 0 {
		t.Errorf("the nodes' data is left: %v", data)
	}

	relay(t, 0, "PASSED smoke", "audit", out)
	recheck(t, out, " escrows, 0 faults")
	edit(t, filepath.Join(out, historyFolder, history.EscrowsFile("L01")), `"executed"`, `"refunded"`)
	relay(t, 1, "commit_lost", "audit", out)
	recheck(t, out, "does not follow from the escrows")
	edit(t, filepath.Join(out, historyFolder, history.SealsFile), `"member":1`, `"member":0`)
	recheck(t, out, "without its committee's certificate")
	relay(t, 2, "not the history of a finished run", "audit", t.TempDir())
}

func TestOrdersCanCarryPartyData(t *testing.T) {
	slow.Test(t)
	with, without := t.TempDir(), t.TempDir()
	relay(t, 0, "PASSED smoke", "bench", smoke, "--parties", "1024", "--out", with)
	relay(t, 0, "PASSED smoke", "bench", smoke, "--out", without)
	edit(t, filepath.Join(without, historyFolder, history.RunFile), `"zero"`, `"party_bytes":1024,"zero"`)
	relay(t, 1, "commits to no party data", "audit", without)
}

func TestPartyDataHasItsSizeAndDiffersByRow(t *testing.T) {
	for _, size := range []int{minParties, minParties + 9, 1024, maxParties} {
		data := appendParties(nil, 7, size)
		if len(data) != size || !json.Valid(data) || string(data) != string(appendParties(nil, 7, size)) || size > minParties && string(data) == string(appendParties(nil, 8, size)) {
			t.Errorf("for %d bytes it gives %s", size, data)
		}
	}
}

// Its marks for speed are left to a quiet machine, so the exit status may be either verdict.
func TestSmokeWorkloadInPlainRequests(t *testing.T) {
	slow.Test(t)
	relay(t, 0, "PASSED smoke", "bench", smoke, "--plain", "--out", t.TempDir())
}

func TestANamedWorkloadOnRealProcesses(t *testing.T) {
	slow.Test(t)
	out := t.TempDir()
	output, _ := exec.CommandContext(t.Context(), executable, "bench", "tiny", "--seed", "5", "--rate", "36000", "--seconds", "3", "--out", out).CombinedOutput()
	var report Report
	if text, err := os.ReadFile(filepath.Join(out, reportFile)); err != nil || json.Unmarshal(text, &report) != nil {
		t.Fatalf("there is no report: %v\n%s", err, output)
	}
	if report.Workload != "tiny" || report.Seed != 5 || report.Rate != 36_000 || report.Seconds != 3 || report.Paid == 0 {
		t.Errorf("that is not the run that was asked for:\n%s", output)
	}
	if s := report.Steady; s != nil { // On a busy machine, nothing may be paid in so short a window.
		for _, name := range strings.Fields("cpu_us messages packets bytes_sent wake_ups syncs entries signatures_made signatures_checked allocations") {
			if s.Work[name] <= 0 {
				t.Errorf("a payment took %v %s", s.Work[name], name)
			}
		}
	}
	if left := must(filepath.Glob(filepath.Join(out, "workload*"))); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}

func TestNetworkStartedElsewhere(t *testing.T) {
	slow.Test(t)
	// This one also misses a mark.
	folder := smokeWith(t, workload.MarksFile, `"too-dear", "outcome": "refused"`, `"too-dear", "outcome": "paid"`)
	n := must(local.Create(t.TempDir(), must(workload.Read(folder)).Network, local.Options{}))
	t.Cleanup(n.Close)
	n.Executable = executable
	if err := n.Up(t.Context()); err != nil {
		t.Fatal(err)
	}
	out := t.TempDir()
	report, err := Run(t.Context(), folder, Options{Out: out, Net: n.Dir, Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	if report.Explain(t.Output()); report.Passed || report.Breaches > 0 || report.Paid != 6 || report.Marks[3].Met {
		t.Error("want 6 paid, no breach, and the fourth mark missed")
	}
	if runtime.GOOS == "linux" && (report.CPUMS == 0 || report.PeakMemoryMB == 0) {
		t.Errorf("the nodes were not asked what they used: %+v", report.Usage)
	}
	relay(t, 1, "MISSED  too-dear paid", "audit", out)
	relay(t, 2, "has been used already", "bench", folder, "--out", out, "--net", n.Dir)
}

func TestSeveralDriversMakeOneHistory(t *testing.T) {
	slow.Timed(t) // Each must be ready by the time that they are given.
	smoke := smokeWith(t, workload.MarksFile, `"atomic": 60000, "universal": 90000`, `"atomic": 3000, "universal": 3000`)
	rows := strings.NewReplacer("60000", "5000", "-58000", "-3000").Replace(string(must(os.ReadFile(filepath.Join(smoke, workload.PaymentsFile)))))
	must(0, os.WriteFile(filepath.Join(smoke, workload.PaymentsFile), []byte(rows), 0o644)) // Each stays until the last is overdue.
	n := must(local.Create(t.TempDir(), must(workload.Read(smoke)).Network, local.Options{}))
	t.Cleanup(n.Close)
	n.Executable = executable
	if err := n.Up(t.Context()); err != nil {
		t.Fatal(err)
	}
	outs, at := []string{t.TempDir(), t.TempDir()}, time.Now().Add(5*time.Second)
	var drivers errgroup.Group
	for i, out := range outs {
		drivers.Go(func() error {
			report, err := Run(t.Context(), smoke, Options{Out: out, Net: n.Dir, Part: history.Part{Number: i + 1, Of: 2}, At: at, Cuts: []Cut{must(parseCut("kill 1 2 N00"))}})
			if err == nil && (len(report.Samples) > 0) != (i == 0) {
				t.Errorf("driver %d took %d samples, and only the first should take any", i+1, len(report.Samples))
			}
			return err
		})
	}
	if err := drivers.Wait(); err != nil {
		t.Fatal(err)
	}
	faults := must(history.Read[history.Fault](history.Folder{Path: filepath.Join(outs[0], historyFolder)}, history.FaultsFile))
	if len(faults) != 1 || faults[0].Nodes[0] != "N00" || faults[0].To.Sub(faults[0].From) != time.Second {
		t.Errorf("the cut was recorded as %+v", faults)
	}
	second := httptest.NewServer(http.FileServer(http.Dir(filepath.Join(outs[1], historyFolder))))
	defer second.Close()
	relay(t, 0, "PASSED", "audit", outs[0], second.URL)
	relay(t, 2, "every part", "audit", outs[0])
	relay(t, 2, "every part", "audit", outs[0], outs[0])
	edit(t, filepath.Join(outs[1], historyFolder, history.EscrowsFile(n.Spec.Ledgers[1].ID)), `"executed"`, `"refunded"`)
	relay(t, 1, "replicas_disagree", "audit", outs[0], second.URL)
}

func TestUnusableInput(t *testing.T) {
	out := t.TempDir()
	relay(t, 2, "network.json", "bench", t.TempDir(), "--out", out)
	relay(t, 2, "line 2: mode", "bench", smokeWith(t, workload.PaymentsFile, "atomic", "quick"), "--out", out)

	relay(t, 2, "the time at which all begin", "bench", smoke, "--part", "1/2", "--out", out)
	relay(t, 2, "the time at which all begin", "bench", smoke, "--cut", "kill 20 25 m01", "--out", out)
	relay(t, 2, "nor one of the names", "bench", "meridain", "--out", out)
	relay(t, 2, "party data takes", "bench", smoke, "--parties", "5000", "--out", out)
	relay(t, 2, "at least 1", "bench", "tiny", "--rate", "0", "--out", out)

	events := smokeWith(t, workload.EventsFile, "[]", `[{"at_ms": 1, "do": "pause", "target": ["N00"]}]`)
	if _, err := Run(t.Context(), events, Options{Out: out}); !errors.Is(err, ErrUnusable) {
		t.Errorf("with an event and nothing to inject it: %v", err)
	}

	precious := filepath.Join(out, networkFolder)
	if err := os.Mkdir(precious, 0o755); err != nil {
		t.Fatal(err)
	}
	relay(t, 2, "is in the way", "bench", smoke, "--out", out)
	must(os.Stat(precious))
}
