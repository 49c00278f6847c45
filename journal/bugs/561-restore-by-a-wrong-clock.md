# 561. After a restore by a clock that was ahead, a restore of an older backup does not skip the lost cursors

- State: fixed
- Class: B
- Takes: an operator's act, after a wrong clock and with the wallet's disk lost
- Found by: a developer of the ledger
- Tests: `TestARestoreSkipsWhatFollowedARestoreByAWrongClock`, `TestANewErasCursorsBeginAboveEveryHeadThatItIsShown`

**How it shows.** A ledger is restored while its clocks and its callers' are all a year ahead, so it skips to that time. The clocks are put right, and a backup from before that restore is restored. New payments now have lower cursors than the lost ones. It showed in a unit test.
By reading, a wallet that has kept its disk notices, as in [bug 391](391-stream-skips-after-a-restore.md). One that has not notices while the lost cursor is beyond the ledger's ([bug 665](665-cursor-of-another-history.md)), or within a later skip ([bug 667](667-wrong-cursor-inside-a-skip.md)).
A stream that is resumed once the ledger has given that very cursor to another change misses the outcomes in between.

**Promise broken.** P30.

**Cause.** The skip goes by the clock, since that is all that a backup does not take back.

**What was tried.** The fix of [bug 560](560-restore-after-time-set-back.md) covers a backup from after the wrong skip, which has its cursor. An older backup is byte for byte what it would be had the wrong skip never been made, and so are the clock and an empty wallet.
So no node can know how far to skip, and a fixed further distance would have been added to the wrong skip too. Once the ledger has given a cursor out twice, a wallet with no disk cannot tell which is meant.

**The record of skips does not settle it.** That record is in the ledger's state, so the older backup takes it back too. But it leaves little of the harm to streams.
A cursor grows far more slowly than the time, so the ledger nearly always passes the lost cursor by a skip, and that is noticed. It is not if that skip ends just short of the lost cursor, or just beyond it, or begins shortly before it, as bug 667 explains.

**The fix.** The backup cannot know, but the members do. Each shows the ledger its latest [head](../eras.md), which has its cursor. If that is within the declared window, the era's cursors are lifted beyond it before the ledger serves.
If it is not, the ledger stops, and the next restore begins beyond it. With every such member's heads lost too, the lost cursor is beyond the ledger's, or in the gap below a later era, and a reader is sent back from both.
