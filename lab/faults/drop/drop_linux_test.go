package drop

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
)

// A pair is two processes, near and far, each with its board.
type pair struct {
	*testing.T
	near, far *Board
	listener  *net.TCPListener
	counted   sync.Map
}

func newPair(t *testing.T) *pair {
	t.Parallel()
	p := &pair{T: t}
	count := func(_ int, what string, _ int64) { p.counted.Store(what, true) }
	p.near, p.far = NewBoard(count), NewBoard(count)
	var err error
	p.listener, err = net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	p.check(err)
	t.Cleanup(func() { p.listener.Close() })
	return p
}

func (p *pair) check(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p *pair) dial(timeout time.Duration) (net.Conn, error) {
	add := func(_, _ string, c syscall.RawConn) error { p.near.Add("far", c); return nil }
	return (&net.Dialer{Timeout: timeout, Control: add}).Dial("tcp", p.listener.Addr().String())
}

func (p *pair) connect() (near, far net.Conn) {
	near, err := p.dial(time.Minute)
	p.check(err)
	accepted, err := p.listener.AcceptTCP()
	p.check(err)
	raw, err := accepted.SyscallConn()
	p.check(err)
	p.far.Add("near", raw)
	p.Cleanup(func() { near.Close(); accepted.Close() })
	return near, accepted
}

func (p *pair) cut(oneWay bool) {
	near, far := Cut{Mute: []string{"far"}}, Cut{Deaf: []string{"near"}}
	if !oneWay {
		near.Deaf, far.Mute = near.Mute, far.Deaf
	}
	p.near.Set([]Cut{near})
	p.far.Set([]Cut{far})
}

func (p *pair) heal(evidence ...string) {
	p.Helper()
	p.near.Set(nil)
	p.far.Set(nil)
	for _, what := range evidence {
		if _, ok := p.counted.Load(what); !ok {
			p.Errorf("there is no evidence of %s", what)
		}
	}
}

func (p *pair) hear(c net.Conn, within time.Duration, want string, wantErr error) {
	p.Helper()
	p.check(c.SetReadDeadline(time.Now().Add(within)))
	buffer := make([]byte, 64)
	if n, err := c.Read(buffer); string(buffer[:n]) != want || !errors.Is(err, wantErr) {
		p.Fatalf("heard %q and %v, not %q and %v", buffer[:n], err, want, wantErr)
	}
}

const moment = 300 * time.Millisecond

func TestWhatWasSentIsLostWithItsConnection(t *testing.T) {
	slow.Medium(t)
	p := newPair(t)
	near, far := p.connect()
	p.cut(false)
	io.WriteString(near, "lost")
	near.Close()
	p.hear(far, moment, "", os.ErrDeadlineExceeded)
	p.heal("packets_dropped", "connections_lost")
	p.hear(far, moment, "", os.ErrDeadlineExceeded)
	io.WriteString(far, "anyone there?")
	p.hear(far, time.Minute, "", syscall.ECONNRESET)
}

func TestAnIdleConnectionTimesOut(t *testing.T) {
	slow.Test(t)
	p := newPair(t)
	near, _ := p.connect()
	p.check(near.(*net.TCPConn).SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 1}))
	p.cut(false)
	p.hear(near, time.Minute, "", syscall.ETIMEDOUT)
}

func TestAOneWayCutDropsOneWayAndEveryHandshake(t *testing.T) {
	slow.Medium(t)
	p := newPair(t)
	near, far := p.connect()
	p.cut(true)
	io.WriteString(near, "out")
	io.WriteString(far, "in")
	p.hear(near, time.Minute, "in", nil)
	p.hear(far, moment, "", os.ErrDeadlineExceeded)
	if _, err := p.dial(moment); err == nil {
		t.Fatal("a handshake got through")
	}
	p.heal("packets_dropped", "dials_blocked")
	p.hear(far, time.Minute, "out", nil) // The connection outlived the cut, so TCP sends it again.
	p.connect()
}
