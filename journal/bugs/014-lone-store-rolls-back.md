# 14. A lone replica whose store's manifest is damaged starts without a word, and confirmed transfers are gone

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestALoneReplicaWithARottenStoreRefusesToStartOrHasEverything`, `TestALoneReplicaDoesNotStartAfreshOnADamagedStore`

**Seen at ccfae1d** (real processes): "serves a book with 0 of the 300 transfers that it had confirmed" (also 66, 132, 198), 0.1 s; "A:2 had 106000, and now has 100000", 11 s; each failed in 1 of 1 runs.

**How it shows.** One bit flips in Pebble's manifest, or it is cut short, or its marker file is missing. The log is whole. The replica starts from an older checkpoint, or from genesis, and serves.

**Promise broken.** ledger.md: a lone replica "refuses to start on a corrupt store"; promises.md 8.

**Cause.** Pebble takes a bad manifest record for a torn tail, and no marker for a new store, so it opens with no error. The log then begins after the store's mark, which proves the loss. But `Log.open` (raftlog/disk.go) calls `Checkpointed`, where "a log that does not lead to p starts afresh". So it throws the log away and writes over it.

**A way to fix it.** In `Log.open`, a base beyond the checkpoint is `store.ErrCorrupt`. Tried: both tests and internal/ledger's own pass. Check before anything is written, so that the operator keeps the evidence: Pebble's open may delete tables that its manifest no longer names. The notary's Pebble store may have the same blind spot.
