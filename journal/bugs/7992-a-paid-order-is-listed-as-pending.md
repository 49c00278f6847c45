# 7992. After a restore, the list of payments under way has orders that were told `paid`

- State: open
- Class: B
- Takes: a restore of the sender's ledger from a backup that holds the payment's escrow
- Found by: an independent trial (G49)
- Tests: `TestAPaidOrderIsNotListedAsPendingAfterARestore`

**How it shows.** This is what [5490](5490-paid-turns-pending-after-a-restore.md) has left. Until the payment's proof is back, `GET /payments` lists it as `pending`, while a read of its key is `unavailable`. No money moves wrongly.

**Cause.** `Wallet.UnderWay` lists every order that the wallet follows. The console relies on that list to keep a clerk from paying again, so the order cannot just be left out.

**What to try.** Refuse an account's list as `unavailable` while it has such an order, or mark the order as in doubt there. Neither has been built.
