package upgrade

import (
	"archive/tar"
	"compress/gzip"
	"context"
	"encoding/json"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/cli"
	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/local/ports"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// clockShift, in a child's environment, makes this program relay, with a clock that is off by that much.
// So a fixture is opened at a chosen time after it was written, whatever today's date is.
const clockShift = "RELAY_TEST_CLOCK_SHIFT"

func TestMain(m *testing.M) {
	shift, err := time.ParseDuration(os.Getenv(clockShift))
	if err != nil {
		slog.SetLogLoggerLevel(slog.LevelError)
		os.Exit(m.Run())
	}
	// A flag chooses a runner that is not among these, and would leave that one replica on the real clock.
	if i := slices.Index(os.Args, "--old-machines-off"); i >= 0 {
		os.Args = slices.Delete(os.Args, i, i+1)
		cli.Runners[config.Replica] = ledger.RunWith(ledger.Options{OldMachinesOff: true})
	}
	cli.Now = func() time.Time { return time.Now().Add(shift) }
	for role, run := range cli.Runners {
		cli.Runners[role] = func(ctx context.Context, c *config.Node, w node.World) error {
			w.Now = func() protocol.Instant { return protocol.InstantOf(cli.Now()) }
			return run(ctx, c, w)
		}
	}
	os.Exit(cli.Main())
}

const recordFile = "record.json"

// A record is what a release said of the network that it filled.
type record struct {
	Port    int // The lock of the network's ports. The next is its webhooks' endpoint.
	Stopped time.Time
	Orders  map[string]client.Order
	Reads   []read
	Tokens  map[string]string // The customers'.
	Cursor  uint64            // Of the sender's last event.
	Posted  []string          // The webhooks that were delivered well before the stop.

	App, Withdrawn app
	Grants         map[string]token
	Bills, Quotes  map[string]string
}

// A read is a GET and its answer.
type read struct {
	URL     string
	Account string `json:",omitempty"` // Whose token it takes,
	Grant   string `json:",omitempty"` // or which of the application's.
	Answer  any
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func eachFixture(t *testing.T, test func(t *testing.T, archive string)) {
	archives := must(filepath.Glob("testdata/*.tar.gz"))
	if len(archives) < 5 {
		t.Fatalf("the fixtures are missing: %v", archives)
	}
	for _, archive := range archives {
		t.Run(strings.TrimSuffix(filepath.Base(archive), ".tar.gz"), func(t *testing.T) {
			t.Parallel()
			test(t, archive)
		})
	}
}

// holdPorts waits for a fixture's ports. They are in its firms' signed entries, so they cannot change.
func holdPorts(t *testing.T, lock int) {
	eventually(t, "the fixture's ports are free", func() error {
		l, err := net.Listen("tcp", address(lock))
		if err == nil {
			t.Cleanup(func() { l.Close() })
		}
		return err
	})
}

func address(port int) string { return net.JoinHostPort(ports.Loopback, strconv.Itoa(port)) }

// patience is for a machine that is far too busy. No test waits for it to pass.
const patience = 3 * time.Minute

func eventually(t *testing.T, what string, why func() error) {
	t.Helper()
	for end := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		if err := why(); err == nil {
			return
		} else if time.Now().After(end) {
			t.Fatalf("it never came about that %s: %v", what, err)
		}
	}
}

func pack(dir string, r *record, archive string) {
	check(config.WriteJSON(filepath.Join(dir, recordFile), r))
	file := must(os.Create(archive))
	zipped := must(gzip.NewWriterLevel(file, gzip.BestCompression))
	files := tar.NewWriter(zipped)
	check(files.AddFS(os.DirFS(dir)))
	check(files.Close())
	check(zipped.Close())
	check(file.Close())
}

func unpack(archive, dir string) *record {
	file := must(os.Open(archive))
	defer file.Close()
	files := tar.NewReader(must(gzip.NewReader(file)))
	for header, err := files.Next(); err != io.EOF; header, err = files.Next() {
		check(err)
		if path := filepath.Join(dir, header.Name); header.Typeflag == tar.TypeDir {
			check(os.MkdirAll(path, 0o700))
		} else {
			check(os.WriteFile(path, must(io.ReadAll(files)), fs.FileMode(header.Mode)))
		}
	}
	r := new(record)
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(dir, recordFile))), r))
	return r
}
