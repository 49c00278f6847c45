# 2777. A declined payment ends as `deadline_passed`, if both its ledgers were down

- State: fixed
- Class: B
- Takes: an outage of the sender's ledger and wallet until after the deadline, and a longer one of the receiver's ledger
- Found by: an independent trial
- Tests: `TestADeclineThatNobodyCanShowIsNotCalledAPassedDeadline`

**How it showed.** This is what the fix of [bug 2806](2806-a-decline-is-told-as-a-missed-deadline.md) left.

**Cause.** With the last ledger silent, the wallet took a late refund of its own hop for proof that nobody had declined.

**The fix.** Only the last ledger rules a decline out. If it cannot be asked, the order ends as `reason_unknown`.

**Cost.** So does an order that merely ran out of time, if its last ledger is then silent.
