# 39. A wallet's clock that jumps ahead for one second locks a customer's money for the length of the jump

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAWalletsClockThatIsAheadForASecondLocksNoMoneyForLong`

**Seen at ccfae1d** (simulator): "ten minutes later 101 is still locked, and will be for 8759h51m0s more" (universal), "1h10m0s more" (atomic); 3 of 3 cases in 1 run (deterministic), 1.1 s; the controls pass.

**How it shows.** An order without a deadline arrives while the wallet's clock is ahead. With a step of 80 minutes and everybody honest, the atomic escrow stays locked that long. With a step of a year, a universal one stays locked for a year if its payee is silent. Such a step is rare.

**Promise broken.** Promise 6, "strands nobody's money", lists no assumption about clocks, and the order asked for 30 s. By its letter it counts from the deadline, which is what is wrong here.

**Cause.** `order.deadline` (`send/order.go`) adds 30 s to the wallet's own clock. `MaxDeadline` is checked only for a customer's deadline, and by that same clock. The ledger's `Prepare` (`book/commands.go`) has no upper bound but the charter. The atomic withdrawal fails too: `Receiver.withdraw` ignores terms that `acceptable` calls `too_much_time`.

**A way to fix it.** Have the ledger, whose time is a median, refuse a deadline over `MaxDeadline` and some slack beyond the log's time. Tried with 65 minutes: the test passes; the other tests were not run. Check it in the leader, so that old log entries replay unchanged. Also grant a `Withdraw` whatever its deadline.
