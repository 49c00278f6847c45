package comet

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol/wire"
)

// One member of four is faulty. It runs the ordinary log, but is given no entries, so its blocks are empty. It signs nothing false.
//
// While the log is idle it sends one unsigned message to one honest member, which starts the height alone, waits in vain for a proposer
// that has no reason to propose, and suspects that one. It does so for each honest proposer, eight times. Then the honest members have
// an entry, and it stops voting. In the control it sends the same messages to everyone. No packet is lost, and no member restarts.
func TestAFaultyMemberCannotHaveHonestProposersHurried(t *testing.T) {
	slow.Test(t)
	const bound, watched = 2 * time.Second, time.Minute
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError)) // Rounds do keep failing.
	// Disks take no time here, so the delay stands for d+s, each of which docs/notary.md takes to be a few milliseconds.
	for _, delay := range []time.Duration{6 * time.Millisecond, 8 * time.Millisecond} {
		for _, attack := range []bool{false, true} {
			t.Run(fmt.Sprintf("delay=%v/attack=%v", delay, attack), func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					c := newCommittee(t)
					c.commit("first")
					time.Sleep(time.Second)
					synctest.Wait()
					turns := c.logs[0].chain.turns
					faulty, honest := turns[0], turns[1:]
					view := c.logs[faulty].chain
					c.delayIf(func(int, int) bool { return true }, delay)
					carry := c.lose

					// begin starts the next height at some members, and waits until the log is idle again.
					begin := func(at ...int) {
						last := view.height()
						nudge := encode(&consensus.VoteSetMaj23Message{Height: int64(last + 1), Type: cmtproto.PrevoteType})
						c.mu.Lock()
						for _, member := range at {
							carry(faulty, member, wire.Encode(&packet{consensusPacket, last, [][]byte{nudge}}))
						}
						c.mu.Unlock()
						for range 200 {
							if time.Sleep(10 * time.Millisecond); view.height() > last {
								break
							}
						}
						time.Sleep(100 * time.Millisecond)
					}
					for cycle := range 8 {
						time.Sleep(minSuspicion << cycle / 2) // Until the last suspicions may end,
						begin(honest...)                      // which they do when the suspect is heard.
						for range turns {
							if i := slices.Index(honest, view.proposer(int64(view.height()+1), 0)); attack && i >= 0 {
								begin(honest[(i+1)%len(honest)])
							} else {
								begin(honest...)
							}
						}
					}

					// From now on the faulty member reads no proposals, and sends no votes.
					over, last := false, view.height()
					c.setLoss(func(from, to int, data []byte) bool {
						return over || slices.ContainsFunc(messages(data), func(m consensus.Message) bool {
							_, isVote := m.(*consensus.VoteMessage)
							return from == faulty && isVote || to == faulty && isPart(m)
						}) || carry(from, to, data)
					})
					for _, member := range honest {
						c.logs[member].Offer(honest[0], []byte("a lapse"))
					}
					began := time.Now()
					for !over {
						time.Sleep(10 * time.Millisecond)
						c.mu.Lock()
						over = c.has[honest[0]]["a lapse"] || time.Since(began) >= watched
						c.mu.Unlock()
					}
					if waited := time.Since(began); waited > bound {
						t.Errorf("the entry waited %v, while the faulty member made %d empty blocks", waited, c.logs[honest[0]].chain.height()-last-1)
					} else {
						t.Logf("the entry reached the log after %v", waited)
					}
					time.Sleep(time.Second) // For the packets on their way.
				})
			})
		}
	}
}
