package site

import (
	"context"
	"sync"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// Another wallet allows our address 500 calls a second, and 1,000 at once, whoever we make them for. We keep
// within that, so that it is we who choose whose wait. The limit is on all fetches together: a stranger can
// find any number of names for one server.
const (
	fetchRate  = 400
	fetchBurst = 400
)

// A pacer spaces out fetches, and gives their sources turns.
type pacer struct {
	mu      sync.Mutex
	waiting flow.Queue[turn]
	limit   flow.Limit
	running bool
}

type turn struct {
	come chan struct{}
	gone <-chan struct{}
}

// await returns once a source may fetch, or ctx has ended.
func (p *pacer) await(ctx context.Context, source string) error {
	t := turn{make(chan struct{}), ctx.Done()}
	p.mu.Lock()
	p.waiting.Push(t, 1, source)
	if !p.running {
		p.running = true
		go p.run()
	}
	p.mu.Unlock()
	select {
	case <-t.come:
	case <-t.gone:
	}
	return ctx.Err()
}

// run ends when nobody is waiting.
func (p *pacer) run() {
	for t, ok := p.next(); ok; t, ok = p.next() {
		select {
		case <-t.gone:
		default:
			close(t.come)
			time.Sleep(p.limit.Charge(protocol.InstantOf(time.Now()), "", 1))
		}
	}
}

func (p *pacer) next() (t turn, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	t, p.running = p.waiting.Pop()
	return t, p.running
}
