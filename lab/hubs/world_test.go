package hubs

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/gateway/iso"
	"example.com/relay/internal/local"
	"example.com/relay/lab"
	"example.com/relay/lab/banks"
	"example.com/relay/lab/testkit/isotest"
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

// A cent buys a cent, and the connector takes two.
const spec = `{"format": 1, "bounds": {"message_ms": 500, "commit_ms": 1000, "skew_ms": 100, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "EUR", "scale": 2, "replicas": 1, "customers": 4, "balance": 1000000000000, "trust": "all"},
  {"id": "B", "asset": "USD", "scale": 2, "replicas": 1, "customers": 4, "balance": 1000000000000, "trust": "all"}],
 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}],
 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3"], "f": 1}},
 "connectors": [{"id": "AB", "trust": "all", "accounts": {"A": 1000000000000, "B": 1000000000000},
  "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 2}, {"from": "B", "to": "A", "rate": [1, 1], "fee": 2}]}]}`

const (
	// patience is for a machine that is far too busy. No test waits for it to pass.
	patience = 3 * time.Minute
	closed   = "7000" // An account that each hub rejects.
	funding  = 100_000_000_000
)

type options struct {
	standbys bool          // Each bank has two wallets and two gateways.
	untapped bool          // For a benchmark.
	deadline time.Duration // The longest by default, so that a busy machine fails no payment.
	horizon  time.Duration
}

type world struct {
	testing.TB
	options
	net      *local.Network
	postgres *banks.Postgres
	hub      string // Its program.
	a, b     *bank
}

type bank struct {
	*world
	ledger, bic, folder, desk string
	gateways                  []*process
	hub                       *process
	asHub                     *http.Client
	url                       string // At which the hub reaches its gateway.
	other                     *bank

	toWallet, fromWallet, toHub, fromHub *tap
}

func newWorld(t testing.TB, o options) *world {
	w := &world{TB: t, options: o, postgres: banks.NewPostgres(t), hub: filepath.Join(t.TempDir(), "hub")}
	w.run("go", "build", "-o", w.hub, "example.com/relay/examples/iso20022/hub")
	text := spec
	if o.standbys {
		text = strings.ReplaceAll(text, `"trust": "all"}`, `"trust": "all", "standby": true}`)
	}
	parsed, err := local.ParseSpec([]byte(text))
	w.check(err)
	w.net, err = local.Create(t.TempDir(), parsed, local.Options{AutoAccept: true, FirstPort: loopback.Block(t)})
	w.check(err)
	t.Cleanup(w.net.Close)
	w.a, w.b = w.newBank("A", "AAAADEFF", "EUR"), w.newBank("B", "BBBBGB2L", "USD")
	w.a.other, w.b.other = w.b, w.a
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	defer cancel()
	w.check(w.net.Up(ctx))
	for _, b := range w.banks() {
		b.ready()
		b.relay("issue", b.ledger+":pool", client.Decimal(funding, 2))
	}
	w.audit()
	return w
}

func (w *world) banks() []*bank { return []*bank{w.a, w.b} }

func (w *world) check(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

func (w *world) eventually(unmet func() error) {
	w.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if err := unmet(); err == nil {
			return
		} else if time.Since(began) > patience {
			w.Fatal("gave up waiting: ", err)
		}
	}
}

func (w *world) run(program string, args ...string) string {
	w.Helper()
	cmd := exec.Command(program, args...)
	if w.net != nil {
		cmd.Env = append(os.Environ(), "RELAY_NET="+w.net.Dir)
	}
	said, err := cmd.CombinedOutput()
	if err != nil {
		w.Fatalf("%s %q: %v\n%s", program, args, err, said)
	}
	return string(said)
}

func (w *world) relay(args ...string) string { w.Helper(); return w.run(os.Args[0], args...) }

// A process is a gateway or a hub.
type process struct {
	*bank
	config string
	args   []string
	cmd    *exec.Cmd
}

func (b *bank) newProcess(config string, args ...string) *process {
	p := &process{bank: b, config: config, args: args}
	p.start()
	b.Cleanup(p.kill)
	return p
}

