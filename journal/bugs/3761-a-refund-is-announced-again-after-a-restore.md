# 3761. A refund that a restore has lost is announced again, under a new webhook id

- State: fixed
- Class: B
- Takes: a restore that loses a refunded order which has a hop on another ledger, and a provider that takes webhooks
- Found by: a long run
- Tests: `TestARefundThatARestoreLosesKeepsItsWebhookID`, `TestARefundIsNamedByItsOrderUnlessAnEarlierReleaseMayHavePostedIt`

**How it showed.** In one life of twenty, a declined universal payment was announced as `outgoing.refunded` three times, under three ids. A provider cannot tell that the later two are repeats, since they have no payment's `id` either. The state was true, and no money moved.
This is its record, from `go test ./lab/life -run OtherLives -seed 113 -seeds 1 -restores 4`:

| Time | What happened |
|---|---|
| 49:42.0 | The order is refunded, and announced as `A-outgoing-refunded-38cb…`, with its payment's `id`. |
| 49:46.1 | After a restore of its ledger, a read of the order gets `unknown_account`. |
| 50:03.4 | It is announced as `A-1799556599603059-outgoing-1799556603427545`. |
| 50:14.7 | It is announced as `A-1799556614177117-outgoing-1799556614672955`. |

**Cause.** The fix of [2763](2763-an-unpaid-order-is-forgotten.md) ends such an order again in each new era, by voiding its first slot. That has no attempt, and so its webhook was named by its cursor and time.

**The fix.** A sender's refund is named by its order: the sender, the key, the receiver and the deadline. Every stub has those. A refund from before the upgrade keeps the id that it had, by a time that the upgrade saves.

**What was rejected.** The voided slot could have named the attempt whose stub came back. But the first webhook named the last attempt, and that one may have left no hop on another ledger.
