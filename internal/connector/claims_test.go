package connector

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/connector/claims"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

var (
	dustTerms    = protocol.Terms{Mode: protocol.Universal, Receiver: receiver.Public().Key()}
	dustAccepted = *accepted(dustTerms)
)

// executed is an outgoing escrow of which the connector remembers nothing.
func executed(n int, expiry protocol.Instant) protocol.Escrow {
	slot := protocol.Slot{Payer: "C", Key: protocol.Hash{byte(n), byte(n >> 8), byte(n >> 16)}}
	return protocol.Escrow{
		ID: slot.On("B"), Prepare: protocol.Prepare{Slot: slot, Terms: dustTerms, Expiry: expiry},
		State: protocol.Executed, Acceptance: new(dustAccepted),
	}
}

func claimed(d *desk, out protocol.Escrow) bool {
	claim := asked[*protocol.Claim](d)
	return claim != nil && claim.Body.(*protocol.Claim).Escrow == protocol.EscrowID(out.Key)
}

func TestTheClaimThatExpiresFirstGoesFirst(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	var dust []protocol.Escrow
	for i := range 3 * claims.Window {
		dust = append(dust, executed(i+1, d.clock.Add(time.Minute)))
	}
	d.show("B", dust...)
	first, urgent := asked[*protocol.Claim](d), executed(0, d.clock.Add(time.Second))
	d.requests = nil
	d.show("B", urgent)
	if d.step("A/0", &protocol.Reply{Tag: first.Tag}); !claimed(d, urgent) {
		t.Error("it did not get the next place")
	}
}

func TestAPressingClaimDoesNotWaitForAPlace(t *testing.T) {
	slow.Medium(t)
	d := newDesk(t, vfs.NewMem())
	gap := d.config.Network.Ledger("A").Bounds().Pressing()
	for i := range 3 * claims.Window {
		d.show("B", d.notice(i+1, d.clock.Add(time.Minute+gap)))
	}
	pressing := d.notice(0, d.clock.Add(time.Second+gap))
	d.requests = nil
	d.show("B", pressing)
	d.clock = d.clock.Add(time.Second)
	if d.step("", nil); !claimed(d, pressing) {
		t.Error("it waits for claims that the ledger is in no hurry to answer")
	}
}

func TestExecutionsAreReadWhileTheStreamIsBehind(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	answer := func(escrows ...protocol.Escrow) {
		t.Helper()
		if asked[*protocol.Executions](d) == nil {
			t.Fatal("it has not asked")
		}
		requests := d.requests
		d.requests = nil
		for _, r := range requests { // One may be for history.
			if _, ok := r.Body.(*protocol.Executions); ok {
				d.step("B/0", &protocol.Reply{Tag: r.Tag, Body: &protocol.Page{Escrows: escrows}})
			}
		}
	}
	// It reads once more after its stream is live, and then no longer.
	d.requests = nil
	d.step("B/0", &protocol.Leading{Term: 1})
	d.show("B")
	d.clock = d.clock.Add(pollEvery)
	answer()
	answer()
	d.clock = d.clock.Add(pollEvery)
	if d.step("", nil); asked[*protocol.Executions](d) != nil {
		t.Fatal("it still reads")
	}

	d.step("B/0", node.Down{})
	d.step("B/0", &protocol.Leading{Term: 2})
	answer()
	d.clock = d.clock.Add(pollEvery)
	d.step("", nil)
	out := executed(0, d.clock)
	if answer(out); !claimed(d, out) {
		t.Error("it waits for the stream")
	}
}

// offer brings an escrow that was never proposed, and reports whether the connector forwards it.
func (d *desk) offer(sender uint64, expiry protocol.Instant) bool {
	d.proposed++
	terms := protocol.Terms{Mode: protocol.Universal, Deadline: d.clock.Add(time.Second) + protocol.Instant(d.proposed)}
	leg := &protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: "1", Amount: 1, Expiry: expiry}, Destination: "B", Sender: sender}
	in := onA(terms.ID(), protocol.Prepare{Payee: "C", Amount: 3, Terms: terms, Expiry: expiry.Add(time.Hour)})
	in.Route = protocol.Route{Origin: wallet, Letters: [][]byte{d.postbox.Seal(d.config.Key.Public(), terms.ID(), in.ID, leg)}}
	d.prepare = nil
	d.show("A", in)
	return d.prepare != nil
}