func (p *process) start(flags ...string) {
	log, err := os.OpenFile(p.path("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	p.check(err)
	defer log.Close()
	p.cmd = exec.Command(p.args[0], append(p.args[1:], flags...)...)
	p.cmd.Dir, p.cmd.Stderr = p.folder, log
	p.check(p.cmd.Start())
}

func (p *process) kill() {
	p.cmd.Process.Kill()
	p.cmd.Wait()
}

func (p *process) restart() { p.kill(); p.start() }

func (p *process) admin() *admin.Client {
	operator, err := admin.ClientOf(p.config)
	p.check(err)
	return operator
}

func (b *bank) path(file string) string { return filepath.Join(b.folder, file) }

// certify makes a party's certificate, as the guide does.
func (b *bank) certify(party string) tls.Certificate {
	b.run("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", "365", "-subj", "/CN="+party,
		"-addext", "subjectAltName=IP:127.0.0.1", "-keyout", b.path(party+"-key.pem"), "-out", b.path(party+".pem"))
	certificate, err := tls.LoadX509KeyPair(b.path(party+".pem"), b.path(party+"-key.pem"))
	b.check(err)
	return certificate
}

func between(own, other tls.Certificate) *tls.Config {
	pool := x509.NewCertPool()
	pool.AddCert(other.Leaf)
	return &tls.Config{Certificates: []tls.Certificate{own}, RootCAs: pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert}
}

func clientOf(secure *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: secure, MaxIdleConnsPerHost: 1000}}
}

var prefixes = []string{"DE", "GB", "BE", "BR", "56", "7"}

func (w *world) newBank(ledger, bic, currency string) *bank {
	b := &bank{world: w, ledger: ledger, bic: bic, folder: w.TempDir(), desk: loopback.Address(w)}
	w.Cleanup(b.review)
	gateway, hub := b.certify("gateway"), b.certify("hub")
	b.asHub = clientOf(between(hub, gateway))
	w.check(os.WriteFile(b.path("secret"), []byte(strings.Repeat(ledger, 32)), 0o600))
	w.check(os.WriteFile(b.path("admin-token"), []byte(strings.Repeat("t", 32)), 0o600))

	var forHub, forWallet []string
	for range map[bool]int{false: 1, true: 2}[w.standbys] {
		forHub, forWallet = append(forHub, "https://"+loopback.Address(w)), append(forWallet, "http://"+loopback.Address(w))
	}
	hubAddress := loopback.Address(w)
	walletURL, hubURL, coreURL := w.net.Directory.Member(local.Wallet(ledger)).APIs(), "https://"+hubAddress, forWallet[0]
	if b.url = forHub[0]; !w.untapped {
		b.fromHub, b.toHub = w.newTap(between(gateway, hub), between(hub, gateway), forHub...), w.newTap(between(hub, gateway), between(gateway, hub), hubURL)
		b.fromWallet = w.newTap(nil, nil, forWallet...)
		b.url, hubURL, coreURL = b.fromHub.url, b.toHub.url, b.fromWallet.url
		if !w.standbys { // Otherwise the gateway must find the active wallet by itself.
			b.toWallet = w.newTap(nil, nil, walletURL)
			walletURL = b.toWallet.url
		}
	}
	for _, n := range w.net.Nodes() {
		c, err := w.net.Config(n.Name)
		w.check(err)
		if c.Name = n.Name; n.Name == local.Wallet(ledger) || n.Partner == local.Wallet(ledger) {
			c.Bank = &config.Bank{URL: coreURL, SecretFile: b.path("secret"), Prefixes: prefixes}
		} else if n.Name == ledger+"/0" {
			c.Horizon.Duration = w.horizon
		}
		w.check(c.File.Write(c.Path))
	}
	database := w.postgres.Create(ledger)
	for i := range forHub {
		file := b.path(fmt.Sprint(i, ".toml"))
		w.check(os.WriteFile(file, fmt.Appendf(nil, `format = 1
bic = '%s'
database = '%s'
deadline = '%v'
cert_file = 'gateway.pem'
cert_key_file = 'gateway-key.pem'
hub = {listen = '%s', url = '%s', cert_file = 'hub.pem'}
wallet = {listen = '%s', url = '%s', token_file = '%s', secret_file = 'secret', prefixes = ['%s']}
admin = {listen = '%s', token_file = 'admin-token'}
banks = {AAAADEFF = 'A', BBBBGB2L = 'B', 'USABA:021040078' = 'A', BANYBRRJ = 'A', BANXBRRJ = 'A'}
`, bic, database, cmp.Or(w.deadline, 30*time.Second), forHub[i][len("https://"):], hubURL, forWallet[i][len("http://"):], walletURL,
			w.net.Path(local.Wallet(ledger), "token"), strings.Join(prefixes, "', '"), loopback.Address(w)), 0o600))
		b.gateways = append(b.gateways, b.newProcess(file, os.Args[0], "gateway", file))
	}
	b.hub = b.newProcess("", w.hub, "-bic", bic, "-currency", currency, "-listen", hubAddress, "-desk", b.desk, "-gateway", b.url, "-closed", closed)
	return b
}

