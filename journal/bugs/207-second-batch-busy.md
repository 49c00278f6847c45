# 207. A customer's single order is told `busy` because another customer's batch is open under the provider's token

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the promises
- Tests: `TestOnlyALargeBatchIsRefusedUnread`

**How it showed.** On a crowded processor, a batch of one order was refused as `busy` while the wallet was answering in 14 ms. The only other open batch held other customers' orders. The fix of [bug 64](064-accept-answered-before-sent.md) brought this.

**Promise broken.** wallet.md: whoever floods is slowed or told `busy`, and nobody else is.

**Cause.** A starved wallet refused any second batch of a token without decoding it, however small. A provider has one token for all its customers.

**The fix.** Only a body of over 4 KB is refused unread, since only that costs anything to decode. A smaller one is refused only if the wallet really does not come to it in time.

**What it costs.** Nothing that was measured.

**The tests.** The test covers the rule, and fails if the limit on size is taken out. On real processes, 21 of 120 single orders had been told `busy`, and now none was.
