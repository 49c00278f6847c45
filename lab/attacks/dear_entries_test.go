package attacks_test

// The keeper admits a thousand ledgers of its own, which never run. One member's link carries that, and then a few entries a second, to one node.

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/link"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

const dearEntriesSpec = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 0, "skew_ms": 50, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 2, "replicas": 1, "customers": 10, "balance": 1000000, "trust": "none"},
  {"id": "B", "asset": "USD", "scale": 2, "replicas": 1, "customers": 10, "balance": 1000000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}},
 "connectors": [
  {"id": "C", "trust": "none", "accounts": {"A": 0, "B": 100000000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 2}]},
  {"id": "H", "trust": "none", "accounts": {"A": 0, "B": 0}, "pairs": [{"from": "B", "to": "A", "rate": [1, 1], "fee": 2}]}]}`

func TestTheKeepersEntriesCannotStallTheNodes(t *testing.T) {
	bugs.Open(t, 98, bugs.Always)
	for _, shared := range []bool{false, true} {
		t.Run(map[bool]string{false: "control, each of its nodes has a key", true: "its nodes list their keys in pairs"}[shared], func(t *testing.T) {
			n, ctx := start(t, dearEntriesSpec, "H"), t.Context()
			a, h := must(n.Client("A")), must(n.Config("H"))
			must(0, must(n.Client("B")).SetAutoAccept(ctx, "B:1", true))
			keeper, news := must(config.Safe(filepath.Join(n.Dir, local.SafeFolder)).Keeper()), new(protocol.Directory)
			var firms []*directory.Draft
			for i := range 1000 {
				name := fmt.Sprint("Z", i)
				d := directory.Edit(protocol.Entry{Name: name, Role: protocol.LedgerRole, Abilities: directory.NewAbilities("ZZZ", 0, protocol.Bounds{})}, config.NewKey())
				for j := range 16 {
					d.Add(protocol.Node{Name: fmt.Sprint(name, "/", j)}, config.NewKey())
					if shared && j%2 == 1 { // Neither has a good proof.
						d.Nodes[j].Key, d.Nodes[j-1].Proof = d.Nodes[j-1].Key, d.Nodes[j].Proof
					}
				}
				firms = append(firms, d)
				news.Admissions, news.Entries = append(news.Admissions, h.Network.Signed.Admission(keeper, name, d.Identity, true)), append(news.Entries, d.Sign())
			}
			attack, stop := context.WithCancel(ctx)
			defer stop()
			mesh := must(link.New(attack, h.Key, h.Network))
			go serve(attack, mesh, ignore, 500*time.Millisecond, func(round int) {
				if round > 0 {
					news = &protocol.Directory{Entries: []protocol.Entry{firms[round%len(firms)].Sign()}}
				}
				mesh.Send("C", news, false)
			})
			time.Sleep(15 * time.Second)

			// A healthy payment takes under 0.1 s here. The test stops at the first that does not end well, so it always ends soon.
			for i := range 5 {
				began, o := time.Now(), client.Order{Key: fmt.Sprint(i), Sender: "A:1", Receiver: "B:1", Amount: 5, MaxCost: 10, Mode: client.Universal, Deadline: time.Now().Add(5 * time.Second)}
				call, cancel := context.WithTimeout(ctx, 15*time.Second)
				_, _ = a.Pay(call, o)
				p, err := a.Wait(call, o.Sender, o.Key)
				cancel()
				took := time.Since(began).Round(time.Millisecond)
				if t.Logf("a payment took %v", took); p.State != client.Paid || took > time.Second {
					t.Fatalf("with two entries a second, a payment between honest firms took %v, and is %q (%v, %v)", took, p.State, p.Failure, err)
				}
			}
		})
	}
}
