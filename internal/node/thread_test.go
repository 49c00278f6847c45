package node

import (
	"runtime"
	"testing"
)

func TestASecondThreadLastsUntilTheLastBorrowerReturnsIt(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer func(was bool) { single = was }(single)
	for _, single = range []bool{false, true} {
		for i, step := range []func(){BorrowThread, BorrowThread, ReturnThread, ReturnThread} {
			step()
			want := 1
			if single && i < 3 {
				want = 2
			}
			if got := runtime.GOMAXPROCS(0); got != want {
				t.Errorf("single %v, step %d: %d threads, want %d", single, i, got, want)
			}
		}
	}
}
