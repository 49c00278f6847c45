package attacks_test

// H pays itself through C, once in earnest and thousands of times in cents, and claims all at the last moment.
// Meanwhile many other members keep both ledgers busy with claims of their own escrows: repeated, false and real.

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// setting reads a number from the environment, for runs by hand.
func setting(name string, usual int) int {
	if s := os.Getenv(name); s != "" {
		return must(strconv.Atoi(s))
	}
	return usual
}

// A colluder pays itself on one ledger.
type colluder struct {
	*holder
	t      *testing.T
	name   string
	ledger *ledgerclient.Client
	terms  protocol.Terms
	signed protocol.Signature
	slots  int
	claims *atomic.Int64 // Of all the colluders.
}

func newColluder(t *testing.T, n *local.Network, name, ledger string, claims *atomic.Int64) *colluder {
	config := must(n.Config(name))
	c := &colluder{holder: newHolder(t.Context(), config), t: t, name: name, claims: claims}
	c.ledger, c.terms = c.ledgers.Of(ledger), protocol.Terms{Mode: protocol.Universal, Deadline: now(), Receiver: config.Key.Public().Key()}
	c.signed = config.Key.Sign(c.terms.ID().Acceptance())
	return c
}

func (c *colluder) wait(done func() bool) {
	c.until(func() bool { return c.t.Context().Err() != nil || done() })
}

// park prepares as many escrows as the ledger will take, up to n, and returns them.
func (c *colluder) park(n int, expiry protocol.Instant) (parked []protocol.EscrowID) {
	for open, refused := 0, false; n > 0 && !refused && c.t.Context().Err() == nil; {
		for ; n > 0 && open < 128; n, open = n-1, open+1 {
			c.slots++
			slot := protocol.Slot{Payer: c.name, Key: protocol.KeyOf(fmt.Sprint(c.slots))}
			c.ledger.Do(now(), &protocol.Prepare{Slot: slot, Payee: c.name, Amount: 1, Terms: c.terms, Expiry: expiry}, func(r *protocol.Reply) {
				open--
				refused = r.Refusal != protocol.OK
				switch r.Refusal {
				case protocol.OK:
					parked = append(parked, slot.On(c.ledger.Ledger.ID))
				case protocol.OverLimit, protocol.Expired:
				default:
					c.t.Errorf("%s's escrow was refused as %s", c.name, r.Refusal)
				}
			})
		}
		c.wait(func() bool { return open == 0 })
	}
	return parked
}

func (c *colluder) claim(id protocol.EscrowID, signature protocol.Signature) {
	c.claims.Add(1)
	c.ledger.Do(now(), &protocol.Claim{Escrow: id, Signature: signature}, nil)
}

// attack first parks escrows that expire just before C's, and claims those when C claims. Then it claims one escrow after another 3,000 times.
func (c *colluder) attack(parking *sync.WaitGroup, start, due protocol.Instant, gap time.Duration, forge bool) {
	var parked []protocol.EscrowID
	for expiry := due; expiry < due.Add(gap); expiry = expiry.Add(time.Second) {
		parked = append(parked, c.park(512, expiry)...)
	}
	spare := c.park(64, due.Add(time.Minute))
	parking.Done()
	signature := c.signed
	if forge {
		signature[40]++
	}
	c.wait(func() bool { return now() >= start })
	for _, id := range parked {
		c.claim(id, signature)
	}
	for i := 0; c.t.Context().Err() == nil && len(spare) > 0; i++ {
		for c.ledger.Pending() < 3000 {
			c.claim(spare[i%len(spare)], signature)
		}
		c.wait(func() bool { return c.ledger.Pending() < 500 })
	}
}

func TestManyMembersRobAConnector(t *testing.T) {
	slow.Timed(t)
	t.Run("in a crowd", func(t *testing.T) { robTogether(t, setting("MEMBERS", 64), setting("DUST", 8000)) })
	t.Run("for a long time", func(t *testing.T) { robTogether(t, 24, 88_000) })
}

