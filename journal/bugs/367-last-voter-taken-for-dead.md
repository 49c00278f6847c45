# 367. A distant notary whose votes come last is taken for dead, so its turn fails and verdicts wait

- State: fixed
- Class: E
- Takes: plain use
- Found by: a run of the tests
- Tests: `TestAMemberWhoseVotesComeLastIsNotTakenForDead`, `TestEntriesWaitNoLongerThanTheTimeoutsAllow`

**How it showed.** `TestEntriesWaitNoLongerThanTheTimeoutsAllow` failed 4 times in 100 with three members far away: an entry waited 731 or 1,213 ms, where 700 is allowed. Its clock is simulated, but the order of what happens in one instant is not.

**Cause.** A proposer that has not voted at the last height is given only the plain 150 ms. Members judged that as they decided the last block, which takes 2f+1 votes. An honest member whose votes were still on their way looked dead, and its block came after the others had voted nil.

**The fix.** For a height's first round, a vote at either of the last two heights will do. The old test is unchanged.

**What it costs.** A member that has just died may be given the longer wait for one more height. The bound is as before, since a faulty member could always vote and then use all that time.

**The tests.** The new test delays one member's votes by 5 ms just before its turn. It failed 20 times in 20 without the fix, and passed 30 in 30 with it. The old one then passed 300 in 300.
