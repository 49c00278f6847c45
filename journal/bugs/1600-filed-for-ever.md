# 1600. After a restore, a wallet sends its ledger empty commands without end

- State: fixed
- Class: E
- Takes: a restore while an incoming payment's record is on its way
- Found by: the trial of the wallet and the loop
- Tests: `TestAnOfferThatWentWithItsEraIsNotFiledForEver`

**How it showed.** In a unit test, the reply to a `Receive` from before the restore was followed by a `Receive` with nothing in it. Each reply would bring another, so the ledger would log one for each commit until the wallet restarted.

**Cause.** A new era drops every offer. A dropped offer is never marked as recorded, so each reply had it filed again, and each filing left it out.

**The fix.** An offer that has gone is not filed (`receive/filing.go`).
