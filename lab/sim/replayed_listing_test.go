package sim

import (
	"testing"
	"time"

	"example.com/relay/internal/wallet"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// The connectors had clocks that were a minute ahead when they signed listings with no pairs. A hostile wallet has kept those.
func TestAListingThatIsShownAgainAfterItsWrongDateHidesNoConnector(t *testing.T) {
	bugs.Open(t, 6340, bugs.Always)
	c := newSleepyChain(t)
	var kept []*protocol.Hearsay
	for _, name := range cheapRoute {
		l := protocol.Listing{Issued: c.now.Add(time.Minute)}
		l.Signature = c.named[name].config.Signer(c.now).Sign(l.Statement())
		kept = append(kept, &protocol.Hearsay{Lister: name, Listing: l})
	}
	c.play(t, "wait 61s")
	c.walletFor("L0:0").call(func(_ *process, core *wallet.Wallet) {
		for _, old := range kept {
			core.Step(c.now, "L1/wallet", old)
		}
	})
	c.play(t, "wait 1s")
	c.mustPay(t, "p", 104)
}
