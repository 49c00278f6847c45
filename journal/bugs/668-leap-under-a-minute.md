# 668. A lone replica believes a leap of under a minute at once, and the connector loses money

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: a tester of the fix of bug 661
- Tests: `TestALeapOfUnderAMinuteCutsShortNoEscrow`, `TestNoLeapBeyondTheBoundsCutsAnEscrowShort`, `TestALoneReplicaWithNoOtherClockWaitsAndSaysWhy`

**How it shows.** The machine of a lone replica and its wallet restarted 50 s ahead, for 15 s. The connector was up and had the right time. The replica logged no leap, and refunded the held escrow.
The receiver accepted in time, and the connector lost 50,000. It showed in 2 runs of 2 on real processes, built with an offset in their clocks. With a leap of ten minutes the connector is whole.

**Promise broken.** P43, which lets one bad clock move a ledger's time by only `message` + 2 × `skew` + 100 ms, here 300 ms. It makes no exception for a lone replica. P3 assumes clocks within `skew`, so it does not apply.

**Cause.** `maxLeap` in `ledger/leap.go`. The guard of bugs [92](092-lone-clock-step.md) and [661](661-disputed-leap.md) begins only beyond a minute, and an escrow can have less than that to live.

**What was tried.** After any leap that its machine had not counted, the replica asked its callers for the time. It held its work back while its clock would expire a universal escrow whose payee said that there was still time, unless most callers disagreed.
That passed the test, and the case on real processes. But it helped only if the clock was put right within the wait. And every restart looks like such a leap, so a slow or lying payee could stop the ledger until an honest connector's claim had expired.
That is [bug 722](722-slow-payee-stops-a-lone-replica.md). It takes less than this bug does, so the change was undone.

**Why its callers cannot settle it.** A replica whose clock is 50 s ahead, with an honest payee, sees just what it sees after 50 s of real downtime with a payee that lies. Its wallet may share its machine, and so its clock.
In the first case the claim must be paid. In the second it must be refused, or a payer that can no longer claim upstream loses the money. To hold only that escrow back moves the loss in the same way.
Only a further clock that can be trusted tells the two apart, which is what a ledger of three replicas has.

**The fix.** The further clocks are notaries'. After any leap beyond P43's sum, and so after nearly every restart, the replica leads only once f+1 of them have confirmed its time. If they do not, it waits and says why.
[The journal](../lone-clock.md) has the options. A network with no notary at all keeps the old rule, which is [bug 1200](1200-no-notary-no-clock.md).

**The tests.** Before the fix, the connector's timely claim in the first was refused as `already_refunded`.
