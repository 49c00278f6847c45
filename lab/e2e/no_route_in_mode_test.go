package e2e

import (
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
)

func TestLedgersThatAnAtomicRouteJoinsAreNotSaidToHaveNone(t *testing.T) {
	slow.Test(t)
	n := newLonePair(t, func(n lonePair) { n.rewrite(n.file, "atomic_only = false", "atomic_only = true") })
	_, err := n.sender.Quote(t.Context(), client.Order{Sender: "A:1", Receiver: "B:1", Amount: 100, Mode: client.Universal})
	if err == nil || !strings.Contains(err.Error(), "mode") {
		t.Errorf("atomic mode would pay, and a universal quote gets %v", err)
	}
}
