# 5110. A busy wallet that restarts can be out for half a minute or more

- State: open
- Class: E
- Family: overload
- Takes: 30,000 open payments with party data, callers that repeat in batches, and a shared machine
- Found by: an independent trial (G11)
- Tests: `TestAWalletThatIsNotServingRefusesABatchUndecoded`, `TestAWalletWithManyPaymentsOpenIsSoonBackUnderItsCallersRepeats`

**How it showed.** A wallet with 30,000 payments open was killed, and started 4 s later. It answered `unavailable` for 15 to over 30 s. That showed in three runs of release 4.3, and not in three later ones.

It is not mended. On four busy cores the second test's wallet paid nothing for over 40 s after its start, until the load had ended. The trial's script had just before had it ready after 1 s there, and release 4.3 after 5.

**Cause,** by reading. A wallet that is not serving decodes each whole batch, with its party data, before its core says `unavailable`, and it gives no time to retry. `shedUnread` acts only in an overload, and the gate has seen none of these orders.
On a shared machine the wallet has one thread, so the stream of its held escrows gets only what those calls leave.

The first test shows that decoding, and always fails. The second repeats the trial's run, and we did not profile its one failure.

**The fix to try.** While the wallet is not serving, refuse a batch that has no answers in it before decoding it, with a time to retry.
