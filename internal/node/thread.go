package node

import (
	"os"
	"runtime"
	"sync"
	"time"

	"example.com/relay/internal/link"
)

// ration is the threads that a process is given on a crowded machine: one, or two for a notary. Otherwise it is zero.
var ration = func() int {
	if given := runtime.GOMAXPROCS(0); given == 1 || os.Getenv("GOMAXPROCS") == "2" {
		return given
	}
	return 0
}()

var borrowed struct {
	sync.Mutex
	count int
}

// BorrowThread doubles a process's ration, until ReturnThread.
// It is for long work beside the core, such as a checkpoint. Go would let that keep
// the only thread for 10 ms at every turn, and would meanwhile hardly look at the sockets.
func BorrowThread() { borrow(1) }

// ReturnThread ends one BorrowThread.
func ReturnThread() { borrow(-1) }

func borrow(change int) {
	if ration == 0 {
		return
	}
	borrowed.Lock()
	defer borrowed.Unlock()
	borrowed.count += change
	runtime.GOMAXPROCS(ration * (1 + min(borrowed.count, 1)))
}

// A loan is a thread that is borrowed while a node takes long to catch up with its input. A full machine gives each thread
// an equal share, which can be a fifth of what a hub or a notary needs. Its links are half of its work.
type loan struct{ until time.Time }

const (
	longRound = 75 * time.Millisecond
	loanTime  = 2 * time.Second
)

// review takes note of a stretch of work.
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

// A load is how much of its time a node spends in rounds. Above a half, its links move to other threads, if it has any. Below a fifth they come back.
type load struct {
	least  link.Help
	since  time.Time
	worked time.Duration
}

const judgeEvery = 100 * time.Millisecond

// judge takes note of a round, and now and then says how much help the links should have.
func (l *load) judge(began, ended time.Time) (help link.Help, judged bool) {
	worked, passed := l.worked+ended.Sub(began), ended.Sub(l.since)
	if l.worked = worked; passed < judgeEvery {
		return 0, false
	}
	l.since, l.worked = ended, 0
	if worked < passed/5 || runtime.GOMAXPROCS(0) == 1 {
		return l.least, true
	}
	return link.HelpBothWays, worked > passed/2
}
