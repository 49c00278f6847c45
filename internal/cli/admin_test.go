package cli

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.com/relay/internal/admin"
)

// startingNode refuses connections, and takes its data folder just after the first, as a node does once it listens.
type startingNode struct {
	data               *os.File
	elsewhere, started bool
}

func (n *startingNode) RoundTrip(*http.Request) (*http.Response, error) {
	if n.started && !n.elsewhere {
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}
	n.started = true
	return nil, errors.Join(syscall.ECONNREFUSED, syscall.Flock(int(n.data.Fd()), syscall.LOCK_SH))
}

func TestAReloadDoesNotTakeAStartingNodeForOneAtAnotherAddress(t *testing.T) {
	for elsewhere, want := range map[bool]error{false: nil, true: errElsewhere} {
		folder := t.TempDir()
		for name, text := range map[string]string{
			"node.toml": "data = '.'\n[admin]\nlisten = '127.0.0.1:1'\ntoken_file = 'token'\n",
			"token":     strings.Repeat("a", 64),
		} {
			if err := os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		path := filepath.Join(folder, "node.toml")
		endpoint, err := admin.ClientOf(path)
		if err != nil {
			t.Fatal(err)
		}
		data, err := os.Open(folder)
		if err != nil {
			t.Fatal(err)
		}
		defer data.Close()
		endpoint.HTTP = &http.Client{Transport: &startingNode{data: data, elsewhere: elsewhere}}
		if said, err := reload(t.Context(), path, endpoint); !errors.Is(err, want) || err == nil && said != "reloaded" {
			t.Errorf("listening elsewhere: %v; the command says %v, %v", elsewhere, said, err)
		}
	}
}
