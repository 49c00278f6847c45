# 1843. A ledger whose new voter is down shrinks to one of the replicas that were to lose their votes

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: the trial of membership
- Tests: `TestALedgerShrinksOnlyOnceItsNewVoterHasCaughtUp`

**How it showed.** Three voters were to make way for one, which was down. The ledger went on with just one of the three, so each commit was on a single disk that nobody had chosen.

**Cause.** Only growth waited for the newcomers.

**The fix.** Any change of size does.
