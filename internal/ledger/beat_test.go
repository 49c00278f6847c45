package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

var longest = slices.Repeat([]time.Duration{protocol.LongestBeat}, 4)

// withBeats returns a ledger with the usual bound on a commit, whose notaries have asked for some beats.
func withBeats(t *testing.T, asked ...time.Duration) *cluster {
	c := newCluster(t, 3, 0)
	c.directory.Ledgers[0].CommitMS, c.options.ChunkBytes = 250, 0
	for i := range 4 {
		c.member(fmt.Sprint("n", i))
	}
	c.up().member("wallet").ok(ours.charter(c.now.Add(time.Hour)))
	for i, every := range asked {
		c.member(fmt.Sprint("n", i)).tell(c.leader(), &protocol.Beat{Every: every})
	}
	c.pass(time.Second)
	return c
}

func TestALeaderMakesOneEntryInEachBeat(t *testing.T) {
	t.Parallel()
	c := withBeats(t, longest...)
	book, wallet := c.leader().replica.book, c.member("wallet")
	before, waited := book.History().Head().Index, time.Duration(0)
	for i := range 100 {
		began := c.now
		wallet.do(&protocol.Transfer{Slot: slot("2", i), Payee: "carol", Amount: 1}, func(*protocol.Reply) { waited = max(waited, c.now.Sub(began)) })
		c.pass(10 * ms)
	}
	c.await("the transfers", time.Second, func() bool { return wallet.client.Pending() == 0 })
	if entries := book.History().Head().Index - before; entries > 12 || waited > protocol.LongestLedgerBeat+10*ms {
		t.Errorf("a second's transfers took %d entries, and one waited %v", entries, waited)
	}
}

func TestAClaimDoesNotWaitForTheBeat(t *testing.T) {
	t.Parallel()
	c := withBeats(t, longest...)
	carol := c.member("carol")
	carol.ok(&protocol.GetBalance{Account: "carol"})
	for i := range 10 {
		p := escrow(protocol.Universal, slot("1", i), "carol", c.now.Add(time.Minute))
		c.member("wallet").ok(p)
		began := c.now
		if carol.ok(&protocol.Claim{Escrow: p.On("L"), Signature: accept(p.Terms)}); c.now.Sub(began) > 10*ms {
			t.Fatalf("a claim took %v", c.now.Sub(began))
		}
	}
}

func TestWhoSetsALeadersBeat(t *testing.T) {
	t.Parallel()
	c := withBeats(t, time.Hour, 25*ms, 25*ms)
	leader, wallet := c.leader(), c.member("wallet")
	wallet.watch(protocol.Watch{}, nil)
	want := func(why string, every time.Duration) {
		t.Helper()
		if c.pass(time.Second); wallet.client.AnswerBeat() != every {
			t.Errorf("%s, the wallet is told %v, want %v", why, wallet.client.AnswerBeat(), every)
		}
	}
	want("if one notary of three asks for more", 25*ms)
	for _, name := range append(colluders[:5:5], "n4") {
		c.round(leader, name, &protocol.Beat{Every: time.Hour})
	}
	want("if connectors ask, and a notary that is on none of its committees", 25*ms)
	c.round(leader, "n1", &protocol.Beat{Every: time.Hour})
	want("if most ask for an hour", protocol.LongestBeat)
	c.round(leader, "n2", node.Down{})
	want("if only two ask", 0)
	set := c.node(leader)
	set.Beat.Duration = 50 * ms
	c.round(leader, "", node.Reload{Config: set})
	want("if its operator sets one", 50*ms)
}

