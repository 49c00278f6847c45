package receive

import (
	"maps"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

func (c *counter) distrust() {
	next := *c.Config
	next.Trust = &config.Trust{}
	c.Config = &next
	c.Counter.Reload(func(*config.Directory) {})
}

func TestOnlyAMarkedEscrowIsTakenUnderADistrustedCommittee(t *testing.T) {
	charter, e := wallettest.Charter(clock.Add(time.Hour)), lastHop(madeUp("0"))
	first := newCounter(t)
	first.Round("B/wallet", charter)
	first.Show(e)
	first.distrust()
	// A release that kept no records left this instead.
	mark := protocol.Slot{Payer: e.Payee, Key: protocol.Digest("trusted", &e.ID)}
	marked := map[protocol.Slot]*protocol.Escrow{mark: {State: protocol.Voided}}

	whileDown := e
	whileDown.ID[0]++
	whileDown.Route.Letters = [][]byte{postboxOfB.Seal(e.Terms.Signer(), e.Terms.ID(), whileDown.ID, &first.offers[e.Terms.ID()].Invitation)}
	otherTerms, details := madeUp("0")
	otherTerms.Deadline++
	unrelated := lastHop(otherTerms, details)
	unrelated.ID[0] += 2
	unrelated.Route.Letters[0] = postboxOfB.Seal(otherTerms.Signer(), otherTerms.ID(), unrelated.ID, &protocol.Invitation{Details: details})
	for _, slots := range []map[protocol.Slot]*protocol.Escrow{first.slots, marked} {
		for _, shown := range []protocol.Escrow{e, whileDown, unrelated} {
			c := newCounter(t)
			c.slots = maps.Clone(slots)
			c.distrust()
			c.Market.Record([]protocol.Charter{*charter})
			c.seenAll = false
			c.Show(shown)
			c.SeenAll()
			_ = c.Decide(shown.Terms.ID(), "", true)
			if c.Round(""); (len(submitted(c)) == 1) != (shown.ID == e.ID) {
				t.Errorf("offered before the restart: %v; answers: %v", shown.ID == e.ID, submitted(c))
			}
		}
	}
}

// The thief may also leave a held escrow in the mark's slot, and settle that later.
func TestOnlyAVoidIsAMark(t *testing.T) {
	c, e := newCounter(t), lastHop(madeUp("0"))
	c.slots[protocol.Slot{Payer: e.Payee, Key: protocol.Digest("trusted", &e.ID)}] = &protocol.Escrow{State: protocol.Refunded, SettledAt: clock}
	c.distrust()
	c.Market.Record([]protocol.Charter{*wallettest.Charter(clock.Add(time.Hour))})
	c.seenAll = false
	c.Show(e)
	c.SeenAll()
	if len(c.Offers("")) > 0 {
		t.Error("it makes an offer")
	}
}

// A thief of our key can leave a mark before the key is revoked, and make the escrow afterwards.
func TestAMarkThatIsOlderThanItsEscrowProvesNothing(t *testing.T) {
	for marked, want := range map[protocol.Instant]int{clock - 1: 0, clock: 1, clock + 1: 1} {
		c, e := newCounter(t), lastHop(madeUp("0"))
		e.PreparedAt = clock
		c.slots[protocol.Slot{Payer: e.Payee, Key: protocol.Digest("trusted", &e.ID)}] = &protocol.Escrow{State: protocol.Voided, SettledAt: marked}
		c.distrust()
		c.Market.Record([]protocol.Charter{*wallettest.Charter(clock.Add(time.Hour))})
		c.seenAll = false
		c.Show(e)
		c.SeenAll()
		if offers := len(c.Offers("")); offers != want {
			t.Errorf("marked %v after the escrow was prepared, it makes %d offers", marked.Sub(clock), offers)
		}
	}
}
