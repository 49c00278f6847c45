package comet

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

// Each member's engine asks for the timeout that it would if its clock were put back an hour just after a block. One member is down.
func TestAClockThatIsPutBackBetweenBlocksStopsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCommittee(t)
		has := func(entry string) bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.has[0][entry]
		}
		time.Sleep(time.Second)
		c.cut(3)
		for c.offer("first"); !has("first"); {
			time.Sleep(time.Millisecond)
		}
		synctest.Wait()
		for _, log := range c.logs[:3] {
			s := log.engine.view.Load()
			if s.Step != cstypes.RoundStepNewHeight {
				t.Fatalf("a member is at %v, and not between blocks", s.Step)
			}
			timeout := sure(consensus.WALFromProto(&cmtcons.WALMessage{Sum: &cmtcons.WALMessage_TimeoutInfo{TimeoutInfo: &cmtcons.TimeoutInfo{
				Duration: time.Hour, Height: s.Height, Step: uint32(cstypes.RoundStepNewRound),
			}}}))
			log.engine.private("timeoutTicker").MethodByName("ScheduleTimeout").Call([]reflect.Value{reflect.ValueOf(timeout)})
		}
		c.offer("second")
		if time.Sleep(2 * time.Second); !has("second") {
			t.Error("the log stands still")
		}
	})
}
