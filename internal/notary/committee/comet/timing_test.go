package comet

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"

	"example.com/relay/lab/testkit/slow"
)

// These run on a simulated clock, so they measure the timeouts and not the machine.
func TestEntriesWaitNoLongerThanTheTimeoutsAllow(t *testing.T) {
	slow.Test(t)
	for _, world := range []struct {
		dead, far int // How many members, on consecutive turns, are dead or 100 ms from the rest.
		within    time.Duration
	}{
		{within: 50 * time.Millisecond},
		{dead: 2, within: 700 * time.Millisecond},
		{far: 2, within: 700 * time.Millisecond},
		{far: 3, within: 700 * time.Millisecond},
	} {
		t.Run(fmt.Sprintf("dead=%d/far=%d", world.dead, world.far), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := newGeneration(t, 7, 0)
				c.commit("first")
				turns := c.logs[0].chain.turns
				c.cut(turns[:world.dead]...)
				c.delay(turns[:world.far], 100*time.Millisecond)
				waits := c.waits(turns[6], 200, 20*time.Millisecond)
				t.Logf("median %v, worst %v", waits[len(waits)/2], slices.Max(waits))
				if slices.Max(waits) > world.within {
					t.Errorf("an entry took more than %v", world.within)
				}
			})
		})
	}
}

// The others decide the block before its turn just before its votes come. It must still be given time to propose.
func TestAMemberWhoseVotesComeLastIsNotTakenForDead(t *testing.T) {
	slow.Medium(t)
	simulate(t, func(t *testing.T) {
		c := newGeneration(t, 7, 0)
		c.commit("first")
		turns := c.logs[0].chain.turns
		c.delayBy(func(from, to int) time.Duration {
			far, chain := turns[:3], c.logs[from].chain
			switch {
			case slices.Contains(far, from) == slices.Contains(far, to):
				return 0
			case from == far[0] && chain.proposer(int64(chain.height())+1, 1) == from:
				return 105 * time.Millisecond
			}
			return 100 * time.Millisecond
		})
		if worst := slices.Max(c.waits(turns[6], 200, 20*time.Millisecond)); worst > 700*time.Millisecond {
			t.Errorf("an entry took %v", worst)
		}
	})
}

// Slow disks and starved processes look like this too.
func TestTimeoutsFollowACommitteeThatIsSlowAllOver(t *testing.T) {
	slow.Medium(t)
	const delay = 600 * time.Millisecond
	simulate(t, func(t *testing.T) {
		c := newGeneration(t, 7, 0)
		c.commit("first")
		c.delayIf(func(int, int) bool { return true }, delay)
		waits := c.waits(0, 200, 100*time.Millisecond)
		t.Logf("median %v, worst %v", waits[len(waits)/2], slices.Max(waits))
		if waits[len(waits)/2] > 7*delay { // Two heights, of three delays each, and a little.
			t.Error("most entries waited for rounds that failed")
		}
	})
}

// minSuspicion is for how long members once hurried a proposer after its first miss. The attack of bug 33 is timed by it.
const minSuspicion = 250 * time.Millisecond

// racing is whether the race detector is on.
var racing bool

// oneThreadIfRacing works round golang/go#78156. A simulated clock's timers share one context in the race detector,
// which crashes if two goroutines fire them at once. That happens with timers that are due as they are set, as the engine's often are.
func oneThreadIfRacing(t *testing.T) {
	if racing {
		threads := runtime.GOMAXPROCS(1)
		t.Cleanup(func() { runtime.GOMAXPROCS(threads) })
	}
}

// simulate runs a test on a simulated clock.
func simulate(t *testing.T, test func(*testing.T)) {
	oneThreadIfRacing(t)
	synctest.Test(t, test)
}

// delay holds back, in order, the packets between some members and the rest.
func (c *committee) delay(far []int, by time.Duration) {
	c.delayIf(func(from, to int) bool { return slices.Contains(far, from) != slices.Contains(far, to) }, by)
}

func (c *committee) delayIf(slow func(from, to int) bool, by time.Duration) {
	c.delayBy(func(from, to int) time.Duration {
		if slow(from, to) {
			return by
		}
		return 0
	})
}

func (c *committee) delayBy(delay func(from, to int) time.Duration) {
	previous := map[[2]int]chan struct{}{}
	c.setLoss(func(from, to int, packet []byte) bool {
		by := delay(from, to)
		if by == 0 {
			return false
		}
		log, before, done := c.logs[to], previous[[2]int{from, to}], make(chan struct{})
		previous[[2]int{from, to}] = done
		time.AfterFunc(by, func() {
			if before != nil {
				<-before
			}
			log.Receive(from, packet)
			close(done)
		})
		return true
	})
}

// waits offers entries at a steady pace, and returns how long each took to reach one member, in order.
func (c *committee) waits(member, entries int, every time.Duration) (waits []time.Duration) {
	start := time.Now()
	for offered := 0; len(waits) < entries; time.Sleep(time.Millisecond) {
		if offered < entries && time.Since(start) >= time.Duration(offered)*every {
			c.offer(fmt.Sprint(offered))
			offered++
		}
		c.mu.Lock()
		for c.has[member][fmt.Sprint(len(waits))] {
			waits = append(waits, time.Since(start)-time.Duration(len(waits))*every)
		}
		c.mu.Unlock()
		if time.Since(start) > time.Minute {
			c.t.Fatal("the log has stalled")
		}
	}
	slices.Sort(waits)
	return waits
}

