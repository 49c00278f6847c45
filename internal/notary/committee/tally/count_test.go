package tally

import (
	"reflect"
	"slices"
	"testing"

	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// upgraded returns a count in which every member runs this release.
func upgraded(committee *protocol.Committee) *Count {
	c := NewCount(committee)
	for i := range c.Members {
		c.Members[i].Nonce = Nonce(protocol.Hash{})
	}
	return c
}

// Any caller can tell each member of payments that the others have not heard of, until it has no room in the count.
func TestMembersWithNoRoomStillDecideWhatIsOpen(t *testing.T) {
	slow.Medium(t)
	c := upgraded(&protocol.Committee{Members: make([]protocol.Member, 7)})
	say := func(member, payment int) (*Tally, bool) {
		b := block{Count: c, maxOpen: MaxOpen, decided: map[protocol.PaymentID]struct{}{}}
		open, _ := b.add(&testimony{member: member, id: protocol.PaymentID(protocol.Digest("test", &payment)), loose: new(Observation)})
		return open, len(b.verdicts) > 0
	}
	for payment := range 7 * MaxOpen {
		say(payment%7, payment)
	}
	if opened, _ := say(0, -1); opened != nil {
		t.Error("a member with no room opened a tally")
	}
	say(1, 0)
	if _, decided := say(2, 0); !decided {
		t.Error("no tally can be closed, so nobody will ever have room again")
	}
}

// A nosy memory knows nothing.
type nosy struct{}

func (*nosy) Expect([]protocol.Verdict) {}

func (*nosy) Filed(protocol.PaymentID, protocol.Instant, uint64) bool { return false }
func (*nosy) Batches() *batch.Cache                                   { return new(batch.Cache) }
func (*nosy) Signatures() *protocol.Verified                          { return new(protocol.Verified) }

func TestALiarBuysFewChecks(t *testing.T) {
	key := protocol.KeyFromSeed(protocol.Hash{1})
	c := upgraded(&protocol.Committee{Members: firms.Members([]protocol.PublicKey{key.Public(), {255, 1}, {255, 2}, {255, 3}}...)})
	forged := Observe(&protocol.Terms{Receiver: key.Public().Key(), Deadline: -1}, Accepted, new(protocol.Proof))
	seal := protocol.Seal{Committee: c.id, Fast: true, Votes: []protocol.Vote{{Member: 0}, {Member: 1}, {Member: 2}, {Member: 3}}}
	// checks counts those beside the entry's own. One that fails in a batch is made again alone.
	checks := func(e Entry) int {
		before := protocol.SignaturesChecked()
		e.Committee = c.id
		e.Signature = key.Sign(e.Digest())
		c.Apply([][]byte{wire.Encode(&e)}, new(nosy))
		return int(protocol.SignaturesChecked()-before) - 1
	}
	if n := checks(Entry{Sealed: slices.Repeat([]Sealed{{Seal: seal, Observations: []Observation{forged}}}, 100)}); n != 2*5 {
		t.Errorf("%d checks of false seals in one block, and one has 5 signatures", n)
	}
	answers := batch.Batch{Receiver: forged.Receiver, Answers: make([]batch.Answer, 1)}
	answers.Open(c.id)
	roots := []protocol.Hash{answers.Tree().Root()}
	if n := checks(Entry{Carried: Carried{slices.Repeat([]batch.Batch{answers}, 100), []Vote{{Member: 0, Roots: roots}, {Member: 1, Roots: roots}}}}); n > 2*3 {
		t.Errorf("%d checks of false votes in one block", n)
	}
	c.Members[0].Open = MaxOpen - 2
	var many []Observation
	for deadline := range protocol.Instant(100) {
		terms := protocol.Terms{Mode: protocol.Atomic, Committee: c.id, Receiver: key.Public().Key(), Deadline: deadline / 10}
		many = append(many, Observe(&terms, Accepted, &protocol.Proof{Signature: key.Sign(terms.ID().Acceptance())}))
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

func (m *forgetful) Filed(protocol.PaymentID, protocol.Instant, uint64) bool {
	m.searches++
	return false
}

func TestAMemberWithNoRoomBuysNoSearchOfTheArchive(t *testing.T) {
	key := protocol.KeyFromSeed(protocol.Hash{1})
	c := upgraded(&protocol.Committee{Members: firms.Members([]protocol.PublicKey{key.Public(), {1}, {2}, {3}}...)})
	c.Members[0].Open = MaxOpen - 2
	e := Entry{Committee: c.id}
	for deadline := range protocol.Instant(100) {
		e.Observations = append(e.Observations, Observation{Deadline: deadline})
	}
	e.Signature = key.Sign(e.Digest())
	var m forgetful
	c.Apply([][]byte{wire.Encode(&e)}, &m)
	if m.searches != 2 {
		t.Errorf("%d searches for a member with room for 2", m.searches)
	}
}

func TestAnObservationHasAllOfItsTerms(t *testing.T) {
	terms := protocol.Terms{Mode: protocol.Atomic, Committee: protocol.CommitteeID{1}, Deadline: 2, Receiver: protocol.PublicKey{3}.Key()}
	terms.Details, terms.Parties, terms.Consents, terms.Prompt = protocol.Hash{4}, protocol.Hash{5}, protocol.Hash{6}, true
	for field, value := range reflect.ValueOf(terms).Fields() {
		if value.IsZero() {
			t.Errorf("this test leaves out %s", field.Name)
		}
	}
	if o := Observe(&terms, Lapsed, nil); o.Payment(terms.Committee) != terms.ID() {
		t.Error("it is of another payment")
	}
}
