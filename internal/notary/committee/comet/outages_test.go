package comet

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"

	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
)

// Votes take 2 ms, but two rounds each wait 2 s for paused members. The last round is quick again.
// If the next proposer is then paused, a refund that is promised within 2 s waits out its turn.
func TestOutagesAreNotTakenForSlowness(t *testing.T) {
	const quick, outage = 2 * time.Millisecond, 2 * time.Second
	tempo, now := tempo{voting: make([]time.Duration, 4)}, time.Now()
	for round, lasts := range []time.Duration{quick, quick, quick, quick, outage, quick, outage, quick} {
		tempo.step(now, &cstypes.RoundState{Step: cstypes.RoundStepPrevote}, round%4)
		now = now.Add(lasts)
		tempo.step(now, &cstypes.RoundState{Step: cstypes.RoundStepCommit}, round%4)
	}
	if wait := tempo.patience(); wait > fullProposeTimeout {
		t.Errorf("the next proposer is given %v", wait)
	}
}

// pauses holds back the packets from and to each member that is paused, until it wakes.
type pauses struct {
	c      *committee
	mu     sync.Mutex
	paused []int
	held   []heldPacket
}

type heldPacket struct {
	from, to int
	data     []byte
}

func (p *pauses) hold(from, to int, data []byte) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	away := slices.Contains(p.paused, from) || slices.Contains(p.paused, to)
	if away {
		p.held = append(p.held, heldPacket{from, to, data})
	}
	return away
}

// only pauses some members, and wakes the others.
func (p *pauses) only(members ...int) {
	p.mu.Lock()
	held := p.held
	p.paused, p.held = members, nil
	p.mu.Unlock()
	for _, h := range held {
		if !p.hold(h.from, h.to, h.data) {
			p.c.logs[h.to].Receive(h.from, h.data)
		}
	}
}

// waitAfterOutages pauses two members of four for 2 s, again and again. As they wake for the last time it pauses a third, in every order of turns.
func waitAfterOutages(t *testing.T, outages int, between time.Duration) {
	for order := range 12 {
		first := order % 4
		second, third := (first+1+order/8)%4, (first+2+(order+4)/8)%4
		t.Run(fmt.Sprintf("outages=%d/between=%v/turns=%d,%d,%d", outages, between, first, second, third), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError)) // Rounds do keep failing.
				c := newCommittee(t)
				c.commit("first")
				p, turns := &pauses{c: c}, c.logs[0].chain.turns
				c.setLoss(p.hold)
				offerFor := func(lasts, every time.Duration) {
					for range lasts / every {
						c.offer(time.Now().String())
						time.Sleep(every)
					}
				}
				for range outages {
					p.only()
					offerFor(between, 10*time.Millisecond)
					p.only(turns[first], turns[second])
					offerFor(2*time.Second, 100*time.Millisecond)
				}
				p.only(turns[third])
				if worst := slices.Max(c.waits(turns[first], 10, 100*time.Millisecond)); worst > 1500*time.Millisecond {
					t.Errorf("an entry waited %v", worst)
				}
				p.only()
			})
		})
	}
}

func TestAPausedProposerIsNotWaitedForLongAfterOutages(t *testing.T) {
	slow.Test(t)
	for between := 10 * time.Millisecond; between <= 90*time.Millisecond; between += 20 * time.Millisecond {
		waitAfterOutages(t, 4, between)
	}
}

func TestAPausedProposerIsNotWaitedForLongAfterADozenOutages(t *testing.T) {
	bugs.Open(t, 936, bugs.Always)
	for between := 10 * time.Millisecond; between <= 90*time.Millisecond; between += 20 * time.Millisecond {
		waitAfterOutages(t, 12, between)
	}
}