func TestAStarvedLeaderTakesABeatUnasked(t *testing.T) {
	t.Parallel()
	c := withBeats(t)
	wallet, notary := c.member("wallet"), c.member("n0")
	wallet.watch(protocol.Watch{}, nil)
	told := func() (every time.Duration) {
		for _, input := range notary.heard {
			if m, ok := input.(*protocol.Beat); ok {
				every = m.Every
			}
		}
		return every
	}
	want := func(why string, starved bool) {
		t.Helper()
		if c.pass(2 * TickEvery); wallet.client.Beat() > 0 != starved || told() > 0 != starved {
			t.Errorf("%s, the wallet is told %v, and a notary %v", why, wallet.client.Beat(), told())
		}
	}
	c.round(c.leader(), "", starvedStrain)
	c.pay(2)
	want("after a lone payment", false)
	for i := range 2 * starvedCommands {
		wallet.do(&protocol.Transfer{Slot: slot("2", i), Payee: "carol", Amount: 1}, nil)
	}
	want("under load", true)
	c.round(c.leader(), "", node.Strain(1))
	c.pass(time.Duration(starvedTicks) * TickEvery)
	want("once the strain has passed", false)
}

func TestAStarvedLeaderWithSlowCommitsLetsABeatPass(t *testing.T) {
	t.Parallel()
	for strain, want := range map[node.Strain]uint64{1: 30, starvedStrain: 15} {
		c := withBeats(t, longest...)
		book, wallet := c.leader().replica.book, c.member("wallet")
		c.round(c.leader(), "", strain)
		c.ackDelay = 250 * ms
		var before uint64
		for i := range 500 {
			if i == 200 {
				before = book.History().Head().Index
			}
			wallet.do(&protocol.Transfer{Slot: slot("2", i), Payee: "carol", Amount: 1}, nil)
			c.pass(10 * ms)
		}
		if got := book.History().Head().Index - before; got < want-2 || got > want+2 {
			t.Errorf("under a strain of %v it made %d entries in 3 s, want %d", time.Duration(strain), got, want)
		}
	}
}

// burst has the wallet make some transfers just after a beat, and returns how long they took.
func (c *cluster) burst(n int) time.Duration {
	wallet, beat := c.member("wallet"), c.leader().replica.leader.entryBeat()
	wallet.ok(&protocol.Transfer{Slot: slot("2", 0), Payee: "carol", Amount: 1})
	c.pass(beat.Next(c.now).Sub(c.now))
	wallet.ok(&protocol.Transfer{Slot: slot("2", 1), Payee: "carol", Amount: 1})
	began := c.now
	for i := range n {
		wallet.do(&protocol.Transfer{Slot: slot("2", 2+i), Payee: "carol", Amount: 1}, nil)
	}
	c.await("the transfers", time.Second, func() bool { return wallet.client.Pending() == 0 })
	return c.now.Sub(began)
}

func TestABurstEarnsAnExtraEntryOnlyWhileCoresAreIdle(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		commands int
		leisure  node.Leisure
		extra    bool
	}{{4, 1, false}, {12, 1, true}, {12, 0.5, false}, {24, 0.5, true}, {200, 0, false}} {
		c := withBeats(t, longest...)
		c.round(c.leader(), "", test.leisure)
		if took := c.burst(test.commands); took < 50*ms != test.extra {
			t.Errorf("%d commands took %v on a machine of leisure %v", test.commands, took, test.leisure)
		}
	}
}

func TestALeaderHasNoLullWhileAClaimMayCome(t *testing.T) {
	t.Parallel()
	c := withBeats(t, longest...)
	lull := func() time.Duration { return c.leader().replica.Ready(c.now).Lull.Sub(c.now) }
	if c.pass(time.Millisecond); lull() <= 0 || lull() > node.LongestLull {
		t.Errorf("between entries it has a lull of %v", lull())
	}
	c.member("wallet").ok(escrow(protocol.Universal, slot("1", 0), "carol", c.now.Add(time.Minute)))
	if lull() > 0 {
		t.Errorf("with a universal escrow it has a lull of %v", lull())
	}
}

