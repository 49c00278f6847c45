# 7990. An order that was told `refunded` never ends again after a restore

- State: fixed
- Class: D
- Takes: a universal order that was refunded though its receiver was paid, and a backup from before that order
- Found by: a review, and an independent trial of the fixes for 5491 and 7940
- Tests: `TestARefundedOrderThatTheBackupLacksIsToldRefundedAgain`, `TestARefundedOrderIsNotChargedAfterARestore`, `TestARefundedOrderEndsAgainThoughItsWalletLosesItsDiskBeforeTheLedgerOpens`

**How it shows.** The operator settles the connector's `unpaid` break and the ledger opens, but a read or a repeat of the order gets no answer. The wallet repeats a `Void` for it every second, its account cannot be closed, and each stop of the wallet takes 7 s. That showed in 6 runs of 6. Nothing wrong is told, and it was never released.

**Cause.** Two fixes met. By [5491](5491-a-refunded-order-is-charged-after-a-restore.md) the wallet ends such an order as `refunded` again, and the connector lists what it lacks. By [7940](7940-an-untraced-payment-pays-again.md) the ledger takes nothing under a key whose empty slot such a break names.

**The fix.** The wallet's file `refunds-told` also has each such order's first slot. A `Void` for one of those is marked `again`, and the ledger takes it in spite of the break. It still refuses every `Prepare`. The row that keeps the order until the ledger opens says so too, for a standby or a wallet with a new disk.

**Not chosen.** The ledger could take any `Void` once the break is closed. But a wallet that had lost all trace of a paid order would then tell its repeat `refunded`, and the sender might pay again under another key.

**Cost.** One more field in a request, which is not logged, and a file of twice the size.

**Why it was missed.** The test accepted any answer but `paid` or `pending`. It now wants `refunded`.
