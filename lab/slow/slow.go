// Package slow marks the tests that take long, or that check a limit on real time.
// They want a quiet machine with eight cores, and no race detector.
package slow

import (
	"os"
	"testing"
)

// Test skips the test unless RELAY_SLOW is set.
func Test(t testing.TB) {
	t.Helper()
	if os.Getenv("RELAY_SLOW") == "" {
		t.Skip("set RELAY_SLOW=1")
	}
}
