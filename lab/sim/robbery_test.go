package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// These are the thefts of lab/attacks, on virtual time and on machines of a fixed speed. The flooder pays
// itself through connector c, claims at the last moment, and tries to keep c from claiming in turn.

// junk is how many of the largest escrows take a modest machine longer to read than c's gap.
const junk = 9000

type robbery struct {
	*world
	t        *testing.T
	thief, c *machine
	postbox  *protocol.Postbox
	gap      time.Duration
	requests uint64
}

// A prize is a payment from the thief on A to the thief on B.
type prize struct {
	terms   protocol.Terms
	in, out protocol.EscrowID
}

func rob(t *testing.T, change func(*spec), play func(*robbery)) {
	r := &robbery{world: newWorld(rand.New(rand.NewPCG(1, 0)), nil), t: t}
	defer r.close()
	defer func() {
		if err := asError(recover()); err != nil {
			t.Fatal(err)
		}
	}()
	s := &spec{
		costs: modest, flooders: []string{flooder}, downtime: time.Second, latency: 4 * ms, sync: 2 * ms,
		bounds:     protocol.Bounds{Message: 100 * ms, Commit: 250 * ms, Failover: 1500 * ms, Skew: 50 * ms},
		ledgers:    []ledgerSpec{{id: "A", replicas: 1}, {id: "B", replicas: 1}},
		connectors: []connectorSpec{{name: "c", ledgers: []string{"A", "B"}, rate: [2]uint64{1, 1}, fee: 2, money: 1_000_000}},
	}
	change(s)
	r.audit.untimely = true
	r.open(s)
	r.wait(2 * warmUp)
	r.thief, r.c = r.named[flooder], r.named["c"]
	r.postbox = protocol.NewPostbox(r.thief.config.Key)
	r.gap = protocol.SafeGap(r.directory.Ledger("A").Bounds(), r.directory.Ledger("B").Bounds(), s.downtime)
	play(r)
}

func (r *robbery) wait(d time.Duration) { r.runUntil(r.now.Add(d)) }

func (r *robbery) command(by *machine, ledger string, body wire.Value) {
	r.requests++
	by.inject(r.leader(ledger), &protocol.Request{Tag: r.requests, Body: body})
}

// escrow is one that its own payer can claim.
func (r *robbery) escrow(by *machine, payee string, amount protocol.Amount, expiry protocol.Instant) *protocol.Prepare {
	key := protocol.KeyOf(fmt.Sprint(r.requests))
	terms := protocol.Terms{Mode: protocol.Universal, Deadline: expiry, Receiver: by.config.Key.Public().Key(), Details: key}
	r.audit.facts(terms.ID()).accepted = r.now
	return &protocol.Prepare{Slot: protocol.Slot{Payer: by.Name, Key: key}, Payee: payee, Amount: amount, Terms: terms, Expiry: expiry}
}

func (r *robbery) bait(amount protocol.Amount, expiry protocol.Instant) prize {
	m := r.escrow(r.thief, "c", amount+2, expiry)
	leg := &protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: flooder, Amount: amount, Expiry: expiry}, Destination: "B", Sender: r.requests % 64}
	m.Expiry, m.Route = expiry.Add(r.gap), protocol.Route{Origin: flooder, Letters: [][]byte{r.postbox.Seal(r.c.Reader(r.now), m.Terms.ID(), m.On("A"), leg)}}
	r.command(r.thief, "A", m)
	return prize{m.Terms, m.On("A"), m.On("A").Onward("c").On("B")}
}

// park leaves c cents with the longest route, from an origin that nobody knows. They expire by a time, as close together as a ledger allows.
func (r *robbery) park(ledger string, by protocol.Instant) {
	route := protocol.Route{Origin: "nobody", Letters: slices.Repeat([][]byte{make([]byte, protocol.MaxLetter)}, protocol.MaxHops)}
	var parked []protocol.EscrowID
	for i := range junk {
		m := r.escrow(r.thief, "c", 1, by.Add(-time.Duration(i/(book.MaxDue/2-1))*book.DuePeriod))
		m.Route, parked = route, append(parked, m.On(ledger))
		r.command(r.thief, ledger, m)
		r.wait(5 * ms)
	}
	r.wait(time.Second)
	if i := slices.IndexFunc(parked, func(id protocol.EscrowID) bool { return !r.is(id, protocol.Prepared) }); i >= 0 {
		r.t.Fatalf("set-up: cent %d is not parked", i)
	}
}

func (r *robbery) is(id protocol.EscrowID, state protocol.State) bool {
	return r.audit.escrows[id] != nil && r.audit.escrows[id].State == state
}

func (p prize) lastMoment() protocol.Instant { return p.terms.Deadline.Add(-300 * ms) }

