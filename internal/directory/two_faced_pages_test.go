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

// Some firms have told one node that they are clients, and later another that they are connectors. They do nothing more. The two nodes
// are honest, and have a perfect link. Whenever a firm revokes its key at the one, the other must hear of it within 20 s.
func TestTwoFacedFirmsHoldUpNoRevocation(t *testing.T) {
	slow.Medium(t)
	for _, hostile := range []int{0, 1, 1000} { // The keeper can have 1,024 taken at once, with no operator asked.
		t.Run(fmt.Sprint(hostile), func(t *testing.T) {
			victim := connector("victim")
			r := register(t, victim)
			c := newChain(r, r)
			var first, second protocol.Directory
			for i := range hostile {
				f := connector(fmt.Sprintf("C%04d", i))
				admission := r.Admission(keeper, f.Name, f.Identity, true)
				f.Role = protocol.ClientRole
				first.Admissions, first.Entries = append(first.Admissions, admission), append(first.Entries, f.Sign())
				f.Role = protocol.ConnectorRole
				second.Admissions, second.Entries = append(second.Admissions, admission), append(second.Entries, f.Sign())
			}
			c.nodes[1].Hear(c.now, "9", &first)
			c.nodes[0].Hear(c.now, "9", &second)
			if c.pass(time.Minute); len(c.last().Names()) != hostile+1 {
				t.Fatalf("set-up: the node has taken only %d firms", len(c.last().Names()))
			}

			var worst time.Duration
			for i := range 3 {
				victim.Replace("victim", key(fmt.Sprint("next", i)), c.now)
				c.nodes[0].Take(c.now, "", entries(victim.Sign()))
				began := c.now
				for c.pass(0); c.last().Firm("victim").Entry.Serial < victim.Serial && c.now.Sub(began) < time.Hour; {
					c.pass(time.Second)
				}
				worst = max(worst, c.now.Sub(began))
				c.pass(15 * time.Second)
			}
			if worst > 20*time.Second {
				t.Errorf("PROMISE 10 BROKEN: a revocation took %v to cross one honest link", worst)
			}
		})
	}
}

// revocationAfterOutage has a firm revoke its key while two nodes have no link, and returns the longest
// that this takes to cross their next. The one holds some firms that the other will never take from it.
func revocationAfterOutage(t *testing.T, hostile int, twoFaced func(first *Draft) *Draft) (worst time.Duration) {
	victim := connector("victim")
	r := register(t, victim)
	victim.Replace("victim", key("next"), 1)
	ahead, behind := entries(victim.Sign()), new(protocol.Directory)
	for i := range hostile {
		f := connector(fmt.Sprintf("C%04d", i))
		behind.Admissions, behind.Entries = append(behind.Admissions, r.Admission(keeper, f.Name, f.Identity, true)), append(behind.Entries, f.Sign())
		f = twoFaced(f)
		ahead.Admissions, ahead.Entries = append(ahead.Admissions, r.Admission(keeper, f.Name, f.Identity, true)), append(ahead.Entries, f.Sign())
	}
	knows, _ := r.With(ahead, Self)
	lacks, _ := r.With(behind, Self)
	for _, late := range []time.Duration{0, 5 * CompareEvery, 40 * CompareEvery} { // The pages take turns by the clock.
		c := newChainAt(protocol.Instant(1e15).Add(late), knows, lacks)
		began := c.now
		for c.last().Firm("victim").Entry.Serial < victim.Serial && c.now.Sub(began) < 5*time.Minute {
			c.pass(time.Second)
		}
		worst = max(worst, c.now.Sub(began))
	}
	return worst
}

func otherRole(f *Draft) *Draft {
	f.Role = protocol.ClientRole
	return f
}

func TestTwoFacedFirmsHoldUpNoRevocationOnANewLink(t *testing.T) {
	slow.Medium(t)
	otherIdentity := func(f *Draft) *Draft { return Edit(f.Entry, key("the keeper's own "+f.Name)) }
	for name, twoFaced := range map[string]func(*Draft) *Draft{"two roles": otherRole, "two identities": otherIdentity} {
		if took := revocationAfterOutage(t, 1000, twoFaced); took > 20*time.Second {
			t.Errorf("PROMISE 10 BROKEN: among firms with %s, a revocation took %v to cross one honest link", name, took)
		}
	}
}

// Together their entries are more than a peer is sent in 20 s.
func TestThousandsOfLargeTwoFacedFirmsHoldUpNoRevocation(t *testing.T) {
	slow.Test(t)
	large := func(f *Draft) *Draft {
		f.Grants = append(slices.Repeat(f.Grants[1:], maxGrants-1), f.Grants[0])
		return otherRole(f)
	}
	if took := revocationAfterOutage(t, 4000, large); took > 20*time.Second {
		t.Errorf("PROMISE 10 BROKEN: a revocation took %v to cross one honest link", took)
	}
}

