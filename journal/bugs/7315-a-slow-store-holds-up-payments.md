# 7315. Repeats of old orders and a slow store hold up other customers' payments

- State: fixed
- Class: E
- Takes: thousands of repeats of archived orders, while the store is slow
- Found by: an independent trial
- Tests: `TestOldKeysThatWaitForTheArchiveLeaveRoomForOtherReads`

**How it showed.** One customer repeated 4,000 archived orders while the store took 0.5 s for a request. Others' payments that needed a balance had no end after 66 s, and withdrawals, freezes and balances took 26 s.

**Cause.** A member gives reads of the archive a window of their own, and told them by their age. A key that is not a UUIDv7 has none, so 2,048 such reads filled the window of ordinary reads. They kept their places while the ledger refused them as busy.

**The fix.** A read of a key or a slot that is refused as busy moves to the window for the archive. The ledger keeps at most 1,088 of a member's reads waiting for its archive, so nearly half of the ordinary window stays free.
We turned down putting every key without a time in the archive's window, since new payments read such keys too, and would wait there.

**Cost.** Such a read that is refused for another reason takes turns with pages of history.

**What is left.** A void or a transfer under an archived key waits for the archive in the window of commands, which has 6,553 places. We have not tried to fill that.
