# 1820. A member takes its Close to another branch of a forked log, and a payment that has a fast seal is then aborted

- State: fixed
- Class: A
- Takes: a log that forks and censors, and one liar
- Found by: a tester
- Tests: `TestAMemberTakesNoCloseToAnotherBranch`

**How it showed.** A member followed a branch that counted its yes, and said Close. That branch had filed no page, so a snapshot could take the member to another, which had not counted the yes.
It said Close there too. With one more honest member and a liar, that closed the deadline on one yes, and the closing proved an abort of a payment whose execute a ledger already had.

**Cause.** A Close is a statement about one branch. The member kept it in memory through a snapshot, and signed it again under the new history.

**The fix.** A snapshot voids it, as it does a flush. The member still casts no vote on those deadlines, and says Close again once the new branch has its every yes.
That is the rule of `closing.pml`, which fails without it (`CLOSE_UNCOUNTED`).
