package bench

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"example.com/relay/client"
)

// A caller posts to one wallet's API, one request at a time on each of its connections. It does so on the
// goroutine that asks: http.Transport hands each request to two others, and costs the nodes twice the CPU.
type caller struct {
	dial    func(context.Context) (net.Conn, error)
	headers string
	pair    *pair // If set, its callers are used instead.

	mu   sync.Mutex
	idle []*line // The latest is used first.
}

type line struct {
	net.Conn
	from    *bufio.Reader
	request []byte
	answer  bytes.Buffer
	forget  func() bool // That it is to be closed when the run ends.
}

// newCaller takes the certificates to believe, if the wallet has TLS.
func newCaller(base, token string, trust *tls.Config, dial func(ctx context.Context, network, address string) (net.Conn, error)) (*caller, error) {
	u, err := url.Parse(base)
	if err != nil {
		return nil, err
	}
	if trust = trust.Clone(); trust == nil {
		trust = new(tls.Config)
	}
	trust.ServerName = u.Hostname()
	return &caller{
		headers: " HTTP/1.1\r\nHost: " + u.Host + "\r\nAuthorization: Bearer " + token + "\r\nContent-Type: application/json\r\nContent-Length: ",
		dial: func(ctx context.Context) (net.Conn, error) {
			conn, err := dial(ctx, "tcp", u.Host)
			if err == nil && u.Scheme == "https" {
				conn = tls.Client(conn, trust)
			}
			return conn, err
		},
	}, nil
}

// post gives use the body of a success, which it must not keep. A refusal is a *client.Error.
func (c *caller) post(run context.Context, path string, body []byte, use func([]byte) error) error {
	return c.call(run, "POST ", path, body, use)
}

func (c *caller) get(run context.Context, path string, use func([]byte) error) error {
	return c.call(run, "GET ", path, nil, use)
}

func (c *caller) call(run context.Context, method, path string, body []byte, use func([]byte) error) error {
	if c.pair != nil {
		return c.pair.call(run, method, path, body, use)
	}
	l, err := c.take(run, run)
	if err != nil {
		return err
	}
	return c.callOn(l, method, path, body, use)
}

func (c *caller) callOn(l *line, method, path string, body []byte, use func([]byte) error) error {
	l.request = append(append(append(l.request[:0], method...), path...), c.headers...)
	l.request = append(append(strconv.AppendInt(l.request, int64(len(body)), 10), "\r\n\r\n"...), body...)
	response, err := l.exchange()
	if err != nil {
		l.close()
		c.closeIdle() // They have most likely ended too.
		return err
	}
	if refusal := new(client.Error); response.StatusCode < 300 {
		err = use(l.answer.Bytes())
	} else if err = refusal; json.Unmarshal(l.answer.Bytes(), refusal) != nil || refusal.Code == "" {
		err = fmt.Errorf("%s%.80s: %s", method, path, response.Status)
	}
	if response.Close {
		l.close()
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.idle = append(c.idle, l)
	return err
}

func (l *line) exchange() (*http.Response, error) {
	_ = l.SetDeadline(time.Now().Add(requestTimeout)) // It fails only if the write will.
	if _, err := l.Write(l.request); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(l.from, nil)
	if l.answer.Reset(); err == nil {
		_, err = l.answer.ReadFrom(response.Body)
	}
	return response, err
}

func (l *line) close() {
	l.forget()
	l.Close()
}

func (c *caller) take(run, call context.Context) (l *line, _ error) {
	c.mu.Lock()
	if last := len(c.idle) - 1; last >= 0 {
		l, c.idle = c.idle[last], c.idle[:last]
	}
	if c.mu.Unlock(); l != nil {
		return l, nil
	}
	dialling, cancel := context.WithTimeout(call, requestTimeout)
	defer cancel()
	conn, err := c.dial(dialling)
	if err != nil {
		return nil, err
	}
	return &line{Conn: conn, from: bufio.NewReader(conn), forget: context.AfterFunc(run, func() { conn.Close() })}, nil
}

func (c *caller) closeIdle() {
	c.mu.Lock()
	idle := c.idle
	c.idle = nil
	c.mu.Unlock()
	for _, l := range idle {
		l.close()
	}
}

// A pair calls whichever of a wallet's two nodes the Go client takes to be active.
type pair struct {
	wallet *client.Client
	nodes  map[string]*caller // By URL.
}

func (p *pair) call(run context.Context, method, path string, body []byte, use func([]byte) error) error {
	return p.wallet.AtActive(run, func(call context.Context, url string, inDoubt bool) error {
		if inDoubt {
			return new(client.Error) // The driver repeats it itself, so that the history has each copy.
		}
		l, err := p.nodes[url].take(run, call)
		if err != nil {
			return err
		}
		defer context.AfterFunc(call, func() { l.Close() })()
		return p.nodes[url].callOn(l, method, path, body, use)
	})
}
