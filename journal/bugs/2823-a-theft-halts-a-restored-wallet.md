# 2823. Revoking a wallet's key stops its outgoing payments, if its ledger was ever restored

- State: fixed
- Class: E
- Takes: an old restore, and a revoked key
- Found by: an independent trial
- Tests: `TestATheftDoesNotHaltAWalletWhoseRestoreWasConfirmed`

**How it showed.** Every order was told that the ledger had been restored, though the provider had confirmed its freezes since. No release had this bug.

**Cause.** The halt went by whether its row was in doubt, and the fix of [1268](1268-rows-outlive-a-theft.md) puts every row in doubt.

**The fix.** The row names the restore that it confirms, and the halt goes by that. A thief could have written it, but could as well have lifted any freeze itself.
