package e2e

import (
	"testing"

	"example.com/relay/client"
)

const liveTransfersNetwork = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 4000, "skew_ms": 50, "down_ms": 0},
 "ledgers": [{"id": "kenya", "asset": "KES", "scale": 2, "replicas": 1, "customers": 9, "balance": 100000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}}}`

// Two streams from the same cursor must tell of the same money, whether they were open when it came or not.
func TestAnOpenStreamTellsOfATransferAsAResumedOneDoes(test *testing.T) {
	t := newTerminal(test)
	t.write("one.json", liveTransfersNetwork)
	t.run("relay init one.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	wallet, err := n.Client("kenya")
	t.check(err)
	credited := func(stream *client.Stream) (sum int64) {
		defer stream.Close()
		for {
			e, err := stream.Next()
			t.check(err)
			if p := e.Payment; p.State == client.Paid && p.Receiver == "kenya:2" && p.Key == "" {
				if sum += p.Amount; p.Memo == "last" {
					return sum
				}
			}
		}
	}
	open, err := wallet.Events(t.Context(), 0)
	t.check(err)
	t.run("relay issue kenya:2 500")
	t.run("relay pay kenya:1 kenya:2 1 --memo last")
	resumed, err := wallet.Events(t.Context(), 0)
	t.check(err)
	if live, late := credited(open), credited(resumed); live != late {
		t.Errorf("both streams began at cursor 0. The one that was open tells of %d cents paid to kenya:2, and the one opened afterwards of %d", live, late)
	}
}
