# 104. After a change of leader, a connector's escrow stays locked until the deadline though its payment is aborted

- State: open
- Class: E
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAnEscrowThatFollowsItsAbortIsRefundedThoughItsLedgerHasANewLeader`

**Seen at ccfae1d** (simulator): "five minutes after the abort, 101 of c0's is still locked"; 1 of 1 run (deterministic), 0.4 s; the control with the same leader passes.

**How it shows.** A connector is paused, and the sender withdraws. The next ledger hears of the abort while it holds nothing, and then changes its leader. The connector resumes and forwards. Its escrow stays locked until the deadline, here nine minutes and usually 30 s. Nothing is lost.

**Promise broken.** protocol.md, "A ledger": "It remembers recent verdicts that matched nothing, and asks at once if their escrows arrive." No numbered promise is broken.

**Cause.** Those verdicts are `certificates.strays` (`ledger/certificates.go`), which is only in the leader's memory. `startVerdicts` begins it empty, and the new leader's one sweep covers only escrows that it held when it took over. So nothing asks about a later escrow before its deadline.

**A way to fix it.** Sweep held atomic escrows every 10 s (two lines in `tickVerdicts`). Tried: this test passes, and so does the one for a decline that names one ledger. The cost under load was not measured, so sweep only old escrows. That also covers verdicts that `strayRate` or `strayKept` dropped.