// fullest has as many firms as peers can bring, each with the largest entry. Nothing in it is signed.
func fullest(role protocol.Role, serial uint64) *Register {
	r, shape := New(keeper.Public(), nil), connector("C").Entry
	shape.Grants, shape.Role, shape.Serial = slices.Repeat(shape.Grants, maxGrants/2), role, serial
	for i := range maxFirms {
		e := shape
		e.Name = fmt.Sprintf("C%04d", i)
		r.firms[e.Name] = Firm{&protocol.Admission{Name: e.Name, Identity: e.Identity, Admitted: true}, &e}
	}
	r.index()
	return r
}

// A drawer is a peer that lacks the whole of the largest directory, and takes none of it.
type drawer struct {
	from *Gossip
	list *protocol.Compare
	now  protocol.Instant
	sent map[string]bool // On its latest link.
	work int

	confirms int      // How many more pages it will confirm.
	asked    []uint64 // Those that it has yet to.
}

func newDrawer() *drawer {
	d := &drawer{list: fullest(protocol.ClientRole, 1).listing(), now: 1e15}
	d.from = NewGossip(fullest(protocol.ConnectorRole, 2), func(_ string, m wire.Value) {
		if ask, ok := m.(*protocol.PageSent); ok {
			d.asked = append(d.asked, ask.Page)
		}
		if page, ok := m.(*protocol.Directory); ok {
			d.work += cost(page) / namesPerWork
			for _, e := range page.Entries {
				d.sent[e.Name] = true
			}
		}
	})
	return d
}

// confirm makes a second's round trips, of half a second each.
func (d *drawer) confirm() {
	for range 2 {
		asked := d.asked[:min(len(d.asked), d.confirms)]
		d.asked, d.confirms = nil, d.confirms-len(asked)
		for _, page := range asked {
			d.from.Hear(d.now, "peer", &protocol.PageHeard{Page: page})
		}
	}
}

// link makes a new one that lasts for some seconds, and returns how many entries crossed it.
func (d *drawer) link(seconds int) int {
	d.from.Lost("peer")
	d.sent, d.asked = map[string]bool{}, nil
	for second := range seconds {
		if second%regularCost == 0 {
			d.from.Hear(d.now, "peer", d.list)
		}
		d.confirm()
		d.from.Ready(d.now)
		d.now = d.now.Add(time.Second)
	}
	return len(d.sent)
}

func TestANewLinkCarriesEveryEntryOnceAndReconnectingDrawsLittleMore(t *testing.T) {
	slow.Medium(t)
	d := newDrawer()
	d.link(300) // Repeats use up its ordinary allowance.
	if sent := d.link(10); sent < maxFirms {
		t.Errorf("in 10 s a new link carried %d entries of %d", sent, maxFirms)
	}
	d.work = 0
	for range 100 {
		d.link(3)
	}
	if earned := 2 * 300 * workRate; d.work > earned+workBurst {
		t.Errorf("it drew %d, having earned %d", d.work, earned)
	}
}

// change has every firm's entry replaced while the link is down, so any of them could be a revocation.
func (d *drawer) change() {
	d.from.Lost("peer")
	d.from.Adopt(d.now, fullest(protocol.ConnectorRole, d.from.Held().listing().Serials[0]+1))
}

func (d *drawer) wantEveryEntry(t *testing.T) {
	t.Helper()
	if sent := d.link(20); sent < maxFirms {
		t.Errorf("in 20 s it carried %d entries of %d, and a revocation could be any of the rest", sent, maxFirms)
	}
}

func TestASecondNewLinkSoonAfterCarriesEveryEntryToo(t *testing.T) {
	slow.Medium(t)
	d := newDrawer()
	d.link(30)
	for range 2 {
		d.change()
		d.wantEveryEntry(t)
	}
	d.change()
	d.link(1) // This one ends before its offer is through.
	d.now = d.now.Add(CompareEvery)
	d.wantEveryEntry(t)

	d.work = 0
	for range 100 {
		d.link(3)
	}
	if earned := 2 * 300 * workRate; d.work > earned+workBurst {
		t.Errorf("with nothing new it drew %d, having earned %d", d.work, earned)
	}
}

func TestALinkThatFollowsTwoShortOnesCarriesEveryChange(t *testing.T) {
	d := newDrawer()
	d.link(30)
	d.change()
	for range 2 {
		d.link(1)
		d.now = d.now.Add(CompareEvery)
	}
	d.confirms = maxFirms
	d.wantEveryEntry(t)
}

