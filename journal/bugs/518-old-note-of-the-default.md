# 518. With an old disk, turning the default of `auto_accept` back on accepts an older offer that has no record

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a review of the known gaps
- Tests: `TestAnOldDiskDoesNotHaveTheDefaultCoverAnOfferThatHasNoRecord`

**How it showed.** A provider turns the default off. An offer comes to an account that the wallet only watches, so it gets no record, and is left unanswered. The wallet starts with the default on, and a disk from before it was turned off. It signs for the offer.

**Promise broken.** Nobody is paid without accepting, or having chosen automatic acceptance for future offers.

**Cause.** The fix of [bug 483](483-default-and-offers-with-no-record.md) believes `default.json`, and a wallet cannot tell that its disk is old.

**The fix.** The file is gone, and a starting wallet removes it. The default covers an offer that has no record only if the ledger prepared it after this process began to follow. That goes by cursors, so the wallet's clock plays no part either.

**What it costs.** Availability. An offer that comes while the wallet is down waits for its customer's answer, even if the default was always on, and is refunded if none comes.
So does one to an account that the wallet only watches, if it was still open at the stop. Prompt payments are not affected, and most payments to an automatic account are prompt. Nor are accounts that have chosen automatic acceptance while the default was off.

No wallet can do better. In both of these runs it starts with the default on, with the same disk, and finds the same offer with no record.

| | First run | Second run |
|---|---|---|
| 1 | The default is on. The wallet stops | The default is on. The wallet stops, and its disk is copied |
| 2 | An offer comes | It runs with the default off. An offer comes, gets no record, and is left unanswered |
| 3 | It starts | It starts from the copy, with the default on |
| Signing is | allowed | forbidden |

**The tests.** The test failed without the fix, and passes with it. It runs whole nodes in one process. The cases of bugs 395 and 483 were rerun once on real processes, and their offers still waited.
