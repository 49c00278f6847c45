package comet

import (
	"testing"
	"testing/synctest"

	"github.com/cometbft/cometbft/consensus"
	cmtlog "github.com/cometbft/cometbft/libs/log"
)

// A heldLogger keeps its caller waiting, as a crowded core would.
type heldLogger struct {
	cmtlog.Logger
	until chan struct{}
}

func (l heldLogger) Debug(string, ...any) { <-l.until }

// Between two heights the engine asks its timer for a timeout each time that it is woken. Here the timer's goroutine falls behind, and
// the engine is waiting for room in its queue when it is told to stop. A timer that has been stopped too makes room only one time in two.
func TestAnEngineThatIsWaitingForItsTimerStops(t *testing.T) {
	const queue = 10
	for range 20 {
		simulate(t, func(t *testing.T) {
			c, behind := newGeneration(t, 1, 0), make(chan struct{})
			c.commit("first")
			synctest.Wait()
			e := c.logs[0].engine
			e.private("timeoutTicker").Interface().(consensus.TimeoutTicker).SetLogger(heldLogger{cmtlog.NewNopLogger(), behind})
			for range queue + 3 {
				e.wake()
				synctest.Wait()
			}
			if len(e.work) == 0 {
				t.Error("the engine is not waiting for its timer")
			}
			go func() {
				synctest.Wait()
				close(behind)
			}()
			c.stops[0]() // The simulated clock reports a deadlock.
		})
	}
}
