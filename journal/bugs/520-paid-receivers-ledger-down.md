# 520. If a paid receiver's ledger is down until after the refund, the sender gets `deadline_passed`, as if nobody had signed

- State: open
- Class: B
- Takes: a rare fault
- Found by: a review of the known gaps
- Tests: `TestAPaidReceiverWhoseLedgerIsDownIsNotSaidToHaveMissedTheDeadline`

**How it shows.** A universal payment's receiver is paid. Its ledger dies before the connector hears of that, and is down until 2 s or more after the sender's escrow has expired. The order ends as `refunded` and `deadline_passed`.

**Promise broken.** A final answer is true. The failure's words claim only that no signature came back. But its code is that of a receiver that never signed, so the sender may pay again, as in [bug 369](369-paid-receiver-said-not-to-have-signed.md).

**Cause.** `readReceiver` waits about a second for the last ledger, and silence then counts as unpaid.

**A way to fix it.** No fix has been tried. The order could end as `stalled` with no name unless the last ledger has shown that the receiver was not paid. An order that nobody accepted would end so too, whenever that ledger is slow.
