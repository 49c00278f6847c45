package ledger

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// "Whoever sends a lot slows only itself." Some members pay themselves dust that expires in one period.
// Each of the wallet's hundred customers then makes one universal payment through an honest connector.
func TestMembersCannotUseUpTheRoomForEverybodysUniversalPayments(t *testing.T) {
	t.Parallel()
	for name, members := range map[string]int{"control, one member": 1, "ten members": 10} {
		t.Run(name, func(t *testing.T) {
			c, expiry, dust := dustedBy(t, members)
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

// dustedBy returns a ledger on which some members have paid themselves all the dust that they could, with one expiry.
func dustedBy(t *testing.T, members int) (c *cluster, expiry protocol.Instant, dust int) {
	c = newCluster(t, 1, 0)
	c.options, c.trace = Options{}, nil
	c.up().openColluders()
	expiry = c.now.Add(time.Minute)
	for i, name := range colluders[:members] {
		dust += len(c.member(name).prepareMany(book.MaxDue>>(i+1), name, name, expiry))
	}
	return c, expiry, dust
}

// An honest connector forwards a hundred universal payments across the ledger, to another connector.
func TestMembersCannotUseUpTheRoomForAConnectorsHops(t *testing.T) {
	bugs.Open(t, 352, bugs.Always)
	t.Parallel()
	c, expiry, _ := dustedBy(t, 10)
	if taken := len(c.member("carol").prepareMany(100, "carol", colluders[20], expiry)); taken < 100 {
		t.Errorf("%d of 100 hops are refused", 100-taken)
	}
}
