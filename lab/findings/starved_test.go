package findings

import (
	"fmt"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
)

func TestRefundsArePromptOnSlowDisks(t *testing.T) {
	bugs.Open(t, 1006, bugs.Sometimes)
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip(err)
	}
	const slowly = "-f --seccomp-bpf -qq -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=150ms "
	judge(t, exec.Command("strace", strings.Fields(slowly+"python3 -B lab/check/run.py --seed 1 --seconds 40 --relay "+build(t, "relay"))...), "BREACH refunds_are_prompt")
}

// Threads that spin stand in for the neighbours that took a share of some nodes' machines.
func TestMeridianOutlastsNoisyNeighbours(t *testing.T) {
	bugs.Open(t, 2101, bugs.Sometimes)
	slow.Cores(t, 8, "its 470 processes are too many")
	for range runtime.NumCPU() / 3 {
		go func() {
			for t.Context().Err() == nil {
			}
		}()
	}
	bench(t, fmt.Sprint("meridian --seconds 60 --rate ", 55_000_000/32*min(runtime.NumCPU(), 32)), "held_too_long|timely_unpaid")
}

// Eight cores carry about this on the small network. Money must be safe at any rate, so only the share that is paid rests on that.
const starvedAt = " --seed 3431 --rate 14000000 --on "

var starvings = []string{"starved", "starved-start"}

func TestAStarvedMachineCostsNoConnectorMoneyAndStillPays(t *testing.T) {
	slow.Timed(t)
	slow.Cores(t, 8, "a quarter of them could carry nothing")
	for _, workload := range starvings {
		if output, err := benchUnder(t, "", workload+starvedAt+"small-universal").CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, output)
		}
		wantNoBreach(t, "", workload+starvedAt+"small")
	}
}

func TestAStarvedMachineStillPaysInBothModesAtOnce(t *testing.T) {
	bugs.Open(t, 3640, bugs.Sometimes)
	slow.Cores(t, 8, "a quarter of them could carry nothing")
	for _, workload := range starvings {
		bench(t, workload+starvedAt+"small", "MISSED .* at least 15%")
	}
}

func TestAFloodOnAFullMachineCostsNoConnectorMoney(t *testing.T) {
	slow.Timed(t)
	slow.Cores(t, 8, "its 470 processes are too many")
	bench(t, "flood --seed 7 --seconds 150", "connector_lost")
}
