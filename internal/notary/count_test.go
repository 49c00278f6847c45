package notary

import (
	"slices"
	"testing"

	"example.com/relay/lab/firms"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Any caller can tell each member of payments that the others have not heard of, until it has no room in the count.
func TestMembersWithNoRoomStillDecideWhatIsOpen(t *testing.T) {
	c := newCount(&protocol.Committee{Members: make([]protocol.Member, 7)})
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

func TestALiarBuysFewChecks(t *testing.T) {
	key := protocol.KeyFromSeed(protocol.Hash{1})
	c := newCount(&protocol.Committee{Members: firms.Members([]protocol.PublicKey{key.Public(), {1}, {2}, {3}}...)})
	forged := Observe(&protocol.Terms{Receiver: key.Public(), Deadline: -1}, Accepted, protocol.Signature{})
	page := newPage(protocol.Seal{Committee: c.id, Unanimous: true}, protocol.Hash{}, []line{{-1, forged.Verdict(forged.Payment(c.id))}})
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
	c.Members[0].Open = maxOpen - 2
	var many []Observation
	for deadline := range protocol.Instant(100) {
		terms := protocol.Terms{Mode: protocol.Atomic, Committee: c.id, Receiver: key.Public(), Deadline: deadline / 10}
		many = append(many, Observe(&terms, Accepted, key.Sign(terms.ID().Acceptance())))
	}
	if n := checks(Entry{Observations: many}); n != 2 {
		t.Errorf("%d signatures were checked for a member with room for 2", n)
	}
	c.Members[0].Open = 2
	total := 0
	for range 2 * distrustBlocks {
		total += checks(Entry{Observations: []Observation{forged}})
	}
	if total != 2 {
		t.Errorf("%d false signatures were checked", total)
	}
}

// A forgetful memory counts how often it is asked to search its archive.
type forgetful struct {
	nosy
	searches int
}

func (m *forgetful) filed(protocol.PaymentID, protocol.Instant, uint64) bool {
	m.searches++
	return false
}

func TestAMemberWithNoRoomBuysNoSearchOfTheArchive(t *testing.T) {
	key := protocol.KeyFromSeed(protocol.Hash{1})
	c := newCount(&protocol.Committee{Members: firms.Members([]protocol.PublicKey{key.Public(), {1}, {2}, {3}}...)})
	c.Members[0].Open = maxOpen - 2
	e := Entry{Within: Within{c.id}}
	for deadline := range protocol.Instant(100) {
		e.Observations = append(e.Observations, Observation{Deadline: deadline})
	}
	e.Signature = key.Sign(e.Digest())
	var m forgetful
	c.apply([][]byte{wire.Encode(&e)}, &m)
	if m.searches != 2 {
		t.Errorf("%d searches for a member with room for 2", m.searches)
	}
}

// With a caller to want them, sealed payments hold nobody's room, and may come faster than the log takes them.
func TestBatchesLeaveMemoryForCallers(t *testing.T) {
	s := &seat{Notary: new(Notary), names: []string{"collector"}, payments: map[protocol.PaymentID]*payment{}}
	for i := range maxPayments / 2 {
		s.payments[protocol.PaymentID{byte(i), byte(i >> 8), byte(i >> 16)}] = nil
	}
	m := &Batch{Items: []Item{{Observation: Observation{Finding: Declined}}}}
	if s.batch(m); s.unchecked.Len() != 0 {
		t.Error("it took up a batch with half of its memory full")
	}
	clear(s.payments)
	if s.batch(m); s.unchecked.Len() != 1 {
		t.Error("it ignored a batch with its memory empty")
	}
}
