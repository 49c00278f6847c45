package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// A tally has the payments that some channel has called paid, by their memos.
type tally struct {
	mu   sync.Mutex
	paid map[string]map[string]bool
}

func (y *tally) note(p client.Payment) {
	y.mu.Lock()
	defer y.mu.Unlock()
	if y.paid == nil {
		y.paid = map[string]map[string]bool{}
	}
	if p.State == client.Paid {
		if y.paid[p.Memo] == nil {
			y.paid[p.Memo] = map[string]bool{}
		}
		y.paid[p.Memo][p.ID] = true
	}
}

func (y *tally) has(told map[client.Order]client.Payment) bool {
	y.mu.Lock()
	defer y.mu.Unlock()
	for o, p := range told {
		if len(y.paid[o.Memo]) != 1 || !y.paid[o.Memo][p.ID] {
			return false
		}
	}
	return len(y.paid) == len(told)
}

// Both ends lose payments that their webhooks had yet to deliver, and then each way of reading must show every one, once.
func TestEveryViewShowsWhatReconcilingPutsBack(test *testing.T) {
	slow.Heavy(test)
	t := newTerminal(test)
	t.write("network.json", threeLedgers)
	t.run("relay init network.json --auto-accept")
	var listening sync.Map
	hooks := map[string]*tally{"A": {}, "C": {}}
	for l, y := range hooks {
		endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var hook struct{ Data client.Payment }
			if _, on := listening.Load(l); !on || json.NewDecoder(r.Body).Decode(&hook) != nil {
				w.WriteHeader(http.StatusInternalServerError)
				return
			}
			y.note(hook.Data)
		}))
		t.Cleanup(endpoint.Close)
		t.write("relay-net/nodes/"+l+".wallet/secret", "MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY=")
		t.run(`printf "\n[webhook]\nurl = '` + endpoint.URL + `'\nsecret_file = 'secret'\n" >>relay-net/nodes/` + l + `.wallet/node.toml`)
	}
	n := t.network()
	t.check(n.Up(t.Context()))
	wallets, streams := map[string]*client.Client{}, map[string]*tally{"A": {}, "C": {}}
	for l, y := range streams {
		wallet, err := n.Client(l)
		t.check(err)
		stream, err := wallet.Follow(t.Context(), 0)
		t.check(err)
		wallets[l] = wallet
		go func() {
			for e, err := stream.Next(); err == nil; e, err = stream.Next() {
				y.note(e.Payment)
			}
		}()
	}
	c := &throng{wallet: wallets["A"], told: map[client.Order]client.Payment{}}
	pay := func() {
		for _, mode := range []client.Mode{client.Atomic, client.Universal} {
			o := client.Order{Key: client.NewKey(), Sender: "A:1", Receiver: "C:1", Amount: 10, MaxCost: 12, Mode: mode, Memo: fmt.Sprint("memo-", len(c.told), ".")}
			if c.told[o] = c.finish(t.Context(), o); c.told[o].State != client.Paid {
				t.Fatalf("%+v", c.told[o])
			}
		}
	}
	pay()
	backups, destroyed := t.TempDir(), []string{"A/0", "A/1", "A/2", "C/0", "C/1", "C/2"}
	for l := range wallets {
		t.check(n.Signal(l+"/0", syscall.SIGSTOP))
		t.check(os.CopyFS(filepath.Join(backups, l), os.DirFS(n.Path(l+"/0", local.DataFolder))))
		t.check(n.Signal(l+"/0", syscall.SIGCONT))
	}
	for range 2 { // The same backups both times.
		pay()
		pay()
		for _, name := range destroyed {
			n.Kill(name)
			t.check(os.RemoveAll(n.Path(name, local.DataFolder)))
		}
		for l := range wallets {
			t.run("relay ledger restore " + n.Path(l+"/0", local.ConfigFile) + " " + filepath.Join(backups, l))
		}
		for _, name := range destroyed {
			t.check(n.Start(name))
		}
		for l := range wallets {
			t.await("relay ledger breaks "+l, "every connector has finished", "There are no open breaks")
			t.await("relay suspended "+l, "freezes")
			t.run("relay confirm " + l + " freezes")
		}
		t.await("relay suspended C", "auto-accept")
		t.run("relay confirm C auto-accept")
	}
	pay()

	for l, wallet := range wallets {
		listening.Store(l, true)
		var history, fresh tally
		page, err := wallet.History(t.Context(), l+":1", 0)
		t.check(err)
		for _, e := range page.Events {
			history.note(e.Payment)
		}
		if !history.has(c.told) || len(page.Events) != len(c.told) {
			t.Errorf("the history of %s has %d of %d: %v", l, len(page.Events), len(c.told), history.paid)
		}
		var statement bytes.Buffer
		t.check(wallet.Statement(t.Context(), l+":1", time.Now().Add(-time.Hour), time.Now(), &statement))
		for o, p := range c.told {
			if strings.Count(statement.String(), o.Memo) != 1 {
				t.Errorf("the statement of %s does not have %s once:\n%s", l, o.Memo, &statement)
			}
			if again := c.finish(t.Context(), o); again.ID != p.ID || again.Cost != p.Cost {
				t.Errorf("%+v is now %+v", p, again)
			} else {
				t.write("receipt.json", string(again.Receipt))
				t.run("relay verify receipt.json")
			}
		}
		stream, err := wallet.Events(t.Context(), 0)
		t.check(err)
		go func() {
			for e, err := stream.Next(); err == nil; e, err = stream.Next() {
				fresh.note(e.Payment)
			}
		}()
		t.eventually("a new stream of "+l, func() bool { return fresh.has(c.told) })
		t.eventually("the old stream of "+l, func() bool { return streams[l].has(c.told) })
		t.eventually("the webhooks of "+l, func() bool { return hooks[l].has(c.told) })
	}
	if charged, received := 10*1_000_000-t.customersHave(n, "A"), t.customersHave(n, "C"); charged != 12*int64(len(c.told)) || received != 10*int64(len(c.told)) {
		t.Errorf("%d orders have cost %d and delivered %d", len(c.told), charged, received)
	}
}

