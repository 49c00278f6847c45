package connector

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/protocol"
)

// earlyDesk is a desk that trusts one committee. A ledger has 400 ms to back an early escrow.
func earlyDesk(t *testing.T) *desk {
	d := newDesk(t, vfs.NewMem())
	notary := protocol.KeyFromSeed([32]byte{1}).Public()
	committee := protocol.Committee{Members: firms.Members(notary)}
	d.prices.Listing().Trust.Notaries = []protocol.PublicKey{notary}
	d.charters[committee.ID()] = &protocol.Charter{Committee: committee, Until: d.clock.Add(1000 * time.Hour)}
	d.step("B/0", &protocol.Changes{Stream: d.streams["B/0"], Live: true, Balance: money, Charters: []protocol.Charter{*d.charters[committee.ID()]}})
	for _, r := range d.requests { // Unanswered, they would make the ledgers seem slow.
		d.step("A/0", showNothing(r, &protocol.Reply{Tag: r.Tag}))
		d.step("B/0", showNothing(r, &protocol.Reply{Tag: r.Tag}))
	}
	d.config.Network.Ledger("A").CommitMS = 400
	d.settings.Limits = config.Limits{Off: true} // The allowance stands alone.
	d.accounts["B"].pool.SetLimits(d.settings.Limits)
	return d
}

// plan is a payment from A to B for which the connector is asked to lock early. Its consent goes to our one wallet.
func (d *desk) plan(amount protocol.Amount) *protocol.Plan {
	d.proposed++
	key, nonce := d.config.Key.Public(), protocol.Digest("test", &d.proposed)
	p := &protocol.Plan{
		Origin: wallet, Terms: protocol.Terms{Mode: protocol.Atomic, Deadline: d.clock.Add(10 * time.Second), Details: nonce},
		Slot: protocol.Slot{Payer: "0", Key: nonce}, First: protocol.Hop{Ledger: "A", Payee: "C", Amount: 2 * amount},
		Legs:    []protocol.Leg{{Out: protocol.Hop{Ledger: "B", Payee: "1", Amount: amount}, Destination: "A", Consent: &key}},
		Readers: []protocol.PublicKey{key, key},
	}
	for id := range d.charters {
		p.Terms.Committee = id
	}
	return p
}

// sendLock sends a Lock, and returns the escrow that the connector then prepares, if any.
func (d *desk) sendLock(m *protocol.Lock) *protocol.Escrow {
	d.prepare, d.progress = nil, nil
	if d.step(wallet, m); d.prepare == nil {
		return nil
	}
	out := protocol.Escrow{ID: d.prepare.Slot.On("B"), Prepare: *d.prepare}
	d.balance -= out.Amount
	d.show("B", out)
	d.step("B/0", &protocol.Reply{Tag: d.requests[len(d.requests)-1].Tag})
	return &out
}

// firstHop is the sender's escrow of a plan.
func (d *desk) firstHop(p *protocol.Plan) protocol.Escrow {
	a := d.postbox.Attempt(p)
	return protocol.Escrow{ID: a.Escrows[0], PreparedAt: d.clock, Prepare: protocol.Prepare{
		Slot: p.Slot, Payee: "C", Amount: p.First.Amount, Terms: a.Terms, Route: a.Route,
	}}
}

func (d *desk) refund(out protocol.Escrow) {
	out.State, d.balance = protocol.Refunded, d.balance+out.Amount
	d.show("B", out)
}

func (d *desk) completes(terms protocol.Terms, m *protocol.Consented) bool {
	checks, ok := terms.ConsentChecks([]protocol.Consent{m.Consent})
	return ok && protocol.VerifyEach(checks)[0]
}

func TestALockIsRefusedUnlessOurConsentGuardsIt(t *testing.T) {
	other := protocol.KeyFromSeed([32]byte{2}).Public()
	for _, test := range []struct {
		name string
		plan func(*protocol.Plan)
		lock func(*protocol.Lock)
		want protocol.Refusal
	}{
		{name: "genuine"},
		{name: "another origin", plan: func(p *protocol.Plan) { p.Origin = "C" }, want: protocol.NotAuthorized},
		{name: "padded", lock: func(m *protocol.Lock) { m.Route.Letters[1] = make([]byte, protocol.MaxLastLetter+1) }, want: protocol.Malformed},
		{name: "another escrow's letter", lock: func(m *protocol.Lock) { m.Incoming[0]++ }, want: protocol.BadLetter},
		{name: "universal", plan: func(p *protocol.Plan) { p.Terms.Mode, p.Terms.Committee = protocol.Universal, protocol.CommitteeID{} }, want: protocol.BadTerms},
		{name: "not the terms' requirements", lock: func(m *protocol.Lock) { m.Requirements = append(m.Requirements, protocol.Hash{}) }, want: protocol.BadTerms},
		{name: "another's consent", plan: func(p *protocol.Plan) { p.Legs[0].Consent = &other }, want: protocol.BadTerms},
		{name: "another payee", plan: func(p *protocol.Plan) { p.First.Payee = "D" }, want: protocol.BadTerms},
		{name: "more than the link says", lock: func(m *protocol.Lock) { m.In.Amount++ }, want: protocol.BadTerms},
		{name: "too cheap", plan: func(p *protocol.Plan) { p.First.Amount = 101 }, want: protocol.PriceTooLow},
		{name: "an unknown ledger", plan: func(p *protocol.Plan) { p.First.Ledger = "X" }, want: protocol.NoSuchPair},
		{name: "strange notaries", plan: func(p *protocol.Plan) { p.Terms.Committee[0]++ }, want: protocol.UntrustedCommittee},
	} {
		d := earlyDesk(t)
		p := d.plan(100)
		if test.plan != nil {
			test.plan(p)
		}
		m := d.postbox.Attempt(p).Locks[0]
		if test.lock != nil {
			test.lock(m)
		}
		out, got := d.sendLock(m), protocol.OK
		if d.progress != nil {
			got = d.progress.Refusal
		}
		if got != test.want || (out != nil) != (got == protocol.OK) || asked[*protocol.Void](d) != nil || len(d.consented) > 0 {
			t.Errorf("%s: it says %q, prepares %v and gives %d consents", test.name, got, out, len(d.consented))
		}
		if got != protocol.OK && d.underWay() > d.accounts["A"].ledger.Pending()+d.accounts["B"].ledger.Pending() {
			t.Errorf("%s: it keeps something of a Lock that it refused", test.name)
		}
	}
}

