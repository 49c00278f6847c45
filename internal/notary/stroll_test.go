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
		"small":      {span: minute, work: 2 * time.Millisecond, want: 2 * time.Millisecond},
		"modest":     {span: minute, work: 100 * time.Millisecond, want: 1600 * time.Millisecond},
		"usual":      {span: minute, work: 500 * time.Millisecond, want: 4 * time.Second},
		"large":      {span: minute, work: 3 * time.Second, want: 4 * time.Second},
		"starved":    {span: minute, work: 6 * time.Second, want: 6 * time.Second},
		"dense":      {span: closing.Span{From: now.Add(-6 * time.Second), Until: now}, work: 500 * time.Millisecond, want: time.Second},
		"behind":     {span: closing.Span{Until: now.Add(-2 * time.Minute)}, work: time.Second, want: time.Second},
		"last":       {span: closing.Span{From: now, Until: protocol.Never}, work: time.Second, want: time.Second},
		"asked for":  {span: minute, work: time.Second, want: time.Second, hurried: true},
		"at its end": {span: minute, work: time.Second, want: time.Second, stopped: ended},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, began := &stroll{lasts: strollTime(c.span, now), stopped: c.stopped}, time.Now()
			s.hurried.Store(c.hurried)
			for done := time.Duration(0); done < c.work; done += time.Millisecond {
				s.rest(float64(done) / float64(c.work))
				time.Sleep(time.Millisecond)
			}
			if took := time.Since(began); (took - c.want).Abs() > c.want/50 {
				t.Errorf("%s: it takes %v, and not %v", name, took, c.want)
			}
		})
	}
}
