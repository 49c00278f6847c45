# 7318. `relay archive verify` can miss a lost volume after a restore drill

- State: open
- Class: B
- Takes: a drill or an abandoned restore that wrote to the same archive, and then a lost volume
- Found by: a review
- Tests: `TestVerifyingFindsALostVolumeThoughADrillHasUsedTheStore`

**How it shows.** A restored copy stores a volume from its backup's end to about 1.8e15, as in [7313](7313-a-drill-hides-the-ledgers-payments.md). The command takes that for all the cursors in between. So it passes though later volumes of the real ledger are missing, even with `--through`.
The replica itself is not misled. It raises its alarm for the loss, and its reads get `archived`.

**Cause.** The command works offline, and nothing in an archive says which era is the present one.

**A fix** would follow the digests back from the volume that ends at `--through`, or take the era as a flag. The first fails where volumes come from several replicas, and we have not tried the second. Until then, give a drill a copy of the store.

**Why it was missed.** No run of the simulator, `lab/life` or `lab/check` has a drill, and the audit does not read seals.
