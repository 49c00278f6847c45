package notary_test

import (
	"testing"

	"example.com/relay/lab/bugs"
)

func TestANotaryMayNotStopIfTooFewOthersHaveSpace(t *testing.T) {
	bugs.Open(t, 2919, bugs.Always)
	if newShortCommittee(t, 1).mayStop(0) == nil {
		t.Error("it may stop, though its committee would then close")
	}
}
