package ledger

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// pay has carol paid n more units, one at a time.
func (c *cluster) pay(n int) {
	c.t.Helper()
	for range n {
		c.member("wallet").ok(&protocol.Transfer{Slot: slot("1", c.random.Uint64()), Payee: "carol", Amount: 1})
	}
}

func (c *cluster) wantAgreement(escrows int) {
	c.t.Helper()
	c.up().pass(time.Second)
	for _, h := range c.replicas {
		if got := c.export(h); len(got) != escrows || !reflect.DeepEqual(got, c.export(c.leader())) {
			c.t.Fatalf("%s has %d escrows, and should have the leader's %d", h.name, len(got), escrows)
		}
	}
}

// The case that stock raft gets wrong: the two that lack an entry are a majority.
func TestAReplicaThatForgotAnEntryDoesNotHelpToLoseIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	leader, lagging := c.leader(), c.follower()
	c.pay(1)
	c.kill(lagging)
	forgetful := c.follower()
	c.start(lagging)
	c.up()
	old := forgetful.disk.CrashClone(vfs.CrashCloneCfg{})
	lagging.cut = true
	c.pay(1)
	c.kill(leader)
	c.kill(forgetful)
	c.links[[2]string{leader.name, lagging.name}].queue = nil
	lagging.cut, forgetful.disk = false, old
	c.start(forgetful)
	if c.pass(10 * time.Second); c.leader() != nil || forgetful.serving() {
		t.Fatal("the ledger carried on without the one replica that has the entry")
	}
	if reply := forgetful.replica.inspect("operator", &protocol.Export{}); reply.Refusal != protocol.Unavailable {
		t.Fatalf("a replica that has not caught up answers %+v", reply)
	}
	c.wantAgreement(2)
}

// Never more than two disks are lost at once, yet all of one round's answers lack the entry.
func TestFiveReplicasSurviveDisksLostInTurn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 0).up()
	c.pay(1)
	c.pass(time.Second)
	a, rest := c.leader(), slices.DeleteFunc(slices.Clone(c.replicas), func(h *host) bool { return h == c.leader() })
	b, last, lagging := rest[0], rest[1], rest[2:]
	hold := func(held bool, x *host, others ...*host) {
		for _, y := range others {
			c.link(x, y).held, c.link(y, x).held = held, held
		}
	}
	wipe := func(h *host) {
		c.kill(h)
		h.disk = memdisk.New()
		c.start(h)
	}
	hold(true, a, lagging...)
	hold(true, last, lagging...)
	c.pay(1)
	end := a.replica.log.End()
	for _, h := range lagging {
		c.link(a, h).queue = nil
	}
	hold(false, a, lagging...)
	hold(true, a, last)
	wipe(b)
	wipe(a)
	c.await("the second to recover", time.Minute, func() bool { return b.replica.log.Synced() == end.Index })
	hold(true, b, lagging...)
	c.pass(time.Second)
	wipe(last)
	hold(false, a, last)
	if c.pass(5 * time.Second); !a.replica.log.Has(end) {
		t.Fatal("the first went on without an entry that it had committed")
	}
	hold(false, b, lagging...)
	hold(false, last, lagging...)
	c.wantAgreement(2)
}

// Two followers can acknowledge an entry before their leader has synced it.
func TestALeaderCommitsOnlyWhatItHasSynced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	c.pass(time.Second)
	c.leader().slowDisk = 2 * time.Second
	c.member("wallet").do(&protocol.Transfer{Slot: slot("1", 1), Payee: "carol", Amount: 1}, nil)
	c.pass(time.Second)
	for _, h := range c.replicas {
		if len(c.export(h)) != 1 {
			t.Fatalf("%s has applied an entry that is not on the leader's disk", h.name)
		}
	}
	c.pass(2 * time.Second)
	c.wantAgreement(2)
}

func TestAFollowerAcknowledgesOnlyWhatItHasSynced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	for _, h := range c.replicas {
		if h != c.leader() {
			h.slowDisk = 2 * time.Second
		}
	}
	start := c.now
	if c.pay(1); c.now.Sub(start) < 2*time.Second {
		t.Fatal("a transfer was confirmed with one copy on disk")
	}
}

