package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/lab/testkit/slow"
)

// A reader types in what the guides say, and changes nothing but their ports.
type reader struct {
	terminal
	ports map[string]int // For each hundred of the guides', a block that we hold.
}

var (
	shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")
	guidePort  = regexp.MustCompile(`\b7\d\d\d\b`)
)

// follow runs a section of a guide, with another first line if the guide offers one.
func (t reader) follow(guide, heading string, firstLine ...string) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("../../docs/guides", guide+".md"))
	t.check(err)
	_, section, _ := strings.Cut(string(text), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	block := shellBlock.FindStringSubmatch(section)
	if block == nil || !containsAll(string(text), firstLine) {
		t.Fatalf("%s.md has no commands under %q, or does not offer %q", guide, heading, firstLine)
	}
	lines := strings.Split(block[1], "\n")
	copy(lines, firstLine)
	log, err := os.CreateTemp(t.dir, "output") // A pipe would stay open for as long as the nodes run.
	t.check(err)
	defer log.Close()
	cmd := t.command("set -ex\n" + guidePort.ReplaceAllStringFunc(strings.Join(lines, "\n"), t.port))
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true}
	t.check(cmd.Start())
	if strings.Contains(block[1], "log &") {
		t.Cleanup(func() { syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) })
	}
	err = cmd.Wait()
	output, _ := os.ReadFile(log.Name())
	if t.Logf("%s.md, %s:\n%s", guide, heading, output); err != nil {
		t.Fatal(err)
	}
}

// port turns one of the guides' ports into one that the test holds.
func (t reader) port(number string) string {
	if t.ports[number[:2]] == 0 {
		t.ports[number[:2]] = loopback.Block(t)
	}
	offset, _ := strconv.Atoi(number[2:])
	if offset >= loopback.BlockPorts {
		t.Fatalf("the port %s is too far into its hundred for a block", number)
	}
	return strconv.Itoa(t.ports[number[:2]] + offset)
}

func (t reader) admin(folder string) *admin.Client {
	node, err := admin.ClientOf(filepath.Join(t.dir, folder, "node.toml"))
	t.check(err)
	return node
}

func (t reader) status(folder string) *admin.Status {
	status, err := t.admin(folder).Status(t.Context())
	t.check(err)
	return status
}

func (t reader) wallet(ledger, port string) *client.Client {
	token, err := config.ReadToken(filepath.Join(t.dir, ledger+".wallet", "token"))
	t.check(err)
	return client.New("http://127.0.0.1:"+t.port(port), token)
}

// A crowd pays both ways in both modes, without a pause. Every payment must be paid.
type crowd struct {
	reader
	wallets map[string]*client.Client
	quit    atomic.Bool
	payers  sync.WaitGroup

	mu       sync.Mutex
	paid     [8]int           // By payer.
	balances map[string]int64 // As the answers so far imply.
}

func (t reader) crowd() *crowd {
	c := &crowd{reader: t, balances: map[string]int64{}}
	c.wallets = map[string]*client.Client{"kenya:ada": t.wallet("kenya", "7142"), "japan:ada": t.wallet("japan", "7242")}
	for account := range c.wallets {
		c.balances[account] = c.balance(account)
	}
	for i := range c.paid {
		o := client.Order{Sender: "kenya:ada", Receiver: "japan:ada", Amount: 2, MaxCost: 1000, Mode: []client.Mode{client.Atomic, client.Universal}[i%2]}
		if i%4 >= 2 {
			o.Sender, o.Receiver = o.Receiver, o.Sender
		}
		c.payers.Go(func() { c.pay(i, o) })
	}
	t.Cleanup(c.stop)
	return c
}

func (c *crowd) pay(payer int, o client.Order) {
	for n := 0; !c.quit.Load() && !c.Failed(); n++ {
		o.Key = fmt.Sprint(payer, "-", n)
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		p, err := c.wallets[o.Sender].Pay(ctx, o)
		if err == nil {
			p, err = c.wallets[o.Sender].Wait(ctx, o.Sender, o.Key)
		}
		if cancel(); err != nil || p.State != client.Paid {
			c.Errorf("%+v ended %s: %v, %+v", o, p.State, err, p.Failure)
			return
		}
		c.mu.Lock()
		c.paid[payer]++
		c.balances[o.Sender] -= p.Cost
		c.balances[o.Receiver] += p.Amount
		c.mu.Unlock()
	}
}

// carriesOn returns when every payer has made a few more payments.
func (c *crowd) carriesOn() {
	c.Helper()
	counts := func() [8]int { c.mu.Lock(); defer c.mu.Unlock(); return c.paid }
	before := counts()
	c.eventually("more payments", func() bool {
		if c.Failed() {
			c.FailNow()
		}
		for i, n := range counts() {
			if n < before[i]+5 {
				return false
			}
		}
		return true
	})
}

