# 7409. A gateway does not start once an old volume of the archive has been moved away

- State: fixed
- Class: D
- Takes: a gateway is new, or restarts after its pool was idle
- Found by: an independent trial
- Tests: `TestARepostNeedsNoVolumeFromBeforeThePool`, `TestARepostThatNeedsAVolumeSaysSo`, `TestACoreIsToldHowFarItHasEveryPaymentThoughItsPoolIsIdle`, `TestTheCursorFollowsTheWalletsWordOnlyOnceTheRowsAreCurrent`

**How it showed.** A ledger's oldest volumes were moved to tape. They had nothing that the gateway lacked. A new gateway never became ready, and nor did an old one after a restart. Its status blamed the history or the core, and quoted an error of the core's that was long past.

**Cause.** Each term has the wallet repost from the gateway's cursor. That was zero at first, and moved only with the pool's commits.

**The fix.** Both reasons for reading such old history are gone.

- A wallet records where the history was when it first had a pool, and begins no repost before that.
- The wallet's look-up of the pool, every 5 s, says how far it has posted. A gateway that has caught up moves its cursor there.
- A repost that does meet a gap gets `archived` at once, with the cursors that it lacks.

We did not let a repost pass over a gap, as the wallet's own posting does. A gateway answers its hub from what it has been told, and would call a paid payment unknown. So one whose database is a backup from a moved volume's time still waits, as does one that has been down since then.

**Cost.** A gateway writes its book every 5 s while its ledger is busy. A pool that was founded by an earlier release has no such record, and its reposts begin where they are asked to.
