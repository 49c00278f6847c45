package admission

import (
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// A payment that is very late leaves the window, so that a slow route does not keep out the others. But if it waits for
// notaries that are behind, so would the next. Nothing can call that one back, and it would make all the others later.
// So then these stragglers still count, and new orders wait with nothing locked.
const (
	// A straggler counts for no longer than this, since it may never arrive.
	straggleFor = 20 * time.Second
	// It takes so many places, since a window is twice its use, and what is in it is late too.
	stragglerPlaces = 4
	// So many may move even so. If one is prompt, the stragglers are held up by something else, whatever the notaries say.
	scouts = 2
)

type stragglers[P any] struct {
	all    flow.Ring[entrant[P]] // Oldest first. Some have since arrived.
	count  int
	prompt protocol.Instant // When a payment last arrived in good time.
	binds  bool
}

func (s *stragglers[P]) add(now protocol.Instant, p *Place[P]) {
	s.remove(p)
	p.straggled, s.count = now, s.count+1
	s.all.Push(entrant[P]{p, now})
}

func (s *stragglers[P]) remove(p *Place[P]) {
	if p.straggled != 0 {
		p.straggled, s.count = 0, s.count-1
	}
}

func (s *stragglers[P]) arrival(now protocol.Instant, took time.Duration) {
	if took <= flow.Target {
		s.prompt = now
	}
}

func (s *stragglers[P]) review(now protocol.Instant, notariesBehind bool) {
	for ; s.all.Len() > 0; s.all.Pop() {
		if e := s.all.At(0); e.straggled == e.at {
			if now.Sub(e.at).Abs() < straggleFor {
				break
			}
			s.remove(e.Place)
		}
	}
	s.binds = notariesBehind && now.Sub(s.prompt).Abs() > 2*flow.Target
}

// leave returns how much of a window they leave to others.
func (s *stragglers[P]) leave(window int) int {
	if s.binds {
		return max(window-stragglerPlaces*s.count, scouts)
	}
	return window
}
