package http1

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

var heads = []string{
	"POST /v1/batch HTTP/1.1\r\nHost: a:1\r\nauthorization: Bearer x\r\nContent-Length: 2\r\n\r\n",
	"GET /v1/a%2Fb?x=1 HTTP/1.1\r\nhost: a\r\nAccept: a\r\nAccept:\t b \r\nConnection: Close\r\n\r\n",
	"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\nContent-Length: 3\r\n\r\n",
	"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: +2\r\n\r\n",
	"POST / HTTP/1.1\r\nHost: a\r\nContent-Length : 2\r\n\r\n",
	"POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n",
	"POST / HTTP/1.1\r\nHost: a\r\nX: y\nContent-Length: 2\r\n\r\n",
	"POST / HTTP/1.1\r\nHost: a\r\nX: y\r\n Content-Length: 2\r\n\r\n",
	"GET / HTTP/1.1\r\nHost: a\r\nHost: b\r\n\r\n",
	"GET / HTTP/1.1\r\nHost: a\n\r\n",
	"GET http://b/ HTTP/1.1\r\nHost: a\r\n\r\n",
	"GET / HTTP/1.0\r\nHost: a\r\n\r\n",
	"GET  HTTP/1.1\r\nHost: a\r\n\r\n",
	"GET / HTTP/1.1\r\n\r\n",
}

func TestOnlyAHeadWithOneMeaningIsUsual(t *testing.T) {
	for i, head := range heads {
		if usual := new(parser).parse([]byte(head)) != nil; usual != (i < 2) {
			t.Errorf("%q: usual is %v", head, usual)
		}
	}
}

func FuzzAUsualHeadIsReadAsNetHTTPReadsIt(f *testing.F) {
	lengths := []string{"2", "02", "31", "", "+2", " 2", "2 ", "9999999", "2\r\nExpect: 1", "2\r\nContent-Length: 2", "2\r\nX: 3"}
	all := slices.Clone(heads)
	for _, length := range lengths {
		all = append(all, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: "+length+"\r\nY: z\r\n\r\n")
	}
	all = append(all, "PUT /b?c HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\nY: z\r\n\r\n", "\r\nHost: a\r\n\r\n")
	for _, earlier := range all {
		for _, head := range all {
			f.Add([]byte(earlier), []byte(head))
		}
	}
	f.Fuzz(func(t *testing.T, earlier, text []byte) {
		var p parser
		for _, text := range [][]byte{earlier, text, earlier} {
			if end := bytes.Index(text, []byte("\n\r\n")); end >= 0 {
				readLikeNetHTTP(t, &p, text[:end+3])
			}
		}
	})
}

func readLikeNetHTTP(t *testing.T, p *parser, head []byte) {
	got := p.parse(head)
	if usual := new(parser).parse(head) != nil; usual != (got != nil) {
		t.Fatalf("%q: usual is %v at first, and not after another head", head, usual)
	} else if !usual {
		return
	}
	rest := bufio.NewReader(bytes.NewReader(head))
	want, err := http.ReadRequest(rest)
	if err != nil || rest.Buffered() > 0 {
		t.Fatalf("net/http leaves %d bytes: %v", rest.Buffered(), err)
	}
	delete(want.Header, "Host")
	if want.Body = nil; !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, and net/http %+v", got, want)
	}
}

type pipes struct {
	net.Listener
	next chan net.Conn
	open atomic.Int32
}

func (p *pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p.next; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p *pipes) Close() error { return nil }

type caller struct {
	net.Conn
	answers *bufio.Reader
}

func (p *pipes) dial() caller {
	ours, theirs := net.Pipe()
	p.next <- theirs
	return caller{ours, bufio.NewReader(ours)}
}

func (c caller) send(text string) { go io.WriteString(c, text) }

func (c caller) expect(t *testing.T, want string) {
	t.Helper()
	answer, err := http.ReadResponse(c.answers, nil)
	if err != nil {
		t.Fatalf("in place of %.20q: %v", want, err)
	}
	if got, err := io.ReadAll(answer.Body); string(got) != want || err != nil || answer.Header.Get("Date") == "" {
		t.Fatalf("got %.20q, of %d bytes, in place of %.20q: %v, %v", got, len(got), want, err, answer.Header)
	}
}

