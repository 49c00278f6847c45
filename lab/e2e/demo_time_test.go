package e2e

import (
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
)

func TestTheDemoEndsInSeconds(test *testing.T) {
	slow.Timed(test)
	t := newTerminal(test)
	began := time.Now()
	t.run("relay demo --exit", "Refunded")
	if took := time.Since(began); took > 30*time.Second {
		t.Errorf("the demo took %v", took)
	}
}
