# 833. A connector logs a payout as owed and then makes it, so an operator who follows the guide pays twice

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the fix of bug 792
- Tests: `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore`, `TestRestoreSeeds`, `TestLedgersReconcileUnderLoad`, `TestAStrangersLedgerCannotFillOurMemory`

**How it showed.** The outgoing ledger was restored, and the connector logged three universal payouts as owed. Then the incoming ledger was restored with their escrows held, and the connector forwarded them as after a start.
The guide said to pay by hand unless a later line told of that, and none did. The fix of [bug 792](792-held-in-one-backup-only.md) brought this, and no release has it.

**Cause.** The line was written while the slot could still be filled.

**The fix.** The connector reads a doubted payout's slot only once the payment's deadline and the payout's expiry have passed, and no forward of it is under way. It forwards nothing after that, so the line needs no later one to withdraw it.
A doubted payout is kept until then, however many newer ones are made. A further restore can still overtake the line, so the guide has the operator confirm with both ledgers before paying.

**What it costs.** The line comes later, and not at all if the connector stops first.

**The tests.** The first two fail without the fix. The others check that nothing else is reported, and the bound. On real processes, with two ledgers and with three, no payout that stood at the end was logged.
In two runs under load, once the deadlines had passed, 59 and 56 senders had been charged for nothing, and the log had 59 and 56 lines.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
