package comet

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"

	"example.com/relay/lab/testkit/slow"
)

var (
	searches = flag.Uint64("searches", 4, "how many searches TestPlanner runs for each size of committee")
	plans    = flag.Int("plans", 400, "how many plans each search tries")
	transit  = flag.Duration("transit", time.Millisecond, "how long every packet takes")
	laden    = flag.Bool("laden", false, "have the members' waits stretched as by a full block's backlog")
)

// A habit is something that the faulty members do in every round of one proposer's.
type habit struct {
	turn  int           // The proposer's place in the order, counting from the first faulty member.
	cue   int           // 0 is the round's start, and 1 and 2 its first honest prevote and precommit.
	wait  time.Duration // After the cue.
	grows bool          // The wait grows with the round, as the timeouts do.
	deed  deed
	to    uint // A bit for each place in the order.
}

type deed int

const (
	doPropose deed = iota
	doProposeJunk
	doPrevote // For the round's proposal.
	doPrevoteNil
	doPrecommit
	doPrecommitNil
	doBoast // Of being far ahead. A member that has asked is sent the round's block, if the faulty members' precommits would decide it.
	deeds
)

// A plan is the same at every height, so one that wins a height wins them all.
type plan struct {
	members, second int // The place of the second faulty member, if there is one.
	skip            uint64
	habits          []habit
}

// vary makes a few changes at random.
func (p plan) vary(d dice) plan {
	p.habits = slices.Clone(p.habits)
	for range 1 + d.IntN(4) {
		fresh := habit{
			turn: pick(d, 0, p.second, d.IntN(p.members), d.IntN(p.members)), cue: d.IntN(3), grows: d.chance(0.3), deed: deed(d.IntN(int(deeds))),
			wait: pick[time.Duration](d, 0, 0, 0, 0, 2, 4, 6, 15, 19, 45, 65, 95, 135, 145, 190, 240, 290, 540, 740) * time.Millisecond,
			to:   pick(d, 1<<d.IntN(p.members), d.UintN(1<<p.members), 1<<p.members-1-1<<d.IntN(p.members)),
		}
		i := d.IntN(len(p.habits) + 1)
		if i == len(p.habits) || len(p.habits) < 6*p.members && d.chance(0.3) {
			p.habits = append(p.habits, fresh)
			continue
		}
		switch h := &p.habits[i]; d.IntN(8) {
		case 0, 1:
			p.habits = slices.Delete(p.habits, i, i+1)
		case 2:
			h.cue = fresh.cue
		case 3, 4:
			h.wait, h.grows = fresh.wait, fresh.grows
		case 5:
			h.to ^= 1 << d.IntN(p.members)
		case 6:
			copied := *h
			copied.turn = fresh.turn
			p.habits = append(p.habits, copied)
		case 7:
			p.skip = d.Uint64N(3)
		}
	}
	return p
}

// play returns how long the plan keeps an entry that every honest member has out of the log. Every packet takes the same time, and none is lost.
func (p plan) play(t *testing.T, laden bool, watched time.Duration) (waited time.Duration) {
	delay := *transit
	c := newGeneration(t, p.members, 0)
	for time.Sleep(time.Second); c.logs[0].chain.height() == 0; { // The engine always makes a first block.
		time.Sleep(time.Second)
	}
	synctest.Wait()
	first := int64(c.logs[0].chain.height() + 1)
	var order []int
	for round := range int32(p.members) {
		order = append(order, c.logs[0].chain.proposer(first, round))
	}
	faulty := slices.Compact([]int{order[0], order[p.second]})
	honest := slices.DeleteFunc(slices.Clone(order), func(m int) bool { return slices.Contains(faulty, m) })
	for _, member := range faulty {
		c.stops[member]()
	}
	c.delayIf(func(int, int) bool { return true }, delay)
	carry, over := c.lose, false
	after := func(wait time.Duration, do func()) {
		time.AfterFunc(wait, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			if !over {
				do()
			}
		})
	}

	keys := map[int]ed25519.PrivKey{}
	for _, member := range faulty {
		keys[member] = c.signer(member)
	}
	plot := newPlot(p, order, keys)
	plot.after, plot.send = after, func(from, to int, data []byte) { carry(from, to, data) }
	look := func() {
		for _, member := range honest {
			if height := int64(c.logs[member].chain.height() + 1); plot.views[height] == nil {
				plot.look(&c.logs[member].Committee, c.disks[member], blockGap*time.Duration(min(height-first, 1)))
			}
		}
	}
	c.setLoss(func(from, to int, data []byte) bool {
		if over || to != faulty[0] {
			return over || slices.Contains(faulty, to) || carry(from, to, data)
		}
		after(delay, func() {
			look()
			if plot.hear(from, data) {
				after(2*delay, look)
			}
		})
		return true
	})

	after(0, look)
	for _, member := range honest {
		if pool := c.logs[member].pool; laden {
			pool.mu.Lock()
			pool.sizes[member] += maxBlock
			pool.mu.Unlock()
		}
		c.logs[member].Offer(honest[0], []byte("a lapse"))
	}
	for began := time.Now(); !over; {
		time.Sleep(10 * time.Millisecond)
		c.mu.Lock()
		waited = time.Since(began)
		over = waited >= watched || !slices.ContainsFunc(honest, func(member int) bool { return !c.has[member]["a lapse"] })
		c.mu.Unlock()
	}
	time.Sleep(2 * delay) // For the packets on their way.
	return waited
}

