# 875. Bills and webhooks read one page of history at a time, and fall ever further behind a busy ledger

- State: fixed
- Class: D
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestABillIsPaidWhileEachReadFallsAPageBehind`, `TestAFollowerKeepsUpWithALedgerThatOutgrowsItsReads`, `TestReadingAheadLeavesNoGap`

This is the part of [bug 874](874-busy-ledger-stops-all-bills.md) that is fixed. The fix raises a limit and does not remove it, so 874 stays open for heavier loads.

**How it showed.** The receiver's ledger carried 600 payments a second with 30 ms each way among its replicas and wallet, or 200 a second with 60 ms. All 10 payments to bills were refunded at their deadlines, in 5 runs of 5, while plain payments took 0.2 s at most.
One customer's unaffordable orders, at 880 a second and 60 ms, did the same. After a restart under such load, a bill's URL still answered 503 after a minute. The last two releases do the same. No money was lost.
Webhooks fell behind too: they were 3.3, 6.0 and 8.5 s late after 7, 14 and 21 s of load.

**Promise broken.** Bills can be paid, webhooks are sent, one party's flood slows nobody else, and a wallet recovers by being started again (P25, P34, P35, P36, P38, P52).

**Cause.** Bills and webhooks each follow the whole ledger's history through `Ended`. That read 200 slots, and only then could the next 200 be asked for. No offer to a bill is answered until the reader has reached the end.

**The fix.** A page spans at least 200 cursors, so `readAhead` can ask for the following pages without waiting for the first. It joins those that leave no gap, and leaves the rest to the next round.
A round asks for up to 32 pages, but the ledger client's window lets only 8 be under way, for all of the wallet's readers together. A reader that is nearly up to date asks for one, as before.

Each row is one run on real processes, with 10 payments to bills.

| Each way | Load a second | With the fix | Slowest |
|---|---|---|---|
| 30 ms | 600 | all paid | 2.2 s |
| 60 ms | 200 | all paid | 1.8 s |
| 60 ms | 600 | all paid | 2.8 s |
| 60 ms | 880 unaffordable orders | all paid | 1.7 s |
| 60 ms | 1,000 or 2,000 | all refunded (bug 874) | 30 s |

In the case above, webhooks were at most 1 s late. Under that load a bill's URL answered 3 s after a kill, 13 s after a start on an old disk and 3 s after one on an empty disk, and no bill was paid twice.
The old and the empty disk made the wallet repeat webhooks, and new ones were then up to 27 s late. All arrived.

**What it costs.** Pages overlap, so some escrows are read twice. A reader that is behind can fill the window, and customers' reads then wait for a turn. A wallet that is killed during a round can repeat more webhooks. No format or protocol changes.

**A report that we could not repeat.** In one run with this fix, three bills seemed to have received more than the ledger had paid, after the wallet's disk was replaced on a lossy link. We no longer have that run's script or record, so its cause is not known.
By reading, a bill's amount grows only by an executed escrow's own amount, and once for each payment's ID. In six such runs of several builds, two of them with just this fix, no bill was above its account's balance on the ledger in some 800 readings.
In four readings a bill was ahead of what its senders had heard so far, which a script that believes the senders would report as too much.

**The tests.** In the first, a real wallet's ledger grows by 250 slots for each round of reads. It fails without the fix and passes with it.
The others test `readAhead` alone, without the window: it tells of each payment once and in order, even if a page is short or fails, or the ledger has skipped. No test covers the webhooks' delay itself.
