# 81. Two brief clock errors a day apart give a committee a year's charter, so money is locked after it has left

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: the opening review
- Tests: `TestClocksThatWereMendedDoNotMakeACharterOutliveItsCommittee`

**How it showed.** Two notaries' clocks were each a year ahead for one second, on different days. The committee signed a charter for a year. Two members later left as the guide says, and money that was then locked under that committee never got a verdict.

**Cause.** The count keeps each member's furthest request for ever, so the two errors added up to f+1 requests. Members signed the result without looking at their own clocks.

**The fix.** A member signs nothing that is over 5 minutes beyond what it would ask for now. If the log has agreed on more, it signs what it would ask for, as long as it wants the committee to go on. Those values are rounded, so members agree on them, and renewals continue.
A member that signed too far ahead while its own clock was wrong signs again once that is mended.

We did not let a later request replace an earlier one. That would change the count's rule on all members at once, and let a faulty member move the agreed value up and down.

**What it costs.** No format changed. A member whose clock is some minutes behind signs a shorter charter than the rest, and so does not help to renew. A committee in the state above renews every 5 minutes instead of every 30.
If 2f+1 members' clocks are wrong alike, or those members are faulty, they can still sign a long charter.

**The tests.** Without the fix, "the charter has 8711h0m0s left", and "a month after its deadline, B still holds 500 of c's". With it the test passes. It is deterministic, and is the case that first showed the bug.
The test skips days by pausing every node, and since [bug 92](092-lone-clock-step.md) a lone replica waits after such a leap. So its ledgers now have three replicas. It still fails without the fix.
