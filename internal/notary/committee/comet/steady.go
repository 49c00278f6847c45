package comet

import (
	"reflect"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
)

// longestGap is the longest that the engine has cause to wait before a height's first round. It adds the millisecond itself.
const longestGap = blockGap + time.Millisecond

// A steady timer keeps the wall clock out of the log. CometBFT times the gap between blocks by that,
// so a clock that was put back during one would have the member sit out the whole step.
// T is the type of a timeout, which is private.
type steady[T any] struct {
	consensus.TimeoutTicker
	schedule func(T)
}

func steadied[T any](timer consensus.TimeoutTicker, schedule func(T)) steady[T] {
	return steady[T]{timer, schedule}
}

func (s steady[T]) ScheduleTimeout(timeout T) {
	fields := reflect.ValueOf(&timeout).Elem()
	if wait := fields.FieldByName("Duration"); cstypes.RoundStepType(fields.FieldByName("Step").Uint()) <= cstypes.RoundStepNewRound {
		wait.SetInt(min(wait.Int(), int64(longestGap)))
	}
	s.schedule(timeout)
}
