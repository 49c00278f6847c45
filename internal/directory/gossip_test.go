package directory

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A chain is nodes that each have a link to the next.
type chain struct {
	now    protocol.Instant
	nodes  []*Gossip
	flying []func()
	sent   int
}

func newChain(held ...*Register) *chain { return newChainAt(1e15, held...) }

func newChainAt(now protocol.Instant, held ...*Register) *chain {
	c := &chain{now: now}
	for from, r := range held {
		c.nodes = append(c.nodes, NewGossip(r, func(to string, m wire.Value) {
			if at := int(to[0] - '0'); at < len(held) {
				copied, _ := wire.DecodeMessage(wire.EncodeMessage(m))
				c.flying = append(c.flying, func() { c.nodes[at].Hear(c.now, fmt.Sprint(from), copied) })
			}
			c.sent++
		}))
	}
	for i := 1; i < len(held); i++ {
		c.nodes[i].Hear(c.now, fmt.Sprint(i-1), &protocol.Ping{})
	}
	c.pass(0)
	return c
}

func (c *chain) pass(d time.Duration) {
	for end := c.now.Add(d); ; c.now = c.now.Add(time.Second) {
		for _, n := range c.nodes {
			n.Ready(c.now)
		}
		for ; len(c.flying) > 0; c.flying = c.flying[1:] {
			c.flying[0]()
		}
		if c.now >= end {
			return
		}
	}
}

func (c *chain) last() *Register { return c.nodes[len(c.nodes)-1].Held() }

func TestAnEntrySpreadsAtOnceAndThenAllAreSilent(t *testing.T) {
	firm := connector("C")
	r := register(t, firm)
	c := newChain(r, r, r, r)
	c.nodes[0].Take(c.now, "", entries(firm.Sign()))
	if c.pass(0); c.last().Firm("C").Entry.Serial != 2 {
		t.Error("the far end has not heard")
	}
	sent := c.sent
	if c.pass(time.Minute); c.sent > sent {
		t.Errorf("nodes that agree sent %d messages", c.sent-sent)
	}
}

func TestANodeThatWasAwayCatchesUpWhenItsLinkComesUp(t *testing.T) {
	var firms []*Draft
	for i := range 3*pageSize + 1 {
		firms = append(firms, connector(fmt.Sprint("C", i)))
	}
	old, all := register(t, firms[0]), register(t, firms...)
	for _, c := range []*chain{newChain(all, old), newChain(old, all)} {
		for _, n := range c.nodes {
			if n.Held().listing().Digest != all.listing().Digest {
				t.Errorf("it knows %d firms of %d", len(n.Held().Names()), len(firms))
			}
		}
	}
}

func TestAFirmThatNeverStopsChangingSlowsOnlyItself(t *testing.T) {
	noisy, quiet := connector("noisy"), connector("quiet")
	r := register(t, noisy, quiet)
	c := newChain(r, r)
	changes := 0
	for range 100 {
		held := c.last()
		next, _ := c.nodes[0].Held().With(entries(noisy.Sign()), Self)
		c.nodes[0].Adopt(c.now, next)
		if c.pass(0); c.last() != held {
			changes++
		}
	}
	if changes > entryBurst/entryCost {
		t.Errorf("it had every node reload %d times in an instant", changes)
	}
	c.nodes[1].Hear(c.now, "9", entries(quiet.Sign()))
	if c.last().Firm("quiet").Entry.Serial != 2 {
		t.Error("it held up another firm's entry")
	}
	if c.pass(2 * CompareEvery); c.last().Firm("noisy").Entry.Serial != noisy.Serial {
		t.Error("its last entry never came")
	}
}

func TestAForgerWastesLittleAndHoldsUpNoRevocation(t *testing.T) {
	victim := connector("C")
	r := register(t, victim)
	c := newChain(r, r)
	forged := *r.Firm("C").Entry
	forged.Serial = 1 << 60
	before := protocol.SignaturesChecked()
	for range 2 * workBurst {
		c.nodes[1].Hear(c.now, "9", entries(forged))
	}
	if checked := protocol.SignaturesChecked() - before; checked > workBurst {
		t.Errorf("it had %d signatures checked", checked)
	}
	victim.Replace("C", key("next"), c.now)
	c.nodes[0].Take(c.now, "", entries(victim.Sign()))
	if c.pass(0); !c.last().Firm("C").Entry.Revoked(key("C").Public().Key()) {
		t.Error("the revocation has not come")
	}
}

