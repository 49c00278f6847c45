package comet

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol/wire"
)

// These tests are of members that are short of CPU. They run on a simulated clock.

// starve has each member read a megabyte in so long, from all its links together,
// and not before the time that it returns for that member.
func (c *committee) starve(perMegabyte time.Duration, see func(packet []byte)) (free []time.Time) {
	free = make([]time.Time, len(c.logs))
	c.setLoss(func(from, to int, packet []byte) bool {
		see(packet)
		log, wait := c.logs[to], max(time.Until(free[to]), 0)+time.Duration(len(packet))*perMegabyte>>20
		free[to] = time.Now().Add(wait)
		time.AfterFunc(wait, func() { log.Receive(from, packet) })
		return true
	})
	return free
}

func messages(data []byte) (all []consensus.Message) {
	var p packet
	must(wire.Decode(data, &p))
	for _, item := range p.items {
		m, _, _ := decode(item)
		all = append(all, m)
	}
	return all
}

func isPart(m consensus.Message) bool { _, ok := m.(*consensus.BlockPartMessage); return ok }

func TestAPauseLeavesLittleToBeRead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const pause = 9 * time.Second
		c := newGeneration(t, 7, 0)
		c.commit("first")
		time.Sleep(time.Second)
		free := c.starve(500*time.Millisecond, func([]byte) {})
		c.mu.Lock()
		for i := range int32(3) { // The next proposer is not among them, so that there is a block to repeat.
			free[c.logs[0].chain.proposer(int64(len(c.blocks)+1), 4+i)] = time.Now().Add(pause)
		}
		c.mu.Unlock()
		back := time.Now().Add(pause)
		c.commit(strings.Repeat("x", 200<<10))
		if t.Logf("took %v", time.Since(back)); time.Since(back) > 2*time.Second {
			t.Error("the members that came back had too much to read")
		}
	})
}

func TestAFullBlockIsGivenTimeToArrive(t *testing.T) {
	slow.Medium(t)
	simulate(t, func(t *testing.T) {
		c, failed := newGeneration(t, 7, 0), int32(0)
		c.commit("first")
		time.Sleep(time.Second)
		c.starve(600*time.Millisecond, func(packet []byte) {
			for _, m := range messages(packet) {
				if vote, ok := m.(*consensus.VoteMessage); ok {
					failed = max(failed, vote.Vote.Round)
				}
			}
		})
		c.offer("second") // Its height sets the timeout of the next.
		time.Sleep(time.Microsecond)
		for _, log := range c.logs {
			for member := range c.logs {
				log.Offer(member, fmt.Append(make([]byte, 140<<10), member))
			}
		}
		c.commit("last")
		time.Sleep(5 * time.Second)
		c.setLoss(nil)
		if failed > 0 {
			t.Errorf("%d rounds failed", failed)
		}
	})
}

func TestASlowSpellBuysADeadProposerNoTime(t *testing.T) {
	slow.Medium(t)
	simulate(t, func(t *testing.T) {
		c := newGeneration(t, 7, 0)
		c.commit("first")
		c.delayIf(func(int, int) bool { return true }, time.Second)
		for i := range 7 {
			c.commit(fmt.Sprint("slowly ", i))
		}
		time.Sleep(10 * time.Second)
		c.setLoss(nil)
		c.cut(c.logs[0].chain.proposer(int64(c.logs[0].chain.height()+3), 0))
		start := time.Now()
		for i := range 7 {
			c.commit(fmt.Sprint(i))
		}
		if t.Logf("took %v", time.Since(start)); time.Since(start) > time.Second {
			t.Error("the others waited as if it were slow")
		}
	})
}

// A faulty proposer may give its block to only some. The rest need it, to share their lock.
func TestAMemberThatLacksTheBlockIsLentIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, copies := newCommittee(t), 0
		c.commit("first")
		time.Sleep(time.Second)
		height := int64(c.logs[0].chain.height() + 1)
		proposer, left := c.logs[0].chain.proposer(height, 0), c.logs[0].chain.proposer(height, 1)
		c.setLoss(func(from, to int, data []byte) bool {
			if to == left && slices.ContainsFunc(messages(data), isPart) {
				if from == proposer {
					return true
				}
				copies++
			}
			var p packet
			must(wire.Decode(data, &p))
			return slices.ContainsFunc(p.items, isPrecommit) // So that the round lasts.
		})
		c.offer("withheld")
		time.Sleep(5 * time.Second)
		c.setLoss(nil)
		if copies != 1 {
			t.Errorf("it got %d copies", copies)
		}
	})
}

// One member reads a full block 30 ms after the others have decided it. More copies would only slow it further.
func TestAFullBlockThatIsOnItsWayIsNotFetched(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, copies := newGeneration(t, 7, 0), 0
		c.commit("first")
		time.Sleep(time.Second)
		height := int64(c.logs[0].chain.height() + 1)
		proposer, slow := c.logs[0].chain.proposer(height, 0), c.logs[0].chain.proposer(height, 6)
		c.delayBy(func(from, to int) time.Duration {
			if from == proposer && to == slow {
				return 30 * time.Millisecond
			}
			return time.Millisecond
		})
		carry := c.lose
		c.setLoss(func(from, to int, data []byte) bool {
			if kind(data[0]) == blocksPacket {
				copies++
			}
			return carry(from, to, data)
		})
		for _, member := range []int{slow, proposer} {
			c.logs[member].Offer(slow, make([]byte, 400<<10))
		}
		time.Sleep(time.Second)
		c.setLoss(nil)
		if copies > 0 {
			t.Errorf("%d more copies were sent", copies)
		}
	})
}

// Saving a block takes its entries out of the pool, which ends the backlog and so the wait for that very block.
func TestABlockThatIsBeingSavedIsNotFetched(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const late = 30 * time.Millisecond
		c, fetches := newGeneration(t, 7, 0), 0
		c.commit("first")
		time.Sleep(time.Second)
		height := int64(c.logs[0].chain.height() + 1)
		proposer, slow := c.logs[0].chain.proposer(height, 0), c.logs[0].chain.proposer(height, 6)
		c.delayBy(func(from, to int) time.Duration {
			if from == proposer && to == slow {
				return late
			}
			return time.Millisecond
		})
		carry, log := c.lose, c.logs[slow]
		c.setLoss(func(from, to int, data []byte) bool {
			if kind(data[0]) == fetchPacket {
				fetches++
			}
			return carry(from, to, data)
		})
		for _, member := range []int{slow, proposer} {
			c.logs[member].Offer(slow, make([]byte, 400<<10))
		}
		time.Sleep(late - time.Millisecond)
		log.conduct.mu.Lock() // This stops the engine between the pool and the chain, and the clock with it.
		time.Sleep(time.Millisecond)
		for !log.pool.empty() {
			runtime.Gosched()
		}
		for range 3 { // The log takes the second only after a whole turn of its loop.
			log.poked <- struct{}{}
		}
		log.conduct.mu.Unlock()
		time.Sleep(time.Second)
		c.setLoss(nil)
		if fetches > 0 {
			t.Errorf("it asked for %d more copies", fetches)
		}
	})
}
