package comet

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// These run on a simulated clock, so they measure the timeouts and not the machine.
func TestEntriesWaitNoLongerThanTheTimeoutsAllow(t *testing.T) {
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

// Slow disks and starved processes look like this too.
func TestTimeoutsFollowACommitteeThatIsSlowAllOver(t *testing.T) {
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

// When more than f miss their turns the fault is not theirs, and hurried rounds would only fail too.
func TestNoMoreThanFProposersAreHurried(t *testing.T) {
	s := newSuspects(7)
	for member, want := range []int{1, 2, 0, 1, 2, 0} {
		s.missed(time.Now(), member)
		hurried := 0
		for i := range 7 {
			if s.has(i) {
				hurried++
			}
		}
		if hurried != want {
			t.Errorf("after %d missed turns, %d are hurried", member+1, hurried)
		}
	}
}

// A wait for a repeat counts as slow voting. If slow voting put off repeats, each loss would make the next cost more.
func TestLossesDoNotCompound(t *testing.T) {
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

func TestALiarCannotWinBackItsTimeoutForEveryTurn(t *testing.T) {
	s, now, stalls := newSuspects(7), time.Now(), 0
	for range 600 { // A turn every 100 ms, with a proposal between each two.
		now = now.Add(100 * time.Millisecond)
		if s.heard(now, 0); !s.has(0) {
			stalls++
		}
		s.missed(now, 0)
	}
	if stalls > 10 {
		t.Errorf("it was waited for %d times in a minute", stalls)
	}
	s.missed(now, 1)
	s.missed(now, 2)
	if !s.has(0) || s.has(1) || s.has(2) {
		t.Error("when two others were slow for once, they should have been excused, and it not")
	}
}
