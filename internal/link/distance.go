package link

import (
	"bytes"
	"cmp"
	"slices"
	"syscall"
	"time"
)

// This file is Mesh.Delay. A tap could hold bytes back too, but it takes a connection off the pump, and a benchmark would then measure that.

// maxParcels is how many reads of one connection may be held back. Beyond it the sender waits.
const maxParcels = 1024

// A distance has what a connection has read, and may not yet hand on.
type distance struct {
	delay   func(bytes int) time.Duration
	parcels []parcel
	awaited bool // It is among the pump's distant ones.
	ended   bool // The last parcel says so.
}

// A parcel is one read of a socket. Its end is news like any other.
type parcel struct {
	data  []byte
	errno syscall.Errno
	due   time.Time
}

// receive reads a connection into the pump's buffer, as carrier.receive does.
func (p *pump) receive(c *conn) (int, time.Time, syscall.Errno) {
	d := c.distance
	if d == nil {
		return c.carrier.receive(p.raw)
	}
	for more := true; more && len(d.parcels) < maxParcels && !d.ended; {
		n, came, errno := c.carrier.receive(p.raw)
		if errno == syscall.EAGAIN {
			break
		}
		due := cmp.Or(came, time.Now()).Add(d.delay(n))
		if time.Until(due) <= 0 && len(d.parcels) == 0 {
			return n, due, errno
		}
		d.parcels = append(d.parcels, parcel{bytes.Clone(p.raw[:n]), errno, due})
		d.ended, more = n == 0, n == len(p.raw) || c.pumping.ended
	}
	n, due, errno := d.take(p.raw)
	if len(d.parcels) > 0 && !d.awaited {
		d.awaited, p.distant = true, append(p.distant, c)
	}
	return n, due, errno
}

// take reads what is due, and says when the last of that was.
func (d *distance) take(into []byte) (n int, due time.Time, errno syscall.Errno) {
	for errno = syscall.EAGAIN; len(d.parcels) > 0; d.parcels = d.parcels[1:] {
		next := d.parcels[0]
		if time.Until(next.due) > 0 || n > 0 && len(next.data) == 0 || n+len(next.data) > len(into) {
			break
		}
		n, due, errno, d.parcels[0] = n+copy(into[n:], next.data), next.due, next.errno, parcel{}
	}
	return n, due, errno
}

// land has the connections served whose parcels are due, and returns when the next will be, or zero.
func (p *pump) land(now time.Time) (next time.Time) {
	p.distant = slices.DeleteFunc(p.distant, func(c *conn) bool {
		d := c.distance
		if d.awaited = len(d.parcels) > 0 && d.parcels[0].due.After(now); d.awaited {
			next = earliest(next, d.parcels[0].due)
		} else {
			p.activate(c)
		}
		return !d.awaited
	})
	return next
}
