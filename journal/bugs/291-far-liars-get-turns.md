# 291. With two lying notaries of seven on four continents, payments miss their mark for speed

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a tester of the fix of bug 220
- Tests: `TestKnownSpoilersFarAwayDelayFewEntries`, `TestTwoBadTurnsCostANearMemberOnlySeconds`

**How it showed.** The workload `world-seven` wants 99% of payments within 2,050 ms. It was run on real processes for 40 s, at 150,000 an hour with seed 1, a few times and on a shared machine. Every honest payment was paid, and no other promise was broken.

| Cores | The log | Within 2,050 ms | p99 |
|---|---|---|---|
| 8 | Before the fixes of bugs 30 to 34 and 220 | 100% | 1,696 ms |
| 8 | After | 96.6% | 2,627 ms |
| 3 | Before | 99.1% | 2,149 ms |
| 3 | After | 90.6% and 93.8% | 4,060 and 2,445 ms |

**Likely cause.** Since the fix of [bug 220](220-cheat-gets-no-turn.md), a member that spoils its turns had another after 2, 6 and 18 s, where it used to wait a minute. Across continents each costs the entries of that moment up to a second. The test showed that on a simulated clock: with two members that let their rounds fail and packets of 100 ms, a hundredth of the entries waited over 2.1 s, against a limit of 625 ms. It has not been shown that this is all that slows the workload.

**The fix.** It has two parts.

1. A member whose last two blocks each left out what was due is skipped for a minute, since a stall does not explain that. `TestKnownCensorsFarAwayDelayFewEntries` failed without this. It was not enough alone.
2. Where a round's votes take over 100 ms, the first bad turn costs a minute, as it did everywhere before bug 220. A failed round is dear there, and a proposer has three times as long as the votes take. A near committee keeps bug 220's rule.

We rejected making each bad turn cost thirty times the last in every committee. It does not pass the test, and it brings bug 220 back.
The table has `world-seven` as above on eight cores, and bug 220's test on real processes, forced as its page describes.

| | Before the second part | Thirty times the last | Now |
|---|---|---|---|
| `TestKnownSpoilersFarAwayDelayFewEntries` passes | no | 0 of 12 | 20 of 20 |
| `world-seven`, % within 2,050 ms, three runs | 99.5, 99.6, 99.0 | 99.7, 99.7, 99.9 | 99.6, 99.9, 99.1 |
| Bug 220's test passes, with a late seat and a lost proposal | not run | 12 of 12 | 12 of 12 |
| The same, six at once on one core | not run | not run | 12 of 12 |
| With two lost proposals | 6 of 6 | **0 of 6** | 6 of 6 |
| With the first 40 payments censored | not run | 9 of 9 | 6 of 6 |

So the workload meets its mark, but narrowly, and it did so before the second part too. Only the simulated clock shows what that part gains.

**What it costs.** In a far or overloaded committee, an honest member whose round fails once is skipped for a minute, except in a backlog. Entries that only it would propose can wait that long.
