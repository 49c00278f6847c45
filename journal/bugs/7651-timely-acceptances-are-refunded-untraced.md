# 7651. Some timely acceptances are refunded, for reasons that were not traced

- State: open
- Class: B
- Takes: a burst of acceptances just before one deadline, an overload with faults, or two faulty notaries of seven
- Found by: an independent trial
- Tests: `TestABurstOfAcceptancesASecondBeforeOneDeadlineIsPaid`

**How it showed.** The audit reported `timely_unpaid` in three kinds of run of release 4.3. Those records are not at hand, so each counts as a breach of promise 4 until it is explained.

- Nine of 33 random workloads of overload and faults had some.
- With no fault, 5,652 of 30,000 acceptances were unpaid. They came in one burst, a second before one deadline.
- With two faulty notaries of seven, one of 442 was unpaid.

The test repeats the burst, and no test repeats the other two. It failed in its one run, on four busy cores: 10,774 of 30,000 were refunded. The driver had sent each of those at least 860 ms before the deadline. Verdicts took a second at the median, and neither the wallet nor the notary whose log we read reported a dropped answer. We did not find out whether the wallet had confirmed them.

**Cause.** It is not known. The fix of [bug 5020](5020-notaries-drop-timely-acceptances.md) has not mended the burst. The first two may have the cause of [bug 4040](4040-a-starved-network-is-late-with-refunds.md) and [bug 454](454-starved-automatic-receiver.md), where a wallet reaches an answer too late. Nothing says that the third had any overload.

**What to try.** Repeat each, keep its history, and find for each unpaid payment when its acceptance left the wallet and when each notary read it.