// The connector joined while the ledger ran, so its replicas knew of it only from their disks, which are now lost.
func TestARestoredLedgerWaitsForAConnectorThatItHadOnlyHeardOf(test *testing.T) {
	slow.Heavy(test)
	t := reader{newTerminal(test), map[string]int{}}
	t.follow("notary", "Start")
	t.follow("ledger", "Start")
	t.follow("ledger", "Start", "L=japan ASSET=JPY SCALE=0 PORT=7200")
	t.run("cp directory.json old-directory.json")
	t.follow("connector", "Start")
	t.run("relay admin stop kenya.a/node.toml && cp -R kenya.a/data/replica backup")
	t.start("relay ledger kenya.a/node.toml", "")
	t.run("relay admin wait kenya.a/node.toml")
	pay := "RELAY_TOKEN=$(cat kenya.wallet/token) relay pay kenya:ada japan:ada 1,500 --key once --mode atomic --wallet http://127.0.0.1:" + t.port("7142")
	t.run(pay)
	t.run("relay admin stop kenya.[abc]/node.toml kenya.wallet/node.toml && rm -r kenya.[abc]/data")
	t.run("sed -i.bak 's/directory.json/old-directory.json/' kenya.[abc]/node.toml")
	t.run("relay ledger restore kenya.a/node.toml backup")
	for _, r := range "abc" {
		t.start("relay ledger kenya."+string(r)+"/node.toml", "")
	}
	t.run("relay admin wait kenya.[abc]/node.toml")
	t.await("relay ledger breaks kenya --config kenya.operator/node.toml", "It takes")
	t.start("relay wallet kenya.wallet/node.toml", "")
	t.run("relay admin wait kenya.wallet/node.toml")
	t.await(pay, "Paid")
	t.await("relay ledger breaks kenya --config kenya.operator/node.toml", "every connector has finished")
	t.run("RELAY_TOKEN=$(cat japan.wallet/token) relay balance japan:ada --wallet http://127.0.0.1:"+t.port("7242"), "1,001,500")
}

// A fire takes the replicas' disks, and the wallet's with its key file. The first tries to restore are killed part of the way.
func TestALedgerAndItsWalletsKeysAreRecoveredByTheGuides(test *testing.T) {
	slow.Heavy(test)
	t := reader{newTerminal(test), map[string]int{}}
	t.follow("notary", "Start")
	t.follow("ledger", "Start")
	t.follow("ledger", "Start", "L=japan ASSET=JPY SCALE=0 PORT=7200")
	t.follow("connector", "Start")
	t.run("relay admin stop kenya.a/node.toml && cp -R kenya.a/data/replica backup")
	t.start("relay ledger kenya.a/node.toml", "")
	t.run("relay admin wait kenya.a/node.toml")
	at := func(ledger, port, command string) string {
		return "RELAY_TOKEN=$(cat " + ledger + ".wallet/token) relay " + command + " --wallet http://127.0.0.1:" + t.port(port)
	}
	pay := at("kenya", "7142", "pay kenya:ada japan:ada 1,500 --key once --mode atomic --receipt receipt.json")
	t.run(pay)
	t.run("relay admin stop kenya.[abc]/node.toml kenya.wallet/node.toml && rm -r kenya.[abc]/data kenya.wallet receipt.json")

	for wait := time.Duration(0); wait < 200*time.Millisecond; wait += 10 * time.Millisecond {
		restore := t.start("relay ledger restore kenya.a/node.toml backup", "")
		time.Sleep(wait)
		restore.stop(syscall.SIGKILL)
	}
	t.run("relay ledger restore kenya.a/node.toml backup")
	t.run("relay keygen wallet kenya/wallet --address 127.0.0.1:" + t.port("7140") + " --trust accra,delhi,lima,oslo --replace >entry.json && relay directory add entry.json")
	for _, r := range "abc" {
		t.start("relay ledger kenya."+string(r)+"/node.toml", "")
	}
	t.start("relay wallet kenya.wallet/node.toml", "")
	operator := " --config kenya.operator/node.toml"
	t.await("relay ledger breaks kenya"+operator, "every connector has finished", "now revoked")
	t.expect(1, pay, "unavailable")
	t.run("relay ledger waive kenya --unknown-keys"+operator, "no longer waits for (unknown keys)")
	t.run("relay open kenya:suspense --owner kenya/operator" + operator)
	t.run("relay ledger settle kenya --all"+operator, "Closed 0")
	t.run("relay ledger settle kenya --all --unvouched"+operator, "Closed 1")
	t.await(pay, "Paid")
	t.run("relay directory pin trust.toml accra delhi lima oslo && relay verify receipt.json --trust trust.toml")
	t.run(at("kenya", "7142", "balance kenya:ada"), "998,679.00")
	t.run(at("japan", "7242", "balance japan:ada"), "1,001,500")
}
