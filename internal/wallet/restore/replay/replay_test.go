package replay

import (
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// The wallet records each payment that a connector puts back. Its ledger takes those Voids only once it opens, and that waits for the replays.
func TestRecordsThatWaitForALedgerToOpenDoNotShutOutReplays(t *testing.T) {
	network := &config.Directory{
		Format:  config.Format,
		Ledgers: []config.Ledger{{ID: "A", MessageMS: 100, SkewMS: 50, FailoverMS: 1500}},
		Members: []config.Member{{Name: "A/0", Role: config.Replica, Ledger: "A", Key: protocol.PublicKey{1}}},
	}
	if err := network.Index(); err != nil {
		t.Fatal(err)
	}
	var out node.Outbox
	ledgers := ledgerclient.NewSet(network, &out)
	d, taken := New("A", ledgers, &out, nil), 0
	d.Refunded = func(ledgerclient.Party, *protocol.Terms, []byte, func()) { taken++ }
	flood := func(request func(ledgerclient.Party)) {
		for range 4 * maxWaiting {
			request(ledgerclient.Party{Member: "K"})
		}
		d.Take(1, "K", &protocol.Replay{Refunded: true})
	}
	if flood(func(p ledgerclient.Party) { ledgers.Of("A").DoFor(1, p, &protocol.Void{}, nil) }); taken != 1 {
		t.Fatal("the replay is dropped")
	}
	if flood(func(p ledgerclient.Party) { ledgers.Of("A").DoFor(1, p, &protocol.Find{}, nil) }); taken != 1 {
		t.Error("a connector's replays can queue reads without bound")
	}
}
