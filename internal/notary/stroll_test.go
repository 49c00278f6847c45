package notary

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/internal/notary/closings/closing"
	"example.com/relay/protocol"
)

func TestAClosingRestsOnlyWhileNobodyWaitsForIt(t *testing.T) {
	const now = protocol.Instant(1e15)
	minute := closing.Span{From: now.Add(-time.Minute), Until: now}
	ended := make(chan struct{})
	close(ended)
	for name, c := range map[string]struct {
		span       closing.Span
		work, want time.Duration
		hurried    bool
		stopped    chan struct{}
	}{
		"small":      {span: minute, work: 4 * time.Millisecond, want: 4 * time.Millisecond},
		"usual":      {span: minute, work: 500 * time.Millisecond, want: 2 * time.Second},
		"large":      {span: minute, work: 2 * time.Second, want: 4250 * time.Millisecond},
		"dense":      {span: closing.Span{From: now.Add(-4 * time.Second), Until: now}, work: 500 * time.Millisecond, want: 875 * time.Millisecond},
		"behind":     {span: closing.Span{Until: now.Add(-2 * time.Minute)}, work: time.Second, want: time.Second},
		"last":       {span: closing.Span{From: now, Until: protocol.Never}, work: time.Second, want: time.Second},
		"asked for":  {span: minute, work: time.Second, want: time.Second, hurried: true},
		"at its end": {span: minute, work: time.Second, want: time.Second, stopped: ended},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, began := &stroll{stopped: c.stopped}, time.Now()
			s.hurried.Store(c.hurried)
			s.begin(strollTime(c.span, now))
			for range c.work / time.Millisecond {
				time.Sleep(time.Millisecond)
				s.rest()
			}
			if took := time.Since(began); took != c.want {
				t.Errorf("%s: it takes %v, and not %v", name, took, c.want)
			}
		})
	}
}
