package node

import (
	"runtime"
	"sync"
)

// single says that the process was given one thread, as nodes are on a crowded machine.
var single = runtime.GOMAXPROCS(0) == 1

var borrowed struct {
	sync.Mutex
	count int
}

// BorrowThread gives a process that has one thread a second, until ReturnThread.
// It is for long work beside the core, such as a checkpoint. Go would let that keep
// the only thread for 10 ms at every turn, and would meanwhile hardly look at the sockets.
func BorrowThread() { borrow(1) }

// ReturnThread ends one BorrowThread.
func ReturnThread() { borrow(-1) }

func borrow(change int) {
	if !single {
		return
	}
	borrowed.Lock()
	defer borrowed.Unlock()
	borrowed.count += change
	runtime.GOMAXPROCS(1 + min(borrowed.count, 1))
}
