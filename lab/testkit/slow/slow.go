// Package slow sorts tests into tiers. A test with no mark is quick, and its verdict does not rest on the machine's speed.
// A mark is a call in the body of the Test function itself, which is where .ci/run and lab/long look for it.
package slow

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"testing"
)

// Medium marks a test that is too dear for a plain `go test ./...`, and too cheap for a job of its own.
// .ci/run runs it with the rest of its package. So does any -run that matches it.
func Medium(t testing.TB) {
	t.Helper()
	if os.Getenv("RELAY_MEDIUM") == "" && os.Getenv("RELAY_SLOW") == "" && flag.Lookup("test.run").Value.String() == "" {
		t.Skip("this takes a while: name it with -run, set RELAY_MEDIUM=1, or run .ci/run")
	}
}

// Test marks a test that takes seconds, but that a slow or busy machine still passes. .ci/run runs it, with the race detector.
func Test(t testing.TB) {
	t.Helper()
	if os.Getenv("RELAY_SLOW") == "" {
		t.Skip("this takes long: set RELAY_SLOW=1, or run .ci/run")
	}
}

// Heavy is like Test, but .ci/run leaves out the race detector, under which this test would take minutes.
func Heavy(t testing.TB) {
	t.Helper()
	Test(t)
}

// Wanted is for a test that does a little as a rule, and more where slow tests run without the race detector.
func Wanted() bool { return os.Getenv("RELAY_SLOW") != "" && !racing }

// Racing reports whether the race detector is on.
func Racing() bool { return racing }

var racing bool

// Timed marks a test that is judged on real time.
// lab/long runs it, on cores of its own and without the race detector.
func Timed(t testing.TB) {
	t.Helper()
	if os.Getenv("RELAY_TIMED") == "" {
		t.Skip("this wants a quiet machine: set RELAY_TIMED=1, or run lab/long")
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
