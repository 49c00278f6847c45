package bench

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
)

// direct does each request on the caller's goroutine.
type direct struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error)
	idle chan *line
}

type line struct {
	net.Conn
	*bufio.ReadWriter
}

func (d *direct) RoundTrip(r *http.Request) (*http.Response, error) {
	var l *line
	select {
	case l = <-d.idle:
	default:
		c, err := d.dial(r.Context(), "tcp", r.URL.Host)
		if err != nil {
			return nil, err
		}
		l = &line{c, bufio.NewReadWriter(bufio.NewReaderSize(c, 32<<10), bufio.NewWriter(c))}
	}
	stop := context.AfterFunc(r.Context(), func() { l.Close() })
	err := r.Write(l.Writer)
	if err == nil {
		err = l.Flush()
	}
	var response *http.Response
	if err == nil {
		response, err = http.ReadResponse(l.Reader, r)
	}
	if err != nil {
		stop()
		l.Close()
		return nil, err
	}
	response.Body = &body{Reader: response.Body, release: func(whole bool) {
		if stop() && whole && !response.Close && len(d.idle) < cap(d.idle) {
			d.idle <- l
		} else {
			l.Close()
		}
	}}
	return response, nil
}

type body struct {
	io.Reader
	whole   bool
	release func(whole bool)
}

func (b *body) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	b.whole = err == io.EOF
	return n, err
}

func (b *body) Close() error {
	b.release(b.whole)
	return nil
}
