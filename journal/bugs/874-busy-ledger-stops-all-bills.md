# 874. On a busy ledger that is not near, every payment to an Open Payments bill is refunded

- State: fixed
- Class: D
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestABillIsPaidOnALedgerThatOutrunsItsReader`, `TestAStartEndsOnALedgerThatOutrunsItsReader`, `TestAnOlderBillIsFilledAndNotOverpaidOnALedgerThatOutrunsItsReader`, `TestABillIsPaidAndCountedOnceThoughTheHistoryIsBehind`

**How it showed.** The receiver's ledger carried 600 payments a second with 30 ms each way among its replicas and wallet, or 200 a second with 60 ms. All 10 payments to bills were refunded at their deadlines, in 5 runs of 5, while plain payments to the same account took 0.2 s at most.
One customer's unaffordable orders, at 880 a second and 60 ms, did the same. After a restart under such load, a bill's URL still answered 503 after a minute. No money was lost. The last two releases do the same.

**Promise broken.** Bills can be paid, one party's flood slows nobody else, and a wallet recovers by being started again (P25, P35, P36, P38, P52).

**Cause.** `receive` answered no offer until `countEnded` had reached the end of the whole ledger's history, and a start waited for the same. Once the ledger grew faster than it was read, that never ended.

**The fix.** Bills count the ends that the wallet's stream tells of (`openpayments/told.go`), and offers no longer wait for the history. An accepted offer keeps its room until its end is counted, so a late count cannot overpay a bill.
The history is still read, in the background, and an index of the counted payments keeps any from counting twice.
A start, and the listing of an account's rivals ([bug 772](772-bill-overpaid-on-an-old-disk.md)), still wait for a count. That now stops at where the history ended just after it began, so it has all that had ended when it was asked for.

Each row is one run on real processes, with 60 ms each way.

| Build | Orders a second | Payments to bills |
|---|---|---|
| Before this fix and that of [bug 875](875-history-read-one-page-at-a-time.md) | 300 | None of 16 ended while the load lasted. The slowest took 26 s. |
| With both | 1,500 | All 24 were paid, the slowest in 0.7 s. |
| With both, a lossy link, an empty disk, an old disk and a kill | 600 | 192 competed for 48 bills, and none was overpaid. A URL answered within 3.1 s of each start. |

**What it leaves.** The history's reader can still fall behind, which delays webhooks, a start, and the first payment to an account's older bills. That is [bug 876](876-history-falls-behind-a-very-busy-ledger.md).

**What it costs.** A bill is written twice for each payment that ends, and a count that takes several rounds reads one more page. By reading, a stream that is catching up can show an offer before the refund that makes room for it, and the offer is then declined. No format or protocol changes.

**A report that we could not repeat.** In one earlier run, with only the fix of bug 875, three bills seemed to have received more than the ledger had paid, after the wallet's disk was replaced on a lossy link. We no longer have that run's script or record, so its cause is not known.
By reading, a bill's amount grows only by an executed escrow's own amount, and once for each payment's ID. We made five such runs: one each of bd3c8e13, the build before both fixes and the build with both, and two with 875's alone.
No bill was above its account's balance on the ledger in some 750 readings, and all 240 bills ended with just what their senders had paid. In four readings a bill was ahead of what its senders had heard so far, which a script that believes the senders would report as too much.

**The tests.** In the first three, the ledger always has another page. In the last, a real wallet's reads of the history get no answer.
