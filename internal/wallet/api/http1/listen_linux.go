package http1

import (
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Listen listens for TCP. Its connections read and write without telling Go's scheduler. They never block, and to tell it
// wakes a second thread to watch over the call, which costs a quiet process more than the call does.
func Listen(address string) (net.Listener, error) {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return listener{l.(*net.TCPListener)}, nil
}

type listener struct{ *net.TCPListener }

func (l listener) Accept() (net.Conn, error) {
	tcp, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	raw, _ := tcp.SyscallConn() // It fails only if there is no connection.
	s := &socket{Conn: tcp, raw: raw, in: transfer{call: unix.SYS_RECVFROM}, out: transfer{call: unix.SYS_SENDTO}}
	s.in.step, s.out.step = s.in.try, s.out.try
	return s, nil
}

// A socket may have one reader and one writer at a time.
type socket struct {
	net.Conn
	raw     syscall.RawConn
	in, out transfer
}

type transfer struct {
	call  uintptr
	step  func(fd uintptr) (done bool)
	data  []byte
	moved int
	errno syscall.Errno
}

func (t *transfer) try(fd uintptr) (done bool) {
	for t.errno = unix.EINTR; t.errno == unix.EINTR; {
		var n uintptr
		n, _, t.errno = unix.RawSyscall6(t.call, fd, uintptr(unsafe.Pointer(&t.data[0])), uintptr(len(t.data)), unix.MSG_NOSIGNAL, 0, 0)
		t.moved = int(n)
	}
	return t.errno != unix.EAGAIN
}

// move moves some of the data, which must not be empty, once the socket is ready for that.
func (t *transfer) move(whenReady func(func(uintptr) bool) error, data []byte) (int, error) {
	t.data = data
	err := whenReady(t.step)
	switch t.data = nil; {
	case err != nil:
		return 0, err
	case t.errno != 0:
		return 0, t.errno
	case t.moved == 0:
		return 0, io.EOF
	}
	return t.moved, nil
}

func (s *socket) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	return s.in.move(s.raw.Read, p)
}

func (s *socket) Write(p []byte) (n int, err error) {
	for some := 0; n < len(p) && err == nil; n += some {
		some, err = s.out.move(s.raw.Write, p[n:])
	}
	return n, err
}

func (s *socket) CloseWrite() error { return s.Conn.(*net.TCPConn).CloseWrite() }