func TestADeposedLeaderAnswersNoReads(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	old, carol := c.leader(), c.member("carol")
	old.cut = true
	c.await("another leader", time.Minute, func() bool { return c.leader() != old })
	if c.pay(1); old.replica.leader == nil {
		t.Fatal("it has already stepped down, so this tests nothing")
	}
	carol.tell(old, &protocol.Request{Body: &protocol.GetBalance{Account: "carol"}})
	if c.pass(5 * time.Second); old.replica.leader != nil {
		t.Fatal("it never steps down")
	}
	for _, reply := range heard[*protocol.Reply](carol) {
		if stale, ok := reply.Body.(*protocol.Balance); ok {
			t.Fatalf("it answered %+v", stale)
		}
	}
}

func TestAStaleReadWaitsForNoFollowerOnceItsCallerWatches(t *testing.T) {
	t.Parallel()
	for _, watches := range []bool{true, false} {
		c := newCluster(t, 3, 0).up()
		leader, carol := c.leader(), c.member("carol")
		watch := &protocol.Watch{Stream: 1}
		if watches {
			carol.tell(leader, watch)
			c.pass(time.Second)
		}
		leader.cut = true
		if !watches {
			carol.tell(leader, watch) // Too late to be confirmed.
		}
		carol.tell(leader, &protocol.Request{Body: &protocol.GetBalance{Account: "carol", Stale: true}})
		c.pass(5 * time.Second)
		answered := slices.ContainsFunc(heard[*protocol.Reply](carol), func(r *protocol.Reply) bool { _, ok := r.Body.(*protocol.Balance); return ok })
		if answered != watches {
			t.Errorf("with a confirmed watch: %v; answered: %v", watches, answered)
		}
	}
}

func TestAReturningReplicaVotesOnlyInLaterTerms(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	h, term := c.follower(), c.leader().replica.group.Term()
	c.kill(h)
	h.disk = memdisk.New()
	c.start(h)
	c.up()
	if got, vote := h.replica.log.Vote(); got != term || vote == 0 {
		t.Fatalf("it is in term %d of %d with the vote %d, which it may have given before", got, term, vote)
	}
}

// A candidate's term may be all that is left of a vote that was given and forgotten.
func TestAReturningReplicaSpendsItsVoteInTheHighestTerm(t *testing.T) {
	t.Parallel()
	for _, place := range []int{1, 2} {
		c := newCluster(t, 3, 0)
		returning, candidate, other := c.replicas[0], c.replicas[place], c.replicas[3-place]
		c.link(candidate, other).held = true // This keeps the two of them from starting.
		c.link(other, candidate).held = true
		c.start(candidate)
		candidate.replica.log.SetVote(7, roster.ID(c.replicas[place].name))
		c.start(other)
		c.start(returning)
		c.pass(time.Second)
		c.powerOff(returning, 0)
		c.start(returning) // No time passes, so it knows only what it had synced.
		if term, vote := returning.replica.log.Vote(); term != 7 || vote != roster.ID(returning.name) {
			t.Errorf("with %s ahead, it is in term %d with the vote %d; want 7, and its own ID", candidate.name, term, vote)
		}
	}
}

func TestAnEmptyDiskCatchesUpWithNoLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 0).up()
	c.pay(400)
	for i, h := range c.replicas {
		if c.powerOff(h, 50); i < 2 {
			h.disk = memdisk.New()
		}
	}
	c.wantAgreement(400)
	if c.replicas[0].replica.log.Base().Index == 0 {
		t.Fatal("the log was never compacted, so no snapshot was tested")
	}
}

func TestAFollowerThatFallsFarBehindGetsASnapshot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	h, leader := c.follower(), c.leader()
	h.cut = true
	c.pay(400)
	c.hangUp(h, leader)
	c.links[[2]string{leader.name, h.name}].queue = nil
	h.cut = false
	c.pass(3 * time.Second)
	if c.wantAgreement(400); c.leader() != leader {
		t.Fatal("its return unseated the leader")
	}
}

func TestAQuietLedgerDoesNotPileUpItsLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.options = Options{}
	log := c.up().leader().replica.log
	c.pay(100)
	before := log.Size()
	if c.pass(121 * time.Second); log.Size() > before*2/3 {
		t.Errorf("two minutes later it keeps %d bytes of %d", log.Size(), before)
	}
}

func TestAnOperatorCanVouchForADisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(3)
	c.kill(c.replicas[0])
	c.kill(c.replicas[1])
	c.start(c.replicas[1])
	if c.pass(10 * time.Second); c.leader() != nil {
		t.Fatal("a replica rejoined while another was down")
	}
	c.kill(c.replicas[1])
	c.startWith(c.replicas[1], Options{Vouched: true})
	c.pay(1)
	c.wantBalance("carol", opening+4, 0)
}