func TestASuddenLoadHasABeatBeforeTheNotariesAsk(t *testing.T) {
	t.Parallel()
	c := withBeats(t)
	wallet, made := c.member("wallet"), 0
	wallet.watch(protocol.Watch{}, nil)
	load := func(perTick, ticks int) time.Duration {
		for range perTick * ticks {
			made++
			wallet.do(&protocol.Transfer{Slot: slot("2", made), Payee: "carol", Amount: 1}, nil)
			c.pass(TickEvery / time.Duration(perTick))
		}
		return wallet.client.Beat()
	}
	if beat := load(1, 20); beat != 0 {
		t.Errorf("a trickle has a beat of %v", beat)
	}
	if beat := load(50, 2); beat != protocol.LongestLedgerBeat {
		t.Errorf("a sudden load has a beat of %v", beat)
	}
	if beat := load(50, onsetTicks); beat != 0 {
		t.Errorf("with no word from the notaries it keeps a beat of %v", beat)
	}
}

func TestAWalletsNewTermDoesNotWaitForTheBeat(t *testing.T) {
	t.Parallel()
	c := withBeats(t, longest...)
	for term := uint64(0); term < 10; term++ {
		began := c.now
		if c.member("wallet").ok(&protocol.Lead{After: term << 8, Term: (term + 1) << 8}); c.now.Sub(began) > 10*ms {
			t.Fatalf("a term took %v", c.now.Sub(began))
		}
	}
}

// A beat would double the time of a payment between continents.
func TestADistantLeaderIsSlowToTakeABeatUnasked(t *testing.T) {
	t.Parallel()
	for strain, starved := range map[node.Strain]bool{2 * starvedStrain: false, distantStrain: true} {
		c := withBeats(t)
		wallet := c.member("wallet")
		wallet.watch(protocol.Watch{}, nil)
		c.pass(time.Second)
		for _, input := range wallet.heard {
			if m, ok := input.(*protocol.Echo); ok {
				c.round(c.leader(), "wallet", &protocol.Echo{Number: m.Number, Answer: true, Way: 2 * distant, Links: 2})
			}
		}
		c.round(c.leader(), "", strain)
		for i := range 2 * starvedCommands {
			wallet.do(&protocol.Transfer{Slot: slot("2", i), Payee: "carol", Amount: 1}, nil)
		}
		if c.pass(2 * TickEvery); wallet.client.Beat() > 0 != starved {
			t.Errorf("under a strain of %v it has a beat of %v", time.Duration(strain), wallet.client.Beat())
		}
	}
}

func TestASpareFollowerSyncsRarelyAndStandsInAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.directory.Ledgers[0].CommitMS, c.options = 250, Options{}
	syncs := map[*host]int{}
	for _, h := range c.replicas {
		h.wrap = func(disk vfs.FS) vfs.FS {
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "log-") {
					syncs[h]++
				}
				return nil
			}))
		}
	}
	leader := c.up().leader()
	leader.replica.setsBeat = 50 * ms
	pay := func(n int) (slowest time.Duration) {
		for range n {
			began := c.now
			c.member("wallet").ok(&protocol.Transfer{Slot: slot("2", c.now), Payee: "carol", Amount: 1})
			slowest = max(slowest, c.now.Sub(began))
		}
		return slowest
	}
	c.pass(2 * time.Second)
	pay(20)
	clear(syncs)
	usual := pay(100)
	followers := slices.DeleteFunc(slices.Clone(c.replicas), func(h *host) bool { return h == leader })
	slices.SortFunc(followers, func(a, b *host) int { return syncs[a] - syncs[b] })
	if all := syncs[followers[0]] + syncs[followers[1]]; syncs[leader] < 100 || all > 130 {
		t.Errorf("the leader has synced %d times, and its followers %d", syncs[leader], all)
	}
	followers[1].slowDisk = time.Second
	if slowest := pay(20); slowest > usual+20*ms {
		t.Errorf("when the other follower's disk stalls a commit takes %v, against %v", slowest, usual)
	}
}
