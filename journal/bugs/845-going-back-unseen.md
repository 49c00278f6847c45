# 845. If both ledgers go back with no skip, and the sender's wallet does not act on it, a repeat is settled by the lost payment's verdict

- State: fixed
- Class: A
- Takes: an operator's act, against the guide
- Found by: the developer of the fix of bug 794
- Tests: `TestARepeatIsANewPaymentIfTheWalletsDiskGoesBackWithBothLedgers`, `TestARepeatIsANewPaymentIfEveryHopIsLost`, `TestDisksThatArePutBackWithoutAWordAreRefused`

**The fix.** Every nonce is made from the time, so no repeat has a lost payment's ID. That became possible once a lost payment is found by its stub, and not by its terms. See [reconciling](../reconciling.md). The rest of this page is from before it.

**How it shows.** Both ledgers are put back to old disks with no `restored` file, as with snapshots of their machines. An order with a deadline of its own is repeated before that deadline, and has the lost payment's ID.
If the connector cannot pass it on just then, the sender is charged and told `paid`, and the receiver gets nothing. On real processes that happened to 12 of 12, when the wallet's folder went back too.

By reading, it is also so if that folder is lost or is behind, if the ledger has passed the lost cursors before the wallet sees it, or if the ledger has not skipped within about an hour.
**Within that hour it is worse than in the last release,** which refunded all 12. Outside it, that release does the same.

**Promises broken.** P1, P6, P16 and P17, and P13 for a ledger of one replica. For a larger one, a majority on old disks is beyond what the promises assume.

**Cause.** The nonce is made from the order and the ledger's latest skip, and neither has changed. A wallet whose folder has gone back too has the same bytes as when it first took the order, and both ledgers give it the same answers.

**What was tried.** The fix of [bug 843](843-going-back-soon-after-a-skip.md) covers a wallet that sees the cursor go back, in the hour after a skip. Where it sees nothing, only a nonce from the time or from chance can differ, and a later repeat cannot make that again.
We tried that for every order in [bug 791](791-repeat-settled-by-a-lost-verdict.md): after a restore of the sender's ledger alone, 10 of 12 were paid twice. The last release does it for the hour, which is [bug 794](794-repeat-after-two-skips.md), and pays 12 of 12 twice.
We kept the fix of bug 794, since that bug shows when the guide is followed, and this one only when two ledgers' operators depart from it.

**A second attempt.** We had each process make its nonces from its own start, or from a later skip, and note that in `skips.json`. It still asked questions only after a skip, so a mere restart added none.
This bug's test then passed. But it only moved the fault, so we did not keep it. On real processes, with 12 universal orders and one run each:

| What goes back | As it is | With nonces from the start |
|---|---|---|
| Both ledgers and the wallets' folders, with no skip | **12 have the lost IDs** | All have new IDs |
| The sender's ledger, as the guide says | Paid once | Paid once |
| The same, and the wallet's folder is lost | Paid once | **12 paid twice** |
| The sender's ledger alone, with no skip | Paid once | **12 paid twice** |

Asking after every restart might mend the last row, with the load of [bug 847](847-guesses-grow-with-skips.md) for an hour each time. That was not built, and could not mend the row before it.

**Why no choice of nonce is enough.** Take a wallet whose folder is lost or has gone back. To find a payment that the receiver's ledger still has, it must make the lost nonce from what it has left.
To be safe when both ledgers have lost that payment, it must make another. But it then has the same bytes, and gets the same answers, as when it first took the order. So the first nonce too must have come from the time or from chance, and cannot be made again.
A fix needs the receiver's ledger to find a payment without its ID, as [bug 844](844-repeat-cannot-find-its-payment.md) proposes. Then every nonce could be fresh. That changes the protocol and the store, and has not been built.

Until then, create `restored` in any copy that is put back, as [the guide](../../docs/guides/ledger.md#restore-a-ledger-from-a-backup) says.

**The fix** has two parts. A ledger that is put back without a word [stops](../eras.md) as soon as any member shows what it has lost. And every nonce is now fresh, so even if no member remembers, as in the first test, a repeat is a new payment, and the lost verdict cannot settle it.

**A review.** `TestDisksThatArePutBackWithoutAWordAreRefused` was changed to stop the notaries before the wrong disks start, since a registrar's head mostly stopped the ledger before the connector's did. No assertion changed. With old disks it must still be the connector that stops every replica, and `TestNotariesStopALedgerThatHasGoneBackWhileItsCallersAreDown` has the registrars' part.
But with the notaries down no atomic repeat could be paid in any case, so only the universal ones test that no key pays twice. Old disks need that, and empty ones do not, so those have their notaries up again.
