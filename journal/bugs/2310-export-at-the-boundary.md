# 2310. A deposit is in neither of two adjoining exports

- State: fixed
- Class: B
- Takes: an export as its period ends
- Found by: an independent trial
- Tests: `TestNoReportIsGivenOfAPeriodThatHasNotEndedOnTheLedger`

**How it showed.** This is finding F10. An export was asked for just as its period ended. A deposit was then in neither it nor the next.

**Cause.** The wallet's clock decided that the period had ended. Entries bear the ledger's time, and commit after they are dated. A statement made no check at all.

**The fix.** An export or a statement with an `until` first needs a committed entry from after that time. The wallet writes a row to get one, and waits up to 2 s for a ledger whose clock is behind. Otherwise it refuses. The time that a read of the ledger gives would not do, since an earlier entry may still be on its way to a commit.

**Cost.** At most one write for a period that has ended. A statement whose `until` is still to come is refused, where it used to give the part so far.
