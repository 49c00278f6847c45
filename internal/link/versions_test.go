package link

import (
	"bytes"
	"crypto/tls"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/relay/protocol"
)

type logged struct {
	mu    sync.Mutex
	lines bytes.Buffer
}

func (l *logged) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lines.Write(p)
}

func (l *logged) wantOnce(t *testing.T, details string) {
	t.Helper()
	l.mu.Lock()
	defer l.mu.Unlock()
	if got := l.lines.String(); strings.Count(got, otherRelease) != 1 || !strings.Contains(got, details) {
		t.Errorf("want one warning with %q, and got:\n%s", details, got)
	}
}

func captureLog(t *testing.T) *logged {
	l, was := new(logged), slog.Default()
	slog.SetDefault(slog.New(slog.NewTextHandler(l, nil)))
	t.Cleanup(func() { slog.SetDefault(was) })
	return l
}

func TestACallerOfAnEarlierReleaseIsRefusedAndNamed(t *testing.T) {
	log, d := captureLog(t), directory(t)
	server := start(t, "server", d, true)
	id, _ := newCredentials(key("client"), d)
	for range 3 {
		settings := id.Clone()
		settings.NextProtos, settings.ServerName = []string{"relay/3"}, id.ticket(key("server").Public())
		if socket, err := tls.Dial("tcp", d.Member("server").Address, settings); err == nil {
			socket.Close()
			t.Fatal("it was let in")
		}
	}
	log.wantOnce(t, "peer=client ours=relay/5 host=127.")
	wantOtherRelease(t, server.Mesh, "client")

	start(t, "client", d, false).send("server", &protocol.Hello{})
	server.expect("client", &protocol.Hello{})
	wantOtherRelease(t, server.Mesh)
}

func TestAnAnswererOfAnEarlierReleaseIsNamed(t *testing.T) {
	log, d := captureLog(t), directory(t)
	id, _ := newCredentials(key("server"), d)
	id.NextProtos = []string{"relay/3"}
	listener, err := tls.Listen("tcp", d.Member("server").Address, id.Config)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			_ = socket.(*tls.Conn).Handshake()
			socket.Close()
		}
	}()
	client := start(t, "client", d, false)
	for range 3 {
		client.send("server", &protocol.Hello{})
		client.expect("server", Down{})
	}
	log.wantOnce(t, "peer=server ours=relay/5")
	wantOtherRelease(t, client.Mesh, "server")
}

func wantOtherRelease(t *testing.T, m *Mesh, want ...string) {
	t.Helper()
	if got := m.OtherRelease(); !slices.Equal(got, want) {
		t.Errorf("the peers of another release are %v, and not %v", got, want)
	}
}
