package connector

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/claims"
	"example.com/relay/internal/link"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// An origin can have its key replaced, or leave, after we have forwarded its payment.
func TestAnEscrowThatWeCanNoLongerReadIsStillClaimed(t *testing.T) {
	for _, origin := range []string{wallet, "departed"} {
		d := newDesk(t, vfs.NewMem())
		var err error
		if d.Connector, err = New(d.config, d.clock); err != nil {
			t.Fatal(err)
		}
		d.step("A/0", &protocol.Leading{Term: 1})
		d.step("B/0", &protocol.Leading{Term: 1})
		d.show("B")
		in := onA(protocol.PaymentID{1}, protocol.Prepare{
			Payee: "C", Amount: 102, Terms: dustTerms,
			Route: protocol.Route{Origin: origin, Letters: [][]byte{[]byte("sealed under the old key")}},
		})
		d.show("A", in)
		out := protocol.Escrow{ID: in.ID.Onward("C").On("B"), Prepare: protocol.Prepare{Slot: in.ID.Onward("C"), Payee: "1", Amount: 100, Terms: dustTerms}}
		if find := asked[*protocol.Find](d); find != nil {
			d.step("B/0", &protocol.Reply{Tag: find.Tag, Body: &out})
		}
		out.Acceptance = accepted(out.Terms)
		if d.execute(out); asked[*protocol.HandBack](d) != nil || asked[*protocol.Claim](d) == nil {
			t.Errorf("from %s: we paid out, and will not be paid", origin)
		}
	}
}

func TestDustCannotFillOurPlaceOnALedger(t *testing.T) {
	d, padding := newDesk(t, vfs.NewMem()), slices.Repeat([][]byte{make([]byte, protocol.MaxLetter)}, protocol.MaxHops-1)
	padding[len(padding)-1] = make([]byte, protocol.MaxLetter+32) // So the share is left with room for a proposal, and not for its escrow.
	size := 0
	send := func() *protocol.Prepare {
		d.proposed += 999 // They expire a millisecond apart, or they would meet that bound first.
		m := d.propose(1, 3, 1, protocol.OK)
		in := onA(m.Terms.ID(), protocol.Prepare{Payee: "C", Amount: 3, Terms: m.Terms, Expiry: m.In.Expiry})
		letter := d.postbox.Seal(d.config.Key.Public(), m.Terms.ID(), in.ID, &m.Leg)
		in.Route, d.prepare = protocol.Route{Origin: wallet, Letters: append([][]byte{letter}, padding...)}, nil
		size = escrowSize + in.Route.Size()
		d.show("A", in)
		d.step("B/0", &protocol.Reply{Tag: d.requests[len(d.requests)-1].Tag})
		return d.prepare
	}
	var held []*protocol.Prepare
	for p := send(); p != nil && len(held)*size <= maxCarried; p = send() {
		held = append(held, p)
	}
	if carried := len(held) * size; carried > maxCarried || carried < maxCarried*3/4 {
		t.Errorf("one origin has %d bytes forwarded, and its share is %d", carried, maxCarried)
	}
	for _, out := range held {
		d.execute(protocol.Escrow{ID: out.On("B"), Prepare: *out})
	}
	if send() == nil {
		t.Error("its share did not come back")
	}
}

func asked[T any](d *desk) *protocol.Request {
	for _, r := range d.requests {
		if _, ok := r.Body.(T); ok {
			return r
		}
	}
	return nil
}

func TestAForgersChartersAreIgnoredForAWhile(t *testing.T) {
	d, notary := newDesk(t, vfs.NewMem()), protocol.KeyFromSeed([32]byte{1})
	genuine := protocol.Charter{Committee: protocol.Committee{Members: firms.Members(notary.Public())}}
	d.prices.Listing().Trust.Notaries = genuine.Committee.Identities()
	d.step(wallet, new(genuine))
	genuine.Grants = firms.Grants(notary)
	genuine.Founders = []protocol.Vote{{Signature: notary.Sign(genuine.Committee.ID().Founding())}}
	genuine.Renewers = []protocol.Vote{{Signature: notary.Sign(genuine.Committee.ID().Renewal(0))}}
	for want := range 2 {
		if d.step(wallet, &genuine); len(d.charters) != want {
			t.Errorf("it has %d charters, and should have %d", len(d.charters), want)
		}
		d.clock = d.clock.Add(holdTime)
	}
}