// The peer hangs up on the pages that its confirmations have earned. It goes on long after it has been through them all.
func TestConfirmingPagesDrawsEachChangeOnlyTwiceMore(t *testing.T) {
	slow.Test(t)
	drawn := func(confirms int) int {
		d := newDrawer()
		for range 2 * maxFirms / pageSize {
			d.confirms = confirms
			d.link(1)
			d.now = d.now.Add(CompareEvery)
		}
		return d.work
	}
	directory := cost(fullest(protocol.ConnectorRole, 2).All()) / namesPerWork
	silent := drawn(0) // The two may end with different savings.
	for _, confirms := range []int{1, maxFirms} {
		if more := drawn(confirms) - silent; more > 2*directory+workBurst {
			t.Errorf("by confirming %d pages a link it drew %d more, and the directory is %d", confirms, more, directory)
		}
	}
}

// An outage is two real nodes that have just spent their allowances on large firms that they disagree about. Their link is down.
type outage struct {
	*chain
	lacks *Register // What the second holds.
}

func newOutage(t *testing.T) *outage {
	victim := connector("victim")
	r := register(t, victim)
	knows, lacks := fullest(protocol.ConnectorRole, 2), fullest(protocol.ClientRole, 1)
	for _, held := range []*Register{knows, lacks} {
		held.firms["victim"] = r.Firm("victim")
		for _, f := range held.firms {
			if f.Entry.Name != "victim" {
				f.Entry.Nodes = nil // So it is refused at a glance, and the test is short.
			}
		}
		held.index()
	}
	// By this clock it is the first page's turn, and the victim is on the last.
	o := &outage{chain: &chain{now: protocol.Instant(0).Add((maxFirms/pageSize + 1) * 1e6 * CompareEvery)}, lacks: lacks}
	o.nodes = []*Gossip{NewGossip(knows, o.sender(0)), NewGossip(lacks, o.sender(1))}
	o.link(true, 10*time.Second)
	victim.Replace("victim", key("next"), 1)
	o.nodes[0].Take(o.now, "", entries(victim.Sign()))
	return o
}

func (o *outage) sender(from int) func(string, wire.Value) {
	return func(_ string, m wire.Value) {
		o.flying = append(o.flying, func() { o.nodes[1-from].Hear(o.now, fmt.Sprint(from), m) })
	}
}

// link makes one and ends it. Unless it works, it carries the lists, and loses all that follows.
func (o *outage) link(works bool, lasts time.Duration) {
	if works {
		o.nodes[1].Hear(o.now, "0", &protocol.Ping{})
		o.pass(lasts)
	} else {
		o.nodes[0].Hear(o.now, "1", o.last().listing())
		for end := o.now.Add(lasts); o.now < end; o.now = o.now.Add(time.Second) {
			o.nodes[0].Ready(o.now)
		}
	}
	o.flying = nil
	o.nodes[0].Lost("1")
	o.nodes[1].Lost("0")
}

func (o *outage) wantRevocation(t *testing.T) {
	t.Helper()
	if o.link(true, 20*time.Second); len(o.last().Firm("victim").Entry.Revocations) == 0 {
		t.Error("PROMISE 10 BROKEN: a revocation has not crossed an honest link in 20 s")
	}
}

func TestARevocationCrossesHoweverManyLinksHaveLostIt(t *testing.T) {
	slow.Test(t)
	for _, lost := range []int{2, 7} {
		o := newOutage(t)
		for range lost {
			o.link(false, CompareEvery)
		}
		o.wantRevocation(t)
	}
}

func TestARevocationCrossesAgainToAPeerThatHasForgottenIt(t *testing.T) {
	slow.Test(t)
	o := newOutage(t)
	for range 2 {
		o.link(false, CompareEvery)
	}
	o.wantRevocation(t)
	o.nodes[1] = NewGossip(o.lacks, o.sender(1)) // It crashes before it has stored that.
	o.wantRevocation(t)
}

func TestAPeerThatAlwaysSaysItHasStartedAgainIsSeldomBelieved(t *testing.T) {
	slow.Test(t)
	const links, lasts = 40, 20
	drawn := func(starts bool) int {
		d := newDrawer()
		for range links {
			if d.confirms = maxFirms; starts {
				d.from.Hear(d.now, "peer", &protocol.PageHeard{Page: noPage})
			}
			d.link(lasts)
		}
		return d.work
	}
	directory := cost(fullest(protocol.ConnectorRole, 2).All()) / namesPerWork
	earned := (resweepBurst + links*lasts) / resweepCost
	if more := drawn(true) - drawn(false); more < directory || more > earned*directory+workBurst {
		t.Errorf("it drew %d more, having earned %d directories of %d", more, earned, directory)
	}
}
