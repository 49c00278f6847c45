# 5040. A connector's status says that it has received and paid negative sums

- State: fixed
- Class: B
- Takes: 2^63 units on one pair since the connector started
- Found by: an independent trial (G4)
- Tests: `TestTotalsStayTrueBeyondSixtyFourBits`

**How it showed.** Two customers paid each other 2^50 units, to and fro. After 8,192 payments each way, the totals turned negative. No money was affected.

**Cause.** The totals had 64 bits, like a balance. A ledger's supply bounds a balance, but the same money can pass a connector any number of times.

**The fix.** They have 128 bits, and the status and `relay liquidity` give all their digits. To stop at the largest value, or to start again from zero, would have been another wrong answer. The report of profits already refuses a day's sum that overflows.

**Cost.** A program that reads the status into 64 bits now fails at such a total, where it got a wrong one.

**Why our checks missed it.** No workload moves so much, and the audit reads the ledgers, and not a connector's own totals.
