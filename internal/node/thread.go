package node

import (
	"runtime"
	"sync"
	"time"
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

// A loan is a thread that is borrowed while rounds are long. A full machine gives each thread
// an equal share, which can be a fifth of what a hub needs. Its links are half of its work.
type loan struct{ until time.Time }

const (
	longRound = 75 * time.Millisecond
	loanTime  = 2 * time.Second
)

// review takes note of a round.
func (l *loan) review(began, ended time.Time) {
	if ended.Sub(began) > longRound {
		if l.until.IsZero() {
			BorrowThread()
		}
		l.until = ended.Add(loanTime)
	} else if ended.After(l.until) {
		l.end()
	}
}

func (l *loan) end() {
	if !l.until.IsZero() {
		l.until = time.Time{}
		ReturnThread()
	}
}
