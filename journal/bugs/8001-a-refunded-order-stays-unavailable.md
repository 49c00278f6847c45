# 8001. An order that was told `refunded` stays `unavailable` for good after a restore

- State: fixed
- Class: E
- Takes: a universal order that was refunded though its receiver was paid, and a backup from before that order
- Found by: a review of the fixes for 5491 and 6050
- Tests: `TestARefundedOrderIsNotChargedAfterARestore`

**How it shows.** The operator settles the connector's `unpaid` break and the ledger opens, but the order's key is still `unavailable`. The wallet repeats a `Void` for it every second. Nothing wrong is told, and it was never released.

**Cause.** Two fixes met. By [5491](5491-a-refunded-order-is-charged.md) the wallet ends such an order as `refunded` again, and the connector lists what it lacks. By [6050](6050-unknown-keys-lets-a-key-pay-again.md) the ledger takes nothing under a key whose empty slot such a break names.

**The fix.** The wallet's file `refunds-told` also has each such order's first slot. A `Void` for one of those is marked `again`, and the ledger takes it in spite of the break. It still refuses every `Prepare`.

**Not chosen.** The ledger could take any `Void` once the break is closed. But a wallet that had lost all trace of a paid order would then tell its repeat `refunded`, and the sender might pay again under another key.

**Cost.** One more field in a request, which is not logged, and a file of twice the size. A wallet that loses that file leaves the key `unavailable`.

**Why it was missed.** The test accepted any answer but `paid` or `pending`. It now wants `refunded`.
