package history

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
)

// A Part is one of several drivers' shares of a run. The ledgers are dealt to them in turn. The zero Part is the whole.
type Part struct {
	Number int `json:"number"` // From 1.
	Of     int `json:"of"`
}

// Whole reports whether there is no other part.
func (p Part) Whole() bool { return p.Of <= 1 }

// Has reports whether the part has the ledger at some place in the network.
func (p Part) Has(ledger int) bool { return p.Whole() || ledger%p.Of == p.Number-1 }

func (p Part) String() string { return fmt.Sprintf("%d/%d", max(p.Number, 1), max(p.Of, 1)) }

// Set takes what String gives.
func (p *Part) Set(text string) error {
	if _, err := fmt.Sscanf(text, "%d/%d", &p.Number, &p.Of); err != nil || p.Number > p.Of || p.String() != text {
		return fmt.Errorf("write a part as 2/4, and not as %q", text)
	}
	return nil
}

// Served reports whether the folder is at a URL.
func (f Folder) Served() bool {
	return strings.HasPrefix(f.Path, "http://") || strings.HasPrefix(f.Path, "https://")
}

// open also returns where the file is. The error is fs.ErrNotExist if there is none.
func (f Folder) open(name string) (_ io.ReadCloser, where string, _ error) {
	if !f.Served() {
		where = filepath.Join(f.Path, name)
		file, err := os.Open(where)
		return file, where, err
	}
	where = strings.TrimSuffix(f.Path, "/") + "/" + name
	response, err := http.Get(where)
	if err != nil {
		return nil, where, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, where, nil
	}
	response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return nil, where, fmt.Errorf("%s: %w", where, fs.ErrNotExist)
	}
	return nil, where, fmt.Errorf("%s: %s", where, response.Status)
}
