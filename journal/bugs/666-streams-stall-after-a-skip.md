# 666. After any skip, resumed streams make no progress, open ones miss offers, and one customer can stall the rest

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes of bugs 662 and 665
- Tests: `TestAStreamResumedByALostCursorGoesOnFromWhereTheErasPart`

**How it showed.** An attempt to fix [bug 662](662-tail-of-a-former-leader.md) caused it, and no release has the bug. It needed only a true vouch, or a restore that lost nothing. There were four cases, all on real processes. Each was rerun once.

| Case | With that attempt | With it undone |
|---|---|---|
| A client takes 100 events, closes, and resumes by its highest cursor | The same 100 events, 30 times of 30 | It reaches the new payment in 7 calls |
| 100 streams are open at a vouch, after 20,000 payments | An offer was not told within its 30 s, and was refunded | It is paid at once |
| For 3 s one customer resumes from before a skip, and hangs up | The provider's stream took 6.9 s and told nothing. Another customer got nothing for 8 s | Both are told at once |
| Two vouches, with no escrow settled between | A stream for now had 412 events, and one resumed by a true cursor 404 | 5 and 2 |

**Promises broken.** P30, P51 and P52.

**Cause.** Every cursor in the minute before a skip was sent back to the start of that minute. To find that start, each stream walked back through the whole ledger's history, and passed on no offers meanwhile.
Those walks were not charged as pages, outlived their calls, and used the room of the provider's reads. And a true cursor that was far beyond the last settled escrow was taken for one of another history.

**The fix.** That part was undone: streams no longer look behind a skip. Webhooks and bills still do, once for each skip. The check of [bug 665](665-cursor-of-another-history.md) stays for a cursor beyond the ledger's, and its one read is now charged as a page.

**What it costs.** Bug 662 was open again for streams, and a part of bug 665 as [bug 667](667-wrong-cursor-inside-a-skip.md). Both need lost changes and rarer faults than this one did. No format changes. Bugs 667 and [740](740-stream-misses-a-tail.md) have since been fixed in another way.

**The test.** It is the first case, with one event for each call. It fails with the attempt, and passes without it. The other three cases have no test of their own.
