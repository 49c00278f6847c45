package link

import (
	"net"
	"time"

	"example.com/relay/protocol"
)

// This file times a link apart from the nodes at its ends. Each write ends by saying when it left, and the kernel
// says when it came. So an echo may wait for a CPU, a queue or a beat at either end, and none of that counts as distance.

// origin is where this process's steady clock starts.
var origin = time.Now()

// depart ends a write.
func (c *conn) depart(batch []byte) []byte {
	return appendFrame(batch, &protocol.Departure{At: time.Since(origin), Ports: c.ports})
}

// Proxied says that the two ends of a link see different ports. A proxy may then be acknowledging data that the peer never gets, so that no cut would give a Stalled.
type Proxied struct{ protocol.Departure }

func portsOf(c net.Conn, inbound bool) uint64 {
	dialler, listener := c.LocalAddr().(*net.TCPAddr), c.RemoteAddr().(*net.TCPAddr)
	if inbound {
		dialler, listener = listener, dialler
	}
	return uint64(dialler.Port)<<16 | uint64(listener.Port)
}

// A way is how long a connection's latest write took to arrive, plus the offset between the two clocks.
type way struct {
	took  time.Duration
	known bool
}

// timeEchoes adds the connection's way to the echoes of a read. The last of its bytes came at some time, unless that is zero.
func (c *conn) timeEchoes(b *batch, came time.Time) {
	if b.departure != nil && !came.IsZero() {
		c.way = way{came.Sub(origin) - b.departure.At, true}
	}
	if !b.echoes || !c.way.known {
		return
	}
	for _, m := range b.messages {
		if echo, ok := m.value.(*protocol.Echo); ok {
			echo.Way, echo.Links = echo.Way+c.way.took, echo.Links+1
			if echo.Answer { // The peer's word cannot bring it nearer than its acknowledgements show.
				_ = c.fd.Control(func(fd uintptr) { echo.Way = max(echo.Way, leastRoundTrip(fd)) })
			}
		}
	}
}
