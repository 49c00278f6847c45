package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// maxIdleWorkers is how many goroutines are kept for later jobs. A new one must first grow its stack.
const maxIdleWorkers = 2

// jobs runs a core's jobs, each at once.
type jobs struct {
	shell   *Shell
	running sync.WaitGroup
	next    chan Job
	idle    atomic.Int32
	busy    atomic.Int32
	failure atomic.Pointer[error] // The first.
}

func newJobs(s *Shell) *jobs { return &jobs{shell: s, next: make(chan Job)} }

func (j *jobs) start(ctx context.Context, job Job) {
	j.busy.Add(1)
	select {
	case j.next <- job:
	default:
		j.running.Go(func() { j.work(ctx, job) })
	}
}

func (j *jobs) work(ctx context.Context, job Job) {
	for job != nil {
		rouseMonitor()
		result, err := job()
		if j.busy.Add(-1); err != nil {
			j.fail(err)
		} else if result != nil {
			_ = j.shell.Post(ctx, result) // It fails only when the node is stopping.
		}
		job = nil
		if j.idle.Add(1) <= maxIdleWorkers {
			job = <-j.next
		}
		j.idle.Add(-1)
	}
}

func (j *jobs) fail(err error) {
	j.failure.CompareAndSwap(nil, &err)
	j.shell.wake()
}

// await returns once no job is running, or after some time unless that is zero. None may start afterwards. It reports whether it gave up.
func (j *jobs) await(longest time.Duration) (abandoned bool) {
	close(j.next)
	if longest == 0 {
		j.running.Wait()
		return false
	}
	done := make(chan struct{})
	go func() {
		j.running.Wait()
		close(done)
	}()
	select {
	case <-done:
		return false
	case <-time.After(longest):
		return true
	}
}
