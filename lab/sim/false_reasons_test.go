package sim

import (
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
)

func TestAWrongClockGivesNoFalseReason(t *testing.T) {
	bugs.Open(t, 6200, bugs.Always)
	for _, c := range []struct {
		skew, falsely string
		within        time.Duration
	}{{"A/wallet 0s", "refu", 7 * time.Second}, {"A/wallet 8s", "too_little_time", 7 * time.Second}, {"c -45s", "stalled by c", 30 * time.Second}} {
		t.Run(c.skew, func(t *testing.T) {
			s := newPairStory(t, 3)
			defer s.close()
			s.playLines("skew %s\nwait 1s", c.skew)
			o := s.order(client.Order{Key: "k", Memo: "k", Sender: "A:0", Receiver: "B:1", Amount: 100, MaxCost: 101, Mode: client.Universal, Deadline: s.now.Add(c.within).Time()})
			s.playLines("wait 5s\nheal")
			s.await(time.Minute, func() bool { return o.answer != nil && o.answer.State.Final() })
			if told := s.tell(o); strings.Contains(told, c.falsely) {
				t.Error(told)
			}
		})
	}
}
