# 812. An order can still end over 5 s after its refund, if the last ledger answers late

- State: fixed
- Class: E
- Takes: a rare fault
- Found by: a tester of the clients
- Tests: `TestAnOrderEndsWithin5sOfItsRefundThoughTheLastLedgerAnswersLate`

**How it showed.** A universal receiver is paid, and its ledger goes silent before the connector hears. It answers the sender's wallet late in the wait of [bug 760](760-pending-after-its-refund.md).
The order ended truly, as `stalled` with no name, but 5.3 s after the refund at a distance of 150 ms, and 6.5 s after it at 400 ms.

**Promise broken.** P19, as `lab/check` holds it.

**Cause.** On learning that the receiver was paid, the wallet began a whole new wait, to find out which connector had not claimed.

**The fix.** All the waits after a refund share one end, 4 s and a round trip after it.

**What it costs.** If the last ledger answers within a round trip of that end, a connector that would not claim can go unnamed. It has lost the money all the same.
The bound is still 4 s and a round trip, so it passes 5 s where a round trip takes about a second.

**The test.** Without the fix the order is still pending 5 s after its refund. On real processes the same case now ends after 4.3 s at 150 ms, and 4.8 s at 400 ms.