// review ends each test.
func (b *bank) review() {
	log, _ := os.ReadFile(b.path("log"))
	if b.Failed() || bytes.Contains(log, []byte("panic")) || bytes.Contains(log, []byte("DATA RACE")) {
		b.Errorf("the log of %s:\n%s", b.ledger, log[max(0, len(log)-6000):])
	}
}

func (b *bank) ready() {
	b.Helper()
	for _, g := range b.gateways {
		b.eventually(func() error { return g.admin().Ready(b.Context()) })
	}
	b.eventually(func() error { _, err := b.books(); return err })
}

func (b *bank) wallet() *client.Client {
	wallet, err := b.net.Client(b.ledger)
	b.check(err)
	return wallet
}

func (b *bank) sql(query string, into ...any) error {
	conn, err := pgx.Connect(b.Context(), b.postgres.URL(b.ledger))
	if err != nil {
		return err
	}
	defer conn.Close(b.Context())
	if into == nil {
		_, err = conn.Exec(b.Context(), query)
		return err
	}
	return conn.QueryRow(b.Context(), query).Scan(into...)
}

func read(response *http.Response, err error) (status int, body string, _ error) {
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, string(text), err
}

// send posts a message in the hub's name until it is answered.
func (b *bank) send(message string) (answer string) {
	b.Helper()
	b.eventually(func() error {
		status, body, err := read(b.asHub.Post(b.url+"/messages", "application/xml", strings.NewReader(message)))
		if answer = body; status >= 500 {
			return errors.New(body)
		}
		return err
	})
	return answer
}

// end sends a message until its payment has ended, and expects an outcome.
func (b *bank) end(message, want string) (answer string) {
	b.Helper()
	b.eventually(func() error {
		if answer = b.send(message); isotest.Outcome(answer) == "PDNG" {
			return errors.New(answer)
		}
		return nil
	})
	if isotest.Outcome(answer) != want {
		b.Fatalf("the answer is not %s:\n%s\nto\n%.3000s", want, answer, message)
	}
	return answer
}

// A line is one in a hub's books.
type line struct {
	ID, UETR, Account, Amount, Status, Reason string
	Incoming                                  bool
}

var tellers = clientOf(nil)

func (b *bank) books() (all map[string]line, _ error) {
	_, body, err := read(tellers.Get("http://" + b.desk + "/books"))
	return all, cmp.Or(err, json.Unmarshal([]byte(body), &all))
}

// pay has the hub pay the other bank. If the hub dies meanwhile, the line has no status.
func (b *bank) pay(debtor, creditor, memo string) (l line) {
	_, body, _ := read(tellers.PostForm("http://"+b.desk+"/pay", url.Values{
		"debtor": {debtor}, "creditor": {creditor}, "bic": {b.other.bic}, "amount": {"12.50"}, "memo": {memo},
	}))
	json.Unmarshal([]byte(body), &l)
	return l
}

// heard returns the transactions that the hub has been sent, of one kind and with some text.
func (b *bank) heard(path, text string) (all []*iso.Element) {
	for _, message := range b.toHub.record() {
		if tx := isotest.Body(message).At(path); tx != nil && strings.Contains(message, text) {
			all = append(all, tx)
		}
	}
	return all
}

