package submit

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

func TestAnOverdueAnswerDoesNotWaitForTheBeatWhileCoresAreIdle(t *testing.T) {
	b, now := &batches{beat: protocol.Beat{Every: protocol.LongestBeat}}, clock
	// wait gives an answer just after a beat.
	wait := func(left time.Duration) time.Duration {
		began := b.beat.Next(now).Add(time.Millisecond)
		b.add(began, &protocol.Response{Terms: protocol.Terms{Deadline: began.Add(left)}}, false)
		now = b.flush(began, func([]protocol.Response, bool) { t.Fatal("it has left alone") })
		if b.flush(now, func([]protocol.Response, bool) {}) != 0 {
			t.Fatal("it has not left when it was due")
		}
		return now.Sub(began)
	}
	for range 10 {
		wait(10 * time.Second)
	}
	if overdue := wait(9500 * time.Millisecond); overdue < 190*time.Millisecond {
		t.Errorf("on a full machine an overdue answer waits only %v", overdue)
	}
	b.idle = true
	if overdue, next := wait(9500*time.Millisecond), wait(10*time.Second); overdue > 50*time.Millisecond || next < 190*time.Millisecond {
		t.Errorf("an overdue answer waits %v, and the next %v", overdue, next)
	}
}
