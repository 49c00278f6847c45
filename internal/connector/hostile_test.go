package connector

import (
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/protocol"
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
		in := protocol.Escrow{ID: protocol.EscrowID{1}, Prepare: protocol.Prepare{
			Payee: "C", Amount: 102, Terms: protocol.Terms{Mode: protocol.Universal},
			Route: protocol.Route{Origin: origin, Letters: [][]byte{[]byte("sealed under the old key")}},
		}}
		d.show("A", in)
		out := protocol.Escrow{ID: in.ID.Onward("C").On("B"), Prepare: protocol.Prepare{Slot: in.ID.Onward("C"), Payee: "1", Amount: 100}}
		if find := asked[*protocol.Find](d); find != nil {
			d.step("B/0", &protocol.Reply{Tag: find.Tag, Body: &out})
		}
		out.Signature = new(protocol.Signature)
		if d.execute(out); asked[*protocol.HandBack](d) != nil || asked[*protocol.Claim](d) == nil {
			t.Errorf("from %s: we paid out, and will not be paid", origin)
		}
	}
}

func TestDustCannotFillOurPlaceOnALedger(t *testing.T) {
	d, padding := newDesk(t, vfs.NewMem()), make([]byte, maxCarried/4)
	send := func() *protocol.Prepare {
		m := d.propose(1, 3, 1, protocol.OK)
		in := protocol.Escrow{ID: protocol.EscrowID(m.Terms.ID()), Prepare: protocol.Prepare{Payee: "C", Amount: 3, Terms: m.Terms, Expiry: m.In.Expiry}}
		letter := d.postbox.Seal(d.config.Key.Public(), m.Terms.ID(), in.ID, &m.Leg)
		in.Route, d.prepare = protocol.Route{Origin: wallet, Letters: [][]byte{letter, padding}}, nil
		d.show("A", in)
		d.step("B/0", &protocol.Reply{Tag: d.requests[len(d.requests)-1].Tag})
		return d.prepare
	}
	held := []*protocol.Prepare{send(), send(), send()}
	if send() != nil {
		t.Error("one origin has more than its share forwarded")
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
	genuine := protocol.Charter{Committee: protocol.Committee{Members: []protocol.PublicKey{notary.Public()}}}
	d.listing.Trust.Notaries = genuine.Committee.Members
	d.step(wallet, new(genuine))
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
		in := protocol.Escrow{ID: protocol.EscrowID{1}, Prepare: protocol.Prepare{Payee: "C", Amount: 102, Terms: m.Terms, Expiry: math.MaxInt64}}
		in.Route = protocol.Route{Origin: wallet, Letters: [][]byte{d.postbox.Seal(d.config.Key.Public(), m.Terms.ID(), in.ID, &m.Leg)}}
		if d.show("A", in); d.prepare != nil || asked[*protocol.Void](d) == nil {
			t.Errorf("with %s, it did not refuse: %+v", name, d.prepare)
		}
	}
}
