package ledger

import (
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/server/intake"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func TestAFaultyNotaryCannotShutOutItsCommittees(t *testing.T) {
	c := newCluster(t, 1, 0).up()
	due, alone := epoch.Add(time.Hour), newCommittee("n3")
	for ; alone.Founded < 256; alone.Founded++ {
		c.member("n3").ok(alone.charter(due))
	}
	c.member("n3").want(protocol.OverLimit, alone.charter(due))
	c.member("wallet").ok(ours.charter(due))
}

func TestNewLinksGainNoTurns(t *testing.T) {
	c := newCluster(t, 1, 0).up()
	r := c.leader().replica
	for range 100 {
		r.Step(c.now, "mallory", &protocol.Request{Body: &protocol.Claim{}})
		r.Step(c.now, "mallory", node.Down{})
	}
	r.leader.intake.Enter(c.now)
	if queue := r.leader.intake; queue.Len("mallory") != queue.Len() || r.leader.intake.Room(intake.Claims).Held("mallory") != 100*book.Size(&protocol.Claim{}) {
		t.Error("one member has more than one turn, or more than one part of the room")
	}
	c.pay(1)
}

func TestNewLinksGainNoLoadAfterAPause(t *testing.T) {
	c := newCluster(t, 3, 0).up()
	r, later := c.leader().replica, c.now.Add(time.Second)
	for range intake.LaneRoom / 100 {
		r.Step(later, "mallory", &protocol.Request{Body: &protocol.Claim{}})
		r.Step(later, "mallory", node.Down{})
	}
	if waiting := r.leader.intake.Room(intake.Claims).Total(); waiting == 0 || waiting > intake.LaneRoom/2 {
		t.Errorf("one member has %d bytes of commands waiting", waiting)
	}
}

func repliesIn(effects node.Effects) []node.Envelope {
	return slices.DeleteFunc(effects.Send, func(e node.Envelope) bool { _, head := e.Message.(*protocol.SignedHead); return head })
}

func TestReadsLeaveEachRoundShort(t *testing.T) {
	c := newCluster(t, 1, 0).up()
	r := c.leader().replica
	for range 1000 {
		r.Step(c.now, "wallet", &protocol.Request{Body: &protocol.Find{Payer: "1"}})
	}
	most, answered := 0, 0
	for range 20 {
		replies := len(repliesIn(r.Ready(c.now)))
		most, answered = max(most, replies), answered+replies
	}
	if answered != 1000 || most > 250 {
		t.Errorf("%d were answered, and %d in one round", answered, most)
	}
}

func TestAnAccountIsReadAheadOfABacklogOfProbes(t *testing.T) {
	c := newCluster(t, 1, 0).up()
	r := c.leader().replica
	for range 10 * 200 {
		r.Step(c.now, "wallet", &protocol.Request{Body: &protocol.Probe{}})
	}
	r.Ready(c.now)
	r.Step(c.now, "wallet", &protocol.Request{Tag: 1, Body: &protocol.Find{Payer: "1"}})
	r.Step(c.now, "wallet", &protocol.Request{Tag: 2, Body: &protocol.History{}})
	r.Step(c.now, "wallet", &protocol.Watch{Stream: 9, After: protocol.Present})
	answered, live := 0, false
	for range 3 {
		for _, e := range r.Ready(c.now).Send {
			switch m := e.Message.(type) {
			case *protocol.Reply:
				answered += min(int(m.Tag), 1)
			case *protocol.Changes:
				live = live || m.Stream == 9 && m.Live
			}
		}
	}
	if answered != 2 || !live {
		t.Errorf("after three rounds %d of 2 are answered; the stream is live: %v", answered, live)
	}
}

