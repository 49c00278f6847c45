package webhook

import (
	"context"
	"strings"
	"sync"
)

// laneWidth is how many messages of one kind may be on their way at once.
const laneWidth = 32

// A lane shares its places among those who cause messages. Each name in a message's Cause may have
// half the places of the one before, and waits for those first. So a flood, or a sender whose
// messages the endpoint hangs on, has only a few places and only a few messages in the way.
type lane struct {
	mu    sync.Mutex
	parts map[string]*part
}

type part struct {
	places chan struct{}
	users  int
}

// pass calls f once a message has a place, and reports whether it did. It gives up if the message goes stale or ctx ends.
func (l *lane) pass(ctx context.Context, m *Message, f func()) bool {
	cause := m.Cause
	for depth := len(cause); depth >= 0; depth-- {
		name := strings.Join(append([]string{""}, cause[:depth]...), " ")
		p := l.join(name, laneWidth>>depth)
		defer l.leave(name)
		select {
		case p.places <- struct{}{}:
			defer func() { <-p.places }()
		case <-m.Stale:
			return false
		case <-ctx.Done():
			return false
		}
	}
	f()
	return true
}

func (l *lane) join(name string, width int) *part {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.parts == nil {
		l.parts = map[string]*part{}
	}
	if l.parts[name] == nil {
		l.parts[name] = &part{places: make(chan struct{}, width)}
	}
	l.parts[name].users++
	return l.parts[name]
}

func (l *lane) leave(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.parts[name].users--
	if l.parts[name].users == 0 {
		delete(l.parts, name)
	}
}
