package link

import (
	"bytes"
	"syscall"
	"time"
)

// This file is Mesh.Delay. A tap could hold bytes back too, but it takes a connection off the pump, and a benchmark would then measure that.

// maxParcels is how many reads of one connection may be held back. Beyond it the sender waits.
const maxParcels = 1024

// A parcel is one read of a socket. Its end is news like any other.
type parcel struct {
	data  []byte
	errno syscall.Errno
	due   time.Time
}

// receive reads a connection into the pump's buffer, as carrier.receive does.
func (p *pump) receive(c *conn) (int, syscall.Errno) {
	if p.mesh.Delay == nil {
		return c.carrier.receive(p.raw)
	}
	s := &c.pumping
	for more := true; more && len(s.parcels) < maxParcels && !s.drained; {
		n, errno := c.carrier.receive(p.raw)
		if errno == syscall.EAGAIN {
			break
		}
		delay := p.mesh.Delay(c.machine, n)
		if delay == 0 && len(s.parcels) == 0 {
			return n, errno
		}
		s.parcels = append(s.parcels, parcel{bytes.Clone(p.raw[:n]), errno, time.Now().Add(delay)})
		s.drained, more = n == 0, n == len(p.raw) || s.ended
	}
	next := parcel{errno: syscall.EAGAIN}
	if len(s.parcels) > 0 && time.Until(s.parcels[0].due) <= 0 {
		next, s.parcels[0] = s.parcels[0], parcel{}
		s.parcels = s.parcels[1:]
	}
	if len(s.parcels) > 0 && !s.distant {
		s.distant, p.distant = true, append(p.distant, c)
	}
	return copy(p.raw, next.data), next.errno
}

// land has the connections served whose parcels are due, and returns when the next will be, or zero.
func (p *pump) land(now time.Time) (next time.Time) {
	kept := p.distant[:0]
	for _, c := range p.distant {
		s := &c.pumping
		if s.distant = len(s.parcels) > 0 && s.parcels[0].due.After(now); s.distant {
			kept, next = append(kept, c), earliest(next, s.parcels[0].due)
		} else {
			p.activate(c)
		}
	}
	clear(p.distant[len(kept):])
	p.distant = kept
	return next
}
