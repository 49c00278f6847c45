package e2e

import (
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/relay/lab/bugs"
)

// Three networks share one core. Run it with the race detector and RELAY_SLOW=1.
func TestTornDisksLoseNothingOnAStarvedMachine(t *testing.T) {
	bugs.Open(t, 7000, bugs.Sometimes)
	var allowed, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	var networks sync.WaitGroup
	for range 3 {
		networks.Go(func() {
			t.Run("network", func(t *testing.T) {
				runtime.LockOSThread() // Its processes inherit this thread's core, and the thread ends with it.
				if err := unix.SchedSetaffinity(0, &one); err != nil {
					t.Fatal(err)
				}
				TestNothingIsLostWhenEveryDiskIsTornAtOnce(t)
			})
		})
	}
	networks.Wait()
}
