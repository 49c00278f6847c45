package findings

import (
	"fmt"
	"runtime"
	"testing"

	"example.com/relay/lab/bugs"
)

func TestPaymentsArePromptSoonAfterAMachineTurnsSlow(t *testing.T) {
	bugs.Open(t, 6360, bugs.Sometimes)
	bench(t, fmt.Sprint("laggards --on small --seed 60214 --rate ", 800_000*min(runtime.NumCPU(), 10)), "MISSED .* within 1000 ms")
}

// Three cores showed it at 4 million an hour.
func TestANetworkThatIsFarShortOfCPUSettlesInTime(t *testing.T) {
	bugs.Open(t, 4040, bugs.Sometimes)
	bench(t, fmt.Sprint("meridian --seconds 20 --rate ", 4_000_000/3*runtime.NumCPU()), "held_too_long|timely_unpaid")
}
