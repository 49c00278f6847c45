package link

import (
	"net"
	"sync"
	"time"

	"example.com/relay/internal/config"
)

// A cut is met by ending the link, dialling often and asking by every route. On a line that is full, and so drops packets at random, that
// is ruin: each handshake and question adds to the loss. The two differ in that a full line lets repeats through again and again,
// and a cut does so once. So a peer whose line keeps doing that is left to TCP, which backs off. See journal/full-lines.md.
const (
	// A delivery that needed repeats counts for repeatWeight, and one that needed none takes one off.
	repeatWeight = 4
	lossyFrom    = 2 * repeatWeight
	chokedFrom   = 3 * repeatWeight
	mostLoss     = 4 * repeatWeight
	// lossMemory is how long that counts after a repeat last got through, and so the longest that a link may then be silent.
	lossMemory = 10 * time.Second
	// chokedGap is the least time between two batches on a choked line.
	chokedGap      = 500 * time.Millisecond
	tellLossyEvery = time.Second
)

// A loss is what is known of the line to one peer, over all its connections. A peer can spoil only its own.
type loss struct {
	own    *line
	mu     sync.Mutex
	weight int
	noted  time.Time
}

func (m *Mesh) lossOf(peer string) *loss {
	l, known := m.losses.Load(peer)
	if !known {
		l, _ = m.losses.LoadOrStore(peer, &loss{own: &m.line})
	}
	return l.(*loss)
}

// note takes a delivery, and whether it needed repeats.
func (l *loss) note(now time.Time, repeated bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.noted) > lossMemory {
		l.weight = 0
	}
	if repeated {
		l.weight, l.noted = min(l.weight+repeatWeight, mostLoss), now
	} else {
		l.weight = max(l.weight-1, 0)
	}
}

func (l *loss) reaches(now time.Time, weight int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.weight >= weight && now.Sub(l.noted) <= lossMemory
}

func (l *loss) lossy(now time.Time) bool { return l.reaches(now, lossyFrom) || l.own.full(now) }

func (l *loss) choked(now time.Time) bool {
	return l.reaches(now, chokedFrom) || l.reaches(now, repeatWeight) && l.own.full(now)
}

// A line is a replica's own. Its links together show a loss that is too slight for any one to, and yet would cost it many takeovers.
// Callers could feign that, so a link with another of its ledger's replicas must show it too.
type line struct {
	mu     sync.Mutex
	weight int
	light  time.Time // When that was last under fullFrom.
	fellow time.Time // When such a link last needed repeats.
	until  time.Time
}

const (
	// It is full if more than one delivery in lineWeight needs repeats, for longer than links take to get over a brief cut.
	lineWeight = 16
	fullFrom   = 8 * lineWeight
	fullAfter  = 600 * time.Millisecond
	fullFor    = 3 * time.Second
)

func (l *line) note(now time.Time, repeated, fellow bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.weight < fullFrom {
		l.light = now
	}
	if !repeated {
		l.weight = max(l.weight-1, 0)
		return
	}
	if l.weight = min(l.weight+lineWeight, 2*fullFrom); fellow {
		l.fellow = now
	}
	if now.Sub(l.light) >= fullAfter && now.Sub(l.fellow) < lossMemory {
		l.until = now.Add(fullFor)
	}
}

func (l *line) full(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return now.Before(l.until)
}

// An output is the kernel's count of what a socket has sent.
type output struct {
	acked    uint64 // Bytes.
	segments uint32
	repeats  uint32 // It falls when one proves to have been needless.
}

// noteOutput looks at what has been delivered since it last did. A busy link repeats a few packets on any line.
func (c *conn) noteOutput(now time.Time, t output) {
	was := c.output
	if t.acked <= was.acked {
		return
	}
	c.output = t
	repeats, segments := t.repeats-min(was.repeats, t.repeats), t.segments-was.segments
	c.loss.note(now, repeats > 0 && 4*repeats >= segments)
	if c.mesh.role == config.Replica {
		c.mesh.line.note(now, repeats > 0 && 10*repeats >= segments, c.fellow)
	}
}

// noteHandshake is given how many repeats came before it.
func (m *Mesh) noteHandshake(peer string, raw net.Conn, before uint32) {
	if repeatsOf(raw) > before {
		m.lossOf(peer).note(time.Now(), true)
	}
}

func repeatsOf(raw net.Conn) uint32 {
	var t output
	_ = fdOf(raw).Control(func(fd uintptr) { _, t = deliveryOf(fd) }) // One that is closed has none.
	return t.repeats
}

// hold puts off a batch for a choked line, unless it is full, or is for a log. Cores meet silence with more questions, and
// each would be a packet. This bounds them all, and leaves the line to the logs, without which nobody would get an answer.
func (m *Mesh) hold(p *peer, now time.Time) {
	if now.Sub(p.flushed) >= chokedGap || len(p.conns) == 0 || p.role == m.role && !trades(m.role) || len(p.batch)+len(p.later)*usualSize >= FullBatch {
		return
	}
	if due := p.flushed.Add(chokedGap); due.After(p.due) && p.conns[0].loss.choked(now) {
		p.due = due
	}
}
