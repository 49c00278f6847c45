package banks_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/slow"
)

// settleLost wants one lost posting, with some remedy.
func (b *bank) settleLost(want client.Remedy) {
	b.eventually(func() error { _, err := b.wallet("A:1").LostPostings(b.Context()); return err })
	var list []client.LostPosting
	if b.check(json.Unmarshal(b.relay("bank", "lost", "A", "--json"), &list)); len(list) != 1 || list[0].Remedy != want {
		b.check(fmt.Errorf("the lost postings are %+v", list))
	}
	b.relay("bank", "settle", "A", list[0].ID)
}

func TestATransferThatIsRepeatedAfterItsPostingWasReversedIsPostedOnce(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t)
	b := w.newBank("A", 2, 10, direct)
	w.up(b)
	restore := w.backUp()
	w.relay("issue", "A:c0", "300", "--key", "gift")
	b.awaitBalance("c0", 310)
	restore()
	b.settleLost(client.Reverse)
	b.has("c0", 10)
	w.relay("issue", "A:c0", "300", "--key", "gift")
	b.has("c0", 310)
	b.eventually(b.unsettled)
}
