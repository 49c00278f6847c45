# 443. A ledger that is short of space keeps a held payment from being offered, and a refunded order from ending

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a review of the fix of bug 350
- Tests: `TestALedgerAtItsFloorTakesWhatAHeldPaymentNeeds`

**How it showed.** These were found by reading, and all came with the fix of [bug 350](350-full-disk-strands-money.md).

| The ledger refused | So |
|---|---|
| An `Offered`, at the floor | The wallet never sent it again, and never showed the offer. |
| The wallet's record of an offer, within the margin | The offer was shown, and could be lost in a restart after a change of trust. |
| The `Bar` of a held payment, at the floor | It was not withdrawn, and waited for its deadline. |
| The void after a refund, at the floor | The order read `pending` until there was space. |

**Promises broken.** An offer outlasts the wallet's disk, and every order ends unasked.

**Cause.** The leader took these for new work.

**The fix.** It takes them at any level, so the wallet needs no retry. Only the ledger's own wallet can send them, and it sends each once for an escrow that was let in while there was space.

**What it costs.** A little more is written below the floor, out of the four times their size that held escrows add to it. That sum was not measured again. No format changed.
A universal payment's record is still refused, and left to the wallet's next sweep.

**The tests.** Without the fix the ledger refuses these as `disk_full`. They were not run on real processes.