// robTogether runs each of meanwhile from when the first cent is claimed.
func robTogether(t *testing.T, members, cents int, meanwhile ...func(*local.Network)) {
	const perSecond = 4000
	attackers, more := []string{"H"}, ""
	for i := range members {
		attackers = append(attackers, fmt.Sprint("M", i))
		more += fmt.Sprintf(`{"id": "M%d", "trust": "all", "accounts": {"A": 100000, "B": 100000}, "pairs": [{"from": "B", "to": "A", "rate": [1, 1], "fee": 2}]},`, i)
	}
	h := thiefIn(t, start(t, strings.Replace(spec, `"connectors": [`, `"connectors": [`+more, 1), attackers...))
	claiming := time.Duration(cents) * time.Second / perSecond
	p := h.bait(claiming + 10*time.Second)

	terms := protocol.Terms{Mode: protocol.Universal, Deadline: p.terms.Deadline, Receiver: h.config.Key.Public().Key(), Details: protocol.Hash{1}}
	var dust []prize
	for i := range cents {
		slot, cent := h.slot(), prize{terms: terms}
		cent.in, cent.out = slot.On("A"), slot.On("A").Onward("C").On("B")
		expiry := p.terms.Deadline.Add(time.Duration(i)*time.Second/perSecond - claiming)
		leg := &protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: "H", Amount: 1, Expiry: expiry}, Destination: "B", Sender: uint64(i % 64)}
		letter := h.postbox.Seal(h.config.Network.Member("C").Key, terms.ID(), cent.in, leg)
		h.send("A", &protocol.Prepare{Slot: slot, Payee: "C", Amount: 3, Terms: terms, Expiry: expiry.Add(h.gap), Route: protocol.Route{Origin: "H", Letters: [][]byte{letter}}})
		dust = append(dust, cent)
	}
	h.until(func() bool { return h.open == 0 })
	if h.answers[protocol.OK]+h.answers[protocol.OverLimit] != cents { // A ledger turns away what it would have no time to claim.
		t.Fatalf("the cents were answered %v", h.answers)
	}

	// Every fourth is on B, where C must learn of the executions, and every third forges.
	var claims atomic.Int64
	var parking, attacking sync.WaitGroup
	t.Cleanup(attacking.Wait)
	first := p.lastMoment().Add(-claiming)
	for i, name := range attackers[1:] {
		c := newColluder(t, h.network, name, []string{"A", "A", "A", "B"}[i%4], &claims)
		parking.Add(1)
		start := first
		if c.ledger.Ledger.ID == "B" {
			start = p.lastMoment() // Any sooner, and they might make H itself late.
		}
		attacking.Go(func() { c.attack(&parking, start, p.terms.Deadline, h.gap, i%3 == 2) })
	}
	parking.Wait()
	t.Logf("all was parked with %v to spare", first.Sub(now()))

	for _, do := range meanwhile {
		attacking.Go(func() {
			time.Sleep(first.Sub(now()))
			do(h.network)
		})
	}

	signature, paid := h.config.Key.Sign(terms.ID().Acceptance()), 0
	flood := func() {
		for a := h.ledgers.Of("A"); a.Pending() < 6000; {
			a.Do(now(), &protocol.Void{Slot: h.slot()}, nil)
		}
	}
	for i, cent := range dust {
		h.until(func() bool { return now() >= first.Add(time.Duration(i)*time.Second/perSecond-200*time.Millisecond) })
		flood()
		h.ledgers.Of("B").Do(now(), &protocol.Claim{Escrow: cent.out, Signature: signature}, func(r *protocol.Reply) {
			if r.Refusal == protocol.OK {
				paid++
			}
		})
	}
	h.claim(p)
	h.until(func() bool { flood(); return now() >= p.terms.Deadline.Add(h.gap) })
	t.Logf("H claimed %d cents, and the others made %d claims", paid, claims.Load())
	if paid < min(cents, book.MaxDue/2)*9/10 {
		t.Error("too few of the cents were claimed for a fair test")
	}
	h.wantPaid(p)
	if log := must(os.ReadFile(h.network.Path("C", local.LogFile))); strings.Contains(string(log), "lost money") {
		t.Error("PROMISES 2 AND 5 BROKEN: C lost some of the cents")
	}
}
