# 26. One hostile ledger can use up a connector's allowance for detours, so its claims to another ledger stop

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestOneLedgerCannotStopTheDetoursToAnother`, `TestOneLedgersSeeksUseUpOnlyItsOwnAllowance`

**How it showed.** Connector C was cut off from one replica of ledger L, and went round by another. Ledger H, with which C had no business, flooded it with relayed `Seek`s.
C's claims to L were then dropped for seconds, which can be longer than its gap.

**Cause.** A node keeps to the rate at which replicas will relay for it. It counted all that it sent by detours against one allowance, whichever ledger that was for, and it answered each `Seek` from that.

**The fix.** A node that is not a replica has one allowance for each ledger, as the replicas that enforce it do.

**What it costs.** Nothing that we know of. No format changes.

**The tests.** On real sockets, without the fix, "none of C's claims reached L/0 for 2.8s". With it the longest silence was 0.18 s, in five runs of five.
The second test needs no clock. It uses up H's allowance, and without the fix nothing is left for L.
