# 1701. A wallet that only receives, or only sends, reads its ledger's whole archive in the background at each start

- State: fixed
- Class: E
- Takes: a wallet whose customers have made no order, or have had no payment, for a long time
- Found by: reading, while the horizon was built
- Tests: `TestAWalletWithNoMarkInItsHistoryReadsItOnlyOnce`, `TestASweepThatWasCutShortLeavesNoMark`, `TestMarksThatAreInDoubtEndNoSweep`

**How it shows.** The wallet serves at once, and then reads up to 4,000 records a second until it meets one of its own marks, or a volume that has been moved away. In the second case it logs an error, though nothing need be wrong.

**Cause.** The marks that end the two sweeps ride in orders' notes and in the records of incoming payments.

**The fix.** The wallet puts both marks in a row whenever its ledger has gone 16,384 cursors further, so an idle one writes nothing.
It still reads all once after an upgrade or a restore, or when it has lost the secret of its mark.
