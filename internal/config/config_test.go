package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A ledger writes zeros for the watcher of an account that has none.
func TestNoMemberHasAKeyOfZeros(t *testing.T) {
	if d := (Directory{Format: Format, Members: []Member{{Name: "mallory", Role: Client}}}); d.Index() == nil {
		t.Error("it could read every account")
	}
}

func TestMistakesInADirectoryNameTheirLine(t *testing.T) {
	const good = `{"format": 1, "members": [],
"ledgers": [{"id": "A", "scale": 2, "commit_ms": 500}]}`
	for _, m := range []struct{ was, is, complaint string }{
		{`"scale": 2`, `"scale": -2`, "line 2: ledger \"A\": the scale"},
		{`"scale": 2`, `"scale": "2"`, "line 2"},
		{"500", "-500", "line 2: ledger \"A\": no bound"},
		{"500", "9223372034854", "line 2: ledger \"A\": no bound"}, // A connector's gap would wrap round.
		{"}]}", "}]}\n" + good, "line 3: there is more text"},      // Two entries in one file: the second must not be passed over.
		{good, "", "it is empty"},
	} {
		path := filepath.Join(t.TempDir(), "directory.json")
		if err := os.WriteFile(path, []byte(strings.Replace(good, m.was, m.is, 1)), 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadDirectory(path); err == nil || !strings.Contains(err.Error(), m.complaint) {
			t.Errorf("with %s: got %v, want %q", m.is, err, m.complaint)
		}
	}
}
