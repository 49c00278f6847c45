package attacks_test

// N3 is the one faulty notary that a committee of four must tolerate. It goes on voting. It only asks the keeper to admit
// a harmless client, whose entry it has signed with its own identity.

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

const secondNameSpec = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 0, "skew_ms": 50, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 2, "replicas": 1, "customers": 10, "balance": 1000000, "trust": "all"},
  {"id": "B", "asset": "USD", "scale": 2, "replicas": 1, "customers": 10, "balance": 1000000, "trust": "all"},
  {"id": "D", "asset": "USD", "scale": 2, "replicas": 1, "customers": 10, "balance": 1000000, "trust": "all"}],
 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}],
 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3"], "f": 1}},
 "connectors": [{"id": "C", "trust": "all", "accounts": {"A": 0, "B": 100000, "D": 100000},
  "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 2}, {"from": "A", "to": "D", "rate": [1, 1], "fee": 2}]}]}`

func TestANotarysSecondNameStopsNoAtomicPayment(t *testing.T) {
	bugs.Open(t, 36, bugs.Always)
	for _, same := range []bool{false, true} {
		t.Run(map[bool]string{false: "control, with a fresh identity", true: "with the notary's identity"}[same], func(t *testing.T) {
			n, ctx := start(t, secondNameSpec), t.Context()
			a := must(n.Client("A"))
			pay := func(ledger string) (p client.Payment) {
				must(0, must(n.Client(ledger)).SetAutoAccept(ctx, ledger+":1", true))
				for i, end := 0, time.Now().Add(15*time.Second); p.State != client.Paid && time.Now().Before(end); i++ {
					o := client.Order{Key: fmt.Sprint(ledger, i), Sender: "A:1", Receiver: ledger + ":1", Amount: 5, MaxCost: 10, Mode: client.Atomic, Deadline: time.Now().Add(3 * time.Second)}
					must(a.Pay(ctx, o))
					p = must(a.Wait(ctx, o.Sender, o.Key))
					time.Sleep(200 * time.Millisecond)
				}
				return p
			}
			if p := pay("B"); p.State != client.Paid { // So the committee is founded, and runs.
				t.Fatalf("set-up: %s: %v", p.State, p.Failure)
			}

			identity := config.NewKey()
			if same {
				identity = must(config.Safe(filepath.Join(n.Dir, local.SafeFolder)).Open("N3", n.Directory.Member("N3").Firm)).Signer()
			}
			d := directory.Edit(protocol.Entry{Name: "Audit", Role: protocol.ClientRole}, identity)
			d.Add(protocol.Node{Name: "Audit"}, config.NewKey())
			file := config.Entries{Format: config.Format, Directory: protocol.Directory{Entries: []protocol.Entry{d.Sign()}}}
			must(0, config.WriteJSON(filepath.Join(n.Dir, "entry.json"), file))
			cmd := exec.Command("sh", "-c", `"$0" directory add entry.json && "$0" admin reload "$1"`, n.Executable, n.Path("C", local.ConfigFile))
			cmd.Dir = n.Dir
			if output, err := cmd.CombinedOutput(); err != nil {
				t.Logf("the keeper does not admit it: %v\n%s", err, output)
			}
			time.Sleep(2 * time.Second) // It spreads from that one node.

			// D has yet to adopt the committee's charter. Every ledger must adopt a new one within about two hours.
			if p := pay("D"); p.State != client.Paid {
				t.Errorf("no atomic payment was made in 15 s, with every node up. The last was %s: %v", p.State, p.Failure)
			}
		})
	}
}
