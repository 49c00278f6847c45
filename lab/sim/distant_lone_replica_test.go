package sim

import (
	"fmt"
	"testing"

	"example.com/relay/client"
)

// wantBatchPaidFarAway plays a script, and then orders a batch from A to B. That has one replica, and is far from the connector.
func wantBatchPaidFarAway(t *testing.T, mode, before string) {
	const orders = 200
	s := newStory(t, lines(t, loneLedgers+"\nautomatic"))
	defer s.close()
	s.playAll("delay c0 B 90ms\nwait 10s\n" + before)
	for i := range orders {
		s.playAll(fmt.Sprintf("pay k%d amount=1 mode=%s deadline=30s", i, mode))
	}
	s.playAll("settle")
	failures := map[string]int{}
	for i := range orders {
		if p := s.byKey[fmt.Sprint("k", i)].answer; p.State != client.Paid {
			failures[fmt.Sprint(p.Failure.Code, " by ", p.Failure.By)]++
		}
	}
	if len(failures) > 0 {
		t.Errorf("of %d %s orders, these failed: %v", orders, mode, failures)
	}
}

func TestABatchToADistantLoneReplicaIsPaid(t *testing.T) {
	for _, mode := range []string{"atomic", "universal"} {
		wantBatchPaidFarAway(t, mode, "wait 0s")
	}
}

func TestABatchToADistantLoneReplicaIsPaidWhileAUniversalPaymentComesTheOtherWay(t *testing.T) {
	wantBatchPaidFarAway(t, "atomic", "auto-accept account=A:1 off\nwait 1s\npay back from=B:0 to=A:1 mode=universal deadline=40s after=35s\nwait 2s")
}