func TestAConsentFollowsTheIncomingEscrowThroughALostDisk(t *testing.T) {
	for _, restart := range []bool{false, true} {
		d := earlyDesk(t)
		first, second := d.plan(100), d.plan(200)
		var held []protocol.Escrow
		for _, p := range []*protocol.Plan{first, second} {
			held = append(held, *d.sendLock(d.postbox.Attempt(p).Locks[0]))
		}
		if restart {
			d = earlyDesk(t)
			d.show("B", held...)
		}
		if d.sendLock(d.postbox.Attempt(first).Locks[0]) != nil || d.underWay() < 2 {
			t.Errorf("it locks twice, or counts only %d as under way", d.underWay())
		}
		d.show("A", d.firstHop(first), d.firstHop(second))
		if len(d.consented) != 2 || !d.completes(held[0].Terms, d.consented[0]) || !d.completes(held[1].Terms, d.consented[1]) || d.prepare != nil {
			t.Fatalf("it gave %d consents, and prepared %v", len(d.consented), d.prepare)
		}
		if d.consented[0].Consent.Proof.Signature != d.consented[1].Consent.Proof.Signature {
			t.Error("it signed twice in one round")
		}
		remind := &protocol.Remind{Payment: held[0].Terms.ID()}
		if d.step(wallet, remind); len(d.consented) != 3 || d.Status().Accounts[1].Locked != 300 {
			t.Errorf("after a Remind it has sent %d consents, and has %+v", len(d.consented), d.Status().Accounts[1])
		}
		d.execute(held[0])
		d.refund(held[1])
		if d.step(wallet, remind); len(d.consented) != 3 || d.consents.Len()+len(d.forwards) > 0 {
			t.Error("it keeps something of payments that have settled")
		}
	}
}

func TestAnEscrowThatIsNotAsPromisedGetsNoConsent(t *testing.T) {
	d := earlyDesk(t)
	p := d.plan(100)
	d.sendLock(d.postbox.Attempt(p).Locks[0])
	short := d.firstHop(p)
	short.Amount--
	if d.show("A", short); len(d.consented) > 0 || d.progress == nil || d.progress.Refusal != protocol.PriceTooLow {
		t.Errorf("it gave %d consents, and says %+v", len(d.consented), d.progress)
	}
}

func TestWithNoAllowanceAPaymentGoesHopByHop(t *testing.T) {
	d := earlyDesk(t)
	long := d.plan(100)
	long.Terms.Deadline = d.clock.Add(time.Minute)
	for name, p := range map[string]*protocol.Plan{"long": long, "large": d.plan(money/4 + 1)} {
		a := d.postbox.Attempt(p)
		if d.sendLock(a.Locks[0]) != nil || d.progress != nil {
			t.Errorf("%s: it locked, or refused with %+v", name, d.progress)
		}
		d.consented = nil
		if d.show("A", d.firstHop(p)); d.prepare == nil || d.prepare.On("B") != a.Escrows[1] || !d.completes(a.Terms, d.consented[0]) {
			t.Errorf("%s: it did not forward and consent", name)
		}
	}
}

func TestAnOldLockEarnsNothing(t *testing.T) {
	d := earlyDesk(t)
	p := d.plan(100)
	lock := d.postbox.Attempt(p).Locks[0]
	out := d.sendLock(lock)
	d.show("A", d.firstHop(p))
	d.execute(*out)
	out.State = protocol.Executed
	d.step(wallet, lock)
	d.step("B/0", &protocol.Reply{Tag: d.requests[len(d.requests)-1].Tag, Body: out})
	if e := d.Status().Earnings; e[0].Executed != 1 || len(d.forwards) > 0 {
		t.Errorf("its books say %+v", e)
	}
}

