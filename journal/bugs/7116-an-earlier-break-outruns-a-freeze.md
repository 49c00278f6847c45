# 7116. Until a ledger has switched to format 4.4, a break from before a freeze still takes the frozen account's income

- State: open
- Class: C
- Takes: a restore by an earlier release, a replica that is away since the upgrade, and a break that the payer left before it was frozen
- Found by: a review
- Tests: `TestAnEarlierBreakTakesNoFrozenIncomeAtFormat43`

**How it shows.** A payer lists a hop for more than it has. The operator freezes it. When the account has received enough, the ledger pays the hop.

**Cause.** The book tries a waiting break again by itself, so the leader has no command to refuse (7115). Format 4.4 stops this, and a log of format 4.3 must replay as it was written.

**Meanwhile,** bring back or unlist the replica, so that the format switches.
