package link

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// A dial cannot tell a cut from a long queue. For a cut it must keep trying, and give up soon. But on a slow line the attempts
// of a few dials are themselves a queue, and if each gave up before its answer came, that would last for ever.
// So a dial that gives up leaves its first attempt to the next.

const (
	// While nothing answers, a dial makes another attempt at least every dialEvery, until dialTimeout.
	dialEvery   = 250 * time.Millisecond
	dialTimeout = 2 * time.Second
	// briefAttempt is how long those others last. It ends before the kernel would repeat them.
	briefAttempt = 900 * time.Millisecond
	// firstAttempt is how long the first lasts, and heirTime how long its answer waits for the next dial.
	firstAttempt = 10 * time.Second
	heirTime     = time.Second
)

// To wake a process costs more than an attempt. So those of all its dials begin and end together, on a beat.
const beat = briefAttempt / 4

var firstBeat = time.Now()

func nextBeat() time.Time { return firstBeat.Add(time.Since(firstBeat).Truncate(beat) + beat) }

// An answer is how an attempt has ended, unless that was by its time.
type answer struct {
	net.Conn
	err error
}

// An elder is a dial's first attempt.
type elder struct {
	ctx     context.Context // It is done once the attempt can give no answer.
	end     context.CancelFunc
	answer  chan answer
	began   time.Time
	counted bool // Among the mesh's heirlooms.
}

// knock tries to connect, and offers its answer until ctx is done, or for heirTime.
func knock(ctx context.Context, dialer *net.Dialer, address string, answers chan<- answer) {
	c, err := dialer.DialContext(ctx, "tcp", address)
	if timeout, ok := err.(net.Error); ok && timeout.Timeout() {
		return
	}
	select {
	case answers <- answer{c, err}:
		return
	case <-ctx.Done():
	case <-time.After(heirTime):
	}
	if err == nil {
		abandon(c)
	}
}

// abandon ends a connection that was never used with one packet, which is not repeated.
func abandon(c net.Conn) {
	_ = c.(*net.TCPConn).SetLinger(0) // Otherwise it ends in the usual way.
	c.Close()
}

// elderFor takes the attempt that the last dial of an address has left, or makes one.
func (m *Mesh) elderFor(dialer *net.Dialer, address string) (e *elder, inherited bool) {
	if left, ok := m.elders.LoadAndDelete(address); ok && left.(*elder).ctx.Err() == nil {
		return left.(*elder), true
	}
	e = &elder{answer: make(chan answer), began: time.Now()}
	e.ctx, e.end = context.WithTimeout(m.ctx, firstAttempt)
	go func() {
		knock(e.ctx, dialer, address, e.answer)
		e.end()
		m.elders.CompareAndDelete(address, e)
	}()
	return e, false
}

// bequeath leaves an attempt to the next dial of its address, unless it is one too many.
func (m *Mesh) bequeath(address string, e *elder, rationed bool) {
	if rationed && !e.counted {
		e.counted = true
		context.AfterFunc(e.ctx, func() { m.heirlooms.Add(-1) })
		if m.heirlooms.Add(1) > mostElders {
			e.end()
			return
		}
	}
	if old, crossed := m.elders.Swap(address, e); crossed {
		old.(*elder).end()
	}
}

// connectSoon returns the first of its attempts to be answered, and since when that answer has been awaited.
func (m *Mesh) connectSoon(ctx context.Context, dialer *net.Dialer, address string, line *loss) (c net.Conn, since time.Time, err error) {
	first, inherited := m.elderFor(dialer, address)
	dial, stop := context.WithTimeout(ctx, dialTimeout)
	defer stop()
	others, due := make(chan answer), time.Now().Add(dialEvery)
	try := func(at time.Time) {
		brief, end := context.WithDeadline(dial, at.Add(briefAttempt))
		defer end()
		knock(brief, dialer, address, others)
	}
	var queued atomic.Bool
	tryInTurn := func() {
		if rationOf(ctx).await(dial) {
			queued.Store(false)
			try(nextBeat().Add(-beat))
		}
	}
	if inherited && !line.lossy(time.Now()) {
		due = nextBeat()
		go try(due.Add(-beat))
	}
	next := time.NewTimer(time.Until(due))
	defer next.Stop()
	for {
		var a answer
		var repeated bool
		select {
		case a = <-first.answer:
			repeated = a.err == nil && repeatsOf(a.Conn) > 0
		case a = <-others:
			repeated = true
		case <-next.C:
			next.Reset(time.Until(nextBeat()))
			if !otherPickedUp(ctx) && !line.lossy(time.Now()) && !queued.Swap(true) {
				go tryInTurn()
			}
			continue
		case <-dial.Done():
			if a.err = dial.Err(); ctx.Err() == nil {
				m.bequeath(address, first, rationOf(ctx) != nil)
				return nil, first.began, a.err
			}
		}
		if first.end(); a.err == nil {
			notePickedUp(ctx)
			line.note(time.Now(), repeated)
		}
		return a.Conn, first.began, a.err
	}
}
