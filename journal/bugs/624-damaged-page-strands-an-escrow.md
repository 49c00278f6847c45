# 624. One bad bit in a notary's old page, with another member down, leaves an escrow locked

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: a tester of the fix of bug 620
- Tests: `TestADamagedPageIsFetchedAgain`

**How it showed.** One notary of four was down. A ledger was down while its payment was decided, and came back some 140 blocks later. Meanwhile one bit of that page had flipped at a second notary.
The sender's money was still held 40 s later, in 3 runs of 3, though three notaries were ready. The last release settled it in 2 s, so this was a regression from [bug 620](620-notaries-begin-their-log-again.md).

**Cause.** Since that fix a damaged page was only missing, and nothing fetched it again. Nobody had needed a seal for the page, and two members cannot make one.

**The fix.** A member that misses a page which it needs, for a seal or a muster, asks all the others for it every 250 ms, with the `Fetch` that snapshots use. It takes only the page whose digest its own next page names,
or its count if that is the last. A run of damaged pages is filled from its end. The copy goes into a table of its own: written over the old one, it would bring a compaction to the damaged file, which costs the store.

**What it costs.** A round trip or two for the first question about such a page. The store has a new table, which an older release ignores. No message changed.
The damaged file stays until an operator follows the guide. A page that no member in reach can read is not mended, nor are the damaged pages just before it.

**The tests.** The test loses one page, the last, and runs of pages, and in one case a member answers with a forged page. Each case fails without the fix.
The case that first showed it was rerun on real processes, once with each verdict, and the escrow settled both times.
