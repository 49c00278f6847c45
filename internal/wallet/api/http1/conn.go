package http1

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"time"
)

const (
	// usualHead is the longest that we read ourselves, and usualBody the longest that may follow it.
	usualHead = 4 << 10
	usualBody = 1 << 20
	// mostStray is how many bytes of empty lines may follow a body. Some old callers send one.
	mostStray = 4
	// idleSlack is by how much a connection may be closed sooner than its IdleTime, so that few requests need move a deadline.
	idleSlack = time.Second
)

// A conn is served by one goroutine, but for its watch.
type conn struct {
	net.Conn
	server *Server
	ctx    context.Context
	values context.Context // That without its end, so that no request need register with it.
	stop   func() bool     // Keeps its end from closing us.
	remote string

	in        []byte    // What has been read. Its capacity is usualHead.
	taken     int       // Of that.
	idleSince time.Time // When the deadline for reads was set, if that is an idle connection's.

	parser parser
	header http.Header // Of each answer in turn.
	watch  watch
}

func (s *Server) open(ctx context.Context, accepted net.Conn) *conn {
	c := &conn{Conn: accepted, server: s, ctx: s.Opened(ctx, accepted), remote: accepted.RemoteAddr().String()}
	c.values = context.WithoutCancel(c.ctx)
	c.stop = context.AfterFunc(ctx, func() {
		c.watch.abandon()
		c.Close()
	})
	return c
}

func (c *conn) close() {
	c.stop()
	c.Close()
	c.server.Closed(c.Conn)
}

func (c *conn) unread() []byte { return c.in[c.taken:] }

// readWithin sets a deadline. It fails only on a connection that has ended, which the next read shows.
func (c *conn) readWithin(d time.Duration) {
	c.idleSince = time.Time{}
	_ = c.SetReadDeadline(time.Now().Add(d))
}

func (c *conn) serve(unusual *handover) {
	c.readWithin(c.server.HeadTime)
	if !c.shakeHands() {
		c.close()
		return
	}
	c.in, c.header = make([]byte, 0, usualHead), http.Header{}
	for first := true; ; first = false {
		head, err := c.readHead(first)
		if err != nil {
			break
		}
		r := c.parser.parse(head)
		if r == nil {
			unusual.give(c)
			return
		}
		if c.taken += len(head); !c.answer(r) {
			break
		}
	}
	c.close()
}

func (c *conn) shakeHands() bool {
	secure, ok := c.Conn.(*tls.Conn)
	if !ok {
		return true
	}
	_ = c.SetWriteDeadline(time.Now().Add(c.server.HeadTime))
	err := secure.HandshakeContext(c.ctx)
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = io.WriteString(plain.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
	}
	_ = c.SetWriteDeadline(time.Time{})
	return err == nil
}

// readHead returns the next request up to its first empty line, or nil if that is not within usualHead.
func (c *conn) readHead(first bool) ([]byte, error) {
	c.in, c.taken = c.in[:copy(c.in, c.unread())], 0
	for timed, stray := first, 0; ; {
		for ; !first && stray < mostStray && len(c.in) > 0 && (c.in[0] == '\r' || c.in[0] == '\n'); stray++ {
			c.in = c.in[:copy(c.in, c.in[1:])]
		}
		if end := bytes.Index(c.in, []byte("\n\r\n")); end >= 0 {
			return c.in[:end+3], nil
		} else if len(c.in) == cap(c.in) || bytes.Contains(c.in, []byte("\n\n")) {
			return nil, nil
		}
		switch {
		case timed:
		case len(c.in) > 0:
			timed = true
			c.readWithin(c.server.HeadTime)
		case c.idleSince.IsZero() || time.Since(c.idleSince) > idleSlack:
			c.readWithin(c.server.IdleTime)
			c.idleSince = time.Now()
		}
		n, err := c.Read(c.in[len(c.in):cap(c.in)])
		if c.in = c.in[:len(c.in)+n]; n == 0 && err != nil {
			return nil, err
		}
	}
}

// An exchange is a request's body and its answer.
type exchange struct {
	body
	response
}

