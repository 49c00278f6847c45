# 223. Two faulty notaries of seven can halve a very busy member's share of the log

- State: open
- Class: E
- Takes: a hostile member
- Found by: a developer of the notaries' log
- Tests: `TestSkippingAndCrowdingCannotTakeAwayAnHonestMembersShareOfTheLog`

**How it shows.** This is what remains of [bug 114](114-skipped-share.md). The two skip all the honest proposers but one, and offer that one entries of their own. An honest member offers 2,000 KiB a second for 5 s, and 2 s later 128 of its 400 entries are not in the log. It was 32 until the fix of [bug 290](290-crowded-proposer.md) had the proposer keep a reserve. That rate is some 5,000 acceptances a second from one member.

**Promise broken.** notary.md: an honest member "can count on 2 MiB while all the proposers are up".

**Cause.** A proposer may put 2 MiB a second into the log, which the others enforce, and one honest proposer is left to share that among all the authors.

**What was tried.** Bug 114's fix lets one author have all of it. The opening review found that forbidding skips helps, but then dead members far away cost every entry a failed round, and `TestFaultyProposersFarAwayAreSkipped` fails.

**A way to fix it.** Limit skips by a rule that all members can check from the blocks alone, such as none after a large block.
