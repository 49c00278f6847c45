# 7313. After a restore drill that used the ledger's store, statements lack its payments

- State: fixed
- Class: B
- Takes: a restored copy that serves for a horizon with the real ledger's store
- Found by: an independent trial
- Tests: `TestADrillThatUsesTheLedgersStoreHidesNoneOfItsPayments`, `TestAVolumeOfAnAbandonedEraIsReadIfTheHistoryFollowsFromIt`

**How it showed.** A restore was rehearsed with the ledger's own settings. The real ledger's statement then lacked 160 of 306 payments, with a false opening balance and no alarm.

**Cause.** A restore passes over a cursor for each microsecond, so the copy stored a volume from the backup's end to about 1.8e15. Its seal named the copy's era, but a reader checked only the history. So that volume stood for all of the real ledger's later cursors.

**The fix.** A volume whose seal names an era outside the reader's lineage is unproven, as one that names no history is. It is not read, lent, counted as stored or used for a guide. The check is where every seal is read already, so it takes no further request.

We turned down refusing all such volumes for good. A restored ledger seals its backup's history again, and that may be the only copy left. So one is adopted if the history follows from its digest, or a peer has proven it, or the operator vouches. One that goes on into the other era's cursors is never adopted.

**Cost.** The first read of such a volume may get `archived`, until the replica has proven it. A replica that has met this bug must have `.stored` and `.guides` removed from its archive, and `.guides` from the store, since they may rest on the false volume.
`relay archive verify` has no lineage, and [is still misled](7318-verify-is-misled-by-a-drill.md).

**Why it was missed.** In the simulator, `lab/life` and `lab/check`, no restored copy shares an archive with a ledger that goes on without it. The audit reads the same volumes.