// A majority are up and in touch, and neither has lost anything.
func TestALedgerOutlastsARestartWhileAReplicaIsDown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	c.kill(c.replicas[0])
	c.pass(10 * time.Second)
	c.restart(c.replicas[1], c.replicas[1].disk)
	c.pass(time.Minute)
	c.pay(1)
}

func TestFiveReplicasOutlastRestartsInTurnWhileOneIsDown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 0).up()
	c.pay(1)
	c.kill(c.replicas[4])
	for _, h := range c.replicas[:2] {
		c.restart(h, h.disk)
		c.pass(time.Minute)
	}
	c.pay(1)
}

func TestALedgerOutlastsAPauseOfBothReplicasThatAreUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.kill(c.replicas[0])
	for _, h := range c.replicas[1:] {
		h.paused = c.now.Add(10 * time.Second)
	}
	c.pass(time.Minute)
	c.pay(1)
}

// scribble damages the middle of each of a replica's files whose name has a suffix.
func scribble(t *testing.T, h *host, dir, suffix string) { scribbleAt(t, h, dir, suffix, 40) }

func scribbleAt(t *testing.T, h *host, dir, suffix string, at int64) {
	names, err := h.disk.List(dir)
	must(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) && name != store.HistoryDir {
			file, err := h.disk.OpenReadWrite(dir+"/"+name, vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = file.WriteAt([]byte("not what was written"), at)
			must(t, errors.Join(err, file.Close()))
		}
	}
}

func TestACorruptDiskIsCopiedAfresh(t *testing.T) {
	t.Parallel()
	logsSetAside := 0
	for _, files := range [][2]string{{"/data/replica/state", ".sst"}, {"/data/replica/state", ""}, {"/data/replica", "-0"}, {"/data/replica", "-1"}} {
		c := newCluster(t, 3, 0).up()
		c.pay(200)
		h := c.leader()
		c.kill(h)
		scribble(t, h, files[0], files[1])
		c.wantAgreement(200)
		switch _, err := h.disk.Stat("/data/" + asideDir); {
		case strings.HasSuffix(files[0], stateDir) && err != nil:
			t.Fatalf("%v: looking for the data set aside: %v", files, err)
		case !strings.HasSuffix(files[0], stateDir) && err == nil:
			logsSetAside++
		}
	}
	if logsSetAside != 1 {
		t.Errorf("damage to %d of the log's files had the data set aside, and just one of them is in use", logsSetAside)
	}
}

func TestALoneReplicaDoesNotStartAgainFromGenesis(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	c.pay(200)
	h := c.replicas[0]
	c.kill(h)
	scribble(t, h, "/data/replica/state", ".sst")
	if _, err := c.open(h, c.options); !errors.Is(err, store.ErrCorrupt) {
		t.Fatalf("opening it gives %v", err)
	}
}

func TestAFailingDiskStopsTheReplica(t *testing.T) {
	t.Parallel()
	for name, fails := range map[string]func(errorfs.Op) bool{
		"log write": func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileWriteAt },
		"log sync": func(op errorfs.Op) bool {
			return op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "log-")
		},
		"checkpoint": func(op errorfs.Op) bool { return op.Kind == errorfs.OpCreate },
	} {
		c := newCluster(t, 3, 0)
		var full atomic.Bool
		h := c.replicas[0]
		h.wrap = func(fs vfs.FS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if full.Load() && fails(op) {
					return syscall.ENOSPC
				}
				return nil
			}))
		}
		c.up()
		full.Store(true)
		if c.pay(200); !errors.Is(h.err, syscall.ENOSPC) {
			t.Fatalf("%s: the replica's error is %v", name, h.err)
		}
		h.wrap, h.disk = nil, h.disk.CrashClone(vfs.CrashCloneCfg{})
		full.Store(false) // A store that was abandoned would go on trying, beside other tests.
		c.wantAgreement(200)
	}
}

func TestReplicasMustShareAGenesis(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	h := c.follower()
	c.kill(h)
	c.genesis.Customers++
	if _, err := c.open(h, c.options); err == nil || !strings.Contains(err.Error(), "settings") {
		t.Fatalf("opening its disk under other settings gives %v", err)
	}
	h.disk = memdisk.New()
	c.start(h)
	if c.pay(1); !c.until(time.Second, func() bool { return errors.Is(h.err, replication.ErrGenesis) }) {
		t.Fatalf("joining under other settings gives %v", h.err)
	}
}