// answer reports whether the connection can take another request.
func (c *conn) answer(r *http.Request) (reusable bool) {
	ctx, cancel := context.WithCancel(c.values)
	x := &exchange{body{conn: c, left: r.ContentLength}, response{conn: c, header: c.header, last: r.Close}}
	defer func() {
		c.endWatch()
		cancel()
		x.body.Close()
		x.response.release()
		clear(c.header)
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler {
			slog.Error("a call has met a bug", "panic", cause, "stack", string(debug.Stack()))
		}
	}()
	if c.watch.begin(cancel); c.ctx.Err() != nil {
		return false
	}
	r = r.WithContext(ctx) // The parser keeps its own.
	r.RemoteAddr, r.Body = c.remote, http.NoBody
	if r.ContentLength > 0 {
		r.Body = &x.body
	}
	if r.ContentLength > int64(len(c.unread())) {
		c.readWithin(c.server.BodyTime)
	} else {
		c.armWatch()
	}
	c.server.Handler.ServeHTTP(&x.response, r)
	return x.response.finish() && x.body.discard() && !r.Close
}

// A body is read by one goroutine at a time, and not once its handler has returned.
type body struct {
	conn   *conn
	left   int64
	closed bool
	failed error
}

func (b *body) Read(p []byte) (int, error) {
	if b.closed {
		return 0, http.ErrBodyReadAfterClose
	}
	return b.read(p)
}

func (b *body) read(p []byte) (n int, _ error) {
	c := b.conn
	switch p = p[:min(int64(len(p)), b.left)]; {
	case b.failed != nil, b.left == 0:
	case len(c.unread()) > 0:
		n = copy(p, c.unread())
		c.taken, b.left = c.taken+n, b.left-int64(n)
	default:
		n, b.failed = c.Read(p)
		if b.left -= int64(n); b.left == 0 {
			c.armWatch()
		} else if b.failed != nil {
			c.watch.abandon()
		}
	}
	switch {
	case b.left == 0:
		return n, io.EOF
	case b.failed == io.EOF:
		return n, io.ErrUnexpectedEOF
	}
	return n, b.failed
}

func (b *body) Close() error {
	b.closed = true
	return nil
}

// discard reads what the handler has left, and reports whether that has all come.
func (b *body) discard() bool {
	if b.left > 0 {
		b.closed = false
		_, _ = io.Copy(io.Discard, b)
	}
	return b.left == 0
}

// watchAfter is how long a request is served before we listen for its caller to hang up. Nearly all are over by then.
const watchAfter = 400 * time.Millisecond

// A watch ends a request's context if its caller hangs up.
type watch struct {
	timer *time.Timer
	armed bool

	mu     sync.Mutex
	cancel context.CancelFunc // Nil between requests.
	done   chan []byte        // Has whatever the watch has read, once it is over.
}

func (w *watch) begin(cancel context.CancelFunc) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.cancel = cancel
}

// abandon may be called by any goroutine.
func (w *watch) abandon() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.cancel != nil {
		w.cancel()
	}
}

// armWatch is called once nothing of the request is left to read from the connection.
func (c *conn) armWatch() {
	w := &c.watch
	if w.armed = true; w.timer == nil {
		w.done = make(chan []byte, 1)
		w.timer = time.AfterFunc(watchAfter, func() { w.done <- c.listen() })
	} else {
		w.timer.Reset(watchAfter)
	}
}

// listen returns the first byte of the next request, if that comes before this one is over.
func (c *conn) listen() []byte {
	w := &c.watch
	w.mu.Lock()
	serving := w.cancel != nil
	if serving {
		_ = c.SetReadDeadline(time.Time{})
	}
	w.mu.Unlock()
	if !serving {
		return nil
	}
	next := make([]byte, 1)
	n, err := c.Read(next)
	if err != nil {
		w.abandon()
	}
	return next[:n]
}

func (c *conn) endWatch() {
	w := &c.watch
	w.begin(nil)
	if w.armed && !w.timer.Stop() {
		c.readWithin(-time.Hour)
		next := <-w.done
		c.in, c.taken = append(c.in[:copy(c.in, c.unread())], next...), 0 // A head has been taken, so there is room.
	}
	w.armed = false
}
