package link

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/relay/internal/config"
)

// A wallet has hundreds of peers. If every dial kept trying at its own pace, the attempts of all wallets would fill the line of a machine
// that had lost a few packets, and keep it full. So the attempts to reach wallets and connectors that follow a failure share a ration,
// and each one that is answered earns more. After a cut all the links are then back within a few round trips of the first.
// Dials to replicas and notaries are few, and carry the claims and the votes, so they have no ration. See journal/full-lines.md.
const (
	rationPerBeat = 4
	rationEarned  = 8
	// freeDials is how many need no turn after a peer last spoke. Their Downs tell a core soon that it has gone.
	freeDials = 2
	// Peers that have been away for longAway have a ration of their own, so that they do not hide one that is only restarting.
	longAway = 10 * time.Second
	// mostElders is how many first attempts may outlast their dials, since the kernel goes on repeating each.
	mostElders = 8
)

// A ration hands out turns in the order in which they were asked for. A nil one has no limit. Any goroutine may use it.
type ration struct {
	mu      sync.Mutex
	waiting []chan struct{}
	left    int       // Turns,
	until   time.Time // which last for this beat.
	alarm   bool      // The next beat will serve those that wait.
}

// await reports whether a turn has come before ctx is done.
func (r *ration) await(ctx context.Context) bool {
	if r == nil {
		return ctx.Err() == nil
	}
	turn := make(chan struct{})
	r.serve(func() { r.waiting = append(r.waiting, turn) })
	select {
	case <-turn:
		return true
	case <-ctx.Done():
		r.serve(func() { r.waiting = slices.DeleteFunc(r.waiting, func(c chan struct{}) bool { return c == turn }) })
		return false
	}
}

// earn follows a link that took a turn to make.
func (r *ration) earn() {
	if r != nil {
		r.serve(func() { r.left += rationEarned })
	}
}

// serve makes a change, and then gives out the turns that there are.
func (r *ration) serve(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !time.Now().Before(r.until) {
		r.left, r.until = rationPerBeat, time.Now().Add(beat)
	}
	for change(); r.left > 0 && len(r.waiting) > 0; r.left-- {
		close(r.waiting[0])
		r.waiting = r.waiting[1:]
	}
	if len(r.waiting) > 0 && !r.alarm {
		r.alarm = true
		time.AfterFunc(time.Until(r.until), func() { r.serve(func() { r.alarm = false }) })
	}
}

// rationed keys a dial's ration in its context.
type rationed struct{}

func rationOf(ctx context.Context) *ration {
	r, _ := ctx.Value(rationed{}).(*ration)
	return r
}

// An absence is how a peer has failed since it last spoke.
type absence struct {
	dials int
	since time.Time
}

// rationFor counts a dial, and returns its ration and whether even its first attempt needs a turn.
func (m *Mesh) rationFor(p *peer, member *config.Member) (r *ration, waits bool) {
	if !trades(member.Role) {
		return nil, false
	}
	if p.absence.dials++; p.absence.dials == 1 {
		p.absence.since = time.Now()
	}
	if r = &m.lately; time.Since(p.absence.since) >= longAway {
		r = &m.longAgo
	}
	return r, p.absence.dials > freeDials
}