func TestOneBadClockDoesNotMoveTime(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		for _, pick := range []func(*cluster) *host{(*cluster).leader, (*cluster).follower} {
			c := newCluster(t, 3, 0).up()
			p := escrow(protocol.Universal, slot("1", 1), "carol", c.now.Add(5*time.Second))
			c.member("wallet").ok(p)
			pick(c).skew = skew
			c.pay(3)
			c.wantState(p, protocol.Prepared)
			c.pass(6 * time.Second)
			if late := c.wantState(p, protocol.Refunded).SettledAt.Sub(p.Expiry); late > 250*ms {
				t.Fatalf("with a clock %v out, the refund is %v late", skew, late)
			}
		}
	}
}

func TestAPauseOfEveryReplicaDoesNotPutOffAnExpiry(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		c := newCluster(t, 1+2*int(seed%3), seed)
		c.trip = 40 * ms // So that some reports of the time are on their way.
		p := escrow(protocol.Universal, slot("1", 1), "carol", c.up().now.Add(5*time.Second))
		carol := c.member("carol")
		c.member("wallet").ok(p)
		c.pass(c.upTo(time.Second))
		for _, h := range c.replicas {
			h.paused = c.now.Add(10*time.Second + c.upTo(100*ms))
		}
		c.pass(9 * time.Second)
		if carol.ask(claim(p)).Refusal == protocol.OK {
			t.Fatalf("seed %d: a claim that was sent after the expiry succeeded", seed)
		}
		c.wantState(p, protocol.Refunded)
	}
}

// These times are simulated, so they are the protocol's and not the machine's.
func TestFailoverIsQuick(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for _, test := range []struct {
		trip, limit time.Duration
		dies        bool
	}{{ms, 400 * ms, true}, {ms, 1200 * ms, false}, {40 * ms, 800 * ms, true}, {40 * ms, 1500 * ms, false}} {
		var worst time.Duration
		for seed := range uint64(*seeds) {
			c := newCluster(t, 3+2*int(seed%2), seed)
			c.trip = test.trip
			c.up().pay(1)
			c.pass(c.upTo(time.Second))
			start := c.now
			if test.dies {
				c.kill(c.leader())
			} else {
				c.leader().paused = c.now.Add(time.Hour)
			}
			c.pay(1)
			worst = max(worst, c.now.Sub(start))
		}
		report := fmt.Sprintf("%+v: from losing the leader to a caller's next reply took up to %v", test, worst)
		if t.Log(report); worst > test.limit {
			t.Fail()
		}
	}
}

func TestReplicasFarApartKeepTheirLeaderAndReplaceIt(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for _, roundTrip := range []time.Duration{80 * ms, 200 * ms, 400 * ms} {
		var worst time.Duration
		for seed := range uint64(*seeds) {
			c := newCluster(t, 3+2*int(seed%2), seed)
			c.apart = roundTrip / 2
			c.up().pay(1)
			leader, term := c.leader(), c.leader().replica.group.Term()
			if c.pass(5*time.Second + c.upTo(time.Second)); c.leader() != leader || leader.replica.group.Term() != term {
				t.Fatalf("%v apart, seed %d: the lead changed", roundTrip, seed)
			}
			start := c.now
			leader.paused = c.now.Add(time.Hour)
			c.pay(1)
			worst = max(worst, c.now.Sub(start))
		}
		// A pre-vote, a vote, the new leader's first entry and the caller's each take a round trip.
		if t.Logf("%v apart: up to %v", roundTrip, worst); worst > 1200*ms+4*roundTrip {
			t.Error("the election was slow")
		}
	}
}

// A message takes as long as a follower's turn, so two requests for pre-votes often cross. It takes many seeds to see both rivals give way.
func TestDistantRivalsDoNotBothMakeWay(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	const roundTrip = 400 * ms
	for seed := range uint64(100) {
		c := newCluster(t, 3+2*int(seed%2), seed)
		c.apart = roundTrip / 2
		c.up().pay(1)
		c.pass(5*time.Second + c.upTo(time.Second))
		start := c.now
		c.leader().paused = c.now.Add(time.Hour)
		if c.pay(1); c.now.Sub(start) > 1200*ms+4*roundTrip {
			t.Errorf("seed %d: the next reply took %v", seed, c.now.Sub(start))
		}
	}
}

