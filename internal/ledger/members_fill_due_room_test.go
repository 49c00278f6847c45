package ledger

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/internal/ledger/book"
	"example.com/relay/lab/bugs"
)

// "Whoever sends a lot slows only itself." Some members pay themselves dust that expires in one period.
// Each of the wallet's hundred customers then makes one universal payment through an honest connector.
func TestMembersCannotUseUpTheRoomForEverybodysUniversalPayments(t *testing.T) {
	bugs.Open(t, 116, bugs.Always)
	t.Parallel()
	for name, members := range map[string]int{"control, one member": 1, "ten members": 10} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 0)
			c.options, c.trace = Options{}, nil
			c.up().openColluders()
			expiry, dust := c.now.Add(time.Minute), 0
			for i, name := range colluders[:members] {
				dust += len(c.member(name).prepareMany(book.MaxDue>>(i+1), name, name, expiry))
			}
			taken := 0
			for customer := range 100 {
				taken += len(c.member("wallet").prepareMany(1, fmt.Sprint(customer), "carol", expiry))
			}
			if taken < 100 {
				t.Errorf("%d members hold %d escrows to themselves, and %d of 100 customers are refused their only payment", members, dust, 100-taken)
			}
		})
	}
}
