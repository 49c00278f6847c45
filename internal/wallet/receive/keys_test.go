package receive

import (
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/protocol"
)

func TestAStolenKeyBringsNoOffer(t *testing.T) {
	for _, name := range []string{"B/wallet", "A/wallet", "N"} {
		for _, stolen := range []bool{false, true} {
			c := newCounter(t)
			c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
			c.SetAutoAccept("0", true)
			c.Counter.Reload(func(d *config.Directory) {
				for i := range d.Members {
					if m := &d.Members[i]; m.Name == name {
						m.Firm = firms.Rekeyed(m.Firm, wallettest.Key("next").Public(), stolen)
					}
				}
			})
			if c.Show(lastHop(madeUp("0"))); (len(sent[*protocol.Submit](c)) == 0) != (stolen && name != "A/wallet") { // Our own old key settles what names it.
				t.Errorf("%s has changed its key; stolen: %v; answers: %v", name, stolen, sent[*protocol.Submit](c))
			}
		}
	}
}
