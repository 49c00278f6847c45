# 2682. A universal offer within one ledger is refunded after a restore, though it has time left

- State: fixed
- Class: E
- Takes: a restore while the offer is open
- Found by: an independent trial
- Tests: `TestAUniversalOfferWithinOneLedgerGoesOnAfterARestore`, `TestAnOfferThatWasDeclinedInALostWindowIsNotThawed`

**How it showed.** It was refunded as `withdrawn`, ten minutes before its deadline.

**Cause.** Only a connector's word thawed a frozen escrow, and this payment has no connector.

**The fix.** The wallet thaws each such offer that was still open in its memory when the era changed. To thaw every frozen one would be wrong: it may have been declined in the lost window, and its sender told `refunded`.
So [bug 2685](2685-a-local-offer-lapses-after-a-restart-too.md) remains.

**Cost.** A read and a command for each such offer at a restore.
