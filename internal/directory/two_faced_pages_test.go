package directory

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/lab/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Some firms have told one node that they are clients, and later another that they are connectors. They do nothing more. The two nodes
// are honest, and have a perfect link. Whenever a firm revokes its key at the one, the other must hear of it within 20 s.
func TestTwoFacedFirmsHoldUpNoRevocation(t *testing.T) {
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
	r.list()
	return r
}

// A drawer is a peer that lacks the whole of the largest directory, and takes none of it.
type drawer struct {
	from *Gossip
	list *protocol.Compare
	now  protocol.Instant
	sent map[string]bool // On its latest link.
	work int
}

func newDrawer() *drawer {
	d := &drawer{list: &fullest(protocol.ClientRole, 1).listing, now: 1e15}
	d.from = NewGossip(fullest(protocol.ConnectorRole, 2), func(_ string, m wire.Value) {
		if page, ok := m.(*protocol.Directory); ok {
			d.work += cost(page) / namesPerWork
			for _, e := range page.Entries {
				d.sent[e.Name] = true
			}
		}
	})
	return d
}

// link makes a new one that lasts for some seconds, and returns how many entries crossed it.
func (d *drawer) link(seconds int) int {
	d.from.Lost("peer")
	d.sent = map[string]bool{}
	for second := range seconds {
		if second%regularCost == 0 {
			d.from.Hear(d.now, "peer", d.list)
		}
		d.from.Ready(d.now)
		d.now = d.now.Add(time.Second)
	}
	return len(d.sent)
}

func TestANewLinkCarriesEveryEntryOnceAndReconnectingDrawsLittleMore(t *testing.T) {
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
	d.from.Adopt(d.now, fullest(protocol.ConnectorRole, d.from.Held().listing.Serials[0]+1))
}

func (d *drawer) wantEveryEntry(t *testing.T) {
	t.Helper()
	if sent := d.link(20); sent < maxFirms {
		t.Errorf("in 20 s it carried %d entries of %d, and a revocation could be any of the rest", sent, maxFirms)
	}
}

func TestASecondNewLinkSoonAfterCarriesEveryEntryToo(t *testing.T) {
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
	bugs.Open(t, 470, bugs.Always)
	d := newDrawer()
	d.link(30)
	d.change()
	for range 2 {
		d.link(1)
		d.now = d.now.Add(CompareEvery)
	}
	d.wantEveryEntry(t)
}