func (r *robbery) claim(p prize) {
	r.runUntil(max(r.now, p.lastMoment()))
	r.command(r.thief, "B", &protocol.Claim{Escrow: p.out, Signature: r.thief.config.Key.Sign(p.terms.ID().Acceptance())})
}

// judge expects c to have paid the first prize, and to have been paid for each that it paid. It returns how many those are.
func (r *robbery) judge(prizes ...prize) (paid int) {
	r.runUntil(max(r.now, prizes[0].terms.Deadline.Add(r.gap+recovery)))
	if !r.is(prizes[0].out, protocol.Executed) {
		r.t.Fatalf("set-up: the thief was not paid: %+v", r.audit.escrows[prizes[0].out])
	}
	for i, p := range prizes {
		if !r.is(p.out, protocol.Executed) {
			continue
		}
		if paid++; !r.is(p.in, protocol.Executed) {
			r.t.Fatalf("the thief has prize %d, and its own money back", i)
		}
	}
	if took := r.audit.escrows[prizes[0].in].SettledAt.Sub(prizes[0].terms.Deadline); took > r.gap/2 { // The rest is for slow messages and further faults.
		r.t.Errorf("c's claim came %v after its outgoing escrow's expiry", took)
	}
	return paid
}

func TestJunkThatExpiresBeforeAClaimRobsNoConnector(t *testing.T) {
	slow.Heavy(t)
	for _, form := range []string{"while it is up", "after it was down", "across a failover"} {
		t.Run(form, func(t *testing.T) {
			rob(t, func(s *spec) {
				if form == "across a failover" {
					s.ledgers[1].replicas = 3
				}
			}, func(r *robbery) {
				p := r.bait(300_000, r.now.Add(70*time.Second))
				if r.wait(time.Second); form != "while it is up" {
					r.c.kill(kept)
				}
				r.park("B", p.lastMoment().Add(-time.Second))
				r.c.start()
				if r.claim(p); form == "across a failover" {
					r.c.kill(kept) // So that this leader tells it nothing.
					r.wait(100 * ms)
					r.leader("B").kill(synced)
					r.c.start()
				}
				r.judge(p)
			})
		})
	}
}

func TestJunkThatIsHeldRobsNoConnectorThatRestarts(t *testing.T) {
	slow.Heavy(t)
	for _, next := range []string{"c", standbyOf("c")} {
		t.Run(next, func(t *testing.T) {
			rob(t, func(s *spec) { s.connectors[0].standby = true }, func(r *robbery) {
				r.named[standbyOf("c")].kill(kept)
				r.park("A", r.now.Add(5*time.Minute))
				p := r.bait(300_000, r.now.Add(4*time.Second))
				r.claim(p)
				r.c.kill(kept)
				r.wait(r.spec.downtime)
				r.named[next].start()
				r.judge(p)
			})
		})
	}
}

// The thief also pays itself cents, and claims them all at the last moment. Its accomplices keep both
// ledgers busy with claims of their own escrows, which fall due with c's: real, false and repeated.
func TestManyMembersClaimsRobNoConnector(t *testing.T) {
	slow.Heavy(t)
	const accomplices, cents, each = 64, 4000, 128
	rob(t, func(s *spec) {
		s.connectors[0].limits.Off = true // So that it takes all the cents.
		for i := range accomplices {
			s.flooders = append(s.flooders, fmt.Sprint(flooder, i))
		}
	}, func(r *robbery) {
		due := r.now.Add(25 * time.Second)
		prizes := []prize{r.bait(300_000, due)}
		for i := range cents {
			prizes = append(prizes, r.bait(1, due.Add(-time.Duration(i)*ms/4)))
			r.wait(2 * ms)
		}
		for i, name := range r.spec.flooders[1:] {
			by, ledger, from := r.named[name], "A", prizes[cents].lastMoment()
			if i%4 == 3 {
				ledger, from = "B", prizes[0].lastMoment() // Any sooner, and they might make the thief itself late.
			}
			var claims []*protocol.Claim
			for j := range each {
				m := r.escrow(by, name, 1, due.Add(r.gap*time.Duration(j)/each))
				claim := &protocol.Claim{Escrow: m.On(ledger), Signature: by.config.Key.Sign(m.Terms.ID().Acceptance())}
				if i%3 != 0 {
					claim.Signature[40]++
				}
				claims = append(claims, claim)
				r.command(by, ledger, m)
				r.wait(ms)
			}
			for at := from; at < due.Add(r.gap); at = at.Add(250 * ms) {
				r.agenda.Add(at, func() {
					for _, claim := range claims {
						r.command(by, ledger, claim)
					}
				})
			}
		}
		for _, p := range slices.Backward(prizes) {
			r.claim(p)
		}
		if paid := r.judge(prizes...); paid < cents*9/10 {
			t.Errorf("set-up: the thief claimed only %d cents", paid)
		}
	})
}
