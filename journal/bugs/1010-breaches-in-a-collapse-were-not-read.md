# 1010. Above its top rate, `meridian` collapses and holds money too long, and 142 other breaches were not read

- State: fixed
- Class: A
- Takes: notaries that fall behind, under a heavy load
- Found by: a benchmark
- Tests: `TestLittleMoreIsLockedWhilePaymentsWaitForNotariesThatAreBehind`, `TestAnswersThatWaitToBeReadAreABacklog`, `TestFewAnswersAreRepeatedToNotariesThatAreBehind`, `TestAnswersThatComeLateEarnNoMoreQuestions`, `TestNoCommitteeIsFoundedForLoadOnTheSameNotaries`, `TestARunWithABreachKeepsItsRecord`, `TestADemandFarAboveCapacityBreaksNoPromise`, `TestAMinuteOfOverloadBreaksNoPromise`, `TestNotariesThatAreShortOfCPUCostOnlyTimeAndRefusals`

**How it showed.** At 83 million an hour, [one run of 23135f57](../final-figures.md#the-collapse-at-83) had 215,943 breaches of `held_too_long`, and 142 whose names were lost with its record. They counted as lost money until they could be read.

**What the breaches are.** Demand alone brought no collapse on eight cores. Starving the notaries brings one every time, with 4ac16274 and with c3be9a5a. [Those runs](../notaries-behind.md) had two kinds, and no other.

| Kind | In four runs | What it was |
|---|---|---|
| `held_too_long` | 54,300 to 64,859 | The escrow waited for its verdict, and then settled by it, up to 24 s too late. We counted two of the runs: every one had settled, and over 98% executed. |
| `timely_unpaid` | 15 to 83 | The receiver accepted seconds before the deadline, and the committee aborted. We traced all 143 of those two runs. Every hop was refunded, and both customers were told so. |

Neither loses money or gives a wrong answer. In a fifth run, members logged what they observed. None of the 309 noes came from a member that was found to have read an acceptance in time.

**What cannot be known.** The original 142 are gone, and nothing can show what they were. They were one to 1,521 of `held_too_long`, and `timely_unpaid` was one to between 781 and 3,620 here, so that is the likeliest.
The audit could also [report losses that were none](2741-the-audit-reports-what-it-could-not-read.md) in such a run. Nor is it known that the notaries were the first to fall behind there. We played that seed and rate again on 32 quiet cores, and [neither 4ac16274 nor the fix had a breach](../notaries-behind.md#demand-alone-on-32-cores).

**Cause.** Lateness made work, so that a committee stayed behind for 15 s after it had its CPU back. It did not say that it was behind, wallets went on locking, and every answer was repeated every 4 s.

**The fix, and its cost,** are in [the journal](../notaries-behind.md). A benchmark now counts its breaches by kind, lists them all, and keeps its record. What is locked already when notaries lose nearly all their CPU is still late: [bug 2740](2740-starved-nodes-settle-late.md).
