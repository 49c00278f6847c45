package workload

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestMistakesAreNamed(t *testing.T) {
	smoke, err := Read("../testdata/smoke")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ file, old, new, want string }{
		{PaymentsFile, "start_ms", "start", "the first line must be"},
		{PaymentsFile, "L00:1,", "L00:10,", `line 3: sender is "L00:10"`},
		{PaymentsFile, "L00:1,", "L00:01,", `line 3: sender is "L00:01"`},
		{PaymentsFile, "L02:1,", "L09:1,", `line 3: receiver is "L09:1"`},
		{PaymentsFile, "L02:0,100", "L02:0,9007199254740992", "line 2: amount"},
		{PaymentsFile, "universal", "quick", `line 3: mode is "quick"`},
		{PaymentsFile, "accept,500", "accept,-1", "line 5: action_ms"},
		{PaymentsFile, "\n200,", "\n99,", "line 4: rows must be in order"},
		{PaymentsFile, "honest,3", "honest", "wrong number of fields"},
		{EventsFile, "[]", `[{"do": "melt", "target": ["N00"]}]`, `event 0: do is "melt"`},
		{EventsFile, "[]", `[{"do": "kill", "target": ["N00"], "gently": true}]`, `unknown field "gently"`},
		{EventsFile, "[]", `[{"do": "kill"}]`, "no target"},
		{MarksFile, `"paid-atomic"`, `"happy"`, `mark 1: the outcome "happy"`},
		{MarksFile, `, "max_percent": 0`, "", "mark 4 needs min_percent"},
		{MarksFile, `"excused": []`, `"excused": [[5, 4]]`, "excused window"},
	} {
		folder := t.TempDir()
		if err := smoke.Copy(folder); err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(folder, c.file)
		text, _ := os.ReadFile(path)
		if err := os.WriteFile(path, []byte(strings.Replace(string(text), c.old, c.new, 1)), 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := Read(folder); err == nil || !strings.Contains(err.Error(), c.want) || !strings.Contains(err.Error(), c.file) {
			t.Errorf("with %s: got %v, want %q", c.new, err, c.want)
		}
	}
}

func TestPercentagesAreExact(t *testing.T) {
	mark := Mark{MinPercent: "99.9"}
	if mark.Slack(999, 1000).Sign() != 0 || mark.Slack(998_999, 1_000_000).Sign() >= 0 {
		t.Error("99.9% is not 999 in 1,000")
	}
}
