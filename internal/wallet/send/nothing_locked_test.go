package send

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
)

func TestAnOrderThatLockedNothingIsRefusedEvenAfterARestart(t *testing.T) {
	bugs.Open(t, 6210, bugs.Always)
	c := newFarCounter(t)
	c.first, c.started = false, clock.Add(-time.Second)
	if c.order("too dear", 5000, brief/2); c.voidedAs() != client.Refused {
		t.Errorf("it is %s", c.voidedAs())
	}
}
