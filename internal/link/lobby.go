package link

import (
	"slices"
	"sync"
)

// maxHandshakes bounds the connections that have yet to show whose they are.
const maxHandshakes = 1024

// A lobby holds those connections. When it is full, the host that has most loses its oldest.
// So strangers can neither use up our memory, nor keep out a member whose first message is slow to come.
type lobby struct {
	mu     sync.Mutex
	byHost map[string][]*func() // How to end each, oldest first.
	total  int
}

// enter adds a connection, and calls end if it must make way before it has left. Leaving twice does no harm.
func (l *lobby) enter(host string, end func()) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byHost == nil {
		l.byHost = map[string][]*func(){}
	}
	l.byHost[host] = append(l.byHost[host], &end)
	l.total++
	if l.total > maxHandshakes {
		busiest := host
		for other, waiting := range l.byHost {
			if len(waiting) >= len(l.byHost[busiest]) {
				busiest = other
			}
		}
		oldest := l.byHost[busiest][0]
		l.remove(busiest, oldest)
		(*oldest)()
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.remove(host, &end)
	}
}

func (l *lobby) remove(host string, end *func()) {
	i := slices.Index(l.byHost[host], end)
	if i < 0 {
		return
	}
	l.byHost[host] = slices.Delete(l.byHost[host], i, i+1)
	l.total--
	if len(l.byHost[host]) == 0 {
		delete(l.byHost, host)
	}
}
