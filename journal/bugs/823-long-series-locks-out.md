# 823. On a distant ledger, tokens without consent can no longer be ended, and a restart locks out an account's keys

- State: fixed
- Class: D
- Takes: plain use
- Found by: a tester of the fixes
- Tests: `TestNoAnswerChangesWhenADiskIsDeletedOrGoesBack`

**How it showed.** With 50 ms each way to the ledger, every rotation and revocation of a token without consent got 504 after the 45th, for good.
With 100 ms, an account that had had six key IDs got 504 after a restart, for its keys and for every request that they signed.
The fixes of [bug 821](821-keys-and-grants-lost-with-the-disk.md) and [bug 822](822-token-without-consent-comes-back.md) brought both. No release had them.

**Promise broken.** Open Payments works (P35).

**Cause.** The serial numbers and the lists of keys are numbered series on the ledger. Each request searched for the end from zero, one read after another. Once that took more than a request's 4 s, every request failed at the same point.

**The fix.** The disk notes each series' length, so two reads find its end (`lastOf` in `openpayments/marks.go`). The note is only a hint: the ledger must have the slot before it, and not the one after.
If the disk has no good hint, the search keeps its place in memory, and the next request goes on from there. That goes for the changes of one key too.

**What it costs.** One more sync of the wallet's disk for each slot of those series, and a new kind of entry in its store, which earlier releases ignore.
After a lost disk or a restore there is still one search, of up to about 65 reads. Open Payments' first answer waits for that of the serial numbers, and the first requests for an account with many past key IDs can get 504 on a distant ledger.

**The tests.** Each gives a request nine calls to the ledger, after 5,000 slots. Both fail without the fix. On real processes at 100 ms, rotations now take 1.2 s however many came before, and an account with 200 past key IDs has its keys served in 2.2 s after a restart.

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
