package comet

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/lab/testkit/slow"
)

// Two members of seven, three turns apart, propose only their own junk and vote as they should. In the attack each of their blocks
// also skips two honest proposers, which the rules allow. All seven are up, every packet takes 1 ms, and none is lost.
func TestSkippingCannotTakeAwayAnHonestMembersShareOfTheLog(t *testing.T) {
	slow.Test(t)
	offerUnderSkippers(t, 40, false) // 1,000 KiB a second, which is half of the share that is promised.
}

// One of the two also offers the honest proposers as many entries as the honest author does.
func TestSkippingAndCrowdingCannotTakeAwayAnHonestMembersShareOfTheLog(t *testing.T) {
	slow.Heavy(t)
	offerUnderSkippers(t, 80, true) // Nearly the whole share.
}

func offerUnderSkippers(t *testing.T, perSecond int, crowding bool) {
	const seconds, entry = 5, 25 << 10
	for _, attack := range []bool{false, true} {
		t.Run(fmt.Sprint("attack=", attack), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := newGeneration(t, 7, 0)
				c.commit("first")
				time.Sleep(time.Second)
				synctest.Wait()
				turns := c.logs[0].chain.turns
				faulty, author := []int{turns[0], turns[3]}, turns[1]
				c.delayIf(func(int, int) bool { return true }, time.Millisecond)

				var offered []string
				for i := range (seconds + 2) * perSecond { // Two more, in which only the faulty members have anything new.
					if i < seconds*perSecond {
						offered = append(offered, string(fmt.Append(make([]byte, entry), i)))
					}
					for member, l := range c.logs {
						if !slices.Contains(faulty, member) {
							if i < len(offered) {
								l.Offer(author, []byte(offered[i]))
							}
							if crowding {
								l.Offer(faulty[0], fmt.Append(make([]byte, entry), "junk ", i))
							}
							continue
						}
						l.Offer(member, fmt.Append(nil, "junk ", i))
						l.conduct.mu.Lock()
						clear(l.conduct.until)
						for _, turn := range []int{1, 2, 4, 5} {
							if attack {
								l.conduct.until[turns[turn]] = time.Now().Add(time.Hour)
							}
						}
						l.conduct.mu.Unlock()
						for other := range l.spoke {
							l.spoke[other].Store(math.MaxInt32)
						}
					}
					time.Sleep(time.Second / time.Duration(perSecond))
				}
				c.setLoss(func(int, int, []byte) bool { return true })
				time.Sleep(time.Second) // For the packets on their way.
				c.mu.Lock()
				defer c.mu.Unlock()
				if left := slices.DeleteFunc(offered, func(e string) bool { return c.has[author][e] }); len(left) > 0 {
					t.Errorf("2 s after the last was offered, %d of %d entries were not in the log", len(left), seconds*perSecond)
				}
			})
		})
	}
}

// Two faulty members of seven have skipped all the honest proposers but one, and offer that one large entries. It has a turn every 85 ms.
func TestFaultyAuthorsAloneCannotSpendAProposersAllowance(t *testing.T) {
	s, p, now, backlogs := newSpace(7), newPool(7), time.Now(), 0
	for i := range 100 {
		for _, proposer := range []string{"faulty", "also faulty", "honest"} {
			s.decided([]byte(proposer), 7)
		}
		for author := range 2 {
			p.add(author, fmt.Append(make([]byte, MaxEntry-1<<10), author, i))
		}
		now = now.Add(85 * time.Millisecond)
		block := s.fill(now, p, i%7, func(backlog bool) uint64 {
			if backlog {
				backlogs++
			}
			return 0
		})
		p.remove(payloadOf([][]byte{block}).entries)
	}
	if backlogs > 10 {
		t.Errorf("in %d of 100 turns it had room only for a small block, and skipped nobody for blame", backlogs)
	}
}
