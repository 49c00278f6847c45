# 874. On a very busy ledger that is not near, every payment to an Open Payments bill is refunded, and webhooks fall behind

- State: fixed
- Class: D
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestABillIsPaidOnALedgerThatOutrunsItsReader`, `TestAFollowerKeepsUpWithALedgerThatOutgrowsItsReads`, `TestNewOutcomesDoNotWaitForABacklogOnADistantLedger`

**How it showed.** The receiver's ledger carried 1,000 or 2,000 payments a second, with 60 ms each way among its replicas and wallet. All 10 payments to bills were refunded at their deadlines, in one run of each, while plain payments to the same account took 0.3 s at most.
At 1,000 a second webhooks fall behind too: they were 4.1, 8.7 and 11.5 s late after 7, 14 and 21 s. No money is lost.
It used to take only 200 a second. [Bug 875](875-history-read-one-page-at-a-time.md) has those cases, and the fix that raised the limit: at 60 ms and 600 a second, all are now paid.

**Promise broken.** Bills can be paid, webhooks are sent, one party's flood slows nobody else, and a wallet recovers by being started again (P25, P34, P35, P36, P38, P52).

**Cause.** `receive` answers no offer until `countEnded` has reached the end of the whole ledger's history, and a start waits for the same. Webhooks follow the same history. A wallet has at most 8 pages of 200 slots under way. Once the ledger grows faster than those are read, the reading never ends.

**What was tried.** Reading several pages at once has only raised the limit. We then had bills count the ends that the wallet's stream tells of, so that offers did not wait for the history.
At 60 ms and 1,500 orders a second, all 24 payments to bills were paid, the slowest in 0.7 s. Webhooks and restarts still waited.
But a paused wallet that woke then overpaid bills that its twin had filled ([bug 877](877-woken-wallet-overpays-a-bill.md)). That is worse than a refund, so the change was undone.
It might be safe if a wallet that sees another process's work treated all its bills as an earlier process's ([bug 772](772-bill-overpaid-on-an-old-disk.md)). That was not built.

**The tests.** In the first, the ledger always has another page, and a bill must still be paid. In the other two, the ledger grows faster than it can be read, and a follower and webhooks must still keep up.

**The fix.** Bills and webhooks take outcomes from the wallet's stream, and read the history only up to where that began. An offer waits for neither, since the room of every acceptance is in its bill's row. The term keeps a woken wallet from taking room, which is what undid the earlier attempt. See [Open Payments on rows](../open-payments-on-rows.md).