func TestPagesDoNotThrottleShortReads(t *testing.T) {
	c := newCluster(t, 1, 0)
	c.options.ChunkBytes = defaultChunkBytes
	c.up().pay(200) // A whole page of history.
	r := c.leader().replica
	for range 4 {
		r.Step(c.now, "wallet", &protocol.Request{Body: &protocol.History{Limit: 200}})
	}
	for range 300 {
		r.Step(c.now, "wallet", &protocol.Request{Tag: 1, Body: &protocol.Find{Payer: "1"}})
	}
	var answered [2]uint64
	for range 3 {
		for _, e := range r.Ready(c.now).Send {
			if m, ok := e.Message.(*protocol.Reply); ok {
				answered[m.Tag]++
			}
		}
	}
	if pages, short := answered[0], answered[1]; pages == 0 || pages > 3 || short != 300 {
		t.Errorf("three rounds served %d pages and %d short reads", pages, short)
	}
}

// A claim that waits too long is a connector's loss.
func TestLargeCommandsDoNotThrottleOthersClaims(t *testing.T) {
	c := newCluster(t, 1, 0)
	c.options.ChunkBytes = defaultChunkBytes
	r := c.up().leader().replica
	const claims = 1000
	for range 20 {
		r.Step(c.now, "mallory", &protocol.Request{Body: &protocol.Verdicts{Leaves: make([]protocol.Leaf, defaultChunkBytes/128)}})
	}
	for range claims {
		r.Step(c.now, "carol", &protocol.Request{Body: &protocol.Claim{}})
	}
	for range 15 {
		r.leader.takeCommands()
	}
	if left := r.leader.intake.Len("carol"); left > 0 {
		t.Errorf("after 15 entries, %d of %d claims still wait", left, claims)
	}
}

// The ledger keeps the first copy of a verdict and drops the rest, so the first must be prompt whoever brought it.
func TestAVerdictDoesNotWaitBehindWhatItsBearerQueued(t *testing.T) {
	for name, padding := range map[string]func(*protocol.Verdicts) []wire.Value{
		"commands": func(*protocol.Verdicts) []wire.Value {
			return slices.Repeat([]wire.Value{&protocol.Request{Body: &protocol.Claim{}}}, 1000)
		},
		"another verdict, repeated": func(m *protocol.Verdicts) []wire.Value {
			return []wire.Value{&protocol.Verdicts{Seal: m.Seal, Leaves: slices.Repeat(m.Leaves, 1000)}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 0).up()
			wallet, r := c.member("wallet"), c.leader().replica
			wallet.ok(ours.charter(c.now.Add(time.Hour)))
			decide := func(i int) *protocol.Verdicts {
				p := escrow(protocol.Atomic, slot("1", i), "carol", c.now.Add(time.Minute))
				wallet.ok(p)
				return ours.decide(true, p.Terms)
			}
			other, verdict := decide(0), decide(1)
			for _, m := range append(padding(other), verdict) {
				r.Step(c.now, "n3", m)
			}
			r.Step(c.now, "n0", verdict)
			next := r.leader.takeCommands()
			if name == "commands" {
				next = append(next, r.leader.takeCommands()...) // The first entry is their turn.
			}
			if !slices.ContainsFunc(next, func(m *intake.Command) bool { return reflect.DeepEqual(m.Body, verdict) }) {
				t.Error("it is still waiting")
			}
		})
	}
}

func TestCallersTakeTurnsToReadAndGiveWayUnderStrain(t *testing.T) {
	c := newCluster(t, 1, 0).up()
	r := c.leader().replica
	for _, name := range []string{"wallet", "mallory", "carol"} {
		for range 1000 {
			r.Step(c.now, name, &protocol.Request{Body: &protocol.Probe{}})
		}
	}
	r.Ready(c.now)
	r.Step(c.now, "mallory", node.Down{})
	for i, each := range []int{readsPerRound / 2, readsPerRound / 5 / 2} {
		strain := time.Duration(i) * 20 * ms
		r.Step(c.now, "", node.Strain(strain))
		answered := map[string]int{}
		for _, e := range r.Ready(c.now).Send {
			answered[e.To]++
		}
		if want := map[string]int{"wallet": each, "carol": each}; !maps.Equal(answered, want) {
			t.Errorf("with a strain of %v, one round answered %v", strain, answered)
		}
	}
}