// hears waits for the first.
func (b *bank) hears(path, text string) *iso.Element {
	b.Helper()
	b.eventually(func() error {
		if b.heard(path, text) == nil {
			return fmt.Errorf("the hub of %s has had no %s with %q", b.ledger, path, text)
		}
		return nil
	})
	return b.heard(path, text)[0]
}

// unsettled is nil once nothing is under way, and the gateway's mirror has just what the ledger has in the pool.
func (b *bank) unsettled() error {
	pool, err := b.wallet().Account(b.Context(), b.ledger+":pool")
	if err != nil {
		return err
	}
	var mirror, entered, open int64
	err = b.sql(`SELECT (record->>'mirror')::bigint, (SELECT coalesce(sum(amount), 0) FROM entries),
		(SELECT count(*) FROM ends WHERE state = 'reserved') + (SELECT count(*) FROM payments WHERE open) FROM book`, &mirror, &entered, &open)
	if err == nil && (mirror != pool.Available || entered != mirror || pool.Held != 0 || open != 0) {
		return fmt.Errorf("%s's pool has %d and holds %d, and its gateway mirrors %d, has entries for %d, and has %d open", b.ledger, pool.Available, pool.Held, mirror, entered, open)
	}
	books, unread := b.books()
	for _, l := range books {
		if l.Status == "PDNG" {
			return fmt.Errorf("the hub of %s awaits %+v", b.ledger, l)
		}
	}
	return cmp.Or(err, unread)
}

// audit waits until all has ended. No gateway may have contradicted itself, or written what the schemas do not allow.
func (w *world) audit() {
	w.Helper()
	for _, b := range w.banks() {
		w.eventually(b.unsettled)
	}
	if w.untapped {
		return
	}
	for _, b := range w.banks() {
		written := append(b.toHub.record(), b.fromHub.answers()...)
		isotest.Validate(w, written...)
		told := map[string]string{}
		for _, message := range written {
			tx, outcome := isotest.Body(message).At("TxInfAndSts"), isotest.Outcome(message)
			if about := tx.Get("OrgnlUETR") + " " + tx.Get("OrgnlGrpInf/OrgnlMsgId"); tx != nil && outcome != "PDNG" && outcome != "RJCT AM05" {
				if told[about] = cmp.Or(told[about], outcome[:4]); told[about] != outcome[:4] {
					w.Errorf("the hub of %s was told both outcomes of %s", b.ledger, about)
				}
			}
		}
	}
}

// auditBooks is for a test in which only the hubs have paid. Each UETR has one outcome at both, and each hub's books have its pool.
func (w *world) auditBooks() (settled, rejected int) {
	w.Helper()
	w.audit()
	balance := map[string]int{}
	for _, b := range w.banks() {
		books, err := b.books()
		w.check(err)
		var total int64
		for _, l := range books {
			amount, err := iso.Units(l.Amount, 2)
			switch w.check(err); {
			case l.Status != "ACSC" && !l.Incoming:
				rejected++
			case l.Status != "ACSC":
			case l.Account == "pool":
				total += amount
			case l.Incoming:
				total += amount
				balance[l.UETR]++
			default:
				total -= amount
				balance[l.UETR]--
				settled++
			}
		}
		if pool, err := b.wallet().Account(w.Context(), b.ledger+":pool"); err != nil || pool.Available != total {
			w.Errorf("the hub of %s has posted %d, and the pool has %d (%v)", b.ledger, total, pool.Available, err)
		}
	}
	for uetr, more := range balance {
		if more != 0 {
			w.Errorf("%s has %d more credits than debits", uetr, more)
		}
	}
	w.Logf("%d were settled, and %d rejected", settled, rejected)
	return settled, rejected
}

// load has both hubs pay, so many times a second each, until it is stopped.
func (w *world) load(rate int) (stop func()) {
	ctx, cancel := context.WithCancel(w.Context())
	var paying sync.WaitGroup
	paying.Go(func() {
		for n, ticks := 0, time.Tick(time.Second/time.Duration(rate)); ctx.Err() == nil; n++ {
			<-ticks
			for _, b := range w.banks() {
				go b.pay(fmt.Sprint(7100+n%50), fmt.Sprint(7000+n%20), "load")
			}
		}
	})
	return func() { cancel(); paying.Wait(); time.Sleep(time.Second) }
}
