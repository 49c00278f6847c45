# 3761. A refund that a restore has lost is announced again, under a new webhook id

- State: open
- Class: B
- Takes: a restore that loses a refunded order which has a hop on another ledger, and a provider that takes webhooks
- Found by: a long run
- Tests: `go test ./lab/life -run OtherLives -seed 113 -seeds 1 -restores 4`

**How it showed.** In one life of twenty, a declined universal payment was announced as `outgoing.refunded` three times, under three ids. A provider cannot tell that the later two are repeats, since they have no payment's `id` either. The state was true, and no money moved.
A seed does not fix the races, so the run may not repeat it. It has no scripted test yet. This is its record:

| Time | What happened |
|---|---|
| 49:42.0 | The order is refunded, and announced as `A-outgoing-refunded-38cb…`, with its payment's `id`. |
| 49:46.1 | After a restore of its ledger, a read of the order gets `unknown_account`. |
| 50:03.4 | It is announced as `A-1799556599603059-outgoing-1799556603427545`. |
| 50:14.7 | It is announced as `A-1799556614177117-outgoing-1799556614672955`. |

**Cause,** not traced. It is probably the fix of [2763](2763-an-unpaid-order-is-forgotten.md), which ends such an order again in each new era. That ending seems to be a voided slot, whose webhook is named by its era and cursor, and not by its payment.

**What to do meanwhile.** Take a second `outgoing.refunded` for one sender and key as a repeat.

**The most promising fix.** Name that webhook by the lost payment, as the first one was.
