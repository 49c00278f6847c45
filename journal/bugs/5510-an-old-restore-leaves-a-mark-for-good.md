# 5510. After one restore from an earlier release's backup, a later pool or waiver stops all payments

- State: fixed
- Class: D
- Takes: a restore from a backup from before format 4.3, and later a bank's pool, or another restore with a waiver
- Found by: an independent trial (G51)
- Tests: `TestAnEarlierReleasesBackupThatIsReconciledSpoilsNoLaterWaiver`, `TestAPoolThatIsNewerThanAnEarlierReleasesLossShutsNothing`, `TestABanksLedgerThatLosesWhatAnEarlierReleasePaidWaitsForItsOperator`

**How it showed.** A ledger with no pool was restored from such a backup, reconciled and paid. When its provider later added a bank's core, it took no payment at all. And when a later restore waived a connector, even provably new keys were `unavailable`.

**Cause.** Both rules asked whether any restore had ever used such a backup, and only a waiver of unknown keys cleared that.

**The fix.** Keys are now in doubt only if the present lost window takes in that restore, as it does until every connector has finished with it.
For the pool, the ledger cannot tell a new one from one that was lost and is founded again. But a wallet founds its pool before it pays. So from format 4.4 the mark ends when the wallet prepares an escrow with no pool, once every connector has finished.

**What stays.** A ledger that adds a pool before its wallet's first payment since that restore still waits for the waiver, which its status names. So does one that had added its pool before the upgrade.

**Cost.** One comparison for each escrow, on a ledger that was never restored.
