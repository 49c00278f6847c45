package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A listing has a letter for each replica: v for a voter, s for a spare, f for a follower, and a dash for one that is not listed.

// newListed makes a ledger that is founded by its voters. Nothing is started.
func newListed(t testing.TB, listing string, seed uint64) *cluster {
	c := newCluster(t, len(listing), seed)
	for i, h := range c.replicas {
		if listing[i] != 'v' {
			h.disk = memdisk.New()
		}
		t.Cleanup(func() { c.kill(h) })
	}
	c.sign(listing)
	return c
}

func (c *cluster) nth(i int) *host { return c.hosts[fmt.Sprint("L/", i)] }

// sign makes the ledger's next entry.
func (c *cluster) sign(listing string) {
	serial := c.directory.Member(c.replicas[0].name).Firm.Serial + 1
	d := &config.Directory{Format: config.Format, Ledgers: slices.Clone(c.directory.Ledgers)}
	c.replicas = nil
	for i, letter := range listing {
		if h := c.nth(i); letter != '-' {
			c.replicas, d.Members = append(c.replicas, h), append(d.Members, config.Member{
				Name: h.name, Role: config.Replica, Key: pub(h.name), Ledger: "L", Firm: &protocol.Entry{Identity: pub(h.name), Serial: serial},
				Duty: map[rune]directory.Duty{'s': directory.Spare, 'f': directory.Follower}[letter],
			})
		}
	}
	d.Members = append(d.Members, slices.DeleteFunc(slices.Clone(c.directory.Members), func(m config.Member) bool { return m.Role == config.Replica })...)
	must(c.t, d.Index())
	c.directory = d
}

// tell gives a member the latest directory.
func (c *cluster) tell(h *host) {
	if h.directory = nil; h.disk != nil {
		c.later(h, 0, func() {
			c.round(h, "", node.Reload{Config: &config.Node{File: config.File{Name: h.name}, Key: h.key, Network: c.directory}})
		})
	} else if m, ok := h.core.(*member); ok && m.client != nil {
		m.client.Relist(c.directory.Ledger("L"))
		c.round(h, "", nil)
	}
}

// list signs an entry, tells everybody, and starts the newcomers.
func (c *cluster) list(listing string) {
	before := c.replicas
	c.sign(listing)
	for _, m := range c.directory.Members {
		h := c.hosts[m.Name]
		if c.tell(h); h.disk != nil && h.core == nil && !slices.Contains(before, h) {
			c.start(h)
		}
	}
}

// hasVoters reports whether the leader's members are just some replicas, given by their digits, and all count.
func (c *cluster) hasVoters(want string) bool {
	if c.leader() == nil {
		return false
	}
	s := c.leader().replica.Status()
	return strings.ReplaceAll(strings.Join(s.Voters, ""), "L/", "") == want && len(s.Demoted) == 0 && s.Serial > 0
}

func (c *cluster) awaitVoters(want string, limit time.Duration) {
	c.t.Helper()
	if !c.until(limit, func() bool { return c.hasVoters(want) }) {
		for _, h := range c.replicas {
			if h.core != nil {
				c.t.Logf("%s: %v, %+v", h.name, h.replica.Unready(), h.replica.Status())
			}
		}
		c.t.Fatalf("waited %v for the voters to be %s", limit, want)
	}
}

// payUntilVoters returns how many payments it made, none of which took longer than some time.
func (c *cluster) payUntilVoters(want string, each time.Duration) (paid int) {
	c.t.Helper()
	for end := c.now.Add(demotion); !c.hasVoters(want) && c.now < end; paid++ {
		c.payWithin(each, "a change to "+want)
		c.pass(20 * ms)
	}
	c.awaitVoters(want, time.Second)
	return paid
}

var changes = []struct{ from, to, voters string }{
	{"v--", "vvv", "012"}, {"vvv--", "vvvvv", "01234"}, {"vvvvv", "ffvvv", "234"}, {"vvv-", "fvvv", "123"},
	{"vvv", "ffv", "2"}, {"v-", "fv", "1"}, {"vvv---", "fffvvv", "345"}, {"vvvv", "vvvf", "012"},
}

func TestMembersChangeWithNoPauseInPayments(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for _, change := range append(changes, struct{ from, to, voters string }{"vvvv", "vvv-", "012"}) {
		c := newListed(t, change.from, 0).up()
		c.member("carol") // A leader that has only just started waits for its connectors.
		c.pay(200)        // So that newcomers need a snapshot.
		c.list(change.to)
		paid := 200 + c.payUntilVoters(change.voters, 50*ms)
		c.wantAgreement(paid)
		// The new members need nobody else, even after a power cut.
		for i := range change.to {
			c.powerOff(c.nth(i), 0)
		}
		for _, digit := range change.voters {
			c.start(c.nth(int(digit - '0')))
		}
		c.payWithin(5*time.Second, "a power cut")
		c.wantAgreement(paid + 1)
	}
}

