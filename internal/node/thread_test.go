package node

import (
	"runtime"
	"testing"
	"time"

	"example.com/relay/internal/link"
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

func TestOnlyABusyNodeWithThreadsToSpareHasItsLinksServedBesideIt(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	now, help := time.Now(), link.NoHelp
	l := load{since: now}
	for i, c := range []struct {
		threads, percent int
		want             link.Help
	}{{4, 40, link.NoHelp}, {4, 60, link.HelpBothWays}, {4, 30, link.HelpBothWays}, {4, 10, link.NoHelp}, {1, 100, link.NoHelp}} {
		runtime.GOMAXPROCS(c.threads)
		now = now.Add(judgeEvery)
		if next, judged := l.judge(now.Add(-judgeEvery*time.Duration(c.percent)/100), now); judged {
			help = next
		}
		if help != c.want {
			t.Errorf("after stretch %d its help is %d, and should be %d", i, help, c.want)
		}
	}
}
