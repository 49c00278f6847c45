// Package slow marks the tests that take long, or that check a limit on real time.
// They want a quiet machine with eight cores, and no race detector.
package slow

import (
	"fmt"
	"os"
	"runtime"
	"testing"
)

// Test skips the test unless RELAY_SLOW is set.
func Test(t testing.TB) {
	t.Helper()
	if os.Getenv("RELAY_SLOW") == "" {
		t.Skip("set RELAY_SLOW=1")
	}
}

// Cores skips the test on a machine with fewer than n cores. It says so even without -v,
// so that a pass on a small machine is not taken for a pass of this test.
func Cores(t testing.TB, n int, otherwise string) {
	t.Helper()
	if runtime.NumCPU() < n {
		fmt.Printf("SKIPPED %s: it needs %d cores, or %s\n", t.Name(), n, otherwise)
		t.SkipNow()
	}
}
