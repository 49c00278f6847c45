# 206. A ledger of one replica stays down for a sixtieth of a pause that its machine did not count

- State: fixed
- Class: D
- Takes: an ordinary fault
- Found by: a tester of the promises
- Tests: `TestALoneReplicaServesAtOnceAfterAPauseThatItsMachineMissed`, `TestALoneReplicasCallersBearOutAPauseThatItsMachineMissed`, `TestOneCallerThatSharesALoneReplicasBadClockDoesNotBearItOut`

**How it showed.** A virtual machine is suspended from outside, and its clock is then set. A lone replica on it waited a second for each minute of the leap, and its escrows stayed held. No money was lost.

**Cause.** By its own clock alone, the pause is exactly like the wrong clock of [bug 92](092-lone-clock-step.md), whose fix brought this.

**The fix.** The replica asks its callers for the time, and believes a leap that most of them bear out (ledger/leap.go). Only its wallet, its operator and the holders of accounts count, if any of them answers, so strangers cannot outvote them.
The old wait is left for when they disagree, since it may be they who are wrong. With no caller in touch it reports that it is ready, and does not lead until one comes.

**What it costs.** The answer to an `Echo` has a new field, the sender's clock. A caller that leaves it out counts against a leap. Such a pause costs about 0.4 s more.
A wrong clock that most callers share, as on one machine, is now believed in that time, as it is by a ledger of three replicas. Bug 92's guard used to hold it off. [Bug 243](243-lone-start-ahead.md) has the way back.

**The tests.** Without the fix the first says "its clock has leapt ahead". It has no callers, so the second checks that a claim after a pause of three hours is refused within a second, with three strangers lying about the time.
`TestALoneReplicaBelievesALeapThatLasts` asserted the old wait, and now has callers whose clocks disagree.
`lab/check/ordeal.py --seed 11003 --rate 20 --seconds 70 --only closure damaged relapse empty old kill`, which first showed the bug, now passes every rule (one run).
