# 520. If a paid receiver's ledger is down until after the refund, the sender gets `deadline_passed`, as if nobody had signed

- State: fixed
- Class: B
- Takes: a rare fault
- Found by: a review of the known gaps
- Tests: `TestAPaidReceiverWhoseLedgerIsDownIsNotSaidToHaveMissedTheDeadline`, `TestAnUnansweredOrderMissesItsDeadlineThoughTheLastLedgerIsSlowToSaySo`

**How it showed.** A universal payment's receiver is paid. Its ledger dies before the connector hears of that, and is down until 2 s or more after the sender's escrow has expired. The order ends as `refunded` and `deadline_passed`.

**Promise broken.** A final answer is true. The failure's words claim only that no signature came back. But its code is that of a receiver that never signed, so the sender may pay again, as in [bug 369](369-paid-receiver-said-not-to-have-signed.md).

**Cause.** `readReceiver` waits about a second for the last ledger, and silence then counts as unpaid.

**The fix.** Silence proves nothing. A refunded universal order that ends after its deadline is `stalled`, with no name, unless the last ledger has shown that the receiver was not paid, the receiver has declined, or a party has been found at fault.
The wallet waits for that ledger six times as long as it did, so that a failover or a new link does not leave an ordinary order in doubt. It asks again if it had no room for the question, or the escrow was still held.

**What it costs.** While the last ledger is down, such an order ends some 6 s after its refund and not 1 s, and is `stalled` even if nobody signed. [Bug 760](760-pending-after-its-refund.md) has since made that 4 s. A wallet that has no link to a distant last ledger now waits for one to be made.
The words of a `stalled` with no name now say that the receiver *may* have been paid. A trace of the payment tells which, once the ledger answers.

**The tests.** The first failed without the fix. The second checks that an unanswered order still ends as `deadline_passed`, as soon as the last ledger answers. On real processes, in one run each, the case gave `deadline_passed` before the fix and `stalled` with no name after it,
and an unanswered order ended as `deadline_passed` at the same moment as before.
