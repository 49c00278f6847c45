package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"
)

// Now, as a cursor, asks for no past events.
const Now = ^uint64(0)

// Heartbeat is the longest that a wallet leaves a stream without a line.
const Heartbeat = time.Second

// PlaceHeader is the header that has a stream's first id, so that its reader has a place before it has read a line.
const PlaceHeader = "Relay-Cursor"

// resumePause is how long Follow waits before each try to resume.
const resumePause = 250 * time.Millisecond

var errSilent = fmt.Errorf("the wallet has fallen silent: %w", os.ErrDeadlineExceeded)

// A Stream is a sequence of events. Close it when done.
type Stream struct {
	client  *Client
	ctx     context.Context
	cancel  context.CancelFunc
	resumes bool

	at     *tenure
	lines  *bufio.Scanner
	hangUp func()
	cursor uint64
	id     uint64 // Of the event that is being read. It counts only once that has come whole.
}

// Events opens the stream of changes to the payments that the token may see. It starts with those that
// ended after a cursor, and with every open offer. An event may come twice. To resume after a break, pass
// the stream's Cursor, or use Follow. A stream that misses three heartbeats breaks, also while it
// opens: a wallet that loses power closes nothing.
func (c *Client) Events(ctx context.Context, after uint64) (*Stream, error) {
	s := c.newStream(ctx, after)
	if err := s.open(); err != nil {
		s.cancel()
		return nil, err
	}
	return s, nil
}

// Follow is Events that resumes by itself after each break, and so misses nothing while a wallet restarts.
// It waits for a wallet that is down. It fails only when ctx ends, or the wallet refuses its token or its cursor.
func (c *Client) Follow(ctx context.Context, after uint64) (*Stream, error) {
	s := c.newStream(ctx, after)
	s.resumes = true
	if err := s.open(); err != nil {
		if err = s.resume(err); err != nil {
			s.cancel()
			return nil, err
		}
	}
	return s, nil
}

func (c *Client) newStream(ctx context.Context, after uint64) *Stream {
	ctx, cancel := context.WithCancel(ctx)
	return &Stream{client: c, ctx: ctx, cancel: cancel, cursor: after}
}

// Cursor is where to resume, so as to miss nothing that Next has not returned. A stream has one from the start.
func (s *Stream) Cursor() uint64 { return s.cursor }

// Close ends the stream.
func (s *Stream) Close() error {
	s.cancel()
	return nil
}

// open makes one call.
func (s *Stream) open() error { return s.client.atActive(s.ctx, s.openAt, false) }

func (s *Stream) openAt(_ context.Context, at *tenure, _ bool) error {
	query := url.Values{}
	if s.cursor != Now {
		query.Set("after", strconv.FormatUint(s.cursor, 10))
	}
	if s.client.Tickets {
		query.Set("tickets", "true")
	}
	path := strings.TrimSuffix("/events?"+query.Encode(), "?")
	ctx, cancel := context.WithCancelCause(s.ctx)
	forget := context.AfterFunc(at, func() { cancel(errTakenOver) })
	context.AfterFunc(ctx, func() { forget() })
	alarm := time.AfterFunc(3*Heartbeat, func() { cancel(errSilent) })
	response, err := s.client.do(ctx, at, "GET", path, nil)
	alarm.Stop()
	if err != nil {
		cancel(err)
		return err
	}
	if place, err := strconv.ParseUint(response.Header.Get(PlaceHeader), 10, 64); err == nil {
		s.cursor = place
	}
	s.hangUp = func() { cancel(nil) }
	context.AfterFunc(ctx, func() { response.Body.Close() })
	var body io.Reader = impatient{response.Body}
	if len(s.client.nodes.all) > 1 {
		body = &watchful{Reader: body, client: s.client, at: at}
	}
	s.lines, s.id, s.at = bufio.NewScanner(body), s.cursor, at
	s.lines.Buffer(make([]byte, 64<<10), 1<<20)
	s.lines.Split(func(data []byte, _ bool) (int, []byte, error) {
		return bufio.ScanLines(data, false) // A line that was cut off is no event.
	})
	return nil
}

func (s *Stream) readID() {
	if digits, ok := bytes.CutPrefix(s.lines.Bytes(), []byte("id: ")); ok {
		if id, err := strconv.ParseUint(string(digits), 10, 64); err == nil {
			s.id = id
		}
	}
}

func (s *Stream) broken() error {
	defer s.hangUp()
	return cmp.Or(s.ctx.Err(), s.lines.Err(), io.ErrUnexpectedEOF)
}

// resume opens the stream again after an error, or returns the error that no try would mend.
func (s *Stream) resume(err error) error {
	for err != nil {
		if !s.resumes || !Passing(err) {
			return err
		}
		var takenOver <-chan struct{}
		if s.at != nil {
			takenOver, s.at = s.at.Done(), nil
		}
		select {
		case <-s.ctx.Done():
			return s.ctx.Err()
		case <-takenOver:
		case <-time.After(resumePause):
		}
		err = s.open()
	}
	return nil
}

// Next waits for an event.
func (s *Stream) Next() (e Event, err error) {
	data, err := s.NextJSON()
	if err == nil {
		err = json.Unmarshal(data, &e)
	}
	return e, err
}

// NextJSON waits for an event, and returns it as it was sent. The next call overwrites it.
func (s *Stream) NextJSON() ([]byte, error) {
	for {
		if !s.lines.Scan() {
			if err := s.resume(s.broken()); err != nil {
				return nil, err
			}
			continue
		}
		s.readID()
		data, isData := bytes.CutPrefix(s.lines.Bytes(), []byte("data: "))
		if isData || len(data) == 0 {
			s.cursor = s.id
		}
		if isData {
			return data, nil
		}
	}
}

// impatient gives up a read that has waited for three heartbeats.
type impatient struct{ io.ReadCloser }

func (r impatient) Read(p []byte) (int, error) {
	alarm := time.AfterFunc(3*Heartbeat, func() { r.Close() })
	n, err := r.ReadCloser.Read(p)
	if !alarm.Stop() {
		err = errSilent
	}
	return n, err
}

// watchful looks for a takeover when a stream that was busy falls quiet, or a quiet one misses its heartbeat.
type watchful struct {
	io.Reader
	client *Client
	at     *tenure
	quiet  bool
}

func (r *watchful) Read(p []byte) (int, error) {
	patience, began := suspectAfter, time.Now()
	if r.quiet {
		patience = Heartbeat + suspectAfter/2
	}
	reading, done := context.WithCancel(context.Background())
	defer done()
	defer time.AfterFunc(patience, func() { r.client.seek(reading, r.at, nil) }).Stop()
	n, err := r.Reader.Read(p)
	r.quiet = time.Since(began) > Heartbeat/2
	return n, err
}