func (c *crowd) stop() { c.quit.Store(true); c.payers.Wait() }

func (c *crowd) balance(address string) int64 {
	account, err := c.wallets[address].Account(c.Context(), address)
	c.check(err)
	return account.Available
}

func TestFirmsAssembleAndChangeANetworkByTheGuides(test *testing.T) {
	slow.Test(test)
	t := reader{newTerminal(test), map[string]int{}}
	t.follow("notary", "Start")
	t.follow("ledger", "Start")
	t.follow("ledger", "Start", "L=japan ASSET=JPY SCALE=0 PORT=7200")
	t.follow("connector", "Start")
	t.follow("connector", "Pay through it")
	t.follow("connector", "Run a standby that only claims")
	c := t.crowd()
	step := func(guide, heading string, firstLine ...string) {
		t.Helper()
		c.carriesOn()
		t.follow(guide, heading, firstLine...)
		c.carriesOn()
	}
	wantQuote := func(cost int64, via string) {
		t.Helper()
		q, err := c.wallets["kenya:ada"].Quote(t.Context(), client.Order{Sender: "kenya:ada", Receiver: "japan:ada", Amount: 1})
		if t.check(err); q.Cost != cost || q.Hops[0].Payee != via {
			t.Fatalf("the quote is %+v, and not %d through %s", q, cost, via)
		}
	}

	wantQuote(188, "savanna")
	step("connector", "Change prices")
	wantQuote(238, "savanna")
	t.mistakesChangeNothing()
	wantQuote(238, "savanna")
	step("connector", "Start", "C=pacific PORT=7400")
	wantQuote(188, "pacific")
	// Killed, it would leave payments half made. Stopped, it finishes them.
	t.run("relay admin stop pacific/node.toml")
	c.carriesOn()
	t.start("relay connector pacific/node.toml 2>>pacific/log", "")
	t.run("relay admin wait pacific/node.toml")

	step("keys", "Change a key")
	step("keys", "After a theft")
	step("keys", "Change an entry")
	step("ledger", "Upgrade the replicas")
	t.run("relay ledger replicas kenya.b/node.toml --site kenya/a=west")
	if site := t.status("kenya.b").Ledger.MajoritySite; site != "west" {
		t.Fatalf("with two of three voters at one site, the status names %q", site)
	}
	step("ledger", "Choose three sites")
	if site := t.status("kenya.b").Ledger.MajoritySite; site != "" {
		t.Fatalf("with three sites, the status names %q", site)
	}
	step("ledger", "Add replicas")
	step("ledger", "Keep a spare and a follower")
	step("ledger", "Remove replicas")
	step("ledger", "Replace a replica's machine")
	// With another replica gone, nothing commits without the new one.
	t.run("relay admin stop kenya.b/node.toml")
	c.carriesOn()
	if s := t.status("kenya.a").Ledger; s.Issued == 0 || s.Issued != s.Available+s.Held {
		t.Fatalf("the new replica has %+v", s)
	}

	step("notary", "Restart, upgrade or replace a disk")
	step("notary", "Join a running network")
	step("ledger", "Trust another notary")
	step("notary", "Drain")
	verdicts := func(notary string) (n uint64) {
		for _, seat := range t.status(notary).Notary.Seats {
			n += seat.Executed + seat.Aborted
		}
		return n
	}
	t.eventually("wallets to move to another committee", func() bool {
		old, successor := verdicts("oslo"), verdicts("quito")
		c.carriesOn()
		return verdicts("oslo") == old && verdicts("quito") > successor
	})
	step("ledger", "Stop trusting one")
	step("notary", "Leave")

	t.run("sed -i.bak 's/^fee = 150$/fee = 50/' savanna/node.toml && relay admin reload savanna/node.toml")
	c.carriesOn()
	wantQuote(138, "savanna") // So it is busy when it drains.
	step("connector", "Drain and leave")
	wantQuote(188, "pacific")
	t.logsFollowAPayment(c)

	c.stop()
	c.balances["japan:ada"] += 1000 // What savanna took out.
	for account, want := range c.balances {
		// An atomic payment's hops settle in parallel, so its sender can hear before its receiver is credited.
		t.eventually(fmt.Sprintf("%s to have %d", account, want), func() bool { return c.balance(account) >= want })
		if got := c.balance(account); got != want {
			t.Errorf("%s has %d, and its payments imply %d", account, got, want)
		}
	}
	t.Logf("paid: %v", c.paid)
	t.endpointsServeTheirOperator(uint64(1 + c.paid[0] + c.paid[1] + c.paid[4] + c.paid[5]))
	if s := t.status("pacific").Connector; s.Losses > 0 {
		t.Errorf("pacific lost %d payments", s.Losses)
	}
}

