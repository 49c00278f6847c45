# 845. If both ledgers go back with no skip, and the sender's wallet does not act on it, a repeat is settled by the lost payment's verdict

- State: open
- Class: A
- Takes: an operator's act, against the guide
- Found by: the developer of the fix of bug 794
- Tests: `TestARepeatIsANewPaymentIfTheWalletsDiskGoesBackWithBothLedgers`

**How it shows.** Both ledgers are put back to old disks with no `restored` file, as with snapshots of their machines. An order with a deadline of its own is repeated before that deadline, and has the lost payment's ID.
If the connector cannot pass it on just then, the sender is charged and told `paid`, and the receiver gets nothing. On real processes that happened to 12 of 12, when the wallet's folder went back too.

By reading, it is also so if that folder is lost or is behind, if the ledger has passed the lost cursors before the wallet sees it, or if the ledger has not skipped within about an hour.
**Within that hour it is worse than in the last release,** which refunded all 12. Outside it, that release does the same.

**Promises broken.** P1, P6, P16 and P17, and P13 for a ledger of one replica. For a larger one, a majority on old disks is beyond what the promises assume.

**Cause.** The nonce is made from the order and the ledger's latest skip, and neither has changed. A wallet whose folder has gone back too has the same bytes as when it first took the order, and both ledgers give it the same answers.

**What was tried.** The fix of [bug 843](843-going-back-soon-after-a-skip.md) covers a wallet that sees the cursor go back, in the hour after a skip. Where it sees nothing, only a nonce from the time or from chance can differ, and a later repeat cannot make that again.
We tried that for every order in [bug 791](791-repeat-settled-by-a-lost-verdict.md): after a restore of the sender's ledger alone, 10 of 12 were paid twice. The last release does it for the hour, which is [bug 794](794-repeat-after-two-skips.md), and pays 12 of 12 twice.
We kept the fix of bug 794, since that bug shows when the guide is followed, and this one only when two ledgers' operators depart from it.

**A way to narrow it.** Each process could make its nonces from its own start, and note that in `skips.json`. Then every restart adds probes, and a restore with a lost folder [pays twice](844-repeat-cannot-find-its-payment.md) where it now does not. That has not been built.
Until then, create `restored` in any copy that is put back, as [the guide](../../docs/guides/ledger.md#restore-a-ledger-from-a-backup) says.
