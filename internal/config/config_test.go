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
	const good = `{"format": 1, "entries": [
{"name": "A", "abilities": {"scale": 2}}]}`
	for _, m := range []struct{ was, is, complaint string }{
		{`"scale": 2`, `"scale": "2"`, "line 2"},
		{"}]}", "}]}\n" + good, "line 3: there is more text"}, // Two entries in one file: the second must not be passed over.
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
