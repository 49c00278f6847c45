package node

import (
	"testing"
	"time"

	"example.com/relay/internal/link"
	"example.com/relay/protocol"
)

func TestAStallOnALossyLineStartsNoSearchUnlessMoneyIsAtStake(t *testing.T) {
	for _, staked := range []bool{false, true} {
		w := newTriangle(t)
		for _, n := range w.nodes {
			n.ToldOfStalls = true
		}
		if staked {
			w.nodes["wallet"].out.Send("L/0", &protocol.Request{Body: &protocol.Prepare{Terms: protocol.Terms{Mode: protocol.Universal}, Expiry: 2e15}})
		}
		w.run(10*time.Second, "wallet")
		w.cut[pair{"wallet", "L/0"}], w.cut[pair{"L/0", "wallet"}] = true, true
		heard := w.nodes["L/0"].heard
		w.nodes["wallet"].Step(w.now, "L/0", link.Stalled{Lossy: true})
		if w.run(time.Second, "wallet"); (w.nodes["L/0"].heard != heard) != staked {
			t.Errorf("with a stake: %v, it has gone round within a second: %v", staked, !staked)
		}
		if w.run(2*minStay, "wallet"); w.nodes["L/0"].heard == heard {
			t.Errorf("with a stake: %v, it never goes round the cut", staked)
		}
	}
}
