# 6350. The first search of a large account takes minutes, after every start

- State: fixed
- Class: E
- Takes: an account with a million payments
- Found by: a review (K35)
- Tests: `TestASearchReadsOnlyMarksAndPausesWithoutSkipping`

**How it showed.** The first search after each start of a wallet took 227 s on a busy machine, and about a minute on a quiet one.

**Cause.** The wallet built an index in memory, from the account's whole history.

**The fix.** The wallet keeps no index. The ledger sifts its history by a few bytes for each record, so the first search is as quick as any. [Finding a payment](../support.md) has the options and the times.

**Cost.** About 100 ns and 3 to 9 bytes for each hop, on each replica. Two kinds of filter still take from seconds to a minute for a million payments, as [the guide](../../docs/guides/support.md) says.