func (t reader) mistakesChangeNothing() {
	hangUp := "kill -HUP " + regexp.MustCompile(`pid=(\d+)`).FindStringSubmatch(t.run("cat savanna/log"))[1]
	for edit, complaint := range map[string]string{
		"s/^fee = 150/fee = -1/":                   "must not be negative",
		"s/^fee = 150/fee = /":                     "node.toml:",
		"s/^data = .*/data = 'elsewhere'/":         "takes a restart",
		"s/^directory = .*/directory = 'nowhere'/": "reading the directory",
	} {
		t.run(`sed -i.bak "` + edit + `" savanna/node.toml`)
		t.expect(1, "relay admin reload savanna/node.toml", complaint)
		t.run(hangUp)
		t.await("relay admin status savanna/node.toml.bak", "reload_failed", complaint)
		t.run("mv savanna/node.toml.bak savanna/node.toml && " + hangUp)
		t.eventually("SIGHUP to reload", func() bool { return t.status("savanna").ReloadFailed == "" })
	}
}

func (t reader) logsFollowAPayment(c *crowd) {
	nodes := []string{"kenya.wallet", "pacific", "quito", "japan.wallet"}
	level := func(from, to string) {
		for _, name := range nodes {
			t.run(fmt.Sprintf(`sed -i.bak "s/^level = '%s'/level = '%s'/" %s/node.toml && relay admin reload %[3]s/node.toml`, from, to, name))
		}
	}
	level("INFO", "DEBUG")

	c.carriesOn()
	c.mu.Lock()
	key := fmt.Sprint("0-", c.paid[0]-1)
	c.mu.Unlock()
	p, err := c.wallets["kenya:ada"].Payment(t.Context(), "kenya:ada", key)
	t.check(err)
	for _, name := range nodes {
		t.await("grep "+p.ID+" "+name+"/log", "DEBUG")
		t.expect(1, fmt.Sprintf("cat %s/key %[1]s/admin-token | grep -q -F -f - %[1]s/log", name))
	}
	level("DEBUG", "INFO")
}

func (t reader) endpointsServeTheirOperator(paid uint64) {
	get := func(url, token string) (int, string) {
		request, err := http.NewRequest(http.MethodGet, url, nil)
		t.check(err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		t.check(err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		t.check(err)
		return response.StatusCode, string(body)
	}
	metrics := ""
	for _, name := range []string{"kenya.a", "kenya.wallet", "pacific", "accra"} {
		node := t.admin(name)
		for _, path := range []string{"/healthz", "/readyz", "/status", "/metrics", "/debug/pprof/heap"} {
			stranger, _ := get(node.URL+path, t.admin("lima").Token)
			owner, body := get(node.URL+path, node.Token)
			if open := strings.HasSuffix(path, "z"); owner != http.StatusOK || open != (stranger == http.StatusOK) {
				t.Errorf("%s%s answers %d to its operator, and %d to another", name, path, owner, stranger)
			} else if path == "/metrics" {
				metrics += body
			}
		}
		if forged := (&admin.Client{URL: node.URL}); forged.Stop(t.Context()) == nil || forged.Reload(t.Context()) == nil {
			t.Errorf("%s obeys a stranger", name)
		}
	}
	if s := t.status("kenya.wallet").Wallet; s.Sent[client.Paid] != paid || !strings.Contains(metrics, fmt.Sprintf("relay_wallet_latency_seconds_count %d\n", paid)) {
		t.Errorf("after %d payments the wallet counts %+v", paid, s)
	}
	alerts, err := os.ReadFile("../../deploy/alerts.yml")
	t.check(err)
	for _, name := range slices.Compact(regexp.MustCompile(`relay_\w+`).FindAllString(string(alerts), -1)) {
		if !strings.Contains(metrics, "\n"+name) {
			t.Errorf("an alert uses %s, which no node has", name)
		}
	}
	// A replica cannot rejoin while another voter is down: it is healthy, and not ready. kenya.b may have been demoted by now.
	t.run("relay admin stop kenya.a/node.toml && relay admin stop kenya.c/node.toml")
	t.start("relay ledger kenya.c/node.toml", "starting")
	t.await("relay admin status kenya.c/node.toml", `"ready": false`)
	healthy, _ := get(t.admin("kenya.c").URL+"/healthz", "")
	if ready, why := get(t.admin("kenya.c").URL+"/readyz", ""); healthy != http.StatusOK || ready != http.StatusServiceUnavailable {
		t.Errorf("a replica that is waiting answers %d and %d: %s", healthy, ready, why)
	}
}
