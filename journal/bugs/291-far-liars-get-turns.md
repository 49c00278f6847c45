# 291. With two lying notaries of seven on four continents, payments miss their mark for speed

- State: open
- Class: E
- Takes: a hostile member
- Found by: a tester of the fix of bug 220
- Tests: `TestKnownSpoilersFarAwayDelayFewEntries`

**How it shows.** The workload `world-seven` wants 99% of payments within 2,050 ms. It was run on real processes for 40 s, at 150,000 an hour with seed 1, a few times and on a shared machine. Every honest payment was paid, and no other promise was broken.

| Cores | The log | Within 2,050 ms | p99 |
|---|---|---|---|
| 8 | Before the fixes of bugs 30 to 34 and 220 | 100% | 1,696 ms |
| 8 | After | 96.6% | 2,627 ms |
| 3 | Before | 99.1% | 2,149 ms |
| 3 | After | 90.6% and 93.8% | 4,060 and 2,445 ms |

**Likely cause.** Since the fix of [bug 220](220-cheat-gets-no-turn.md), a member that spoils its turns has another after 2, 6 and 18 s, where it used to wait a minute. Across continents each costs the entries of that moment up to a second. The test shows that on a simulated clock: with two members that let their rounds fail and packets of 100 ms, a hundredth of the entries wait over 2.1 s, against a limit of 625 ms. It has not been shown that this is all that slows the workload.

**What is fixed.** A member whose last two blocks each left out what was due is now skipped for a minute, since a stall does not explain that. `TestKnownCensorsFarAwayDelayFewEntries` failed without this, and passes.
It is not enough. At 60,000 an hour for 50 s, on three cores that were nearly full, 91.3% were within the mark before and 94.7% after, in one run each. It was not run on eight cores.

**What was tried.** A failed round may be an honest member's stall. Both of these were tried only on the simulated clock, and against censors.

- With a minute for the first bad turn the censors' test passes, but `TestAMemberThatWasAwayOnceSoonHasTurnsAgain` fails, which is bug 220 again.
- With 2 s for the first and thirty times the last for each further one (`spoiled` in `turns.go`), both tests pass, three runs of three. We did not keep that, because two stalls would then cost an honest member a minute of turns, where it now takes four. That may bring back bug 220's rare failure on a starved machine.

**A way to fix it.** Make the second change, and repeat both `world-seven` and bug 220's forced runs on real processes.
