package banks_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/examples/bank/books"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab"
	"example.com/relay/lab/banks"
	"example.com/relay/lab/testkit/loopback"
)

// The test binary stands in for the relay program.
func TestMain(m *testing.M) {
	const asRelay = "RELAY_TEST_MAIN"
	if os.Getenv(asRelay) != "" {
		os.Exit(lab.Main())
	}
	os.Setenv(asRelay, "1")
	os.Exit(m.Run())
}

const spec = `{"format": 1, "bounds": {"message_ms": 500, "commit_ms": 1000, "skew_ms": 100, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "KES", "scale": 0, "replicas": 1, "customers": 1000, "balance": 1000000000000, "trust": "all"},
  {"id": "B", "asset": "JPY", "scale": 0, "replicas": 1, "customers": 1000, "balance": 1000000000000, "trust": "all"}],
 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}],
 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3"], "f": 1}},
 "connectors": [{"id": "AB", "trust": "all", "accounts": {"A": 1000000000000, "B": 1000000000000},
  "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 2}, {"from": "B", "to": "A", "rate": [1, 1], "fee": 3}]}]}`

// patience is for a machine that is far too busy. No test waits for it to pass.
const patience = 4 * time.Minute

// A world is a network of real processes, and a PostgreSQL server with a database for each bank.
type world struct {
	testing.TB
	net      *local.Network
	postgres *banks.Postgres
	program  string // The reference core.
}

func newWorld(t testing.TB) *world { return worldOf(t, spec) }

func worldOf(t testing.TB, spec string) *world {
	w := &world{TB: t, postgres: banks.NewPostgres(t), program: filepath.Join(t.TempDir(), "core")}
	if output, err := exec.Command("go", "build", "-o", w.program, "example.com/relay/examples/bank/core").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	parsed, err := local.ParseSpec([]byte(spec))
	w.check(err)
	w.net, err = local.Create(t.TempDir(), parsed, local.Options{AutoAccept: true, FirstPort: loopback.Block(t)})
	w.check(err)
	t.Cleanup(w.net.Close)
	return w
}

func (w *world) check(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

func (w *world) eventually(unmet func() error) {
	w.Helper()
	for began := time.Now(); unmet() != nil; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > patience {
			w.Fatal("gave up waiting:", unmet())
		}
	}
}

func (w *world) wallet(address string) *client.Client {
	wallet, err := w.net.Client(address[:1])
	w.check(err)
	return wallet
}

// A bank has the accounts of a ledger that begin with "c".
type bank struct {
	*world
	ledger, address, secretFile string
	books                       books.Postgres
	core                        *exec.Cmd
}

func (b *bank) customer(n int) string { return fmt.Sprint(b.ledger, ":c", n) }

// newBank must come before the network is up. route says at which URL the wallet reaches the core.
func (w *world) newBank(ledger string, customers int, balance int64, route func(url string) string) *bank {
	b := &bank{world: w, ledger: ledger, address: loopback.Address(w), secretFile: filepath.Join(w.TempDir(), "secret")}
	w.check(os.WriteFile(b.secretFile, []byte(strings.Repeat(ledger, 32)), 0o600))
	var err error
	b.books, err = books.Open(w.Context(), w.postgres.Create(ledger))
	w.check(err)
	w.Cleanup(b.books.Close)
	_, err = b.books.Exec(w.Context(), fmt.Sprintf(`DO $$ BEGIN FOR n IN 0..%d LOOP CALL deposit('c' || n, %d); END LOOP; END $$`, customers-1, balance))
	w.check(err)

	settings := &config.Bank{URL: route("http://" + b.address), SecretFile: b.secretFile, Prefixes: []string{"c"}}
	for _, n := range w.net.Nodes() {
		if wallet := local.Wallet(ledger); n.Name == wallet || n.Partner == wallet {
			c, err := w.net.Config(n.Name)
			w.check(err)
			c.Name, c.Bank = n.Name, settings
			w.check(c.File.Write(c.Path))
		}
	}
	b.startCore()
	w.Cleanup(b.killCore)
	return b
}

func (b *bank) startCore() {
	b.core = exec.Command(b.program, "-database", b.postgres.URL(b.ledger), "-listen", b.address, "-secret-file", b.secretFile)
	b.check(b.core.Start())
	b.eventually(func() error {
		conn, err := net.Dial("tcp", b.address)
		if err == nil {
			conn.Close()
		}
		return err
	})
}

func (b *bank) killCore() {
	b.core.Process.Kill()
	b.core.Wait()
}

const funding = 100_000_000_000

// up starts the network, and funds some banks' pools.
func (w *world) up(all ...*bank) {
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	defer cancel()
	w.check(w.net.Up(ctx))
	for _, b := range all {
		_, err := w.wallet(b.ledger).Pay(ctx, client.Order{
			Key: "funding", Sender: b.ledger + ":0", Receiver: b.ledger + ":pool", Amount: funding, MaxCost: funding, Mode: client.Universal,
		})
		w.check(err)
		_, err = w.wallet(b.ledger).Wait(ctx, b.ledger+":0", "funding")
		w.check(err)
		w.eventually(b.unsettled)
	}
}

// unsettled is nil once nothing is under way, and the core's mirror has just what the ledger has in the pool.
func (b *bank) unsettled() error {
	pool, err := b.wallet(b.ledger).Account(b.Context(), b.ledger+":pool")
	if err != nil {
		return err
	}
	var mirror, open int64
	err = b.books.QueryRow(b.Context(), `SELECT -balance, (SELECT count(*) FROM reservations WHERE state = 'reserved') FROM accounts WHERE name = $1`,
		books.Mirror).Scan(&mirror, &open)
	if err == nil && (mirror != pool.Available || pool.Held != 0 || open != 0) {
		err = fmt.Errorf("%s's pool has %d and holds %d, and its core mirrors %d with %d reservations open", b.ledger, pool.Available, pool.Held, mirror, open)
	}
	return err
}
