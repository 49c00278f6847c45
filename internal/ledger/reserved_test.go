package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/server/callers"
	"example.com/relay/internal/ledger/server/intake"
	"example.com/relay/internal/ledger/server/proofs"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// colluders are members that have no account until a test opens one.
var colluders = func() (names []string) {
	for i := range 40 {
		names = append(names, fmt.Sprint("m", i))
	}
	return names
}()

func (c *cluster) openColluders() {
	operator := c.member("operator")
	for _, name := range colluders {
		operator.ok(&protocol.Open{Account: name, Owner: pub(name)})
		operator.ok(&protocol.Transfer{Slot: slot(protocol.Mint, name), Payee: name, Amount: opening})
	}
}

// prepareMany has a member prepare escrows, and returns those that the ledger took. It may refuse the rest only as over_limit.
func (m *member) prepareMany(n int, payer, payee string, expiry protocol.Instant) (held []*protocol.Prepare) {
	for i := range n {
		p := escrow(protocol.Universal, slot(payer, fmt.Sprint(payee, expiry, i)), payee, expiry)
		m.do(p, func(r *protocol.Reply) {
			if r.Refusal == protocol.OK {
				held = append(held, p)
			} else if r.Refusal != protocol.OverLimit {
				m.t.Errorf("an escrow was refused as %s", r.Refusal)
			}
		})
	}
	m.await("the escrows", time.Minute, func() bool { return m.client.Pending() == 0 })
	return held
}

// request hands the leader a request, with no round after it.
func (c *cluster) request(from string, body wire.Value) {
	c.leader().replica.Step(c.now, from, &protocol.Request{Body: body})
}

func TestAReservedClaimWaitsOnlyForThoseThatExpireSooner(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	const each = 40
	for _, kind := range []string{"repeated", "false", "real"} {
		t.Run(kind, func(t *testing.T) {
			c := newCluster(t, 1, 0).up()
			c.openColluders()
			expiry, parked := c.now.Add(time.Hour), map[string][]*protocol.Prepare{}
			owed := c.member("wallet").prepareMany(4*each, "1", "carol", expiry)
			for _, name := range colluders {
				parked[name] = append(c.member(name).prepareMany(1, name, name, expiry-1), c.member(name).prepareMany(each, name, name, expiry+1)...)
			}
			for _, name := range colluders {
				for _, p := range parked[name] {
					m := claim(p)
					switch kind {
					case "repeated":
						m = claim(parked[name][0])
					case "false":
						m.Escrow, m.Signature = parked[name][0].On("L"), protocol.Signature{}
					}
					c.request(name, m)
				}
			}
			for _, p := range owed {
				c.request("mallory", &protocol.Claim{Escrow: p.On("L")})                                 // That must not use up carol's.
				c.request("carol", &protocol.Claim{Escrow: p.On("L"), Payment: new(protocol.PaymentID)}) // Nor must one that a liar put her up to.
				c.request("carol", claim(p))
			}
			l, entries := c.leader().replica.leader, 0
			for left := len(owed); left > 0; entries++ {
				for _, m := range l.takeCommands() {
					if m.Member == "carol" && m.Body.(*protocol.Claim).Payment == nil {
						left--
					}
				}
			}
			if most := (len(owed)+len(colluders))/(l.chunk/intake.ReservedBytes) + 1; entries > most {
				t.Errorf("carol's claims took %d entries, not %d", entries, most)
			}
			if n := l.intake.Len(flow.Urgent, "carol"); n > 0 {
				t.Errorf("%d that have been taken still wait for a turn", n)
			}
		})
	}
}

func TestAReservedClaimNeedsNoRoomAndNoCleanRecord(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	p := c.member("wallet").prepareMany(1, "1", "carol", c.now.Add(time.Hour))[0]
	l, began := c.leader().replica.leader, c.now
	l.intake.Room(intake.Claims).Take("others", intake.LaneRoom)
	l.checker.Forged(c.now, "carol", 100*proofs.ForgeryBurst)
	if c.member("carol").ok(claim(p)); c.now.Sub(began) > 20*ms {
		t.Errorf("it took %v", c.now.Sub(began))
	}
}

func TestNoMoreFallsDueTogetherThanTheLedgerCanClaim(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	c.options, c.trace = Options{CheckpointBytes: 64 << 10}, nil
	wallet, expiry := c.up().member("wallet"), epoch.Add(time.Hour)
	held := wallet.prepareMany(book.MaxDue/4+1, "1", "carol", expiry)
	if len(held) != book.MaxDue/4 {
		t.Fatalf("one customer has %d that expire together", len(held))
	}
	h := c.leader()
	c.kill(h)
	c.start(h)
	one := func(payer, payee string, expiry protocol.Instant) bool {
		return len(wallet.prepareMany(1, payer, payee, expiry)) == 1
	}
	if one("1", "carol", expiry+1) {
		t.Error("a restart made room")
	}
	if !one("1", "2", expiry) || !one("1", "carol", expiry.Add(book.DuePeriod)) {
		t.Error("it refuses one that pays a customer, or expires in another period")
	}
	if c.member("carol").ok(claim(held[0])); !one("1", "carol", expiry+1) || !one("2", "carol", expiry) {
		t.Error("a claim made no room, or another customer has none")
	}
}

func TestThoseWithClaimsFallingDueAreReadFirst(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	c.openColluders()
	c.member("carol").ok(&protocol.GetBalance{Account: "carol"})
	c.member("wallet").prepareMany(3, "1", "carol", c.now.Add(callers.DueSoon))
	c.member("m0").prepareMany(1, "m0", "m0", c.now.Add(callers.DueSoon))
	c.member("m1").prepareMany(9, "m1", "m1", c.now.Add(time.Hour))
	c.pass(2 * TickEvery)
	want := []node.Favour{{Sender: "L/0", Time: replicaTime}, {Sender: "carol", Time: dueTime * 3 / 4}, {Sender: "m0", Time: dueTime / 4}}
	if got := c.leader().replica.Ready(c.now).Favoured; !slices.Equal(got, want) {
		t.Errorf("it favours %v", got)
	}
}

func TestRecentExecutionsAreReadPastEverybodysReads(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	c.openColluders()
	pay := func(name string, n int) {
		for _, p := range c.member(name).prepareMany(n, name, name, c.now.Add(time.Hour)) {
			c.member(name).do(claim(p), nil)
		}
		c.await("the claims", time.Minute, func() bool { return c.member(name).client.Pending() == 0 })
	}
	for _, name := range colluders {
		pay(name, 16)
	}
	pay("carol", 160)
	for _, name := range colluders {
		for range maxReads / pageCost {
			c.request(name, &protocol.Executions{Account: name, Before: protocol.Present})
		}
	}
	r, rounds, read := c.leader().replica, 0, 0
	c.request("carol", &protocol.Executions{Account: "carol", Before: protocol.Present})
	for ; read < 160 && rounds < 1000; rounds++ {
		for _, e := range slices.Clone(r.Ready(c.now).Send) {
			if reply, ok := e.Message.(*protocol.Reply); ok && e.To == "carol" {
				page := reply.Body.(*protocol.Page)
				read += len(page.Escrows)
				c.request("carol", &protocol.Executions{Account: "carol", Before: page.Next})
			}
		}
	}
	if pages := 160 / (r.chunk / 256); rounds > 3*pages {
		t.Errorf("carol's %d pages took %d rounds", pages, rounds)
	}
}
