# 114. Two faulty notaries of seven cut an honest member's share of the log to a seventh, by skipping proposers

- State: open
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestSkippingCannotTakeAwayAnHonestMembersShareOfTheLog`

**Seen at ccfae1d** (simulator): "2 s after the last was offered, 97 of 200 entries were not in the log"; 5 of 5 runs, 3 s; the control, with censoring but no skipping, passes.

**How it shows.** The two are three turns apart, and each skips two honest proposers, as the rules allow. One honest proposer is left. A member that offers 1,000 KiB a second gets about 290 into the log, and its backlog grows. That is still some 700 acceptances a second, so it matters only to a busy committee.

**Promise broken.** notary.md: an honest member "can count on 2 MiB while all the proposers are up". Censors alone already make that (n−f)/n of it.

**Cause.** `newSpace` (`space.go`) has each proposer give each author 1/n of the rate, which assumes that all n get turns. `Log.skip` stops honest members from skipping in a backlog, but nothing stops faulty ones. Passing on quorums does not help.

**A way to fix it.** Divide by the number of different proposers of the last n blocks, and not by n. Tried, in eight lines that are in no patch: this test and the package's pass. That gives about 680 KiB a second here, so also correct the document. Setting `maxSkip` to 0 passes too, but fails `TestFaultyProposersFarAwayAreSkipped`.
