# 876. On a very busy ledger that is not near, webhooks fall ever further behind, and bills recover slowly from a restart

- State: open
- Class: D
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestAReaderKeepsUpWithALedgerThatOutgrowsItsWindow`, `TestAnOlderBillIsPaidThoughTheHistoryIsFarBehind`

This is what the fixes of bugs [874](874-busy-ledger-stops-all-bills.md) and [875](875-history-read-one-page-at-a-time.md) leave.

**How it shows.** The receiver's ledger carried 1,000 payments a second, with 60 ms each way among its replicas and wallet. Webhooks were 4.1, 8.7 and 11.5 s late after 7, 14 and 21 s. At 600 a second bills kept up. No money is lost.
The bills' count of the history falls behind in the same way. By reading, Open Payments answers 503 after a restart until it has read that backlog.
An account's first acceptance for a bill that has an amount, and is from before the start, waits for the backlog too, and its payment may be refunded meanwhile. The second test shows that. Bills that were made since the start do not wait.

**Promise broken.** Bills can be paid, webhooks are sent, and a wallet recovers by being started again (P25, P34, P35, P36, P38).

**Cause.** Webhooks and bills each follow the whole ledger's history, and a wallet has at most 8 pages of 200 slots under way.

**Why it is open.** Reading several pages at once only raised the limit, and nothing else has been tried. A fix could move both saved cursors by the stream, but would have to get skips and changes that come ahead of their turn right.

**The tests.** In the first, the reader that webhooks use has a window of 8 pages, and never catches up. In the second, an offer to an older bill has no answer in 30 simulated seconds.