// A wait for a repeat counts as slow voting. If slow voting put off repeats, each loss would make the next cost more.
func TestLossesDoNotCompound(t *testing.T) {
	slow.Medium(t)
	simulate(t, func(t *testing.T) {
		const entries = 100
		c, random := newCommittee(t), rand.New(rand.NewPCG(1, 2))
		c.setLoss(func(int, int, []byte) bool { return random.IntN(4) == 0 })
		start := time.Now()
		for i := range entries {
			c.commit(fmt.Sprint(i))
		}
		mean := time.Since(start) / entries
		if t.Logf("mean %v", mean); mean > 10*stallAfter {
			t.Error("losses have stretched the timeouts")
		}
	})
}

// Every packet takes a second for a while, and then 1 ms. A minute later, a proposer that votes and does not propose is given no more than the plain timeout.
func TestASlowSpellIsForgottenByAnIdleLog(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError)) // Rounds do keep failing.
	simulate(t, func(t *testing.T) {
		c := newCommittee(t)
		c.commit("first")
		c.delayIf(func(int, int) bool { return true }, time.Second)
		for i := range 4 {
			c.commit(fmt.Sprint("slowly ", i))
		}
		time.Sleep(10 * time.Second)
		c.delayIf(func(int, int) bool { return true }, time.Millisecond)
		time.Sleep(time.Minute)
		synctest.Wait()
		carry, mute := c.lose, c.logs[0].chain.proposer(int64(c.logs[0].chain.height()+1), 0)
		c.setLoss(func(from, to int, data []byte) bool {
			return from == mute && slices.ContainsFunc(messages(data), isPart) || carry(from, to, data)
		})
		start := time.Now()
		c.commit("a lapse")
		if waited := time.Since(start); waited > logBound(1, time.Millisecond, 0) {
			t.Errorf("the entry waited %v", waited)
		}
		c.setLoss(nil)
		time.Sleep(time.Second) // For the packets on their way.
	})
}

// Members 0 and 3 of seven are faulty, and make their own rounds slow. They skip all the honest proposers but the last.
func TestASlowSpellIsForgottenThoughProposersAreSkipped(t *testing.T) {
	tempo, now := tempo{voting: make([]time.Duration, 7)}, time.Now()
	round := func(proposer int, lasts time.Duration) {
		tempo.step(now, &cstypes.RoundState{Step: cstypes.RoundStepPrevote}, proposer)
		now = now.Add(lasts)
		tempo.step(now, &cstypes.RoundState{Step: cstypes.RoundStepCommit}, proposer)
	}
	for proposer := range 7 {
		round(proposer, 2*time.Second)
	}
	for end := now.Add(time.Minute); now.Before(end); {
		round(0, time.Second)
		round(3, time.Second)
		round(6, 2*time.Millisecond)
	}
	if usual := time.Duration(tempo.usual.Load()); usual > 3*time.Millisecond {
		t.Errorf("a minute after the slow spell, votes are thought to take %v", usual)
	}
}

// Every packet takes 300 ms, which stands for a message and a slow sync, and all seven are honest. Once
// that has been learned, an entry needs one round. A pause in which nothing has changed must not cost it more.
func TestASlowCommitteeIsNoSlowerAfterAPause(t *testing.T) {
	slow.Medium(t)
	const delay = 300 * time.Millisecond
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError)) // Rounds do keep failing.
	for _, pause := range []time.Duration{20 * time.Second, 35 * time.Second} {
		t.Run(fmt.Sprint("pause=", pause), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := newGeneration(t, 7, 0)
				c.commit("first")
				c.delayIf(func(int, int) bool { return true }, delay)
				for i := range 5 {
					c.commit(fmt.Sprint("learning ", i))
				}
				time.Sleep(pause)
				start := time.Now()
				c.commit("a lapse")
				if waited := time.Since(start); waited > 7*delay { // Allows for one round that fails.
					t.Errorf("the entry waited %v", waited)
				}
				c.setLoss(func(int, int, []byte) bool { return true })
				time.Sleep(time.Second) // For the packets on their way.
			})
		})
	}
}

// Empty blocks confirm a slow committee's tempo. They must be few, and must end with the slowness.
func TestAnIdleLogMakesFewBlocksWhileSlowAndNoneAfter(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError)) // Rounds do keep failing.
	simulate(t, func(t *testing.T) {
		c := newCommittee(t)
		blocksIn := func(pause time.Duration) uint64 {
			before := c.logs[0].chain.height()
			time.Sleep(pause)
			return c.logs[0].chain.height() - before
		}
		c.commit("first")
		c.delayIf(func(int, int) bool { return true }, 100*time.Millisecond)
		for i := range 4 {
			c.commit(fmt.Sprint("slowly ", i))
		}
		if blocks := blocksIn(4 * tempoKept); blocks == 0 || blocks > 12 {
			t.Errorf("%d blocks in two slow minutes", blocks)
		}
		c.delayIf(func(int, int) bool { return true }, time.Millisecond)
		time.Sleep(time.Minute)
		if blocks := blocksIn(4 * tempoKept); blocks > 0 {
			t.Errorf("%d blocks in two quick minutes", blocks)
		}
		c.setLoss(nil)
		time.Sleep(time.Second) // For the packets on their way.
	})
}
