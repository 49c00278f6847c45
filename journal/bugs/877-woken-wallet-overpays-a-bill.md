# 877. A paused wallet that wakes accepts a second payment to a bill that its twin has had paid

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestAWokenWalletDoesNotOverpayABillThatItsTwinFilled`

This came with a fix of [bug 874](874-busy-ledger-stops-all-bills.md).

**How it showed.** A wallet makes 60 bills of 100 and is paused. A copy of it is started, takes 1,000 orders a second for 15 s with 60 ms each way to the ledger, and accepts a payment of 100 to each bill.
The copy is ended and the first wakes, as a second payment of 100 is sent to each bill. In four runs of four, 28 to 45 bills received 200, by the ledger's balances.
With 30 ms and 500 orders a second for 8 s, one bill was overpaid in five runs.
None was without the pause and the copy, or with only the fix of [bug 875](875-history-read-one-page-at-a-time.md). The last release refunded every second payment. Each of these three is one run.

**Promise broken.** Bills are not overpaid (P36).

**Cause.** `receive` no longer counted the history before it answered, and a bill that this process made has no rivals. So only the stream could tell it what its twin accepted.
By reading, an end that it had no offer for waits for a read of its record (`otherEnded`), behind those of the whole backlog, and a new offer overtakes it.

**The fix.** The fix of bug 874 is undone, so an offer waits for the history again. No release had this bug.

**What it costs.** Bug 874 is open again.

**The test.** It fails with that fix, and passes without it.
