# 836. A connector's earnings keep a loss after a later restore has taken the payout back too

- State: open
- Class: B
- Takes: an operator's act, on two ledgers
- Found by: a developer of the connector
- Tests: `TestALossIsTakenOffTheBooksIfItsPayoutIsLostLater`

**How it shows.** A connector's incoming ledger is restored from before six payments, and it rightly logs six losses. Four seconds later its outgoing ledger is restored from before them too.
Its accounts are then as they began, but its status shows a margin of -6,000. It showed on real processes, in this release and the last. No money is lost.

**Promise broken.** P49.

**Cause.** `writeOff` asks the outgoing ledger once whether the payout stands, and then forgets the debt. With the restores in the other order the books are right.
The page of [bug 706](706-both-ledgers-restored.md) names this as a limit of its fix.

**Why it is open.** No fix has been tried. The connector could keep what it has written off, and ask again after a setback of the outgoing ledger.