// Each run stops the world at one more of the moments at which any replica's term or roster changes.
func TestAChangeOfMembersOutlastsAFaultAtEachStep(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	faults := map[string]func(c *cluster, leader *host, old map[*host]*memdisk.Disk){
		"a power cut": func(c *cluster, _ *host, _ map[*host]*memdisk.Disk) {
			for _, h := range c.replicas {
				c.powerOff(h, 0)
			}
		},
		"the leader dies":       func(c *cluster, h *host, _ map[*host]*memdisk.Disk) { c.kill(h) },
		"the leader is cut off": func(c *cluster, h *host, _ map[*host]*memdisk.Disk) { c.sever(h) },
		"the leader is paused":  func(c *cluster, h *host, _ map[*host]*memdisk.Disk) { h.paused = c.now.Add(2500 * ms) },
		"the leader's disk is old": func(c *cluster, h *host, old map[*host]*memdisk.Disk) {
			if c.kill(h); h.replica.group.Size() > 2 && h.replica.group.Serial() > 0 || len(old) > 2 && c.directory.Member("L/1").Duty == directory.Voter {
				h.disk = old[h]
			}
		},
	}
	some := changes[:1]
	if slow.Wanted() {
		some = changes
	}
	for _, change := range some {
		for name, fault := range faults {
			t.Run(change.to+"/"+name, func(t *testing.T) {
				t.Parallel()
				for step, done := 0, false; !done; step++ {
					c := newListed(t, change.from, uint64(step)).up()
					c.trace = nil
					leader, old := c.leader(), map[*host]*memdisk.Disk{}
					for _, h := range c.replicas {
						old[h] = h.backUp()
					}
					c.pay(2)
					c.list(change.to)
					rosters := func() (all string) {
						for _, h := range c.replicas {
							all += fmt.Sprint(h.replica.group.Term(), h.replica.group.Serial(), h.replica.group.Size())
						}
						return all
					}
					for range step {
						was := rosters()
						done = !c.until(3*time.Second, func() bool { return rosters() != was })
					}
					fault(c, leader, old)
					c.pass(3 * time.Second)
					c.heal(leader)
					c.up().pay(1)
					c.awaitVoters(change.voters, 30*time.Second)
					c.wantAgreement(3)
				}
			})
		}
	}
}

func TestALedgerGoesOnIfOnlyTheMemberThatIsGoingOutHasTheRecord(t *testing.T) {
	t.Parallel()
	c := newListed(t, "vvvf", 0).up()
	c.pass(time.Second)
	leader, going := c.nth(0), c.nth(2)
	if c.leader() != leader {
		t.Fatal("set-up: another leads")
	}
	c.link(leader, c.nth(1)).held, c.link(leader, c.nth(3)).held = true, true
	c.list("vvfv")
	c.await("the record", time.Second, func() bool { return going.replica.group.Serial() == 0 })
	c.sever(leader)
	c.await("another to lead", 3*time.Second, func() bool {
		if going.replica.group.Term() > leader.replica.group.Term() {
			if _, vote := going.replica.log.Vote(); vote == roster.ID(going.name) {
				t.Fatal("it has stood")
			}
		}
		return c.leader() != nil && c.leader() != leader
	})
	c.heal(leader)
	c.awaitVoters("013", demotion)
}

func TestASpareTakesALostVotersPlaceAndGivesItBack(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for lost, voters := range []string{"123", "023", "013"} {
		c := newListed(t, "vvvsf", 0).up()
		c.pay(1)
		c.sever(c.nth(lost))
		paid := 1 + c.payUntilVoters(voters, c.directory.Ledger("L").Bounds().Failover)
		// The ledger can now spare another.
		c.pass(2 * c.trip)
		second := c.leader()
		c.kill(second)
		c.payWithin(c.directory.Ledger("L").Bounds().Failover, "a second loss")
		if c.pass(2 * demotion); slices.Contains(c.leader().replica.Status().Voters, "L/4") {
			t.Fatal("a follower was given a vote")
		}
		c.heal(c.nth(lost))
		c.start(second)
		c.awaitVoters("012", demotion)
		c.wantAgreement(paid + 1)
	}
}

