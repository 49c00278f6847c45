package ledger

import (
	"slices"
	"testing"

	"example.com/relay/protocol"
)

func TestAWalkBackFromADateSkipsWhatIsLaterInTheArchiveToo(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 1, 0).up()
	wallet := c.member("wallet")
	c.payOverTime(20)
	c.forget()
	c.payOverTime(3)
	read := func(until protocol.Instant) (times []protocol.Instant) {
		for page := (&protocol.Page{More: true}); page.More; {
			page = wallet.ok(&protocol.History{Account: "1", From: page.Next, Backward: true, Limit: 3, Until: until}).(*protocol.Page)
			for _, e := range page.Escrows {
				times = append(times, e.SettledAt)
			}
		}
		return times
	}
	all := read(0)
	if len(all) != 23 {
		t.Fatalf("the history has %d records", len(all))
	}
	for i, at := range all {
		if with, without := read(at+1), read(at); !slices.Equal(with, all[i:]) || !slices.Equal(without, all[i+1:]) {
			t.Fatalf("of %v, it has %v up to %d, and %v before that", all, with, at, without)
		}
	}
}