// serving runs a test in virtual time, and then expects every connection to be closed.
func serving(t *testing.T, h http.HandlerFunc, test func(*testing.T, *pipes)) {
	synctest.Test(t, func(t *testing.T) {
		p := &pipes{next: make(chan net.Conn)}
		s := Server{
			Handler: h, HeadTime: 10 * time.Second, BodyTime: time.Minute, IdleTime: 2 * time.Minute, MaxHead: 16 << 10,
			Opened: func(ctx context.Context, _ net.Conn) context.Context { p.open.Add(1); return ctx }, Closed: func(net.Conn) { p.open.Add(-1) },
		}
		ctx, end := context.WithCancel(t.Context())
		go s.Serve(ctx, p)
		defer close(p.next)
		defer end()
		test(t, p)
		end()
		if time.Sleep(time.Second); p.open.Load() != 0 {
			t.Errorf("%d connections are left open", p.open.Load())
		}
	})
}

func post(path, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}

func echo(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/deaf":
		io.WriteString(w, "unread")
		return
	case "/abort":
		io.WriteString(w, "half")
		panic(http.ErrAbortHandler)
	}
	body, _ := io.ReadAll(r.Body)
	if r.URL.Path == "/slow" {
		time.Sleep(time.Hour)
	}
	if r.Context().Err() == nil {
		w.Write(body)
	}
}

func TestRequestsOfEveryKindShareAConnection(t *testing.T) {
	serving(t, echo, func(t *testing.T, p *pipes) {
		c, long := p.dial(), strings.Repeat("x", 3*mostHeld+1)
		c.send(post("/", "one") + "\r\n" + post("/deaf", long) + post("/", long) + post("/slow", "") + post("/", "two") +
			"POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nthree\r\n0\r\n\r\n" + post("/", "four"))
		for _, want := range []string{"one", "unread", long, "", "two", "three", "four"} {
			c.expect(t, want)
		}
	})
}

func TestARequestThatComesDuringASlowAnswerLosesNoByte(t *testing.T) {
	serving(t, echo, func(t *testing.T, p *pipes) {
		c := p.dial()
		c.send(post("/slow", "one"))
		time.Sleep(time.Minute)
		c.send(post("/slow", "two"))
		c.expect(t, "one")
		c.expect(t, "two")
		c.send(post("/", "three"))
		c.expect(t, "three")
	})
}

func TestAConnectionEndsWhenItShould(t *testing.T) {
	serving(t, echo, func(t *testing.T, p *pipes) {
		for text, after := range map[string]time.Duration{
			"": 10 * time.Second, "POST / HT": 10 * time.Second, post("/", "") + "POST / HT": 10 * time.Second, post("/", ""): 2 * time.Minute,
			strings.TrimSuffix(post("/deaf", "ab"), "b"): time.Minute, post("/abort", ""): 0, "GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n": 0,
		} {
			c, began := p.dial(), time.Now()
			c.send(text)
			if got, _ := io.ReadAll(c); time.Since(began) != after || bytes.Contains(got, []byte("half")) {
				t.Errorf("after %q it lasted %v, and not %v, and sent %q", text, time.Since(began), after, got)
			}
		}
	})
}

func TestAStreamIsSentAsItComesUntilItsReaderHangsUp(t *testing.T) {
	var ended atomic.Bool
	stream := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Note", "a\r\nb: c")
		io.WriteString(w, "first")
		http.NewResponseController(w).Flush()
		<-r.Context().Done()
		ended.Store(true)
	}
	serving(t, stream, func(t *testing.T, p *pipes) {
		c, first := p.dial(), make([]byte, 5)
		c.send(post("/", ""))
		answer, err := http.ReadResponse(c.answers, nil)
		if err != nil {
			t.Fatal(err)
		}
		if io.ReadFull(answer.Body, first); string(first) != "first" || answer.Header.Get("B") != "" {
			t.Errorf("read %q under %v", first, answer.Header)
		}
		if time.Sleep(time.Hour); ended.Load() {
			t.Error("it has ended by itself")
		}
		c.Close()
		if synctest.Wait(); !ended.Load() {
			t.Error("it has outlived its reader")
		}
	})
}

func TestASocketCarriesMoreThanItsBuffersHold(t *testing.T) {
	l, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	theirs, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer theirs.Close()
	ours, _ := l.Accept()
	defer ours.Close()
	ours.SetReadDeadline(time.Now())
	if _, err := ours.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read past its deadline: %v", err)
	}
	ours.SetReadDeadline(time.Time{})
	go func() { io.Copy(theirs, theirs); theirs.Close() }()
	text := bytes.Repeat([]byte("0123456"), 4<<20)
	go func() { ours.Write(text); ours.(interface{ CloseWrite() error }).CloseWrite() }()
	if echoed, err := io.ReadAll(ours); err != nil || !bytes.Equal(echoed, text) {
		t.Errorf("%d of %d bytes came back: %v", len(echoed), len(text), err)
	}
}
