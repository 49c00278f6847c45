# 732. After the keeper's key is replaced, a wiped notary is never ready if any firm had left before

- State: fixed
- Class: D
- Takes: an operator's act and a lost disk
- Found by: a tester of the fix of bug 628
- Tests: `TestAFirmThatAFormerKeeperExpelledKeepsNoPeerUncovered`

**How it showed.** A firm was expelled. Later a new directory was started under a new keeper's key, from the entries of those that were left. A notary then lost its data folder.
It caught up and decided payments, but never said that it was ready, so a replacement or an upgrade by the guide could not go on. It showed in 3 runs of 3 on real processes, and in no release.

**Promises broken.** P66 and P69.

**Cause.** Since [bug 628](628-ready-before-any-directory.md)'s fix, such a notary waits until it has every firm that its peers list. They list an expelled firm for good, and it cannot take one that only a former keeper has signed for.

**The fix.** A firm that a peer shows as expelled does not count against that peer, for up to 256 firms.

**What it does not cover.** A firm that the former keeper admitted, and that nobody has expelled, still keeps the notary unready until the new keeper expels it. That is on purpose: a notary whose file has an old keeper sees the same, and may lack its whole committee.
A notary takes only one new firm a second beyond the first 1,024, so with 1,100 missing from its file it was unready for 78 s.

**The test.** It fails without the fix. On real processes the notary was ready after 2.1 s.
