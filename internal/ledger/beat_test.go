package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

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
