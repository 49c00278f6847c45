package http1

import (
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// One Write, of up to mostHeld, is held back for a Flush or for the answer's end. The next sends it, unless that is less than leastChunk.
const (
	mostHeld   = 192 << 10
	leastChunk = 2 << 10
)

// A response is an http.ResponseWriter. It frames the answer itself, whatever length the handler has declared.
type response struct {
	conn   *conn
	header http.Header
	last   bool // The connection ends with it.

	status  int
	space   *space // Nil while nothing waits to be sent.
	chunked bool   // Its head has been sent.
	untyped bool
	timed   bool // It has set a deadline for writes.
	failed  error
}

// A space has what waits to be sent. Connections share them, since most are idle.
type space struct{ head, body []byte }

var spaces = sync.Pool{New: func() any { return new(space) }}

// headRoom is left before the body, so that as a rule it need not be copied to follow its head.
const headRoom = 256

func (w *response) hold() *space {
	if w.space == nil {
		w.space = spaces.Get().(*space)
		w.space.head, w.space.body = w.space.head[:0], append(w.space.body[:0], make([]byte, headRoom)...)
	}
	return w.space
}

func (w *response) release() {
	if w.space != nil {
		spaces.Put(w.space)
		w.space = nil
	}
}

func (w *response) Header() http.Header { return w.header }

var oneLine = strings.NewReplacer("\r", " ", "\n", " ")

func (w *response) WriteHeader(status int) {
	if w.status != 0 {
		return
	}
	s := w.hold()
	head := strconv.AppendInt(append(s.head, "HTTP/1.1 "...), int64(status), 10)
	head = append(append(append(head, ' '), http.StatusText(status)...), dateLine()...)
	w.status, w.untyped = status, true
	for name, values := range w.header {
		w.untyped = w.untyped && name != "Content-Type"
		for i := 0; i < len(values) && name != "Content-Length"; i++ {
			head = append(append(append(append(head, name...), ": "...), oneLine.Replace(values[i])...), "\r\n"...)
		}
	}
	if s.head = head; w.last {
		s.head = append(head, "Connection: close\r\n"...)
	}
}

func (w *response) bodiless() bool {
	return w.status == http.StatusNoContent || w.status == http.StatusNotModified
}

func (w *response) Write(p []byte) (int, error) {
	if w.WriteHeader(http.StatusOK); w.bodiless() {
		return 0, http.ErrBodyNotAllowed
	}
	if w.space != nil && len(w.space.body) >= headRoom+leastChunk {
		w.send(false)
	}
	for rest := p; len(rest) > 0 && w.failed == nil; {
		s := w.hold()
		n := min(len(rest), headRoom+mostHeld-len(s.body))
		if s.body, rest = append(s.body, rest[:n]...), rest[n:]; len(rest) > 0 {
			w.send(false)
		}
	}
	if w.failed != nil {
		return 0, w.failed
	}
	return len(p), nil
}

// FlushError is for http.ResponseController, as are the next two.
func (w *response) FlushError() error {
	if w.WriteHeader(http.StatusOK); w.space != nil && !w.bodiless() {
		w.send(false)
	}
	return w.failed
}

func (w *response) SetWriteDeadline(t time.Time) error {
	w.timed = true
	return w.conn.SetWriteDeadline(t)
}

// SetReadDeadline bounds the time for the rest of the request's body.
func (w *response) SetReadDeadline(t time.Time) error {
	if !w.conn.watch.armed {
		w.conn.readWithin(time.Until(t))
	}
	return nil
}

// finish reports whether all has been sent.
func (w *response) finish() bool {
	w.WriteHeader(http.StatusOK)
	if w.send(true); w.timed {
		_ = w.conn.SetWriteDeadline(time.Time{})
	}
	return w.failed == nil
}

// send writes all that is held, at once.
func (w *response) send(whole bool) {
	s := w.hold()
	defer w.release()
	head, text := s.head, s.body
	size := int64(len(text) - headRoom)
	if !w.chunked {
		if w.untyped && size > 0 {
			head = append(append(append(head, "Content-Type: "...), http.DetectContentType(text[headRoom:])...), "\r\n"...)
		}
		switch w.chunked = !whole; {
		case w.chunked:
			head = append(head, "Transfer-Encoding: chunked\r\n"...)
		case !w.bodiless():
			head = append(strconv.AppendInt(append(head, "Content-Length: "...), size, 10), "\r\n"...)
		}
		head = append(head, "\r\n"...)
	}
	if w.chunked && size > 0 {
		head, text = append(strconv.AppendInt(head, size, 16), "\r\n"...), append(text, "\r\n"...)
	}
	if w.chunked && whole {
		text = append(text, "0\r\n\r\n"...)
	}
	if s.head, s.body = head, text; len(head) <= headRoom {
		text = text[headRoom-len(head):]
		copy(text, head)
	} else {
		text = append(head, text[headRoom:]...)
	}
	if w.failed == nil && len(text) > 0 {
		if _, w.failed = w.conn.Write(text); w.failed != nil {
			w.conn.watch.abandon()
		}
	}
}

type date struct {
	second int64
	line   string
}

var today atomic.Pointer[date]

// dateLine ends the status line, and has the field Date.
func dateLine() string {
	now, d := time.Now(), today.Load()
	if d == nil || d.second != now.Unix() {
		d = &date{now.Unix(), "\r\nDate: " + now.UTC().Format(http.TimeFormat) + "\r\n"}
		today.Store(d)
	}
	return d.line
}