// Each keeps to its own limit, and has the largest entry that it may.
func TestManyNoisyFirmsHoldUpNoRevocation(t *testing.T) {
	slow.Medium(t)
	for _, noisy := range []int{0, 30, pageSize + 6} {
		var firms []*Draft
		for i := range 400 {
			firms = append(firms, connector(fmt.Sprintf("C%03d", i)))
		}
		for _, f := range firms[:noisy] {
			f.Grants = append(slices.Repeat(f.Grants[1:], maxGrants-1), f.Grants[0])
		}
		r, victim := register(t, firms...), firms[len(firms)-1]
		c := newChain(r, r)
		for _, f := range firms[:noisy] {
			f.Entry = *r.Firm(f.Name).Entry
		}
		turn := 0
		second := func() {
			for range noisy / entryCost {
				f := firms[turn%noisy]
				turn, f.Serial = turn+1, f.Serial+1
				f.Signature = f.identity.Sign(f.Statement())
				c.nodes[0].Take(c.now, "", entries(f.Entry))
				c.pass(0)
			}
			c.pass(time.Second)
		}
		for range 40 {
			second()
		}
		victim.Replace(victim.Name, key("next"), c.now)
		c.nodes[0].Take(c.now, "", entries(victim.Sign()))
		began := c.now
		for c.pass(0); c.last().Firm(victim.Name).Entry.Serial < victim.Serial && c.now.Sub(began) < 2*time.Minute; {
			second()
		}
		if took := c.now.Sub(began); took > 2*CompareEvery {
			t.Errorf("among %d noisy firms, a revocation took %v or more", noisy, took)
		}
	}
}

// Every operator has taken a firm's expulsion, and only the first has its readmission in its file.
func TestAReadmissionSpreads(t *testing.T) {
	firm := connector("C")
	decide := func(r *Register, admitted bool) *Register {
		next, _ := r.With(&protocol.Directory{Admissions: []protocol.Admission{r.Admission(keeper, "C", firm.Identity, admitted)}}, Operator)
		return next
	}
	first := register(t, firm)
	expelled := decide(first, false)
	readmitted := decide(expelled, true)

	linked := newChain(expelled, expelled, expelled)
	linked.nodes[0].Adopt(linked.now, readmitted)
	for name, c := range map[string]*chain{"were linked": linked, "were away": newChain(readmitted, expelled, expelled)} {
		if c.pass(0); !c.last().Firm("C").Admission.Admitted {
			t.Errorf("nodes that %s still shut it out", name)
		}
		sent := c.sent
		if c.pass(time.Minute); c.sent > sent {
			t.Errorf("nodes that %s, and now agree, sent %d messages", name, c.sent-sent)
		}
	}

	forged := *readmitted.Firm("C").Admission
	forged.Serial++
	c := newChain(first, expelled)
	c.nodes[1].Hear(c.now, "0", &protocol.Directory{Admissions: []protocol.Admission{*first.Firm("C").Admission, forged}})
	if c.pass(time.Minute); c.last().Firm("C").Admission.Admitted {
		t.Error("an old or a forged admission let it back in")
	}
	if !c.nodes[0].Held().Firm("C").Admission.Admitted {
		t.Error("the expulsion has spread")
	}
}

func TestAPeerIsCoveredOnceAllItsFirmsAreHeld(t *testing.T) {
	first, second := connector("A"), connector("B")
	old, all := register(t, first), register(t, first, second)
	for _, c := range []*chain{newChain(old, old), newChain(all, old), newChain(old, all)} {
		for i, n := range c.nodes {
			if got := n.Covered(); !slices.Equal(got, []string{fmt.Sprint(1 - i)}) {
				t.Errorf("node %d has covered %v", i, got)
			}
		}
	}

	g := NewGossip(old, func(string, wire.Value) {})
	g.Hear(1e15, "knows more", all.listing())
	g.Hear(1e15, "differs", &protocol.Compare{Digest: protocol.Hash{1}, Names: []string{"A"}, Serials: []uint64{9}})
	if got := g.Covered(); !slices.Equal(got, []string{"differs"}) {
		t.Errorf("it has covered %v", got)
	}
}

// The new keeper's directory was started from the entries of the members that were left.
func TestAFirmThatAFormerKeeperExpelledKeepsNoPeerUncovered(t *testing.T) {
	stays, leaves := connector("A"), connector("B")
	for _, admitted := range []bool{false, true} { // One that is admitted may be a notary that knows of a seat.
		peer := register(t, stays, leaves)
		f := peer.firms["B"]
		word := peer.Admission(key("another keeper"), "B", f.Entry.Identity, admitted)
		peer.firms["B"] = Firm{&word, f.Entry}
		c := newChain(register(t, stays), peer)
		c.pass(2 * CompareEvery)
		if covered := len(c.nodes[0].Covered()) > 0; covered == admitted {
			t.Errorf("with a firm that is admitted: %v, the peer is covered: %v", admitted, covered)
		}
	}
}

func TestANewFirmSpreadsThoughManyHaveBeenExpelled(t *testing.T) {
	stays, joins := connector("A"), connector("B")
	lacks, has := register(t, stays), register(t, stays, joins)
	junk := new(protocol.Directory)
	for i := range maxFirms {
		junk.Admissions = append(junk.Admissions, protocol.Admission{Name: fmt.Sprint("junk", i), Serial: 1})
	}
	lacks, _ = lacks.With(junk, Self)
	has, _ = has.With(junk, Self)
	c := newChain(has, lacks)
	if c.pass(2 * CompareEvery); c.last().Firm("B").Entry == nil {
		t.Error("a node that has one member does not take a second")
	}
}
