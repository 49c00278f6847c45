# 289. A committee with slow disks or links fails five to seven rounds after every idle half minute

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the fix of bug 222
- Tests: `TestASlowCommitteeIsNoSlowerAfterAPause`, `TestAnIdleLogMakesFewBlocksWhileSlowAndNoneAfter`

**How it showed.** Seven honest notaries have syncs of 250 ms. After a pause of 20 s a refund came 2 s after its deadline, and after one of 35 s it came 5 to 7 s after. Packets of 300 ms did the same. Nothing was lost, and no payment was refused.

**Cause.** The first fix of [bug 222](222-slow-spell-kept.md) had a log forget its stretched timeouts after 30 idle seconds, with no evidence that it had become quicker. To learn them again takes slow rounds of f+1 proposers, and more rounds fail meanwhile.

**The fix.** An idle log finds out instead. While its timeouts are stretched, and fewer than f+1 proposers have had a slow round in the last 30 s, it decides empty blocks, at least a second apart (`confirmTempo` in `tempo.go`). Slow rounds confirm the timeouts, and a quick one replaces the old slow ones, as in a busy log. The engine is no longer restarted.

**What it costs.** An idle committee whose votes take over 50 ms decides about f+1 empty blocks every 30 s, and an entry that comes during one waits for it. A quick committee makes none. No format changes.

It does not speed up the first learning, when disks turn slow or all the members restart. The first refund after the onset of 250 ms syncs takes 5.1 to 5.4 s. The tester measured 2.1 and 2.9 s with the longer timeouts that preceded [bug 30's fix](030-hidden-locks.md).

**The tests.** Without the fix the first test's entry waited 4.4 s, and the second saw no empty blocks. With it these and bug 222's tests pass, ten runs of ten. We repeated the case with slow disks on real processes. The times are from deadline to refund.

| Syncs of 250 ms | Before, after 35 s idle | Now, after 35 s | Now, after 20 s |
|---|---|---|---|
| All seven up | 5.18 and 5.53 s | 2.17 and 2.15 s | 2.17 s |
| Two dead | 5.10 and 7.22 s | 2.21 and 2.17 s | 2.30 s |
