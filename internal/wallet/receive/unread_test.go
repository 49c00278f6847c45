package receive

import (
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/protocol"
)

// A wallet has lost its disk. Its ledger shows it an old offer before a peer tells it of the key that sealed the letter.
func TestAnOlderOfferWaitsForItsOriginsNewKey(t *testing.T) {
	for _, mode := range []protocol.Mode{protocol.Atomic, protocol.Universal} {
		c := newCounter(t)
		c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
		terms, details := madeUp("0")
		if mode == protocol.Universal {
			terms.Mode, terms.Committee = mode, protocol.CommitteeID{}
		}
		e := lastHop(terms, details)
		e.Expiry = terms.Deadline.Add(time.Minute)
		e.Route.Letters[0] = protocol.NewPostbox(wallettest.Key("next")).Seal(terms.Signer(), terms.ID(), e.ID, &protocol.Invitation{Details: details})
		publish := func(key string) {
			c.Counter.Reload(func(d *config.Directory) {
				for i := range d.Members {
					if m := &d.Members[i]; m.Name == "B/wallet" {
						m.Firm = firms.Rekeyed(m.Firm, wallettest.Key(key).Public(), false)
						m.Firm.Serial++
					}
				}
			})
			c.keepRecords()
		}

		c.seenAll = false
		if c.Show(e); len(requests[*protocol.HandBack](c)) > 0 {
			t.Errorf("%v: it is handed back", mode)
		}
		c.SeenAll()
		publish("one before")
		if refusal := c.Decide(terms.ID(), "", true); refusal == nil || refusal.Code != string(protocol.Unavailable) {
			t.Errorf("%v: its customer should be told to try again, and gets: %v", mode, refusal)
		}
		publish("next")
		if offers, refusal := len(c.Offers("")), c.Decide(terms.ID(), "", true); offers != 1 || refusal != nil {
			t.Errorf("%v: once the key is known there are %d offers, and an accept gets: %v", mode, offers, refusal)
		}
	}
}
