// Package console is the web console. It has no power of its own: all that it
// shows or does, it asks of the nodes with the credentials that it was given.
package console

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"example.com/relay/client"
)

// A Demo lets the console break a network that exists to be broken.
type Demo interface {
	Kill(node string)
	Start(node string) error
	// Ambush starts a payment, and kills a connector before that can pass it on.
	Ambush() (client.Payment, error)
}

// A Console is an http.Handler.
type Console struct {
	Credentials
	http.Handler

	ctx    context.Context
	demo   Demo // Nil but in the demo.
	token  string
	linger time.Duration // How long to go on watching after the last look.

	unanswered unanswered

	mu    sync.Mutex
	watch *watch // Nil while nobody is looking.
	idle  *time.Timer
}

// New returns a console that answers under an IP address, localhost, or one more host name.
func New(ctx context.Context, credentials Credentials, demo Demo, host string) *Console {
	c := &Console{Credentials: credentials, ctx: ctx, demo: demo, token: rand.Text(), linger: 30 * time.Second}
	c.Handler = guard(host, c.routes())
	return c
}

// Start serves a console until ctx ends, and returns the link that opens it.
func Start(ctx context.Context, address string, credentials Credentials, demo Demo) (link string, err error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", fmt.Errorf("opening the console: %w", err)
	}
	host, _, _ := net.SplitHostPort(address)
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	if host == "" {
		host = "localhost"
	}
	c := New(ctx, credentials, demo, host)
	server := &http.Server{Handler: c, ReadTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 16 << 10}
	context.AfterFunc(ctx, func() { server.Close() })
	go func() { _ = server.Serve(listener) }()
	// A browser sends a fragment nowhere, so the token stays out of logs and referrers.
	return "http://" + net.JoinHostPort(host, port) + "/#token=" + c.token, nil
}

// look returns the watch, and starts one if nobody was looking.
func (c *Console) look() *watch {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.watch != nil && c.idle.Stop() {
		c.idle.Reset(c.linger)
		return c.watch
	}
	ctx, stop := context.WithCancel(c.ctx)
	w := startWatch(ctx, c.Credentials)
	c.watch, c.idle = w, time.AfterFunc(c.linger, func() {
		stop()
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.watch == w {
			c.watch = nil
		}
	})
	return w
}
