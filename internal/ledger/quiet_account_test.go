package ledger

import (
	"testing"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestTheHistoryOfAQuietAccountIsOnePage(t *testing.T) {
	bugs.Open(t, 2160, bugs.Always)
	c := forgetful(t, 1, 0).up()
	c.payOverTime(1)
	for round := 0; len(c.leader().volumes()) < 70; round++ {
		if c.fill(); round == 5000 {
			t.Skip("the ledger makes too few volumes")
		}
	}
	pages := 0
	for page := (&protocol.Page{More: true}); page.More; pages++ {
		page = c.member("wallet").ok(&protocol.History{Account: "1", From: page.Next, Limit: 100}).(*protocol.Page)
	}
	if pages > 2 { // One of the archive, and one of what is at hand.
		t.Errorf("a history of one payment takes %d pages", pages)
	}
}
