package admission

import (
	"fmt"
	"testing"
	"time"
)

// steady has 100 orders come each second, and returns how many are let in. They arrive in 10 ms, or never.
func (b *bench) steady(d time.Duration, behind, arrive bool) (letIn int) {
	for end := b.now.Add(d); b.now < end; {
		b.Join(b.now, b.order(fmt.Sprint(b.now)))
		b.EndRound(b.now, func() bool { return behind })
		for range b.Stuck(b.now) {
		}
		var moving []*payment
		for p, ok := b.Next(b.now); ok; p, ok = b.Next(b.now) {
			b.Expect(&p.Place, 0)
			moving = append(moving, p)
		}
		b.now, letIn = b.now.Add(10*time.Millisecond), letIn+len(moving)
		for i := 0; arrive && i < len(moving); i++ {
			b.Arrived(b.now, &moving[i].Place)
			b.Close(&moving[i].Place)
		}
	}
	return letIn
}

func TestLittleMoreIsLockedWhilePaymentsWaitForNotariesThatAreBehind(t *testing.T) {
	b := newBench()
	b.steady(5*time.Second, false, true)
	b.steady(MaxTransit, true, false)
	if letIn := b.steady(10*time.Second, true, false); letIn == 0 || letIn > 5*scouts {
		t.Errorf("%d more were let in", letIn)
	}
	if letIn := b.steady(5*time.Second, false, true); letIn < 1500 {
		t.Errorf("once they have caught up, only %d are let in", letIn)
	}
}

// Whoever can both stall some payments and flood the notaries must not shut the gate.
func TestStragglersKeepNobodyOutWhileOthersArePrompt(t *testing.T) {
	b := newBench()
	b.steady(5*time.Second, false, true)
	b.steady(time.Second, false, false)
	if letIn := b.steady(10*time.Second, true, true); letIn < 1000 || b.stragglers.count != 100 || b.Size() <= scouts {
		t.Errorf("%d of 1,000 were let in, beside %d stragglers, to a window of %d", letIn, b.stragglers.count, b.Size())
	}
	if b.steady(straggleFor, true, true); b.stragglers.count+b.stragglers.all.Len() > 0 {
		t.Errorf("%d still count", b.stragglers.count)
	}
}