func TestALedgerGrowsOnlyOnceEveryNewcomerHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := newListed(t, "v--", 0).up()
	c.list("vvv")
	c.kill(c.nth(2))
	if c.pass(demotion); !c.hasVoters("0") || c.nth(1).ready() {
		t.Fatalf("with one newcomer down, the leader has %+v", c.leader().replica.Status())
	}
	c.start(c.nth(2))
	c.awaitVoters("012", 2*time.Second)
}

func TestALeaderWithAnOldDirectoryUndoesNoChange(t *testing.T) {
	t.Parallel()
	c := newListed(t, "vvvf", 0).up()
	first := c.leader()
	c.sign("vvfv")
	c.tell(first)
	c.tell(c.nth(3))
	c.awaitVoters("013", 3*time.Second)
	first.replica.group.Stop()
	c.nth(3).replica.group.Stop()
	if c.pass(5 * time.Second); c.leader() == first { // Its heir was the one that would not stand.
		c.kill(first)
		c.pass(3 * time.Second)
	}
	if s := c.leader().replica.Status(); c.leader() != c.nth(1) || slices.Contains(s.Voters, "L/2") {
		t.Fatalf("%s leads, with %+v", c.leader().name, s)
	}
}

func TestADiskFromBeforeTheLedgerGrewDoesNotServeAlone(t *testing.T) {
	t.Parallel()
	c := newListed(t, "v--", 0).up()
	c.pay(1)
	h := c.nth(0)
	disk, image, oldDirectory := h.backUp(), h.backUp(), c.directory
	c.restart(h, h.disk)
	c.up().list("vvv")
	c.awaitVoters("012", 3*time.Second)
	c.pay(1)
	c.sever(h)
	c.restart(h, disk)
	if c.pass(demotion); h.serving() {
		t.Fatal("it serves")
	}
	c.heal(h)
	c.wantAgreement(2)

	// If its directory is as old, nothing on it can tell. It must stop when it is found, and for good.
	c.awaitVoters("012", 3*time.Second)
	for _, restartsFirst := range []bool{false, true} {
		h.directory = oldDirectory
		c.sever(h)
		clear(c.leaders)
		c.restart(h, image.CrashClone(vfs.CrashCloneCfg{}))
		c.pass(time.Second)
		if restartsFirst {
			c.kill(h)
		}
		c.heal(h)
		c.tell(h)
		for range 2 {
			if h.core == nil {
				c.start(h)
			}
			c.await("it to stay out", 3*time.Second, func() bool { return errors.Is(h.replica.Unready(), replication.ErrOtherHistory) })
			c.pass(time.Second)
			c.kill(h)
		}
	}
	c.restart(h, memdisk.New())
	c.wantAgreement(2)
}

func TestAFollowerIsCurrentAndSlowsNoCommit(t *testing.T) {
	t.Parallel()
	for _, listing := range []string{"vf", "vvvf"} {
		c := newListed(t, listing, 0).up()
		h := c.nth(len(listing) - 1)
		wantCurrent := func() {
			c.pay(1)
			end := c.leader().replica.log.End()
			c.await("the follower to have it", 10*ms, func() bool { return h.replica.log.Synced() >= end.Index })
		}
		for _, fault := range []func(){func() { h.slowDisk = time.Second }, func() { c.sever(h) }, func() { c.kill(h) }} {
			wantCurrent()
			fault()
			for range 100 {
				c.payWithin(20*ms, "a fault of the follower")
				c.pass(50 * ms)
			}
			c.restart(c.nth(0), c.nth(0).disk)
			c.payWithin(4*time.Second, "a restart")
			h.slowDisk = 0
			c.heal(h)
			c.up().pass(5 * time.Second)
		}
		wantCurrent()
		c.wantAgreement(3*102 + 1)
	}
}

func TestALoneVoterOnAnOldDiskCatchesUpFromItsFollower(t *testing.T) {
	t.Parallel()
	c := newListed(t, "vf", 0).up()
	old := c.nth(0).backUp()
	c.pay(100)
	c.pass(100 * ms)
	c.restart(c.nth(0), old)
	c.up().pay(1)
	c.wantAgreement(101)
}

