package findings

import (
	"fmt"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"example.com/relay/lab/bugs"
	"example.com/relay/lab/slow"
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