// Whatever was proposed, it is the escrow and its letter that say how long our money is locked.
func TestNobodyCanLockOurMoneyBeyondMaxHold(t *testing.T) {
	for name, stretch := range map[string]func(*protocol.Propose){
		"a later expiry":   func(m *protocol.Propose) { m.Leg.Out.Expiry = m.Leg.Out.Expiry.Add(time.Hour) },
		"a later deadline": func(m *protocol.Propose) { m.Terms.Deadline = m.Terms.Deadline.Add(time.Hour) },
		"the end of time":  func(m *protocol.Propose) { m.Leg.Out.Expiry = math.MaxInt64 - 1<<40 },
		"no expiry":        func(m *protocol.Propose) { m.Leg.Out.Expiry = 0 },
	} {
		d := newDesk(t, vfs.NewMem())
		m := d.propose(1, 102, 100, protocol.OK)
		stretch(m)
		in := onA(protocol.PaymentID{1}, protocol.Prepare{Payee: "C", Amount: 102, Terms: m.Terms, Expiry: math.MaxInt64})
		in.Route = protocol.Route{Origin: wallet, Letters: [][]byte{d.postbox.Seal(d.config.Key.Public(), m.Terms.ID(), in.ID, &m.Leg)}}
		if d.show("A", in); d.prepare != nil || asked[*protocol.Void](d) == nil {
			t.Errorf("with %s, it did not refuse: %+v", name, d.prepare)
		}
	}
}

// withLiar restarts the connector with a pair from a third ledger, X, which lies.
func (d *desk) withLiar() {
	network := d.config.Network
	network.Ledgers = append(network.Ledgers, config.Ledger{ID: "X", CommitMS: 1e5})
	network.Members = append(network.Members, config.Member{Name: "X/0", Role: config.Replica, Key: protocol.PublicKey{1}, Ledger: "X"})
	d.config.Connector.Pairs = append(d.config.Connector.Pairs, config.Pair{From: "X", To: "B", Rate: [2]uint64{1, 1}})
	err := network.Index()
	if err == nil {
		d.Connector, err = New(d.config, d.clock)
	}
	if err != nil {
		d.t.Fatal(err)
	}
	for _, ledger := range []string{"A", "B", "X"} {
		d.step(ledger+"/0", &protocol.Leading{Term: 1})
		d.show(ledger)
	}
}

func TestALedgerCannotSpeakForAnothersEscrows(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	d.withLiar()
	out := d.fund(d.propose(1, 102, 100, protocol.OK))
	in, refunded := d.forwards[out.Key].in, out
	refunded.State = protocol.Refunded
	if d.show("X", refunded); asked[*protocol.HandBack](d) != nil {
		t.Error("it hands back while its outgoing escrow can still execute")
	}

	clear(d.forwards) // As after a restart.
	d.show("X", in)
	if d.show("A", in); d.forwards[out.Key].from != d.accounts["A"] {
		t.Error("it would claim on the wrong ledger")
	}
}

func TestALiarsClaimsDelayNoOthers(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	d.withLiar()
	honest := d.fund(d.propose(1, 102, 100, protocol.OK))
	honest.Acceptance, d.requests = new(protocol.Proof), nil
	d.show("X", slices.Repeat([]protocol.Escrow{executed(1, 1)}, 2*claims.Window)...)
	forgeries := d.requests
	d.requests = nil
	if d.execute(honest); !claimed(d, honest) {
		t.Error("a real claim waits for the ones that it made up")
	}

	for _, r := range forgeries {
		d.step("A/0", &protocol.Reply{Tag: r.Tag, Refusal: protocol.BadSignature})
	}
	d.show("X", executed(3, 1))
	if n := d.accounts["A"].ledger.Pending(); n > 10 {
		t.Errorf("after a forgery, it still has %d requests for A", n)
	}
}

func TestALiarCannotWasteAnEscrowsReservedClaim(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	d.withLiar()
	honest := d.fund(d.propose(1, 102, 100, protocol.OK))
	forged := executed(1, 1)
	forged.Key, forged.Acceptance = honest.Key, &protocol.Proof{Signature: protocol.Signature{63: 1}}
	d.show("X", forged)
	if n := d.accounts["A"].claims.For(&d.accounts["X"].venue).Sent(); n > 0 {
		t.Error("it claims with a signature that it could have seen was false")
	}
}

