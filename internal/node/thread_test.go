package node

import (
	"runtime"
	"testing"
	"time"
)

func TestASecondThreadLastsUntilTheLastBorrowerReturnsIt(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer func(was int) { ration = was }(ration)
	for ration = range 3 {
		for i, step := range []func(){BorrowThread, BorrowThread, ReturnThread, ReturnThread} {
			step()
			want := max(ration, 1)
			if ration > 0 && i < 3 {
				want = 2 * ration
			}
			if got := runtime.GOMAXPROCS(0); got != want {
				t.Errorf("ration %d, step %d: %d threads, want %d", ration, i, got, want)
			}
		}
	}
}

func TestALoanLastsWhileRoundsAreLong(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer func(was int) { ration = was }(ration)
	ration = 1
	var l loan
	now := time.Now()
	for i, round := range []struct {
		idle, took time.Duration
		threads    int
	}{{0, longRound / 2, 1}, {0, 2 * longRound, 2}, {0, 2 * longRound, 2}, {loanTime / 2, 0, 2}, {loanTime, 0, 1}} {
		began := now.Add(round.idle)
		now = began.Add(round.took)
		if l.review(began, now); runtime.GOMAXPROCS(0) != round.threads {
			t.Errorf("after round %d it has %d threads", i, runtime.GOMAXPROCS(0))
		}
	}
}
