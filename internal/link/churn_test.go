package link

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A numbered message has its sender's name, and bytes that only that sender's message of that number has.
func numbered(from string, n int) *protocol.Void {
	size := 1 + n%37
	if n%29 == 0 {
		size *= 300
	}
	return &protocol.Void{Slot: protocol.Slot{Payer: from, Attempt: n}, Note: bytes.Repeat(fmt.Append(nil, from, n), size)}
}

// A tally checks what one end hears.
type tally struct {
	t     *testing.T
	last  map[string]int
	down  map[string]bool
	heard int
	downs int
}

func (y *tally) hear(from string, input any) {
	m, ok := input.(*protocol.Void)
	if !ok {
		y.down[from] = true
		y.downs++
		return
	}
	switch n := m.Attempt; {
	case m.Payer != from || !bytes.Equal(m.Note, numbered(from, n).Note):
		y.t.Errorf("message %d of %s has another's bytes", n, from)
	case n <= y.last[from], n > y.last[from]+1 && !y.down[from] && y.last[from] > 0:
		y.t.Errorf("message %d of %s follows %d; Down between: %v", n, from, y.last[from], y.down[from])
	}
	y.last[from], y.down[from] = m.Attempt, false
	y.heard++
}

func (l *logged) has(words string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return bytes.Contains(l.lines.Bytes(), []byte(words))
}

// All the meshes share one pool of buffers and one table of descriptors. Small sockets make writes partial, and both ends keep ending links.
func TestLinksThatKeepEndingMixUpNothing(t *testing.T) {
	slow.Medium(t)
	const clients, enough = 6, 3000
	d := directory(t)
	for i := range clients {
		name := fmt.Sprint("c", i)
		d.Members = append(d.Members, config.Member{Name: name, Role: config.Client, Key: key(name).Public()})
	}
	d = &config.Directory{Format: d.Format, Members: d.Members}
	if err := d.Index(); err != nil {
		t.Fatal(err)
	}
	log := captureLog(t)
	var running sync.WaitGroup
	var content atomic.Int32
	run := func(name string, seed uint64) {
		e, random := start(t, name, d, false), rand.New(rand.NewPCG(seed, 0))
		e.Socket = func(_ string, c syscall.RawConn) {
			_ = c.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 16<<10) })
		}
		y, sent := &tally{t: t, last: map[string]int{}, down: map[string]bool{}}, map[string]int{}
		if name != "server" {
			y.last["server"] = 0
		} else if err := e.Listen(d.Member(name).Address); err != nil {
			t.Fatal(err)
		}
		done := sync.OnceFunc(func() { content.Add(1) })
		running.Go(func() {
			for end := time.Now().Add(3 * time.Minute); content.Load() <= clients && !t.Failed(); {
				if log.has("hanging up") { // The Down that follows would hide spoiled bytes.
					t.Error("a link has ended on a malformed message")
				}
				if time.Now().After(end) {
					t.Errorf("%s has heard only %d", name, y.heard)
				}
				e.Wait(time.Now(), time.Now().Add(time.Millisecond))
				e.Gather(time.Now(), func(event Event) { e.Handle(event, y.hear) })
				for to := range y.last {
					for range random.IntN(8) {
						sent[to]++
						e.SendWithin(to, numbered(name, sent[to]), time.Duration(1-random.IntN(2))*25*time.Millisecond)
					}
					if conns := e.peer(to).conns; len(conns) > 0 && !y.down[to] && random.IntN(200) == 0 {
						conns[0].close()
					}
				}
				e.SetHelp(Help(random.IntN(3)))
				if e.Flush(); y.heard >= enough && y.downs >= 5 {
					done()
				}
			}
		})
	}
	run("server", clients)
	for i := range clients {
		run(fmt.Sprint("c", i), uint64(i))
	}
	running.Wait()
}