// Neither of these knows the incoming escrow, and both share its one reserved claim with a connector that does.
func TestALiarCannotWasteAReservedClaimThroughAStandbyOrAStart(t *testing.T) {
	for _, standby := range []bool{false, true} {
		for _, lie := range []string{"none", "a false signature", "terms of its own"} {
			d := newDesk(t, vfs.NewMem())
			d.withLiar()
			out := d.fund(d.propose(1, 102, 100, protocol.OK))
			terms := out.Terms
			out.ID, out.State, out.Acceptance = out.On("X"), protocol.Executed, accepted(terms)
			switch lie {
			case "a false signature":
				out.Acceptance.Signature[0]++
			case "terms of its own":
				out.Terms.Receiver = d.config.Key.Public().Key()
				out.Acceptance.Signature = d.config.Key.Sign(out.Terms.ID().Acceptance())
			}
			l := start(t, d.config, standby, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{})
			l.change("X", out)
			reserved := slices.DeleteFunc(l.claims, func(m *protocol.Claim) bool { return !m.IsFor(&terms) })
			if len(reserved) > 0 != (lie == "none") {
				t.Errorf("standby: %v; the lie: %s; %d claims would use a reservation", standby, lie, len(reserved))
			}
		}
	}
}

// Whoever is sent more than a link can carry hangs up, and here that would be on us.
func TestALiarCannotCutOurOtherLinks(t *testing.T) {
	for _, length := range []int{10, link.MaxMessage - 30} {
		d := newDesk(t, vfs.NewMem())
		out := d.fund(d.propose(1, 102, 100, protocol.OK))
		sent := wire.EncodeMessage(&protocol.Reply{Tag: asked[*protocol.Prepare](d).Tag, Refusal: protocol.Refusal(strings.Repeat("x", length))})
		reply, err := wire.DecodeMessage(sent)
		if err != nil || len(sent) > link.MaxMessage {
			t.Fatal(len(sent), err)
		}
		d.step("B/0", reply)
		out.State = protocol.Voided
		d.step("B/0", &protocol.Reply{Tag: asked[*protocol.Void](d).Tag, Body: &out})
		if n := len(wire.EncodeMessage(d.progress)); n > link.MaxMessage {
			t.Errorf("it passes on a refusal to the sender's wallet in %d bytes", n)
		}
	}

	// This would fit in a link, but not once it is wrapped for a detour.
	d := newDesk(t, vfs.NewMem())
	m := d.propose(1, 3, 1, protocol.OK)
	in := onA(m.Terms.ID(), protocol.Prepare{Payee: "C", Amount: 3, Terms: m.Terms, Expiry: m.In.Expiry})
	letter := d.postbox.Seal(d.config.Key.Public(), m.Terms.ID(), in.ID, &m.Leg)
	in.Route = protocol.Route{Origin: wallet, Letters: [][]byte{letter, make([]byte, link.MaxMessage-400)}}
	if d.show("A", in); d.prepare != nil {
		t.Error("it passes on a letter that no ledger takes")
	}
}

func TestALiarsChartersAreNotAllChecked(t *testing.T) {
	d, notary := newDesk(t, vfs.NewMem()), protocol.KeyFromSeed([32]byte{1}).Public()
	d.withLiar()
	forged := protocol.Charter{Committee: protocol.Committee{Members: firms.Members(notary)}, Founders: make([]protocol.Vote, 1)}
	d.prices.Listing().Trust.Notaries = forged.Committee.Identities()
	before := protocol.SignaturesChecked()
	d.step("X/0", &protocol.Changes{Stream: d.streams["X/0"], Charters: slices.Repeat([]protocol.Charter{forged}, 1000)})
	if n := protocol.SignaturesChecked() - before; n != 1 {
		t.Errorf("it checked %d", n)
	}
}

// Every ledger is offered the claims for which we know no incoming escrow.
func TestALiarCannotHaveAnHonestLedgerTakenForAForger(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	d.withLiar()
	d.requests = nil
	d.show("B", executed(1, d.clock))
	for _, r := range d.requests {
		d.step("X/0", &protocol.Reply{Tag: r.Tag, Refusal: protocol.BadSignature})
	}
	out := d.fund(d.propose(1, 102, 100, protocol.OK))
	out.Acceptance, d.requests = new(protocol.Proof), nil
	if d.execute(out); !claimed(d, out) {
		t.Error("it no longer claims on A for what it paid on B")
	}
}

func TestEscrowsThatWaitForASilentLedgerAreBounded(t *testing.T) {
	slow.Medium(t)
	d := newDesk(t, vfs.NewMem())
	d.accounts["B"].rebuilt = false // It has not answered since we started.
	most := maxCarried / escrowSize
	for i := range most + 1 {
		d.offer(1, d.clock.Add(time.Duration(i)*time.Millisecond))
	}
	if len(d.forwards) > most {
		t.Errorf("it keeps all %d of one sender's", len(d.forwards))
	}
	before := len(d.forwards)
	if d.offer(2, d.clock.Add(time.Minute)); len(d.forwards) == before {
		t.Error("it does not keep another's")
	}
	if d.show("B"); d.room.carried.Total()+d.accounts["B"].room.carried.Total() != 0 {
		t.Error("their room did not come back")
	}
}
