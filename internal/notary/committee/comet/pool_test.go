package comet

import (
	"testing"
	"time"
)

func TestLargeEntriesDoNotCrowdOutSmallOnes(t *testing.T) {
	const honest = 3 * 20
	p := newPool(4)
	for i := range honest {
		p.add(i%3, make([]byte, 5000+i))
		p.add(traitor, make([]byte, MaxEntry-16<<10-i))
	}
	for first := range 4 {
		small := 0
		for _, entry := range p.pack(first, maxBlock, func(int, int) bool { return true }) {
			if len(entry) < 10_000 {
				small++
			}
		}
		if small != honest {
			t.Errorf("with member %d first, the block has %d of %d honest entries", first, small, honest)
		}
	}
}

func TestABacklogGivesAFaultyProposerLittleMoreTime(t *testing.T) {
	l := &Log{pool: newPool(4)}
	for member := range 4 {
		l.pool.add(member, make([]byte, MaxEntry-member))
	}
	if timeout := l.proposalWait(); timeout != 375*time.Millisecond {
		t.Errorf("with a whole block waiting, a proposer has %v", timeout)
	}
}
