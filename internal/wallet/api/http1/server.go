// Package http1 serves the usual HTTP/1.1 request for half of what net/http spends on it. It starts no goroutine
// and sets no deadline for a request that is soon answered, and sends an answer, or a part of a stream, in one write.
//
// It understands only requests that can be read in one way: see parse. At the first that is any other, it gives the connection
// to net/http, with that request unread. So it refuses nothing itself. journal/cheaper-wallets.md has the measurements.
package http1

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"
)

// A Server's fields must all be set before it serves.
type Server struct {
	Handler http.Handler
	// Opened returns the context of a new connection's requests, and Closed follows its end.
	Opened func(context.Context, net.Conn) context.Context
	Closed func(net.Conn)
	// These bound the time to send a request's head, to send its body, and to begin the next. An answer may take as long as it likes.
	HeadTime, BodyTime, IdleTime time.Duration
	MaxHead                      int // In bytes.
}

// Serve serves until ctx ends or the listener fails. It then closes the listener and every connection.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	ctx, end := context.WithCancel(ctx)
	defer end()
	shut := sync.OnceFunc(func() { listener.Close() })
	defer shut() // That waits for the other call, so the port is free when we return.
	context.AfterFunc(ctx, shut)

	unusual := &handover{Listener: listener, ctx: ctx, conns: make(chan net.Conn)}
	full := &http.Server{
		Handler: s.Handler, ReadHeaderTimeout: s.HeadTime, ReadTimeout: s.BodyTime, IdleTimeout: s.IdleTime, MaxHeaderBytes: s.MaxHead,
		ConnContext: func(_ context.Context, c net.Conn) context.Context { return c.(*handed).ctx },
	}
	go func() { _ = full.Serve(unusual) }() // It ends when ctx does.

	for pause := time.Duration(0); ; {
		accepted, err := listener.Accept()
		passing, _ := errors.AsType[temporary](err)
		switch {
		case err == nil:
			pause = 0
			go s.open(ctx, accepted).serve(unusual)
		case ctx.Err() != nil:
			return nil
		case passing != nil && passing.Temporary(): // Such as a lack of files.
			pause = min(max(2*pause, 5*time.Millisecond), time.Second)
			time.Sleep(pause)
		default:
			return err
		}
	}
}

type temporary interface {
	error
	Temporary() bool
}

// A handover is net/http's listener.
type handover struct {
	net.Listener
	ctx   context.Context
	conns chan net.Conn
}

func (h *handover) Accept() (net.Conn, error) {
	select {
	case c := <-h.conns:
		return c, nil
	case <-h.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (h *handover) Close() error { return nil }

func (h *handover) give(c *conn) {
	select {
	case h.conns <- &handed{Conn: c.Conn, ctx: c.ctx, unread: c.unread(), close: sync.OnceFunc(c.close)}:
	case <-h.ctx.Done():
		c.close()
	}
}

// A handed connection begins with the bytes that we have read of it.
type handed struct {
	net.Conn
	ctx    context.Context
	unread []byte
	close  func()
}

func (h *handed) Read(p []byte) (int, error) {
	if len(h.unread) == 0 {
		return h.Conn.Read(p)
	}
	n := copy(p, h.unread)
	h.unread = h.unread[n:]
	return n, nil
}

// CloseWrite lets a caller read a refusal before it finds that the rest of its request was not wanted.
func (h *handed) CloseWrite() error {
	if half, ok := h.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

func (h *handed) Close() error {
	h.close()
	return nil
}
