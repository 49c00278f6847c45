# 1320. A branch that has lost rewrites a member's observation, and a winding up then contradicts a fast seal

- State: fixed
- Class: A
- Takes: a disk that was lost and made good, a fork of the log, and one liar
- Found by: an independent tester of winding up and the lone replica's clock
- Tests: `TestABranchThatLosesCannotChangeWhatAMemberHasVotedOn`, `TestAMemberThatHasCaughtUpTestifiesToItsWordInTheLog`

**How it shows.** A member says yes, loses its disk before the log has that, catches up, and joins in a fast seal to abort. After a restart its log forks and shows it the old yes.
At the winding up it testifies yes, a liar does too, and the payment has both certificates.

**Cause.** `Observer.overrule` wrote the log's word over the disk's at once, on whatever branch the member was replaying.

**The fix.** The log's word replaces the disk's only in memory, until a quorum's seal shows the member that it is on the sealed branch. It then writes the rows, and syncs them before it votes.
