# 2505. Adding replicas stops a lone one that has a damaged old segment

- State: fixed
- Class: D
- Takes: a bad bit beyond the horizon, and a ledger that grows
- Found by: an independent trial
- Tests: `TestALoneReplicaWithADamagedOldSegmentCanGrow`

**How it showed.** A lone replica served on with a bad bit in a segment beyond its horizon. When two more replicas were listed, it exited and set aside the only copy of the ledger.

**Cause.** It took replicas that were listed for replicas that had the data. It could not have lent them a snapshot either, since that needs the segment.

**The fix.** It goes by the roster. While it is alone, its snapshots leave out a damaged segment that is wholly beyond the floor, and the newcomers say `archive_lacks`. Once they vote, it sets its store aside and copies from them.

**Cost.** That segment's records are then only in `replica.corrupt`, and reads of them are `archived`.
