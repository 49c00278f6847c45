package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/relay/protocol"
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

// Or one faulty notary could end a committee that has no successor.
func TestACommitteeIsCompromisedByMoreThanFRevocations(t *testing.T) {
	d, charter := new(Directory), new(protocol.Charter)
	for i := range byte(4) {
		key := protocol.PublicKey{i + 1}
		d.Members = append(d.Members, Member{Name: string('a' + i), Role: Notary, Key: key, Firm: &protocol.Entry{Identity: key}})
		charter.Committee.Members = append(charter.Committee.Members, protocol.Member{Identity: key, Key: key})
	}
	for revoked, m := range d.Members[:3] {
		if err := d.Index(); err != nil || d.Compromised(charter) != (revoked > 1) {
			t.Errorf("with %d keys revoked: %v, %v", revoked, d.Compromised(charter), err)
		}
		m.Firm.Revocations = []protocol.Revocation{{Key: m.Key.Key()}}
	}
}
