package upgrade

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
)

var (
	program = flag.String("program", "", "the relay that is to write a fixture")
	name    = flag.String("name", "", "the fixture's")
	port    = flag.Int("port", 0, "the first of 64 that the fixture takes")
	skip    = flag.Bool("restored", false, "tell the lone replica that it was restored, so that its cursors skip")
	aged    = flag.Bool("archives", false, "have replicas and notaries fill their archives, and back them up")
)

// The accounts, by their parts.
const (
	sender   = "kenya:1"
	holder   = "kenya:3" // Its payments are held at the stop.
	spender  = "kenya:6" // Through Open Payments.
	opened   = "kenya:ada"
	taker    = "japan:1"
	merchant = "japan:2"
	asked    = "japan:3" // It has turned automatic acceptance off,
	relented = "japan:4" // and this one has turned it off and on again.
	european = "europe:1"

	openingBalance = 500000
	heldFor        = 15 * time.Minute
)

var (
	accounts = []string{sender, holder, spender, opened, taker, merchant, asked, relented, european}
	modes    = []client.Mode{client.Atomic, client.Universal}
	billing  = object{"type": "incoming-payment", "actions": []string{"create", "read", "list", "complete"}}
)

func TestWriteAFixture(t *testing.T) {
	if *program == "" {
		t.Skip("see doc.go")
	}
	holdPorts(t, *port)
	dir := filepath.Join(t.TempDir(), "net")
	run(t, *program, dir, "init", "testdata/network.json", "--open-payments", "--first-port", fmt.Sprint(*port+2))
	u := &user{T: t, Network: must(local.Open(dir)), record: &record{Port: *port, Orders: map[string]client.Order{}}}
	u.Executable = *program
	defer u.Close()
	u.setUp()
	u.settle("early")
	u.useOpenPayments()
	time.Sleep(125 * time.Second) // So much is in the replicas' checkpoints, and the rest only in their logs.
	u.Posted = slices.Sorted(maps.Keys(u.hooks))
	if *skip {
		u.Stop("europe/0")
		check(os.WriteFile(u.Path("europe/0", "data/replica/restored"), nil, 0o600))
		check(u.Start("europe/0"))
		time.Sleep(10 * time.Second)
	}
	u.settle("late")
	if *aged {
		u.awaitArchives() // A segment is closed only when something follows it.
	}
	u.hold()
	u.noteReads()
	u.killHalfway()
	if *aged {
		u.backUp()
	}
	for _, n := range u.Nodes() {
		check(os.Remove(u.Path(n.Name, local.LogFile)))
	}
	pack(dir, u.record, filepath.Join("testdata", *name+".tar.gz"))
}

func run(t *testing.T, program, dir string, args ...string) string {
	t.Helper()
	cmd := exec.Command(program, args...)
	cmd.Env = append(os.Environ(), "RELAY_NET="+dir, clockShift+"=0s")
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("relay %s: %v\n%s", strings.Join(args, " "), err, out)
	}
	return string(out)
}

func (u *user) setUp() {
	u.takeWebhooks()
	for _, wallet := range []string{"kenya/wallet", "japan/wallet"} {
		check(os.WriteFile(u.Path(wallet, "webhook-secret"), []byte(base64.StdEncoding.EncodeToString([]byte(rand.Text()))), 0o600))
		settings := must(os.ReadFile(u.Path(wallet, local.ConfigFile)))
		settings = fmt.Appendf(settings, "\n[webhook]\nurl = 'http://%s/'\nsecret_file = 'webhook-secret'\n", address(u.Port+1))
		check(os.WriteFile(u.Path(wallet, local.ConfigFile), settings, 0o600))
	}
	for _, n := range u.Nodes() {
		if path := u.Path(n.Name, local.ConfigFile); *aged && backedUp[n.Role] != "" {
			check(os.WriteFile(path, append([]byte(shortHorizon), must(os.ReadFile(path))...), 0o600))
		}
	}
	check(u.Up(u.Context()))
	run(u.T, u.Executable, u.Dir, "open", opened)
	run(u.T, u.Executable, u.Dir, "issue", opened, "5000", "--key", "opening")
	u.Tokens = map[string]string{}
	for _, account := range accounts {
		ledger, _, _ := strings.Cut(account, ":")
		u.Tokens[account] = must(must(u.Client(ledger)).Token(u.Context(), account))
	}
	check(u.as(asked).SetAutoAccept(u.Context(), asked, false))
	check(u.as(relented).SetAutoAccept(u.Context(), relented, false))
	check(u.as(relented).SetAutoAccept(u.Context(), relented, true))
}

