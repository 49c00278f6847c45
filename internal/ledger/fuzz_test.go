package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// FuzzMessage sends a running ledger any message from any member. Nobody can
// crash it, and nobody but a payer or a replica can move or stop its money.
func FuzzMessage(f *testing.F) {
	due := epoch.Add(time.Hour)
	atomic, universal := escrow(protocol.Atomic, slot("1", 1), "carol", due), escrow(protocol.Universal, slot("1", 2), "carol", due)
	senders := []string{"mallory", "standby", "n4", "wallet", "carol", "operator", "L/1", "L/2"}
	at, entries := raftlog.Position{Index: 4, Term: 1}, []raftlog.Entry{{Term: 1}}
	samples := []wire.Value{
		&protocol.Hello{}, &protocol.Watch{After: 1, Held: true, Account: "1"}, overlapping.decide(true, atomic.Terms),
		&replication.Survey{}, &replication.Standing{}, &replication.Fetch{After: at}, &replication.Stretch{}, &replication.Snapshot{},
		&replication.Fetch{Stream: 1, After: at, Size: 100}, &replication.Piece{},
	}
	for kind := range uint8(19) {
		samples = append(samples, &replication.Raft{Type: kind, Term: 1, At: at, Entries: entries, Commit: 4, Reads: 1})
	}
	for _, body := range []wire.Value{
		&protocol.Open{Account: "new", Owner: pub("mallory")}, &protocol.Transfer{Slot: slot("1", 3), Payee: "2", Amount: 1},
		escrow(protocol.Atomic, slot("1", 3), "2", due), &protocol.Void{Slot: slot(protocol.Mint, 3)}, &protocol.Claim{Escrow: universal.On("L")},
		&protocol.HandBack{Escrow: universal.On("L")}, overlapping.charter(due), overlapping.decide(false, atomic.Terms),
		&protocol.GetBalance{Account: "1"}, &protocol.Find{Payer: "1", Key: atomic.Key}, &protocol.Probe{Escrow: atomic.On("L")},
		&protocol.History{Account: "1", Backward: true}, &protocol.GetStatus{}, &protocol.Export{}, &protocol.ExportBalances{},
		&protocol.Bar{Terms: atomic.Terms},
	} {
		samples = append(samples, &protocol.Request{Body: body})
	}
	for i, m := range samples {
		f.Add(uint8(i%3), uint8(0), wire.EncodeMessage(m))
		f.Add(uint8(3+i%3), uint8(0), wire.EncodeMessage(m))
		f.Add(uint8(6+i%2), uint8(i), wire.EncodeMessage(m))
	}
	charter := ours.charter(due)
	f.Fuzz(func(t *testing.T, sender, target uint8, data []byte) {
		m, err := wire.DecodeMessage(data)
		if err != nil {
			return
		}
		c := newCluster(t, 3, 0).up()
		for _, command := range []wire.Value{charter, atomic, universal} {
			c.member("wallet").ok(command)
		}
		from, to := int(sender)%len(senders), c.leader()
		if target%2 == 1 {
			to = c.follower()
		}
		c.round(to, senders[from], m)
		c.pass(time.Second)
		for _, h := range c.replicas {
			if issued, available, held := h.replica.book.Totals(); issued != available+held {
				t.Fatalf("%s has issued %d, but has %d available and %d held", h.name, issued, available, held)
			}
		}
		if from < 3 {
			c.wantBalance("1", opening-20, 20)
			c.pay(1)
		}
	})
}