func TestNoMoreFallsDueAtOnceThanCanBeClaimed(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	expiry, taken := d.clock.Add(5*time.Second), 0
	for taken < maxExpiring && d.offer(1, expiry) {
		taken++
	}
	if taken != maxExpiring/4 || d.Status().Refusals[protocol.OverLimit] != 1 {
		t.Errorf("one sender has %d that expire together, and the refusals are %v", taken, d.Status().Refusals)
	}
	if !d.offer(2, expiry) || !d.offer(1, expiry.Add(time.Second)) {
		t.Error("it refuses another sender, or another second")
	}
}

func TestJunkIsLeftOnceTooMuchOfItWaits(t *testing.T) {
	slow.Medium(t)
	d := newDesk(t, vfs.NewMem())
	var junk []protocol.Escrow
	for i := range 10 * maxQueued {
		junk = append(junk, onA(protocol.PaymentID(executed(i, 0).ID), protocol.Prepare{Slot: protocol.Slot{Payer: "H"}, Payee: "C"}))
	}
	if d.show("A", junk...); len(d.forwards) > 3*maxQueued {
		t.Errorf("it has taken on %d", len(d.forwards))
	}
	if !d.offer(1, d.clock.Add(5*time.Second)) {
		t.Error("it does not forward another's payment")
	}
}

func TestOneOriginCannotTakeEveryPlaceForProposals(t *testing.T) {
	d, unrationed := newDesk(t, vfs.NewMem()), settings(1)
	unrationed.Limits.Off = true
	if err := d.configure(unrationed); err != nil {
		t.Fatal(err)
	}
	for range maxProposals / 2 {
		d.proposed += 999 // They expire a millisecond apart, or they would meet that bound first.
		d.propose(1, 3, 1, protocol.OK)
	}
	m := d.propose(1, 3, 1, protocol.Busy)
	d.Connector.propose("B/wallet", m)
	if d.step("", nil); d.answer.Refusal != protocol.OK {
		t.Errorf("another origin is answered %q", d.answer.Refusal)
	}
}

func TestOriginsTogetherLeaveRoomForAnother(t *testing.T) {
	r, leg := newRoom(), &protocol.Leg{Out: protocol.Hop{Expiry: 1e15}}
	for origin := range 100 {
		for leg.Sender = 0; leg.Sender < 20; leg.Sender++ {
			for p := placeOf(strconv.Itoa(origin), leg, 10_000); r.fits(&p); {
				new(seat).take(&r, &p)
			}
		}
	}
	if !r.fits(new(placeOf("honest", leg, escrowSize))) {
		t.Errorf("100 origins have taken it all: %d bytes", r.carried.Total())
	}
}

// A wallet takes a connector that agrees and then refuses for a cheat, and avoids it for other senders too.
func TestWhatWouldFallDueTogetherIsRefusedAsAProposal(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	var agreed []*protocol.Propose
	for range maxExpiring / 4 {
		agreed = append(agreed, d.propose(1, 10, 1, protocol.OK))
	}
	d.propose(1, 10, 1, protocol.OverLimit)
	agreed = slices.Insert(agreed, 0, d.propose(2, 10, 1, protocol.OK)) // Which makes the first sender's share smaller.
	for _, m := range agreed {
		d.fund(m)
	}
}

// Whoever knows the signature can execute the incoming escrow first. Its claim would then only be in the way of others.
func TestAnEscrowThatHasPaidUsIsNotClaimed(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	out := d.fund(d.propose(1, 102, 100, protocol.OK))
	in := d.forwards[out.Key].in
	in.State, out.Acceptance = protocol.Executed, accepted(out.Terms)
	d.show("A", in)
	if d.execute(out); claimed(d, out) {
		t.Error("it claims")
	}
}
