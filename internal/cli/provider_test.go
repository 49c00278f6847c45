package cli

import (
	"testing"

	"github.com/spf13/cobra"
)

func TestACommandForAWholeLedgerTakesNoAccount(t *testing.T) {
	for _, cmd := range []*cobra.Command{setFeeCommand(), listFeesCommand(), exportCommand(), auditCommand(), listAccountsCommand(), listTokensCommand()} {
		if cmd.ValidateArgs([]string{"kenya:3"}) == nil || cmd.ValidateArgs([]string{"kenya"}) != nil {
			t.Errorf("%q does not tell an account from a ledger", cmd.Short)
		}
	}
}
