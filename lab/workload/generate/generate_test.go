package generate_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/relay/lab/faults"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/lab/workload/generate"
)

func read(t *testing.T, path ...string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(path...))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// written makes a workload, and checks that bench would take its files.
func written(t *testing.T, name string, o generate.Options) *workload.Workload {
	t.Helper()
	folder := t.TempDir()
	made, _, err := generate.Find(name).Make(o)
	if err == nil {
		err = made.Write(folder)
	}
	if err != nil {
		t.Fatal(err)
	}
	w, err := workload.Read(folder)
	if err != nil || !slices.Equal(w.Rows, made.Rows) {
		t.Fatalf("%s is not read as it was written: %v", name, err)
	}
	if _, err := faults.New(w); err != nil && !strings.Contains(err.Error(), "Linux") {
		t.Errorf("the events of %s cannot be injected: %v", name, err)
	}
	return w
}

// Published figures name a workload and a seed, so a change of a digest makes them irreproducible. Add a new name instead.
func TestASeedAlwaysGivesTheSameWorkload(t *testing.T) {
	slow.Medium(t)
	digests := read(t, "testdata", "digests.txt")
	for _, r := range generate.Recipes {
		if !slow.Wanted() && !slices.Contains([]string{"tiny", "chaos", "regional"}, r.Name) {
			continue
		}
		t.Run(r.Name, func(t *testing.T) {
			t.Parallel()
			w, line := written(t, r.Name, generate.Options{Seed: 1, Rate: 400_000, Seconds: max(20, r.Shortest())}), r.Name
			for _, file := range []string{workload.NetworkFile, workload.PaymentsFile, workload.EventsFile, workload.MarksFile} {
				line += fmt.Sprintf(" %.8x", sha256.Sum256([]byte(read(t, w.Folder, file))))
			}
			if !slices.Contains(strings.Split(digests, "\n"), line) {
				t.Errorf("testdata/digests.txt lacks the line\n%s", line)
			}
		})
	}
}

func TestTheLeastWorkloadsAreUsableOrRefused(t *testing.T) {
	slow.Heavy(t)
	for _, r := range generate.Recipes {
		o := generate.Options{Seed: -7, Rate: 10, Seconds: r.Shortest()}
		if _, _, err := r.Make(o); err == nil {
			written(t, r.Name, o)
		} else if !strings.Contains(err.Error(), "no payments") {
			t.Errorf("%s: %v", r.Name, err)
		}
	}
	for _, name := range strings.Fields("amnesia treachery cuts tangle brink outage sites") {
		written(t, name, generate.Options{Seed: 1, On: "tiny"})
	}
}

func TestAFifthOfARingsPaymentsCrossToAnotherMeridian(t *testing.T) {
	const ledgersOfAMeridian = 40
	w, crossing := written(t, "regional", generate.Options{Seed: 1, Seconds: 20}), 0
	for _, row := range w.Rows {
		if row.Sender.Ledger/ledgersOfAMeridian != row.Receiver.Ledger/ledgersOfAMeridian {
			crossing++
		}
	}
	if percent := 100 * crossing / len(w.Rows); percent < 10 || percent > 30 {
		t.Errorf("%d%% cross", percent)
	}
}

func TestOptionsThatMakeNoWorkloadAreRefused(t *testing.T) {
	for _, c := range []struct {
		name string
		o    generate.Options
		want string
	}{
		{"tiny", generate.Options{Seconds: -1}, "seconds"},
		{"tiny", generate.Options{Seconds: 1 << 62}, "seconds"},
		{"tiny", generate.Options{Rate: 1 << 62}, "the rate"},
		{"flood", generate.Options{Seconds: 50}, "at least 150 seconds"},
		{"national", generate.Options{Rate: 9}, "the rate"},
		{"tiny", generate.Options{On: "meridian"}, "a network of its own"},
		{"cuts", generate.Options{On: "nothing"}, "calm"},
		{"cuts", generate.Options{On: "regional"}, "calm"},
		{"cuts", generate.Options{On: "tangle"}, "calm"},
		{"cuts", generate.Options{On: "chaos", Seconds: 1}, "calm"},
	} {
		if _, _, err := generate.Find(c.name).Make(c.o); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s with %+v: %v", c.name, c.o, err)
		}
	}
}

func TestTheManualListsEveryWorkload(t *testing.T) {
	manual := read(t, "../../../docs/workloads.md")
	for _, r := range generate.Recipes {
		if !strings.Contains(manual, "| `"+r.Name+"` |") {
			t.Errorf("docs/workloads.md has no row for %s", r.Name)
		}
	}
}
