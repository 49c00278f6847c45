# 223. Two faulty notaries of seven can halve a very busy member's share of the log

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a developer of the notaries' log
- Tests: `TestSkippingAndCrowdingCannotTakeAwayAnHonestMembersShareOfTheLog`

**How it showed.** This was what remained of [bug 114](114-skipped-share.md). The two skip all the honest proposers but one, and offer that one entries of their own. An honest member offered 2,000 KiB a second for 5 s, and 2 s later 128 of its 400 entries were not in the log.

**Cause.** A proposer may put 2 MiB a second into the log, and one honest proposer was left to share that among all the authors. It kept handing the turn back to a faulty one, who had done nothing that earns blame.

**The fix.** The honest proposer can skip too. If it has had to leave an entry out for want of an allowance, it passes the turn to a member in reach that is voting, has no blame, and made none of the last 2n blocks.
Whom to skip was always the proposer's own opinion, so no rule of the log has changed. With n in place of 2n, a member that was skipped once would be made up for by skipping another, without end.

**What it costs.** Under load, a member whose blame has run out may have its next turn a little sooner. No format changed.

**The tests.** With the fix every entry is in the log, in five runs of five on a simulated clock. It was not run on real processes.
