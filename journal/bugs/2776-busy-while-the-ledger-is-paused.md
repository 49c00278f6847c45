# 2776. An order whose deadline passes while its ledger is paused is told that the wallet is `busy`

- State: fixed
- Class: B
- Takes: a pause of the sender's ledger that outlasts an order's deadline
- Found by: an independent trial
- Tests: `TestAnOrderWhoseDeadlinePassesWhileItsLedgerIsPausedIsNotCalledBusy`

**How it showed.** At 200 orders a second, 1,146 and 2,830 of 5,000 ended as `busy`, and none as `ledger_slow`.

**Cause.** The fix of [bug 2764](2764-an-outage-is-called-busy.md) went by the link to the ledger, and a paused replica keeps its links.

**The fix.** An order that has waited too long, at the gate or just before its lock, ends as `ledger_slow` if the ledger is out of reach, is close to breaking its bounds, or broke them a moment ago.

**What failed.** To go only by the oldest unanswered request, and only at the gate, left 5 of 5,000 as `busy`.

**Cost.** In an overload that slows the ledger so far, such orders name the ledger too.
