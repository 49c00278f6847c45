package notary

import (
	"slices"
	"testing"

	"example.com/relay/internal/protocol"
	"example.com/relay/internal/wire"
)

// Any caller can tell each member of payments that the others have not heard of, until it has no room in the count.
func TestMembersWithNoRoomStillDecideWhatIsOpen(t *testing.T) {
	c := newCount(&protocol.Committee{Members: make([]protocol.PublicKey, 7)})
	say := func(member, payment int) (*tally, *protocol.Verdict) {
		return c.add(testimony{member, protocol.PaymentID(protocol.Digest("test", &payment)), new(Observation)})
	}
	for payment := range 7 * maxOpen {
		say(payment%7, payment)
	}
	if opened, _ := say(0, -1); opened != nil {
		t.Error("a member with no room opened a tally")
	}
	say(1, 0)
	if _, verdict := say(2, 0); verdict == nil {
		t.Error("no tally can be closed, so nobody will ever have room again")
	}
}

// A nosy memory knows nothing, and counts the signatures that it is asked about, which are then checked.
type nosy struct{ asked int }

func (*nosy) filed(protocol.PaymentID, protocol.Instant, uint64) bool { return false }
func (m *nosy) vouches(protocol.PaymentID, *Observation) bool         { m.asked++; return false }
func (m *nosy) vouchesSeal(*protocol.Seal) bool                       { m.asked++; return false }

func TestAForgerBuysFewChecks(t *testing.T) {
	key := protocol.KeyFromSeed(protocol.Hash{1})
	c := newCount(&protocol.Committee{Members: []protocol.PublicKey{key.Public(), {1}, {2}, {3}}})
	forged := Observe(&protocol.Terms{Receiver: key.Public()}, Accepted, protocol.Signature{})
	page := newPage(protocol.Seal{Committee: c.id, Unanimous: true}, protocol.Hash{}, []line{{0, forged.Verdict(forged.Payment(c.id))}})
	checks := func(e Entry) int {
		var m nosy
		e.Committee = c.id
		e.Signature = key.Sign(e.Digest())
		c.apply([][]byte{wire.Encode(&e)}, &m)
		return m.asked
	}
	if n := checks(Entry{Sealed: slices.Repeat([]Sealed{{Seal: page.Seal, Observations: []Observation{forged}}}, 100)}); n != 1 {
		t.Errorf("%d false seals were checked in one block", n)
	}
	total := 0
	for range 2 * distrustBlocks {
		total += checks(Entry{Observations: []Observation{forged}})
	}
	if total != 2 {
		t.Errorf("%d false signatures were checked", total)
	}
}
