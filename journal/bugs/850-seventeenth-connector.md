# 850. A wide link did not help a lone replica's seventeenth connector (now part of bug 801, which is open)

- State: fixed
- Class: B
- Takes: plain use
- Found by: a developer
- Tests: `TestABatchToADistantLoneReplicaIsPaidWhileAUniversalPaymentComesTheOtherWay`

**This page is closed, but nothing was cured.** It described what a fix of [bug 801](801-batch-against-a-universal-payment.md) left over. That fix was undone, so every connector is now as the seventeenth was, and bug 801 and its test cover them all.

**How it showed.** A lone replica promised a wide link to the first 16 connectors. In the simulator, 90 ms away, 144 of 200 orders through a later one were refunded as `stalled`. No money was lost.

**What was tried.** A replica was built that makes the promise to every connector. It met bug 25's attack with real processes on eight cores, where the flooding members also watch their accounts and have escrows due.
This long passed from the thief's claim to the connector's, which has 7.75 s. Each row is one run.

| Flooding members | Promises | Hostile members that held one | The claim took |
|---|---|---|---|
| 1,000 | to 16 | 15 | 1.0 s |
| 600 | to all | 535 | 4.5 s |
| 600, and long routes in the connector's link | to all | 518 | 4.5 s |
| 1,000 | to all | 920 | 6.1 s |

No run lost money. But the wait grew with the number of hostile members, to most of the gap, and nothing bounds that number. That would trade a refunded batch for a theft, so it was not kept.
Any higher bound, or smaller promise, only moves the bug to a later connector.