func TestALoneVoterThatWentBackDoesNotTakeItsFollowerWithIt(t *testing.T) {
	t.Parallel()
	c := newListed(t, "vf", 0).up()
	old, h := c.nth(0).backUp(), c.nth(1)
	c.pay(3)
	c.pass(100 * ms)
	end := h.replica.log.End()
	c.kill(h)
	c.restart(c.nth(0), old)
	c.pass(5 * time.Second)
	c.start(h)
	if c.pass(demotion); !h.replica.log.Has(end) || !errors.Is(h.replica.Unready(), replication.ErrOtherHistory) {
		t.Fatalf("its log went to %v, and now goes to %v. It says: %v", end, h.replica.log.End(), h.replica.Unready())
	}
}

func TestALeaderThatIsToldToStopHandsOverFirst(t *testing.T) {
	t.Parallel()
	for _, gone := range []int{0, 1} {
		c := newCluster(t, 3, 0).up()
		for range gone {
			c.kill(c.follower())
		}
		c.pay(1)
		c.pass(demotion)
		h := c.leader()
		h.replica.group.Stop()
		c.await("it to be relieved", 300*ms, h.replica.group.Relieved)
		if c.payWithin(20*ms, "a handover"); c.leader() == h {
			t.Fatal("it still leads")
		}
		c.restart(h, h.disk)
		c.payWithin(300*ms, "a restart")
		c.wantAgreement(3)
	}
}

func TestNothingConfirmedIsLostAsMembersChange(t *testing.T) {
	slow.Medium(t)
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			least := 1 + 2*min(int(seed%3), 1)
			s := stormOver(newListed(t, (strings.Repeat("v", least) + "fffff")[:6], seed))
			s.trace, s.pace = nil, 200*ms
			s.needsDisk = func(h *host) bool { return least == 1 || len(s.amnesic) > 0 && !s.amnesic[h] }
			var voters string
			for range 8 {
				listing := []byte("ffssff")
				for _, i := range s.random.Perm(6)[:least+s.random.IntN(6-least)] {
					listing[i] = 'v'
				}
				voters = ""
				before := s.directory
				s.sign(string(listing))
				for i, h := range s.replicas {
					if h.directory == nil {
						h.directory = before
					}
					if s.after(s.upTo(time.Second>>s.random.IntN(6)), func() { s.tell(h) }); listing[i] == 'v' {
						voters += fmt.Sprint(i)
					}
				}
				for range 4 {
					// Most faults come while a change is pending.
					s.until(s.upTo(4*time.Second), func() bool { return s.leader() != nil && s.leader().replica.group.Serial() == 0 })
					s.pass(s.upTo(4 * (s.trip + s.sync) >> s.random.IntN(5)))
					s.fault()
				}
			}
			s.settle()
			s.awaitVoters(voters, 30*time.Second)
		})
	}
}

func TestALedgerOfTwoVotersIsFragile(t *testing.T) {
	t.Parallel()
	c := newListed(t, "vvv", 0).up()
	c.list("vvf")
	if c.awaitVoters("01", 3*time.Second); !c.until(time.Second, func() bool { return c.leader().replica.fragile }) {
		t.Error("it does not tell its callers that a restart is an outage")
	}
}

func TestAStartThatOnlyAFollowerHeardOfKeepsNobodyOut(t *testing.T) {
	t.Parallel()
	c := newListed(t, "vvvf", 0).up()
	c.pay(1)
	h, follower := c.nth(0), c.nth(3)
	c.kill(c.nth(1))
	c.kill(c.nth(2))
	for range 3 {
		c.restart(h, h.disk)
		c.pass(200 * ms)
	}
	c.kill(follower)
	c.restart(h, memdisk.New())
	c.start(c.nth(1))
	c.start(c.nth(2))
	c.await("the voters to serve", 10*time.Second, h.serving)
	c.up().pay(1)
}

func TestANameCanBeUsedAgainWhileAFollowerIsAway(t *testing.T) {
	t.Parallel()
	for _, place := range []string{"a", "b", "c", "d"} {
		c := newListed(t, "vvvf", 0)
		c.nth(1).place, c.nth(2).place = "old 1"+place, "old 2"+place
		c.up().pay(1)
		for _, h := range []*host{c.nth(1), c.nth(2), c.nth(1), c.nth(2)} {
			c.restart(h, h.disk)
			c.up().pass(time.Second)
		}
		c.kill(c.nth(3))
		c.list("vfff")
		c.awaitVoters("0", 5*time.Second)
		c.list("v--f")
		for _, h := range []*host{c.nth(1), c.nth(2)} {
			c.kill(h)
			h.disk, h.place = memdisk.New(), place
		}
		c.pass(10 * time.Second)
		c.list("vvvf")
		c.awaitVoters("012", 5*time.Second)
		c.up().restart(c.nth(0), c.nth(0).disk)
		c.up().pay(1)
	}
}
