package node

import (
	"testing"
	"time"
)

func TestAWaitIsToldWhileItIsNotableAndOnceMore(t *testing.T) {
	const ms = time.Millisecond
	var m WaitMeter
	m.Took(10 * ms)
	m.Took(30 * ms)
	m.Ended(50 * ms)
	if _, due := m.Report(50 * ms); due {
		t.Error("it is told after every round")
	}
	if wait, due := m.Report(waitEvery); wait != Wait(30*ms) || !due {
		t.Errorf("inputs that waited 40 and 20 ms give %v", time.Duration(wait))
	}
	wait, ended := m.Report(2 * waitEvery)
	if _, again := m.Report(3 * waitEvery); wait != 0 || !ended || again {
		t.Errorf("with no inputs it is %v, and is told: %v, and then %v", time.Duration(wait), ended, again)
	}
}