// attackBound is what is left for the log of the 2 s in which a payment is refunded under attack, if nothing else takes any time.
const attackBound = 2 * time.Second

// TestPlanner holds the log to its bound while the faulty members are at work, with nothing else amiss. It knows no attack.
// It varies a plan at random, and keeps each change that makes an honest entry wait no less.
func TestPlanner(t *testing.T) {
	slow.Heavy(t)
	level := slog.SetLogLoggerLevel(slog.LevelError) // Rounds do keep failing.
	t.Cleanup(func() { slog.SetLogLoggerLevel(level) })
	oneThreadIfRacing(t)
	for _, members := range []int{4, 7} {
		for seed := *firstSeed; seed < *firstSeed+*searches; seed++ {
			t.Run(fmt.Sprint(members, "/", seed), func(t *testing.T) {
				t.Parallel()
				bound := logBound(members/3, *transit, 0)
				if *laden {
					bound = attackBound
				}
				d, best, longest := dice{rand.New(rand.NewPCG(seed, 0))}, plan{members: members}, time.Duration(0)
				if members == 7 {
					best.second = 1 + int(seed%3)
				}
				tried := 0
				for ; tried < *plans && longest < 2*bound; tried++ {
					next := best.vary(d)
					synctest.Test(t, func(t *testing.T) {
						if waited := next.play(t, *laden, 2*bound); waited >= longest {
							best, longest = next, waited
						}
					})
				}
				if t.Logf("%d members: the longest wait in %d plans was %v", members, tried, longest); longest > bound {
					t.Errorf("the plan was %+v", best)
				}
			})
		}
	}
}

// threeTurns is the worst case of the bound. The two faulty members of seven propose one after the other, and each at the last moment has three
// honest members lock on an empty block. The first one's is decided after both their rounds have failed, so the second opens the next height.
func threeTurns(firstWait, laterWait time.Duration) plan {
	const lastThree, all = 0b1110000, 0b1111111
	return plan{members: 7, second: 1, habits: []habit{
		{turn: 0, wait: firstWait, deed: doPropose, to: lastThree}, {turn: 0, cue: 1, deed: doPrevote, to: all},
		{turn: 1, wait: laterWait, deed: doPropose, to: lastThree}, {turn: 1, cue: 1, deed: doPrevote, to: all},
	}}
}

func TestTwoFaultyProposersCannotHoldUpTheLog(t *testing.T) {
	simulate(t, func(t *testing.T) {
		p, bound := threeTurns(proposeTimeout-10*time.Millisecond, proposeTimeout-10*time.Millisecond), logBound(2, *transit, 0)
		waited := p.play(t, false, 2*bound)
		t.Logf("the entry waited %v", waited)
		if waited > bound || waited < 3*proposeTimeout {
			t.Errorf("three turns should take over %v, and at most %v", 3*proposeTimeout, bound)
		}
	})
}

// Every member has a full block waiting. The first height's timeout was set before that came.
func TestTwoFaultyProposersCannotHoldUpABackloggedLog(t *testing.T) {
	p := threeTurns(proposeTimeout-10*time.Millisecond, fullProposeTimeout-10*time.Millisecond)
	simulate(t, func(t *testing.T) {
		if waited := p.play(t, true, 2*attackBound); waited > attackBound {
			t.Errorf("the entry waited %v", waited)
		}
	})
}
