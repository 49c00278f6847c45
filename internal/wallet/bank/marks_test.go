package bank

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/protocol"
)

func TestALostWindowBeginsJustAfterTheLastChangeThatIsKept(t *testing.T) {
	const end = protocol.Instant(1_799_484_202_687_500)
	for _, kept := range []uint64{2, 15, 89, 1<<20 - 1, 1_799_484_202_000_000} {
		window := spansLostBy(protocol.Era{Kept: protocol.Head{Time: end, Cursor: kept}, Began: end.Add(time.Hour)})
		for _, c := range []struct {
			after  time.Duration
			cursor uint64
			lost   bool
		}{
			{-time.Millisecond, 0, false}, {0, kept - 1, false}, {0, kept, false},
			{0, 0, true}, {0, kept + 1, true}, {0, kept + 1<<24, true}, {time.Millisecond, kept + 1, true}, {time.Hour, kept + 1<<30, true},
			{time.Hour + time.Millisecond, kept + 1<<40, false},
		} {
			spans := spansAround(end.Add(c.after).Time(), c.cursor)
			if slices.ContainsFunc(spans, func(s span) bool { return slices.Contains(window, s) }) != c.lost {
				t.Errorf("with %d kept, it is wrong about %+v", kept, c)
			}
		}
	}
}
