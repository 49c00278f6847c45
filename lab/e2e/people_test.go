package e2e

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// pair is two ledgers at one yen to the shilling, with a fee of one.
const pair = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 4000, "skew_ms": 50, "down_ms": 0},
 "ledgers": [
  {"id": "kenya", "asset": "KES", "scale": 2, "replicas": 3, "customers": 9, "balance": 100000, "trust": "all", "site": "a"},
  {"id": "japan", "asset": "JPY", "scale": 0, "replicas": 3, "customers": 9, "balance": 1000, "trust": "all", "site": "b"}],
 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}],
 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3"], "f": 1}},
 "connectors": [{"id": "C0", "trust": "all", "accounts": {"kenya": 0, "japan": 10000000},
   "pairs": [{"from": "kenya", "to": "japan", "rate": [100, 1], "fee": 100}]}]}`

// paste runs the commands that a job has suggested.
func (t terminal) paste(j *job) {
	t.Helper()
	commands := regexp.MustCompile(`(?m)^  (cd|relay) .*$`).FindAllString(j.String(), -1)
	if len(commands) < 4 {
		t.Fatalf("too few commands are suggested: %q", commands)
	}
	t.run("set -e; cd /\n" + strings.Join(commands, "\n"))
}

func TestTheDemo(test *testing.T) {
	t := newTerminal(test)
	demo := t.start("relay demo", "Ctrl-C")
	story := `(?s)(locked.*executed.*){3}Paid.*atomic.*Valid.*(locked.*executed.*){3}Paid.*universal.*` +
		`kill -9.*(locked.*refunded.*){2}never locked.*Refunded.*pacific is running again.*(locked.*executed.*){3}Paid.*4\. A wallet dies`
	if !regexp.MustCompile(story).MatchString(demo.String()) {
		t.Error("that is not the story")
	}
	t.paste(demo)
	t.run("relay pay kenya:1 japan:2 100", "Paid.") // Through the connector that was killed.
	t.expect(1, "relay up", "already running")
	if status, alive := demo.stop(os.Interrupt), t.alive(); status != 0 || len(alive) > 0 {
		t.Errorf("after Ctrl-C: exit status %d, and still alive: %v", status, alive)
	}
}

func TestNoNodeOutlivesAParentThatIsKilled(test *testing.T) {
	slow.Medium(test)
	t := newTerminal(test)
	t.write("pair.json", pair)
	up := t.start("relay up pair.json", "Ctrl-C")
	if alive := t.alive(); len(alive) != 13 {
		t.Fatalf("alive: %v", alive)
	}
	log, err := os.ReadFile(t.network().Path("N0", local.LogFile))
	t.check(err)
	pid, err := strconv.Atoi(string(regexp.MustCompile(`pid=(\d+)`).FindSubmatch(log)[1]))
	t.check(err)
	t.check(syscall.Kill(pid, syscall.SIGSTOP))
	up.stop(syscall.SIGKILL)
	t.eventually("every node to end", func() bool { return len(t.alive()) == 0 })

	// Linux kills them itself. Other systems have only the end of their input to go by.
	if output, status := t.try("RELAY_LIFELINE=1 relay notary relay-net/nodes/N1/node.toml </dev/null"); status != 1 || strings.Contains(output, "relay:") {
		t.Errorf("exit status %d: %s", status, output)
	}
}

func TestCommandsForPeople(test *testing.T) {
	slow.Test(test)
	t := newTerminal(test)
	t.write("pair.json", pair)
	t.run("relay init pair.json --host '*=127.0.0.1' --host site:b=localhost")
	t.start("relay up --only localhost", "Started 4 processes")
	t.await("relay status", "leader", "down", "0 of 4 listening")
	t.start("relay up --only 127.0.0.1,C0/standby", "Started 10 processes")
	t.check(t.network().WaitReady(t.Context()))
	t.start("relay console relay-net/nodes/*/node.toml", "Console: http")

	for _, part := range []struct {
		name string
		run  func(terminal)
	}{{"paying", paying}, {"offers", offers}, {"operator", operating}, {"mistakes", mistakes}, {"connector", connecting}} {
		t.Run(part.name, func(test *testing.T) { part.run(terminal{test, t.dir}) })
	}
}

func paying(t terminal) {
	t.run("relay quote kenya:1 japan:1 12 JPY", "13.00 KES")
	t.run("relay quote kenya:1 japan:1 12 JPY --mode universal --max-lock 90s", "after the deadline, or 1m30s on another route")
	t.expect(1, "relay pay kenya:1 japan:1 12 JPY --mode universal --max-lock 1s", "lock_too_long")
	t.run("relay pay kenya:1 japan:1 12 JPY --mode atomic --key rent --memo flat --receipt r.json", "Paid.", "13.00 KES", "atomic")
	t.run("relay pay kenya:1 japan:1 12 JPY --mode atomic --key rent --memo flat", "will not pay twice", "Paid.")
	t.expect(1, "relay pay kenya:1 japan:1 13 JPY --key rent", "key_reused")
	var p client.Payment
	t.read("relay pay kenya:1 japan:1 20 --mode universal --max-cost '21.00 KES' --key tea --json", &p)
	if p.State != client.Paid || p.Mode != client.Universal || p.Cost != 2100 || len(p.Hops) != 2 {
		t.Errorf("got %+v", p)
	}
	t.expect(1, "relay pay kenya:1 japan:1 20 --mode atomic --key tea", "key_reused", "in universal mode", "which is paid")
	t.expect(1, "relay pay kenya:1 japan:1 20 --max-cost 20.99 --key tea", "key_reused", "at a cost of 21.00 KES, which is paid")
	t.expect(1, "relay pay kenya:1 japan:1 --send 21 --min-amount 21 --key tea", "key_reused", "20 JPY", "which is paid")
	t.expect(1, "relay pay kenya:1 japan:1 20 --name Nobody --key tea", "key_reused")
	t.run("relay pay kenya:1 japan:1 20 --mode universal --max-cost '21.00 KES' --key tea", "will not pay twice", "Paid.")
	t.run("relay balance kenya:1", "966.00 KES")
	t.await("relay balance japan:1", "1,032 JPY")
	t.run("relay history kenya:1", "-13.00 KES", "-21.00 KES", "rent", `"flat"`)
	t.run("relay history japan:1", "from kenya:1", "+20 JPY")
	t.run("relay statement kenya:1 --from 2020-01-01", ",paid,japan:1,13.00,,KES,rent,flat,,987.00,,12,JPY,,,\n")
	t.run("relay status kenya:1 rent", "kenya:1 → C0", "C0 → japan:1", "executed")

	t.run("relay verify r.json", "Valid.", "12 JPY", "committee of 4")
	t.run("relay receipt kenya:1 tea | relay verify -", "Valid.", "20 JPY")
	t.expect(1, `sed 's/"amount":12/"amount":120/' r.json | relay verify -`, "bad_terms")
	t.expect(1, `sed 's/"member":/"member":1/' r.json | relay verify -`, "bad_certificate")
	t.expect(1, "grep -v ^N2 relay-net/trust.toml > few.toml; relay verify r.json --trust few.toml", "untrusted_committee")
	t.expect(1, "relay init pair.json --net other; relay verify r.json --net other", "wrong_receiver")
	t.expect(1, "relay verify pair.json", "malformed")
}

func offers(t terminal) {
	t.run("relay auto-accept japan:2 off")
	for _, c := range []struct{ mode, answer, outcome string }{
		{"atomic", "decline", "Refunded."}, {"universal", "decline", "Refunded."}, {"atomic", "accept", "Paid."},
	} {
		key := c.mode + "-" + c.answer
		t.run("relay pay kenya:2 japan:2 5 --no-wait --deadline 5m --mode "+c.mode+" --key "+key, "Pending.")
		t.await("relay offers japan:2", "kenya:2", "5 JPY")
		t.run("relay balance kenya:2", "994.00 KES, and 6.00 KES locked")
		var open []client.Payment
		t.read("relay offers japan:2 --json", &open)
		t.run("relay " + c.answer + " japan:2 " + open[0].ID[:6])
		t.await("relay status kenya:2 "+key, c.outcome)
	}
	t.run("relay balance kenya:2", "994.00 KES.")
	t.run("relay balance japan:2", "1,005 JPY")
	t.expect(1, "relay accept japan:2 abc", "not_found")
}

func operating(t terminal) {
	t.run("relay open kenya:amina")
	t.run("relay open kenya:treasury --owner kenya/operator")
	t.expect(1, "relay open kenya:amina --owner C0", "account_exists")
	t.run("relay issue kenya:treasury 500 KES --key first", "Issued 500.00 KES")
	t.run("relay issue kenya:treasury 500 KES --key first")
	t.expect(1, "relay issue kenya:treasury 501 KES --key first", "key_reused")
	t.run("relay transfer kenya:treasury kenya:amina 200.50")
	t.expect(1, "relay redeem kenya:treasury 299.51", "insufficient_funds")
	t.run("relay redeem kenya:treasury 299.50")
	t.expect(1, "relay transfer kenya:amina kenya:treasury 1", "not_authorized")
	t.expect(1, "relay transfer kenya:C0 kenya:amina 1 --config relay-net/nodes/C0.standby/node.toml", "not_authorized")
	t.expect(1, "relay issue kenya:amina 1 --config relay-net/nodes/japan.operator/node.toml", "not_authorized")
	t.run("relay pay kenya:amina japan:3 100", "Paid.")
	t.run("relay balance kenya:amina", "99.50 KES")
}

func connecting(t terminal) {
	t.run("relay auto-accept japan:4 off")
	t.run("relay pay kenya:4 japan:4 7 --no-wait --deadline 5m", "Pending.")
	t.await("relay liquidity C0", "7 JPY locked in 1 payment", "kenya/wallet>japan", "kenya → japan")

	n := t.network()
	c, err := n.Config("C0")
	t.check(err)
	endpoint, err := admin.ClientOf(n.Path("C0", local.ConfigFile))
	t.check(err)
	reload := func() error {
		t.check(c.Write(c.Path))
		return endpoint.Reload(t.Context())
	}
	pairs := c.Connector.Pairs
	if c.Connector.Pairs = nil; reload() == nil {
		t.Error("it dropped a pair with a payment under way")
	}
	c.Connector.Pairs, c.Connector.Limits = pairs, config.Limits{Suspect: 1, Heavy: 1, Newcomer: 1, Known: 1}
	pairs[0].Fee += 100
	t.check(reload())
	t.await("relay quote kenya:1 japan:1 12 JPY", "14.00 KES")
	t.run("relay issue kenya:5 300,000 KES")
	t.expect(1, "relay pay kenya:5 japan:5 200,000 --max-cost 250,000", "over_limit") // That takes no quote.
	t.Log(t.run("relay liquidity C0", "1 over_limit", "200,000 JPY"))
	t.expect(1, "relay pay kenya:5 japan:5 200,000", "no_liquidity")
}

func mistakes(t terminal) {
	api, _, err := t.network().API("kenya")
	t.check(err)
	for line, name := range map[string]string{
		"relay pay kenya:4 japan:4 1.5":                       "bad_amount",
		"relay pay kenya:4 japan:4 5 KES":                     "bad_amount",
		"relay pay kenya:4 japan:4 99999999999999999999":      "bad_amount",
		"relay pay kenya:4 japan:4 5000":                      "insufficient_funds",
		"relay pay kenya:4 japan:4 5 --max-cost 5.99":         "too_expensive",
		"relay pay kenya:4 japan:nobody 5":                    "unknown_account",
		"relay pay kenya:4 mars:4 5 --json":                   `"code": "unknown_ledger"`,
		"relay pay japan:4 kenya:4 5":                         "no_route",
		"relay pay kenya japan:4 5":                           "malformed",
		"relay pay kenya:4 japan:4 5 --mode fast":             "malformed",
		"relay status kenya:4 never":                          "not_found",
		"RELAY_TOKEN=x relay balance kenya:4 --wallet " + api: "unauthenticated",
		"relay balance kenya:4 --net nowhere":                 "no network in nowhere",
		"relay notary relay-net/nodes/C0/node.toml":           "lists C0 as a connector",
		"relay ledger pair.json":                              "pair.json:1",
		"relay up relay-net/trust.toml":                       "line 1",
		"relay lab relay-net/nodes/C0/node.toml":              "only relay-lab bench",
	} {
		t.expect(1, line, name)
	}
	t.expect(2, "relay pay kenya:4", "Usage")
	t.expect(2, "relay pay kenya:4 japan:4 5 --no-wait --receipt never.json", "Usage")
	t.run("relay balance kenya:4", "1,000.00 KES.")
}

func TestEveryKindOfNodeComesBack(test *testing.T) {
	t := newTerminal(test)
	t.write("pair.json", pair)
	t.run("relay init pair.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	t.run("relay auto-accept japan:1 off")

	// Each dies with a payment locked on both ledgers, which must still go through.
	for i, victims := range [][]string{{"kenya/0", "kenya/1", "kenya/2"}, {"C0"}, {"kenya/wallet"}, {"japan/wallet"}, {"N0", "N1", "N2", "N3"}} {
		key, mode := "k"+strconv.Itoa(i), []string{"atomic", "universal"}[i%2]
		t.run("relay pay kenya:1 japan:1 9 --no-wait --deadline 5m --mode " + mode + " --key " + key)
		t.await("relay offers japan:1", "9 JPY")
		var offers []client.Payment
		t.read("relay offers japan:1 --json", &offers)
		for _, name := range victims {
			n.Kill(name)
		}
		for _, name := range victims {
			t.check(n.Start(name))
		}
		t.check(n.WaitReady(t.Context()))
		t.run("relay accept japan:1 "+offers[0].ID, "paid")
		t.await("relay status kenya:1 "+key, "Paid.")
	}
	n.Close()
	for _, node := range n.Spec.Nodes() {
		if log, _ := os.ReadFile(n.Path(node.Name, local.LogFile)); !strings.Contains(string(log), "msg=stopped") {
			t.Errorf("%s did not stop by itself at SIGTERM", node.Name)
		}
	}

	up := t.start("relay up pair.json", "Ctrl-C")
	t.run("relay balance kenya:1", "950.00 KES.")
	t.run("relay balance japan:1", "1,045 JPY")
	t.run("relay receipt kenya:1 k0 | relay verify -", "Valid.")
	t.paste(up)
}
