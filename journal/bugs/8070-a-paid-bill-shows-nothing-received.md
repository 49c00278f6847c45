# 8070. A paid bill shows nothing received while another payer's wallet is down

- State: fixed
- Class: B
- Takes: a universal payment to the same ledger, whose origin falls silent just before a bill is paid
- Found by: CI
- Tests: `TestABillDoesNotShowTooLittleWhileTheCountIsHeldBack`

**How it showed.** `lab/check/setbacks.py --seed 3` read a bill 3.5 s after its payment had been told as paid, and got a `receivedAmount` of 0.

**Cause.** A universal payment's news [waits for its origin](../keeping-a-signature.md), for 3 s or for as long as our own ledger is down, and holds the wallet's cursor. Later payments are told at once, but bills are counted in the cursor's order, and a read did not wait for the count. In the record, A's wallet was down and held D's cursor at 534. The bill's payment was at 581, and the cursor moved 53 ms after the read. We first suspected the blank disk and the quicker takeover, but the ledger's outage only lengthened the hold.

**The fix.** To read, list or complete a bill that has an accepted offer, a request waits until that offer is counted, or the count has reached the furthest cursor that the wallet had seen. After 3 s it is answered 503. Counting out of turn would shorten the wait, but could not replace it, since a restarted wallet reads its history in order. We did not try it.

**Cost.** A bill with an offer under way is as slow to read as the count is late. Other bills do not wait.

**Why it was missed.** No test read a bill while the cursor was held. `lab/check` does so only when two of its setbacks overlap.
