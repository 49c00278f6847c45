package life

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/loopback"
)

const (
	connector      = "K"
	connectorsFee  = 2
	connectorsCash = 100_000_000
)

var spec = fmt.Sprintf(`{"format": 1, "bounds": {"message_ms": 500, "commit_ms": 2000, "skew_ms": 100, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "KES", "scale": 0, "replicas": 3, "customers": 1, "balance": 0, "trust": "all", "standby": true},
  {"id": "B", "asset": "JPY", "scale": 0, "replicas": 3, "customers": 1, "balance": 0, "trust": "all", "standby": true}],
 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}],
 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3"], "f": 1}},
 "connectors": [{"id": %q, "trust": "all", "standby": true, "accounts": {"A": %[2]d, "B": %[2]d},
  "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": %[3]d}, {"from": "B", "to": "A", "rate": [1, 1], "fee": %[3]d}]}]}`,
	connector, connectorsCash, connectorsFee)

// patience is for a machine that is far too busy. No life that passes waits for it.
var patience = flag.Duration("patience", 4*time.Minute, "how long to wait for anything, before the life fails")

// A world is a network of real processes, the model of it, and the record of all that was said.
type world struct {
	t            *testing.T
	ctx          context.Context
	end          context.CancelFunc
	seed         uint64
	spec         string // The usual one if it is empty.
	screens      bool   // Whether the cores are shown every payment, and all cash.
	dir, program string
	record       *log.Logger
	net          *local.Network
	providers    []*provider

	chapter  int
	turnover int            // How many holders try to leave in each chapter.
	harsh    bool           // Late in a long life, nodes are killed during a restore too, and a backup may be needed twice.
	restores []int          // The chapters that had one.
	wiped    map[string]int // The chapter in which each node last was.
	holders  []*holder
	moves    []*move
	payrolls []*payroll
}

func newWorld(t *testing.T, seed uint64) *world {
	dir, err := os.MkdirTemp("", fmt.Sprintf("relay-life-%d-", seed))
	if err != nil {
		t.Fatal(err)
	}
	record, err := os.Create(filepath.Join(dir, "record"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if record.Close(); t.Failed() {
			t.Logf("Seed %d failed. Every call and answer is in %s, and the nodes' logs and disks are beside it.", seed, record.Name())
		} else {
			os.RemoveAll(dir)
		}
	})
	w := &world{t: t, seed: seed, wiped: map[string]int{}, dir: dir, program: os.Getenv("RELAY_BINARY"), record: log.New(record, "", log.Lmicroseconds|log.LUTC)}
	w.ctx, w.end = context.WithCancel(t.Context())
	if w.program == "" {
		w.program = filepath.Join(t.TempDir(), "relay")
		if output, err := exec.Command("go", "build", "-o", w.program, "example.com/relay/cmd/relay").CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
	}
	return w
}

// found starts the network, and sets both providers up in business.
func (w *world) found() {
	w.write("network.json", cmp.Or(w.spec, spec))
	_, err := w.relay("init network.json --freezes --auto-accept=false --first-port %d", loopback.Block(w.t))
	w.check(err)
	w.net, err = local.Open(filepath.Join(w.dir, "relay-net"))
	w.check(err)
	w.net.Executable = w.program
	w.t.Cleanup(w.net.Close)
	w.providers = []*provider{w.newProvider("A"), w.newProvider("B")}
	ctx, cancel := context.WithTimeout(w.ctx, *patience)
	defer cancel()
	w.check(w.net.Up(ctx))
	for _, p := range w.providers {
		p.setUp()
	}
}

func (w *world) note(format string, args ...any) { w.record.Printf(format, args...) }

// breach reports that the system has departed from the model. The life ends with the chapter.
func (w *world) breach(format string, args ...any) {
	w.note("BREACH: "+format, args...)
	w.t.Errorf("BREACH: "+format, args...)
}

// check ends the life at once, for what is no verdict on the system's answers.
func (w *world) check(err error) {
	if err == nil {
		return
	}
	if w.ctx.Err() == nil {
		w.note("COULD NOT GO ON: %v", err)
		w.t.Errorf("COULD NOT GO ON: %v", err)
	}
	w.end()
	runtime.Goexit()
}

func (w *world) stopIfBreached() {
	if w.t.Failed() {
		w.end()
		runtime.Goexit()
	}
}

func (w *world) sleep(d time.Duration) {
	node.Sleep(w.ctx, d)
	w.check(w.ctx.Err())
}

// until tries something until it works.
func (w *world) until(what string, try func(context.Context) error) {
	ctx, cancel := context.WithTimeout(w.ctx, *patience)
	defer cancel()
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, 300*time.Millisecond) {
		err := try(ctx)
		if err == nil {
			return
		}
		w.check(w.net.Err())
		if !node.Sleep(ctx, pause) {
			w.check(fmt.Errorf("gave up on %s: %w", what, err))
		}
	}
}

// together returns when all of some things have been done.
func together[T any](w *world, all []T, do func(T)) {
	var group sync.WaitGroup
	for _, one := range all {
		group.Go(func() { do(one) })
	}
	group.Wait()
	w.check(w.ctx.Err())
}

func (w *world) write(name, text string) string {
	path := filepath.Join(w.dir, name)
	w.check(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (w *world) config(node string) string {
	path, err := filepath.Rel(w.dir, w.net.Path(node, local.ConfigFile))
	w.check(err)
	return path
}

func (w *world) relay(format string, args ...any) ([]byte, error) {
	ctx, cancel := context.WithTimeout(w.ctx, *patience)
	defer cancel()
	return w.relayAs(ctx, "", fmt.Sprintf(format, args...))
}

// relayAs runs a command with a token, and kills it when ctx ends.
func (w *world) relayAs(ctx context.Context, token, line string) ([]byte, error) {
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, w.program, strings.Fields(line)...)
	cmd.Dir, cmd.Stderr, cmd.Env = w.dir, &complaint, append(os.Environ(), "RELAY_NET=", "RELAY_TOKEN="+token)
	output, err := cmd.Output()
	if w.note("$ relay %s: %v\n%s%s", line, err, output, &complaint); err != nil {
		err = fmt.Errorf("relay %s: %w: %s%s", line, err, output, &complaint)
	}
	return output, err
}

// operate repeats a command that is safe to repeat, until it succeeds.
func (w *world) operate(format string, args ...any) (output []byte) {
	w.until("a command", func(context.Context) (err error) {
		output, err = w.relay(format, args...)
		return err
	})
	return output
}