// A hostile wallet locks all that it can, and keeps each escrow for a time. It may back each for the last moment of that.
// What it gains is the connector's money × time, beyond twice its own.
func TestLockingEarlyGivesAGrieferLittle(t *testing.T) {
	const run, amount, tick = 1500 * time.Second, money / 8, 50 * time.Millisecond
	for _, griefer := range []struct {
		name           string
		unbacked, paid time.Duration
	}{
		{"never pays", 10 * time.Second, 0},
		{"aborts before it is overdue", 350 * time.Millisecond, 0},
		{"pays before it is overdue, and aborts", 350 * time.Millisecond, tick},
	} {
		d := earlyDesk(t)
		var gained, most time.Duration // Of the whole account.
		for end := d.clock.Add(run); d.clock < end; d.clock = d.clock.Add(tick) {
			var plans []*protocol.Plan
			var held []*protocol.Escrow
			for p := d.plan(amount); ; p = d.plan(amount) {
				out := d.sendLock(d.postbox.Attempt(p).Locks[0])
				if out == nil {
					break
				}
				plans, held = append(plans, p), append(held, out)
			}
			if len(held) == 0 {
				d.clock = d.clock.Add(time.Second)
				continue
			}
			d.clock = d.clock.Add(griefer.unbacked)
			for _, p := range plans {
				if griefer.paid > 0 {
					d.show("A", d.firstHop(p))
				}
			}
			d.clock = d.clock.Add(griefer.paid)
			for _, out := range held {
				d.refund(*out)
				gained += (griefer.unbacked - griefer.paid) / (money / amount)
			}
			for _, p := range plans { // The abort reaches both ledgers.
				if in := d.firstHop(p); griefer.paid > 0 {
					in.State = protocol.Refunded
					d.show("A", in)
				}
			}
			most, d.requests = max(most, time.Duration(len(held))), nil
		}
		t.Logf("a wallet that %s keeps %.2f%% idle, and %d eighths at most", griefer.name, 100*gained.Seconds()/run.Seconds(), most)
		if limit := run/100 + 8*time.Second; gained < run/200 || gained > limit || most > 2 {
			t.Errorf("a wallet that %s gained %v of the account, which should be %v at most, and held %d eighths at once", griefer.name, gained, limit, most)
		}
	}
}

func TestAnAgreementCoversNewConsentsAndNothingElse(t *testing.T) {
	for _, otherNotaries := range []bool{false, true} {
		d := earlyDesk(t)
		p := d.plan(100)
		d.step(wallet, &protocol.Propose{Terms: p.Terms, In: p.First, Leg: p.Legs[0]})
		d.prices.Offered().Pairs = nil // Only the agreement can let it through.
		if otherNotaries {
			p.Terms.Committee[0]++
		}
		if out := d.sendLock(d.postbox.Attempt(p).Locks[0]); d.answer.Refusal != protocol.OK || (out == nil) != otherNotaries {
			t.Errorf("with other notaries: %v; it answered %q, and prepared %v", otherNotaries, d.answer.Refusal, out)
		}
	}
}

// A wallet that crashed after its Lock comes back to the same slot with other terms.
func TestTheTermsThatFindTheirSlotSpentAreToldSo(t *testing.T) {
	d := earlyDesk(t)
	p := d.plan(100)
	d.sendLock(d.postbox.Attempt(p).Locks[0])
	p.Terms.Prompt = true
	in := d.firstHop(p)
	d.show("A", in)
	if want := (protocol.Progress{Payment: in.Terms.ID(), Refusal: protocol.KeyReused}); d.progress == nil || *d.progress != want {
		t.Errorf("it says %+v", d.progress)
	}
}

func TestALockCountsOnceForEachConnectorOfItsRoute(t *testing.T) {
	for connectors := 1; connectors < protocol.MaxHops; connectors++ {
		most := money / 4 / protocol.Amount(connectors)
		for amount, want := range map[protocol.Amount]bool{most: true, most + 1: false} {
			d := earlyDesk(t)
			p := d.plan(amount)
			for len(p.Legs) < connectors {
				p.Legs, p.Readers = append(p.Legs, protocol.Leg{Out: p.Legs[0].Out}), append(p.Readers, p.Readers[0])
			}
			if locked := d.sendLock(d.postbox.Attempt(p).Locks[0]) != nil; locked != want || d.progress != nil {
				t.Errorf("%d through %d connectors: locked early is %v, and it says %+v", amount, connectors, locked, d.progress)
			}
		}
	}
}

func TestAWalletMayLockEarlyAfterItsCommitteesOutage(t *testing.T) {
	d := earlyDesk(t)
	out := d.sendLock(d.postbox.Attempt(d.plan(money / 5)).Locks[0])
	d.clock = d.clock.Add(3 * time.Hour)
	d.refund(*out)
	for _, r := range d.requests { // Or the ledgers would seem slow.
		d.step("A/0", &protocol.Reply{Tag: r.Tag})
		d.step("B/0", &protocol.Reply{Tag: r.Tag})
	}
	if d.sendLock(d.postbox.Attempt(d.plan(money / 5)).Locks[0]) == nil {
		t.Errorf("it does not lock early, and says %+v", d.progress)
	}
}
