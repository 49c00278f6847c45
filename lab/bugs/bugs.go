// Package bugs marks the tests that are expected to fail, because the bugs that they show are still open.
// journal/bugs has a page for each, and the script beside this file holds the marks, the pages and the known issues to one story.
package bugs

import (
	"os"
	"testing"
)

// Often says how often a test shows its bug.
type Often string

const (
	// Always is for a test that fails on any machine. lab/long runs it and fails if it passes, so that no mark outlives its bug.
	Always Often = "always"
	// Sometimes is for a test that needs a race to go one way, or a machine of some speed.
	Sometimes Often = "sometimes"
)

// Open is the first call of a test that shows an open bug. It skips the test, unless RELAY_OPEN_BUGS is set.
func Open(t testing.TB, number int, fails Often) {
	t.Helper()
	if os.Getenv("RELAY_OPEN_BUGS") == "" {
		t.Skipf("bug %d is open, and this %s fails: see journal/bugs, and set RELAY_OPEN_BUGS=1", number, fails)
	}
}
