# 7314. After a restore from an older backup and then from a newer one, statements lack payments

- State: fixed
- Class: B
- Takes: two restores, with a horizon of service between them
- Found by: an independent trial
- Tests: `TestAVolumeOfAnAbandonedEraHidesNoPaymentOfANewerBackup`, `TestAVolumeOfAnAbandonedEraHidesNoPaymentThoughItsSealNamesNoEra`

**How it showed.** Once the payments between the two backups were archived, statements and exports left them out, with a false opening balance. Their volumes were there, and sound.

**Cause.** The abandoned era had sealed a volume from the older backup's end to its own first cursors. The reader took that for a volume of the parent era, cut it at the newer backup's end, and read it first.

**The fix** is that of [7313](7313-a-drill-hides-the-ledgers-payments.md). A seal of format 4.2 names no era, so there the reader goes by the name. It leaves out a volume that ends among the cursors that a restore passed over, if that spans more than 2^32 cursors of the parent era, which only another era's beginning can do.

**Cost.** As for 7313. [One case](7319-an-old-seal-hides-an-abandoned-era.md) of those old seals is left.

**Why it was missed.** We know of no run of the simulator, `lab/life` or `lab/check` that keeps an abandoned era's volumes for a restore from a newer backup. The audit reads the same volumes.
