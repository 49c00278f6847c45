package halt

import (
	"testing"

	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
)

func TestDroppedRowsAreNotTakenForDeletedAndLiftNoHalt(t *testing.T) {
	const now = 1e15
	rows := statetest.NewRows().Start(statetest.Settings)
	rows.Settle(now)
	rows.Update(func(t *state.Tx) error {
		holders.Begin(t, "ada", 7, 1)
		t.Put(rowKey, word(t.View))
		return nil
	}, nil)
	rows.Settle(now)
	rows.Restart()
	if !holders.Earlier(rows.Peek(), "ada", 7) {
		t.Error("an earlier holder's payment is taken for the present one's")
	}
	if !InForce(rows.Peek()) {
		t.Error("the provider's word from before still counts")
	}
}
