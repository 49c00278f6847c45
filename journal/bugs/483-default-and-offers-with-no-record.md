# 483. Turning the default of `auto_accept` on accepts older offers that have no record

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestTheDefaultDoesNotCoverAnOlderOfferThatHasNoRecord`

**How it showed.** A provider turned `auto_accept` on in the restart that upgraded its wallet, which then signed for two offers that a customer had left unanswered. The same happened, with no upgrade, to an account that the wallet only watches.

**Cause.** The fix of [bug 395](395-default-accepts-older-offers.md) goes by an offer's record. Where there was none, the wallet made one up from the new default.

**The fix.** Before it serves, the wallet notes in `default.json` since when its default has been on. With no note, that is from this start. The default does not cover an older offer that has no record.

**What it costs.** There is a new file, written when the default changes. At the first start after an upgrade or a lost disk, the wallet cannot tell what its default was. An offer that came before that start and has no record then waits for its customer's answer, even if the default was always on. Prompt payments, and accounts that have chosen, are not affected.
An old copy of the file, from before the default was turned off and on again, is believed. That matters only to an offer with no record.

**The tests.** The test failed without the fix, and passes with it. So did both cases on real processes, the upgrade being from 05015f6. A ledger with a full disk was not run.

**What is left.** See [bug 518](518-old-note-of-the-default.md).
