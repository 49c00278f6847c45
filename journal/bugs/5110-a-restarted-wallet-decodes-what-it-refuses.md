# 5110. A busy wallet that restarts can be out for half a minute or more

- State: fixed
- Class: E
- Takes: 30,000 open payments with party data, callers that repeat in batches, and a shared machine
- Found by: an independent trial (G11)
- Tests: `TestAWalletThatIsNotServingRefusesABatchUndecoded`, `TestAWalletWithManyPaymentsOpenIsSoonBackUnderItsCallersRepeats`

**How it showed.** A wallet with 30,000 payments open was killed, and started 4 s later. It answered `unavailable` for 15 to over 40 s. That showed in three runs of release 4.3, and not in three later ones. On four busy cores it showed again.

**Cause.** A wallet that was not serving decoded each whole batch, with its party data, before its core said `unavailable`, and it gave no time to retry. On a shared machine the wallet has one thread, so the stream of its held escrows got only what those calls left. We found that by reading, and never profiled a failure.

**The fix.** While the wallet is not serving, the front end asks the core before it decodes a large batch that has no answers in it. If the core is still out, the batch is refused unread, with a time to retry. The core has the last word, so a wallet that has just begun to serve refuses nothing.

In the second test's workload, on six cores, 57% of the orders of the ten seconds from the restart were then paid, where it asks for 10%. That is one run, and the old code does not always fail it, so it is the first test that shows the fix.

**Cost.** Such a batch is told `unavailable` even if it is malformed.
