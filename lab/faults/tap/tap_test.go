package tap

import (
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A rig is a tapped connection to "far", on a clock that moves only when all is still.
type rig struct {
	*Board
	near, far net.Conn
	began     time.Time

	mu   sync.Mutex
	log  []string
	held map[int]int
}

func newRig() *rig {
	r := &rig{began: time.Now(), held: map[int]int{}}
	r.Board = NewBoard(func(rule, bytes int) { r.mu.Lock(); r.held[rule] += bytes; r.mu.Unlock() })
	r.near, r.far = net.Pipe()
	r.near = r.Tap("far", r.near)
	go r.listen("near", r.near)
	go r.listen("far", r.far)
	return r
}

func (r *rig) listen(name string, c net.Conn) {
	for buffer := make([]byte, 64); ; {
		n, err := c.Read(buffer)
		news := string(buffer[:n])
		if err != nil {
			news = "the end"
		}
		r.mu.Lock()
		r.log = append(r.log, time.Since(r.began).String()+" "+name+" hears "+news)
		r.mu.Unlock()
		if err != nil {
			return
		}
	}
}

func (r *rig) say(c net.Conn, text string, then time.Duration) {
	io.WriteString(c, text)
	time.Sleep(then)
}

func (r *rig) expect(t *testing.T, log ...string) {
	t.Helper()
	synctest.Wait()
	r.mu.Lock()
	if !slices.Equal(r.log, log) {
		t.Errorf("got %q, want %q", r.log, log)
	}
	r.mu.Unlock()
	r.near.Close()
	r.far.Close()
}

var far = []string{"far"}

func TestDelaysAddUpAndDoNotQueueBehindEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		r.Set([]Rule{{ID: 1, To: far, From: far, Delay: 3 * time.Second}, {ID: 2, To: far, Delay: 7 * time.Second}, {To: []string{"other"}, Cut: true}})
		r.say(r.near, "a", time.Second)
		r.say(r.near, "b", time.Second)
		r.say(r.far, "c", time.Second)
		r.Set(nil)
		r.say(r.near, "d", time.Minute)
		r.expect(t, "5s near hears c", "10s far hears a", "11s far hears b", "11s far hears d")
		if r.held[1] != 3 || r.held[2] != 2 || r.held[0] != 0 {
			t.Errorf("held %v", r.held)
		}
	})
}

func TestAOneWayCutHoldsOneDirection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		r.Set([]Rule{{To: far, Cut: true}})
		r.say(r.near, "a", time.Second)
		r.say(r.far, "b", time.Second)
		r.Set(nil)
		r.expect(t, "1s near hears b", "2s far hears a")
	})
}

func TestACutHidesThatThePeerHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		r.Set([]Rule{{To: far, From: far, Cut: true}})
		r.say(r.far, "bye", time.Second)
		r.far.Close()
		time.Sleep(time.Second)
		r.Set(nil)
		r.expect(t, "1s far hears the end", "2s near hears bye", "2s near hears the end")
	})
}
