# 95. A ledger that makes up executions has a connector refuse payments between two other ledgers as ledger_slow

- State: open
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestALedgersMadeUpExecutionsCloseNoOtherPair`

**Seen at ccfae1d** (real processes): "refused, ledger_slow: C ... 10 of 10 payments from A to B failed", 2 of 2 runs, 90 s, on four cores. The ten before the lies are paid.

**How it shows.** The connector has one cent on X. X shows it some 60,000 executions a second, with good signatures. While that lasts, atomic payments from A to B through it are refused. No money is lost.

**Promise broken.** threat-model.md: a ledger cannot "cost a connector a payment between two others".

**Cause.** `checkExecutions` (claims.go) sends a claim for each to every other ledger, and X chooses the expiry that makes them pressing. So some 70,000 are open at A, where they have no reservation and wait. `request.timed` (lanes.go) counts that wait, so `Client.Slow` blames A, and `judge` refuses. Voids and hand-backs are exempt for this very reason.

**A way to fix it.** Do not time claims that rest on another ledger's word alone (`Claim.Payment != nil`). Tried: the test passes, 1 of 1. A still does the work. Better, and not tried: once a ledger's stream is complete and nothing was skipped, send it claims only for escrows that it holds for us.
