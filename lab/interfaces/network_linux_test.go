package interfaces

import (
	"bufio"
	"cmp"
	"encoding/base64"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/loopback"
)

var (
	programs = flag.String("programs", "", "the `folder` that has relay and relay-lab (default: build them)")
	horizon  = flag.Duration("horizon", 0, "that of the ledger that is read: a few seconds puts most of its history in its archive")
)

const (
	customers = 1000
	spec      = `{"format": 1, "bounds": {"message_ms": 500, "commit_ms": 1000, "skew_ms": 100, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "KES", "scale": 0, "replicas": 1, "customers": 1000, "balance": 1000000000000, "trust": "all"},
  {"id": "B", "asset": "JPY", "scale": 0, "replicas": 1, "customers": 1000, "balance": 1000000000000, "trust": "all"}],
 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}],
 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3"], "f": 1}},
 "connectors": [{"id": "AB", "trust": "all", "accounts": {"A": 1000000000000, "B": 1000000000000},
  "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 2}, {"from": "B", "to": "A", "rate": [1, 1], "fee": 3}]}]}`
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// A folder is where commands run.
type folder struct{ dir, programs, built string }

func newFolder(b *testing.B) folder {
	dir, built := b.TempDir(), b.TempDir()
	check(exec.Command("go", "build", "-o", built, "example.com/relay/cmd/...").Run())
	return folder{dir, cmp.Or(*programs, built), built}
}

// writeWorkload uses this version's generator, whichever is measured.
func (f folder) writeWorkload(name, to string, perSecond, seconds int) {
	f.programs = f.built
	f.run("relay-lab", "workload", name, to, "--rate", fmt.Sprint(perSecond*3600), "--seconds", fmt.Sprint(seconds))
}

func (f folder) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(must(filepath.Abs(filepath.Join(f.programs, program))), args...)
	cmd.Dir, cmd.Env = f.dir, append(os.Environ(), "RELAY_NET=")
	return cmd
}

func (f folder) run(program string, args ...string) {
	if output, err := f.command(program, args...).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%s %q: %v\n%s", program, args, err, output))
	}
}

// A network is driven only by commands and HTTP, so that it may be of any version. B's wallet posts webhooks.
type network struct {
	folder
	urls    map[string]string // By ledger.
	wallets map[string]*client.Client
	nodes   map[string]int // The process of each wallet and replica.
	hooks   atomic.Int64   // How many have come.
	made    int
}

func newNetwork(b *testing.B) *network {
	n := &network{folder: newFolder(b), urls: map[string]string{}, wallets: map[string]*client.Client{}, nodes: map[string]int{}}
	check(os.WriteFile(filepath.Join(n.dir, "network.json"), []byte(spec), 0o644))
	n.run("relay", "init", "network.json", "--open-payments", "--first-port", fmt.Sprint(loopback.Block(b)))
	for _, ledger := range []string{"A", "B"} {
		listen := regexp.MustCompile(`(?s)\n\[wallet\].*?\nlisten = '(.*?)'`).FindSubmatch(must(os.ReadFile(n.path(ledger, "node.toml"))))
		n.urls[ledger] = "http://" + string(listen[1])
		n.wallets[ledger] = client.New(n.urls[ledger], strings.TrimSpace(string(must(os.ReadFile(n.path(ledger, "token"))))))
	}
	n.listenForHooks(b)
	if *horizon != 0 {
		file := filepath.Join(n.dir, "relay-net", "nodes", "A.0", "node.toml")
		check(os.WriteFile(file, fmt.Appendf(nil, "horizon = '%v'\n%s", *horizon, must(os.ReadFile(file))), 0o600))
	}
	up := n.command("relay", "up", "--console", "off")
	up.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	lines := bufio.NewReader(must(up.StdoutPipe()))
	check(up.Start())
	b.Cleanup(func() { up.Process.Signal(syscall.SIGTERM); up.Wait() })
	for !strings.Contains(must(lines.ReadString('\n')), "Ctrl-C") {
	}
	for _, file := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", up.Process.Pid))) {
		for pid := range strings.FieldsSeq(string(must(os.ReadFile(file)))) {
			if name := regexp.MustCompile(`[AB]\.(wallet|0)`).Find(must(os.ReadFile("/proc/" + pid + "/cmdline"))); name != nil {
				n.nodes[string(name)] = must(strconv.Atoi(pid))
			}
		}
	}
	if len(n.nodes) != 4 {
		b.Fatal("found only the processes", n.nodes)
	}
	return n
}

func (n *network) path(ledger, file string) string {
	return filepath.Join(n.dir, "relay-net", "nodes", ledger+".wallet", file)
}

func (n *network) listenForHooks(b *testing.B) {
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		n.hooks.Add(1)
	}))
	b.Cleanup(endpoint.Close)
	check(os.WriteFile(n.path("B", "secret"), []byte(base64.StdEncoding.EncodeToString([]byte(client.NewKey()))), 0o600))
	settings := fmt.Appendf(must(os.ReadFile(n.path("B", "node.toml"))), "\n[webhook]\nurl = %q\nsecret_file = 'secret'\n", endpoint.URL)
	check(os.WriteFile(n.path("B", "node.toml"), settings, 0o600))
}

// cpuOf reads the clock that Linux keeps of a process's CPU time.
func cpuOf(pid int) time.Duration {
	var t unix.Timespec
	check(unix.ClockGettime(int32(^pid<<3|2), &t))
	return time.Duration(t.Nano())
}

// cpuOfCommands is that of those that have ended.
func cpuOfCommands() time.Duration {
	var u unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_CHILDREN, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// cpu is that of the wallets, the replicas and the commands.
func (n *network) cpu() time.Duration {
	sum := cpuOfCommands()
	for _, pid := range n.nodes {
		sum += cpuOf(pid)
	}
	return sum
}

// The shop receives a tenth of all payments. The quiet account makes ten of the first, and no more.
const shop, quiet = "A:0", "A:1"

func order(i int) client.Order {
	o := client.Order{Key: client.NewKey(), Amount: 10, MaxCost: 20, Mode: client.Atomic, Memo: fmt.Sprint("invoice ", i)}
	o.Sender, o.Receiver = fmt.Sprint("A:", 2+i/2%(customers-2)), fmt.Sprint("B:", i/2*7%customers)
	if i%2 == 1 {
		o.Sender, o.Receiver = o.Receiver, o.Sender
	}
	switch {
	case i%10 == 1:
		o.Receiver = shop
	case i%10 == 0 && i < 100:
		o.Sender, o.Key = quiet, fmt.Sprint("early-", i)
	}
	return o
}

// inParallel calls do for each number in a range.
func inParallel(workers, from, until int, do func(int)) {
	var all sync.WaitGroup
	for first := range workers {
		all.Go(func() {
			for i := from + first; i < until; i += workers {
				do(i)
			}
		})
	}
	all.Wait()
}

// growTo makes payments, half in each direction, until there have been so many.
func (n *network) growTo(b *testing.B, payments int) {
	inParallel(200, n.made, payments, func(i int) {
		o := order(i)
		wallet := n.wallets[o.Sender[:1]]
		_, err := wallet.Pay(b.Context(), o)
		for tries := 0; err != nil && tries < 100; tries++ {
			time.Sleep(100 * time.Millisecond)
			_, err = wallet.Pay(b.Context(), o)
		}
		check(err)
		must(wallet.Wait(b.Context(), o.Sender, o.Key))
	})
	n.made = payments
}