func order(key string, mode client.Mode, from, to string, amount int64) client.Order {
	key = key + "/" + string(mode)
	return client.Order{Key: key, Memo: key, Mode: mode, Sender: from, Receiver: to, Amount: amount, MaxCost: 100000}
}

func (u *user) settle(when string) {
	for _, mode := range modes {
		for _, o := range []client.Order{
			order(when+"-out", mode, sender, taker, 500), order(when+"-back", mode, taker, opened, 1234),
			order(when+"-local", mode, sender, opened, 77), order(when+"-near", mode, sender, european, 88),
		} {
			u.ends(u.pay(o).Key, client.Paid)
		}
		key := u.pay(order(when+"-accepted", mode, opened, asked, 110)).Key
		u.accept(key)
		u.ends(key, client.Paid)
		key = u.pay(order(when+"-declined", mode, sender, asked, 120)).Key
		u.decline(key)
		u.ends(key, client.Refunded)
		dear := order(when+"-refused", mode, sender, taker, 500)
		dear.MaxCost = 1
		u.ends(u.pay(dear).Key, client.Refused)
	}
}

func (u *user) useOpenPayments() {
	u.App, u.Withdrawn = u.newApp(merchant, "app"), u.newApp(merchant, "withdrawn")
	check(u.as(merchant).WithdrawKey(u.Context(), merchant, "withdrawn"))
	u.Grants = map[string]token{
		"billing": u.grant(merchant, billing), "ended": u.grant(merchant, billing),
		"quoting": u.grant(spender, object{"type": "quote", "actions": []string{"create", "read"}}),
		"rotated": u.consent(spender, kes(200000)), "revoked": u.consent(spender, kes(200000)),
	}
	var g grant
	u.call(u.App, "POST", u.Grants["rotated"].Manage, nil, u.Grants["rotated"]).into(&g)
	u.Grants["spending"] = g.Token
	for _, ended := range []string{"ended", "revoked"} {
		u.call(u.App, "DELETE", u.Grants[ended].Manage, nil, u.Grants[ended]).into(nil)
	}
	u.Bills = map[string]string{}
	for name, amount := range map[string]int{"paid": 300, "part": 1000, "open": 200, "closed": 400, "large": 5000} {
		metadata := object{"for": strings.Repeat(name, min(amount, 750))}
		request := object{"walletAddress": u.walletAddress(merchant), "incomingAmount": yen(amount), "metadata": metadata}
		u.Bills[name] = u.call(u.App, "POST", u.api(merchant)+"/op/incoming-payments", request, u.Grants["billing"]).id()
	}
	u.call(u.App, "POST", u.Bills["closed"]+"/complete", nil, u.Grants["billing"]).into(nil)
	u.Quotes = map[string]string{"paid": u.quote("paid", nil).id(), "part": u.quote("part", object{"receiveAmount": yen(400)}).id()}
	for _, quote := range u.Quotes {
		payment := u.spend(quote, u.Grants["spending"]).id()
		u.Reads = append(u.Reads, read{URL: payment, Grant: "spending"}, read{URL: payment + "/receipt"}, read{URL: quote, Grant: "quoting"})
	}
	u.received("paid", 300)
	u.received("part", 400)
}

