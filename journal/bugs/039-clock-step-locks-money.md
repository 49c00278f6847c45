# 39. A wallet's clock that jumps ahead for one second locks a customer's money for the length of the jump

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAWalletsClockThatIsAheadForASecondLocksNoMoneyForLong`, `TestAPausedLedgerDoesNotCallAGoodDeadlineTooFarOff`

**Seen at ccfae1d** (simulator): "ten minutes later 101 is still locked, and will be for 8759h51m0s more" (universal), "1h10m0s more" (atomic); 3 of 3 cases in 1 run (deterministic), 1.1 s; the controls pass.

**How it showed.** An order without a deadline arrives while the wallet's clock is ahead. With a step of 80 minutes and everybody honest, the atomic escrow stays locked that long. With a step of a year, a universal one stays locked for a year if its payee is silent. Such a step is rare.

**Promise broken.** Promise 6, "strands nobody's money", lists no assumption about clocks, and the order asked for 30 s. By its letter it counts from the deadline, which is what is wrong here.

**Cause.** `order.deadline` (`send/order.go`) adds 30 s to the wallet's own clock. `MaxDeadline` is checked only for a customer's deadline, and by that same clock. The ledger's `Prepare` (`book/commands.go`) has no upper bound but the charter. The atomic withdrawal fails too: `Receiver.withdraw` ignores terms that `acceptable` calls `too_much_time`.

**The fix.** The ledger's time, which is a median, now judges the deadline. A `Request` has a new field, `within`: the leader refuses a new escrow as `too_much_time`
if its deadline is further off than that. The wallet sends the time that the order had by its own clock, and a minute more. So a wrong clock adds at most a minute to a lock.
A fixed limit in the ledger would have had to allow the longest deadline, and so left every step of under an hour as it was. The field is not logged, so old entries replay unchanged.

**What it costs.** One optional field, which an older ledger ignores. A wallet whose clock is over a minute ahead now has its orders refused.

**The tests.** The test failed as above, and passes. It has gained a step of 40 minutes.

**What a tester of the fix found.** The first form judged the deadline as the request arrived, when a leader that has been paused has yet to learn the time. After a pause of over a minute,
real processes refused good orders. It also allowed any order with a deadline of its own a whole hour, though `relay pay` takes that from the same clock. Both are mended, and have cases in the tests that failed before.
