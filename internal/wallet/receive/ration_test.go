package receive

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/wallet/receive/submit"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// One sender's dust, which is more than the wallet's share of the ration, is accepted. Then another sender's payment is.
func TestDustDoesNotUseUpAWalletsRationAtTheFloor(t *testing.T) {
	const share, dust = 512, 1024
	c, taken := accepting(t), map[protocol.PaymentID]bool{}
	now := time.Duration(0)
	takeUp := func() { // As the notary does.
		for _, answer := range submitted(c) {
			if len(taken) < share {
				taken[answer.Terms.ID()] = true
			}
		}
	}
	show := func(escrows ...protocol.Escrow) {
		c.Round("N", &protocol.Shortage{Rationed: []protocol.CommitteeID{wallettest.Committee.ID()}, Ration: share - len(taken)})
		takeUp()
		c.Show(escrows...)
		takeUp()
		now += 2 * submit.LongestGap
		c.At(now)
		takeUp()
	}
	flood := make([]protocol.Escrow, dust)
	for i := range flood {
		flood[i], _ = incoming("flood", i)
	}
	for some := range slices.Chunk(flood, 64) {
		show(some...)
	}
	honest, _ := incoming("other", 0)
	if show(honest); !taken[honest.Terms.ID()] {
		t.Error("the acceptance was ignored")
	}

	last := flood[dust-1]
	for at := submit.RationLasts + time.Second; at < 2*submit.RationLasts; at += 100 * time.Millisecond {
		if c.At(at); slices.ContainsFunc(submitted(c), func(m protocol.Response) bool { return m.Terms == last.Terms }) {
			return
		}
	}
	t.Error("what was withheld is not sent once the shortage is over")
}
