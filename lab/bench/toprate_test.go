package bench

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/relay/lab/workload"
)

func TestTheSearchFindsWhatLongRunsCanKeepUp(t *testing.T) {
	for _, c := range []struct{ first, short, long, least int64 }{
		{2_000_000, 17_300_000, 17_300_000, 16_400_000},
		{40_000_000, 3_000_000, 3_000_000, 2_850_000},
		{2_000_000, 20_000_000, 16_000_000, 15_100_000}, // It passes short runs by building a backlog.
		{10, 25, 25, 24},
		{2_000_000, 0, 0, 0},
		{2_000_000, 20_000_000, 0, 0},
	} {
		failedAt, passedAt, runs := map[int64]bool{}, map[int64]int{}, 0
		top, err := search(c.first, 60, func(rate, seconds int64) (bool, error) {
			if runs++; failedAt[rate] || runs > 20 {
				t.Fatalf("%+v: run %d is at %d, and these have failed: %v", c, runs, rate, failedAt)
			}
			failedAt[rate] = rate > map[int64]int64{20: c.short, 60: c.long}[seconds]
			if !failedAt[rate] && seconds == 60 {
				passedAt[rate]++
			}
			return !failedAt[rate], nil
		})
		if err != nil || top < c.least || top > c.long || top > 0 && passedAt[top] != 3 {
			t.Errorf("%+v: the top rate is %d, after the long runs %v: %v", c, top, passedAt, err)
		}
	}
}

func TestAFolderComesBeforeAName(t *testing.T) {
	w := must(workload.Read(smoke))
	t.Chdir(t.TempDir())
	if err := errors.Join(w.Write("tiny"), w.Write("mine"), os.Mkdir("meridian", 0o755)); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		arg                       string
		needsName, named, refused bool
	}{
		{arg: "tiny"}, {arg: "mine"}, {arg: "meridian", named: true}, {arg: "tiny", needsName: true, named: true},
		{arg: "mine", needsName: true, refused: true}, {arg: "meridain", refused: true},
	} {
		if recipe, err := recipeOrFolder(c.arg, c.needsName); (recipe != nil) != c.named || errors.Is(err, ErrUnusable) != c.refused {
			t.Errorf("%+v: got %v, %v", c, recipe, err)
		}
	}
}

func TestASearchsPageShowsEveryRun(t *testing.T) {
	out := t.TempDir()
	s := Search{Workload: "tiny", TopRate: 100, Trials: []Trial{{Folder: "a", Rate: 100, Passed: true, P99MS: 9}, {Folder: "b", Rate: 200}}}
	if err := s.write(out); err != nil {
		t.Fatal(err)
	}
	page := string(must(os.ReadFile(filepath.Join(out, searchPageFile))))
	for _, want := range []string{"is 100 payments", `class="paid" d="M450 `, `class="refunded" d="M900 180`, `href="b/report.html"`, "<style>"} {
		if !strings.Contains(page, want) {
			t.Errorf("the page lacks %s:\n%s", want, page)
		}
	}
}
