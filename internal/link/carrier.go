package link

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/relay/internal/node/counts"
)

// A carrier is what TLS reads and writes. During the handshake that is an ordinary connection. Once it is
// detached, TLS reads only what the pump has put in it, and writes to a buffer, and so never waits.
type carrier struct {
	net.Conn
	detached bool
	in       []byte // What TLS has yet to read.

	open sync.RWMutex // Keeps the number from being given to another file during a call.
	fd   int          // Negative once it is closed.

	mu      sync.Mutex
	out     []byte // Nil if there is nothing to send.
	from    int    // How much of that has been sent.
	sent    uint64 // In all.
	pending atomic.Int64
}

// errDrained is temporary, so TLS keeps any half of a record, and can be asked again.
var errDrained error = syscall.EAGAIN

var errUnread = errors.New("the peer has left too much unread")

// detach takes the socket away from Go.
func (k *carrier) detach() (err error) {
	if k.fd, err = duplicate(fdOf(k.Conn)); err == nil {
		k.Conn.Close()
		k.detached = true
	}
	return err
}

func (k *carrier) Read(data []byte) (int, error) {
	switch {
	case !k.detached:
		return k.Conn.Read(data)
	case len(k.in) == 0:
		return 0, errDrained
	}
	n := copy(data, k.in)
	k.in = k.in[n:]
	return n, nil
}

func (k *carrier) Write(data []byte) (int, error) {
	if !k.detached {
		countPacket(len(data))
		return k.Conn.Write(data)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.pending.Add(int64(len(data))) > 2*maxQueue { // TLS answers some records by itself.
		return 0, errUnread
	}
	if k.out == nil {
		k.out = borrow()
	}
	k.out = append(k.out, data...)
	return len(data), nil
}

func countPacket(size int) {
	counts.Packets.Add(1)
	counts.BytesSent.Add(uint64(size))
}

func (k *carrier) Close() error {
	if !k.detached {
		return k.Conn.Close()
	}
	k.open.Lock()
	defer k.open.Unlock()
	if k.fd >= 0 {
		closeFD(k.fd)
		k.fd = -1
	}
	return nil
}

// receive reads from the socket. The error is EAGAIN if there is nothing, and with no error, nothing means its end.
// It says when the last of the data came.
func (k *carrier) receive(data []byte) (n int, came time.Time, errno syscall.Errno) {
	k.open.RLock()
	defer k.open.RUnlock()
	return receiveStamped(k.fd, data)
}

// flush gives the socket as much as it takes. The pump calls it again when there is room for the rest.
func (k *carrier) flush() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.open.RLock()
	defer k.open.RUnlock()
	for k.out != nil {
		out := k.out
		n, errno := sendFD(k.fd, out[k.from:])
		countPacket(n)
		k.from, k.sent = k.from+n, k.sent+uint64(n)
		k.pending.Add(-int64(n))
		switch {
		case errno == syscall.EAGAIN:
			if k.from > len(out)/2 {
				k.out, k.from = append(out[:0], out[k.from:]...), 0
			}
			return nil
		case errno != 0:
			return errno
		case k.from == len(out):
			k.out, k.from = giveBack(out), 0
		}
	}
	return nil
}

// progress is how many bytes the socket has taken, and how many it has been offered.
func (k *carrier) progress() (taken, offered uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.sent, k.sent + uint64(k.pending.Load())
}

// A descriptor gives a detached carrier's socket to those who set or read its options.
type descriptor struct{ *carrier }

func (d descriptor) Control(f func(fd uintptr)) error {
	d.open.RLock()
	defer d.open.RUnlock()
	if d.fd < 0 {
		return net.ErrClosed
	}
	f(uintptr(d.fd))
	return nil
}

func (descriptor) Read(func(uintptr) bool) error  { return errors.ErrUnsupported }
func (descriptor) Write(func(uintptr) bool) error { return errors.ErrUnsupported }