func TestADeafLeaderIsReplacedAsQuickly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		c := newCluster(t, 3+2*int(seed%2), seed)
		c.up().pay(1)
		c.pass(c.upTo(time.Second))
		start := c.now
		c.leader().deaf = true
		c.pay(1)
		if took := c.now.Sub(start); took > 1500*ms {
			t.Errorf("seed %d: the next reply took %v", seed, took)
		}
	}
}

func TestSlowDisksNeitherUnseatALeaderNorPreventAnElection(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for seed := range uint64(*seeds) {
		c := newCluster(t, 3+2*int(seed%2), seed)
		c.trip = 100 * ms
		leader := c.up().leader()
		for _, h := range c.replicas {
			h.slowDisk = time.Second
		}
		if c.pay(5); c.leader() != leader {
			t.Fatal("the lead changed")
		}
		c.kill(leader)
		c.pay(1)
	}
}

func TestSlowAcknowledgementsCostNeitherThroughputNorTheLead(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.trip = 100 * ms
	c.up().pay(1)
	term := c.leader().replica.group.Term()
	c.ackDelay = 10 * time.Second
	for i := range 4000 {
		sent := c.now
		c.member("wallet").do(&protocol.Transfer{Slot: slot("1", i), Payee: "carol", Amount: 1}, func(*protocol.Reply) {
			if took := c.now.Sub(sent); took < c.ackDelay || took > c.ackDelay+500*ms {
				t.Fatalf("transfer %d took %v", i, took)
			}
		})
		c.pass(5 * ms)
	}
	if c.pass(11 * time.Second); c.member("wallet").client.Pending() > 0 || c.leader().replica.group.Term() != term {
		t.Fatal("the leader did not see them all through")
	}
}

func TestALeaderIsGivenLongerWhileTheMachineIsStarved(t *testing.T) {
	t.Parallel()
	for failover, round := range map[int]time.Duration{1500: time.Second, 2400: 1500 * ms} {
		givesAStarvedLeader(t, failover, round)
	}
}

func givesAStarvedLeader(t *testing.T, failoverMS int, round time.Duration) {
	c := newCluster(t, 3, 0)
	c.directory.Ledgers[0].FailoverMS = failoverMS
	c.up()
	deposed := func() bool {
		c.pass(time.Second)
		was := c.leader()
		was.paused = c.now.Add(round)
		c.pass(2 * time.Second)
		return c.leader() != was
	}
	for _, h := range c.replicas {
		c.round(h, "", node.Strain(20*ms))
	}
	if deposed() {
		t.Error("one long round cost the leader its place")
	}
	for _, h := range c.replicas {
		c.round(h, "", node.Strain(ms))
	}
	if c.pass(15 * time.Second); !deposed() {
		t.Error("it is still given longer, when the machine is only busy")
	}
}

// The replicas are told that they wait for a CPU, but nothing is really slow.
func TestAStarvedLedgerKeepsItsPublishedFailover(t *testing.T) {
	t.Parallel()
	for fault, strike := range map[string]func(*cluster){
		"paused":    func(c *cluster) { c.leader().paused = c.now.Add(time.Hour) },
		"deaf":      func(c *cluster) { c.leader().deaf = true },
		"hung disk": func(c *cluster) { c.leader().slowDisk = time.Hour },
	} {
		for i, wait := range []time.Duration{0, 3 * ms, 5 * ms, 7 * ms, 10 * ms, 20 * ms, time.Second} {
			c := newCluster(t, 3+2*(i%2), 0).up()
			c.pass(time.Second)
			for _, h := range c.replicas {
				c.round(h, "", node.Strain(wait))
			}
			start := c.now
			strike(c)
			c.pay(1)
			if took, bound := c.now.Sub(start), c.directory.Ledger("L").Bounds().Failover; took > bound {
				t.Errorf("%s, with waits of %v: the next commit took %v, and the bound is %v", fault, wait, took.Round(ms), bound)
			}
		}
	}
}

func TestALeaderWhoseEveryRoundIsLongStillCommits(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	leader, answered := c.leader(), 0
	for i := range 20 {
		leader.paused = c.now.Add(400 * ms)
		c.member("wallet").do(&protocol.Transfer{Slot: slot("1", i), Payee: "carol", Amount: 1}, func(*protocol.Reply) { answered++ })
		c.pass(400 * ms)
	}
	if c.leader() != leader || answered < 14 {
		t.Errorf("%d of 20 were answered; it still leads: %v", answered, c.leader() == leader)
	}
}
