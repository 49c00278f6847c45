# 290. Two faulty notaries of seven can spend the last honest proposer's whole allowance

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a tester of the fix of bug 114
- Tests: `TestFaultyAuthorsAloneCannotSpendAProposersAllowance`

**How it showed.** The two skip all the honest proposers but one, and offer that one entries of 511 KiB. On a simulated clock, honest entries of 40 KiB then waited up to 1 s for the log, where they had waited 50 ms. It was not tried on real processes.

**Cause.** Since the fix of [bug 114](114-skipped-share.md), a proposer gives each author 1/(p−f) of its rate, where p members made the last n blocks. If p is at most 2f, the f faulty authors together have all of it. The proposer then makes only blocks of 32 KiB, for half a second at a time. It also takes that for a backlog, and stops skipping the members that it blames.

**The fix.** An author gets more than 1/n of the rate only in a block that the proposer begins with its whole allowance, which is two blocks' worth (`fill` in `space.go`). So what it gives away leaves a block in reserve, and f authors cannot keep the allowance spent.

**What it costs.** What a busy author offers beyond 1/n of a proposer's rate waits until that allowance has refilled, which takes half a second after a full block. Not measured on real processes. [Bug 223](223-one-honest-proposer.md) grew worse, until it was fixed: its test left 128 of 400 entries waiting, where it had left 32. The reserve accounts for some 80 of those, once, and not for each second. No format changes.

**The tests.** Without the fix the allowance was spent in 57 of 100 turns. With it the test passes, ten runs of ten, and so does bug 114's, five of five. In two reruns of the first case the longest wait was 100 and 200 ms. That case varies: our one run without the fix had 350 ms.

`TestAProposerFillsOnlyItsShareOfTheLog` lifts all of a cheating proposer's limits, and now lifts the new one too.
