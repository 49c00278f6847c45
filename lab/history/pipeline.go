package history

import (
	"runtime"
	"sync/atomic"
)

// A Pipeline does jobs on all cores, and uses their results in the order in which they were given.
type Pipeline[R any] struct {
	results chan chan result[R]
	done    chan error
	failed  atomic.Bool
}

type result[R any] struct {
	value R
	err   error
}

// NewPipeline returns one that stops using results at the first error.
func NewPipeline[R any](use func(R) error) *Pipeline[R] {
	p := &Pipeline[R]{results: make(chan chan result[R], runtime.GOMAXPROCS(0)), done: make(chan error, 1)}
	go func() {
		var err error
		for next := range p.results {
			if r := <-next; err == nil {
				if err = r.err; err == nil {
					err = use(r.value)
				}
				p.failed.Store(err != nil)
			}
		}
		p.done <- err
	}()
	return p
}

// Go starts a job, once there is room for it. It reports false if there has been an error.
func (p *Pipeline[R]) Go(job func() (R, error)) bool {
	next := make(chan result[R], 1)
	p.results <- next
	go func() {
		value, err := job()
		next <- result[R]{value, err}
	}()
	return !p.failed.Load()
}

// Wait ends the pipeline, and returns its first error.
func (p *Pipeline[R]) Wait() error {
	close(p.results)
	return <-p.done
}
