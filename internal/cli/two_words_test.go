package cli

import (
	"errors"
	"testing"
)

// A lone replica that has rebooted, and can reach nobody, needs both at one start.
func TestAReplicaTakesAVouchTogetherWithAWordForItsClock(t *testing.T) {
	t.Parallel()
	ledger := nodeCommands()[0]
	if err := errors.Join(ledger.ParseFlags([]string{"--vouch", "--clock-is-right"}), ledger.ValidateFlagGroups()); err != nil {
		t.Error(err)
	}
}