func (u *user) hold() {
	for _, mode := range modes {
		for _, fate := range []string{"held-accept", "held-decline", "held-halfway"} {
			o := order(fate, mode, holder, asked, 130)
			o.Deadline = u.now().Add(heldFor).Truncate(time.Second)
			u.offer(u.pay(o).Key)
		}
	}
	u.Quotes["open"] = u.quote("open", nil).id()
}

// noteReads leaves out what the payments that are held will change.
func (u *user) noteReads() {
	for _, account := range accounts {
		for _, path := range []string{"", "/history", "/statement"} {
			if account != holder && account != asked {
				u.Reads = append(u.Reads, read{URL: u.api(account) + "/v1/accounts/" + account + path, Account: account})
			}
		}
	}
	for key, o := range u.Orders {
		if o.Sender == holder {
			continue
		}
		payment := u.paymentURL(o.Sender, key)
		u.Reads = append(u.Reads, read{URL: payment, Account: o.Sender})
		if u.pay(o).State == client.Paid {
			u.Reads = append(u.Reads, read{URL: payment + "/receipt", Account: o.Sender})
		}
	}
	for _, bill := range u.Bills {
		u.Reads = append(u.Reads, read{URL: bill, Grant: "billing"}, read{URL: bill})
	}
	u.Reads = append(u.Reads,
		read{URL: u.walletAddress(merchant) + "/jwks.json"},
		read{URL: u.api(spender) + "/v1/accounts/" + spender + "/grants", Account: spender},
		read{URL: u.api(spender) + "/op/outgoing-payment-grant", Grant: "spending"},
		read{URL: u.api(spender) + "/op/outgoing-payments?wallet-address=" + url.QueryEscape(u.walletAddress(spender)), Grant: "spending"},
		read{URL: u.api(merchant) + "/op/incoming-payments?wallet-address=" + url.QueryEscape(u.walletAddress(merchant)), Grant: "billing"},
	)
	for i, r := range u.Reads {
		u.Reads[i].Answer = u.read(r)
	}
	u.Cursor = u.history(sender)[0].Cursor
}

// killHalfway leaves a payment of each mode executed on two ledgers, and held on the sender's.
func (u *user) killHalfway() {
	for _, replica := range must(u.Select("kenya/*")) {
		u.Kill(replica)
	}
	for _, mode := range modes {
		u.accept("held-halfway/" + string(mode))
	}
	time.Sleep(2 * time.Second)
	for _, n := range u.Nodes() {
		u.Kill(n.Name)
	}
	u.Stopped = u.now()
}

const (
	shortHorizon = "horizon = '1m'\n"
	backupFolder = "backed-up" // In a node's folder.
)

// backedUp has the command of each role that has backups.
var backedUp = map[config.Role]string{config.Replica: "ledger", config.Notary: "notary"}

// awaitArchives returns once every replica has moved some history out of its own store.
func (u *user) awaitArchives() {
	for _, name := range u.replicas() {
		eventually(u.T, name+" has archived", func() error {
			var s admin.Status
			if check(json.Unmarshal([]byte(run(u.T, u.Executable, u.Dir, "admin", "status", u.config(name))), &s)); s.Ledger.Archived == 0 {
				return fmt.Errorf("its floor is %d", s.Ledger.Floor)
			}
			return nil
		})
	}
}

// backUp also gives the stopped nodes their usual horizon back.
func (u *user) backUp() {
	for _, n := range u.Nodes() {
		path := u.Path(n.Name, local.ConfigFile)
		check(os.WriteFile(path, []byte(strings.TrimPrefix(string(must(os.ReadFile(path))), shortHorizon)), 0o600))
		if n.Name == "oslo" || n.Role == config.Replica && n.Ledger != "japan" {
			run(u.T, u.Executable, u.Dir, backedUp[n.Role], "backup", path, u.Path(n.Name, backupFolder))
		}
	}
}
