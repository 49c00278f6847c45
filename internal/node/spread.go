package node

import (
	"runtime"
	"sync"
)

// Spread calls do for each number below n, on all the process's threads, and returns when all are done. Each thread has at least some of them.
// A core may use it for work whose parts share nothing, since the result is then the same in any order.
func Spread(n, least int, do func(i int)) {
	share := max(least, n/runtime.GOMAXPROCS(0)+1)
	part := func(from int) {
		for i := from; i < min(from+share, n); i++ {
			do(i)
		}
	}
	var others sync.WaitGroup
	for from := share; from < n; from += share {
		others.Go(func() { part(from) })
	}
	part(0)
	others.Wait()
}