func TestAWalletsPageDoesNotWaitBehindOthers(t *testing.T) {
	c := newCluster(t, 1, 0)
	c.options.ChunkBytes = defaultChunkBytes
	c.up().pay(200)
	r := c.leader().replica
	for _, name := range []string{"carol", "standby", "operator", "wallet"} {
		r.Step(c.now, name, &protocol.Request{Body: &protocol.History{Limit: 200}})
	}
	var answered []string
	for _, e := range repliesIn(r.Ready(c.now)) {
		answered = append(answered, e.To)
	}
	if slices.Sort(answered); !slices.Equal(answered, []string{"carol", "wallet"}) {
		t.Errorf("the first round answered %v", answered)
	}
}

// A claim that the leader logs before it has seen the escrow is found out late. A connector may have had it from a ledger that lies.
func TestForgeriesThatAreFoundLateHoldUpTheirCallerOnlyBriefly(t *testing.T) {
	c := newCluster(t, 3, 0)
	c.options = Options{}
	carol, r := c.up().member("carol"), c.leader().replica
	honest := escrow(protocol.Universal, slot("1", 1), "carol", c.now.Add(time.Hour))
	bait := escrow(protocol.Universal, slot("2", 1), "carol", honest.Expiry)
	c.member("wallet").ok(honest)
	c.pass(time.Second)
	r.Step(c.now, "wallet", &protocol.Request{Body: bait})
	for range 4096 {
		r.Step(c.now, "carol", &protocol.Request{Body: &protocol.Claim{Escrow: bait.On("L")}})
	}
	c.pass(100 * ms)
	began := c.now
	if carol.ok(claim(honest)); c.now.Sub(began) > 700*ms {
		t.Errorf("its next claim took %v", c.now.Sub(began))
	}
}

// With one caller's share, a connector fell behind on dust that it had been made to forward, and so claimed a large payment too late.
func TestOthersCommandsLeaveAConnectorsClaimsMostOfTheLog(t *testing.T) {
	const each = 200
	c := newCluster(t, 3, 0).up()
	r := c.leader().replica
	var owed []*protocol.Prepare
	for i := range each {
		owed = append(owed, escrow(protocol.Universal, slot("1", i), "carol", c.now.Add(time.Hour)))
		c.member("wallet").ok(owed[i])
	}
	for _, p := range owed {
		r.Step(c.now, "carol", &protocol.Request{Body: claim(p)})
		for _, name := range []string{"mallory", "n0", "n1", "n2"} {
			r.Step(c.now, name, &protocol.Request{Body: claim(p)})
		}
	}
	taken := map[string]int{}
	for taken["carol"] < each {
		for _, m := range r.leader.takeCommands() {
			taken[m.Member]++
		}
	}
	if taken["mallory"] > each/4 {
		t.Errorf("the log took %v", taken)
	}
}

func TestAnotherLedgersReplicasGetNoTurns(t *testing.T) {
	c := newCluster(t, 3, 0).up()
	c.directory.Ledgers = append(c.directory.Ledgers, config.Ledger{ID: "X"})
	c.directory.Members = append(c.directory.Members, config.Member{Name: "X/0", Role: config.Replica, Key: pub("X/0"), Ledger: "X"})
	c.hosts["X/0"] = &host{name: "X/0"}
	must(t, c.directory.Index())
	r := c.leader().replica
	if r.Step(c.now, "X/0", &protocol.Request{Body: &protocol.Claim{}}); r.leader.intake.Room(intake.Claims).Total() > 0 {
		t.Error("its command waits for the log")
	}
}

// takeCommands takes those of the next entry.
func (l *leader) takeCommands() []*intake.Command {
	l.answer(l.intake.Enter(l.now))
	return l.intake.Take()
}
