package flow

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

func TestATimeoutFollowsTheLongestRecentWait(t *testing.T) {
	const ms = time.Millisecond
	timeout, now := Timeout{Least: 100 * ms, Most: 400 * ms}, protocol.Instant(1e15)
	if timeout.Value() != 400*ms {
		t.Errorf("with no sample it is %v", timeout.Value())
	}
	for _, step := range [][3]time.Duration{{0, 5 * ms, 110 * ms}, {0, 100 * ms, 300 * ms}, {0, ms, 300 * ms}, {0, time.Hour, 400 * ms}, {peakLife, ms, 102 * ms}} {
		now = now.Add(step[0])
		if timeout.Took(now, step[1]); timeout.Value() != step[2] {
			t.Errorf("after a wait of %v it is %v, want %v", step[1], timeout.Value(), step[2])
		}
	}
}

func TestRecentKeepsTheLastKeys(t *testing.T) {
	r := Recent[int, bool]{Size: 10}
	for i := range 95 {
		r.Put(i, true)
	}
	r.Delete(90)
	for i := range 95 {
		if kept := r.Get(i); i < 75 && kept || i >= 85 && kept != (i != 90) {
			t.Errorf("key %d is kept: %v", i, kept)
		}
	}
}
