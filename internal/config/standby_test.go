package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Its file names the token, so without a copy it does not start.
func TestASecondNodeGetsTheDesksToken(t *testing.T) {
	file := func() File {
		return File{KeyFile: "key", Admin: &Admin{TokenFile: "admin-token"}, Connector: &ConnectorSettings{DeskTokenFile: "staff"}}
	}
	first, second, folder := &Node{File: file(), Path: filepath.Join(t.TempDir(), "node.toml")}, file(), t.TempDir()
	for _, name := range []string{"key", "staff"} {
		if err := writeSecret(first.Resolve(name), "the secret of "+name); err != nil {
			t.Fatal(err)
		}
	}
	if err := second.ShareSecrets(folder, first); err != nil {
		t.Fatal(err)
	}
	if token, err := os.ReadFile(filepath.Join(folder, second.Connector.DeskTokenFile)); strings.TrimSpace(string(token)) != "the secret of staff" {
		t.Errorf("its token is %q: %v", token, err)
	}
}
