# 551. An old disk has the default of `auto_accept` accept an unanswered offer, if the wallet could write nothing on its ledger while the default was off

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestAnOldDiskAcceptsNoUnansweredOfferThoughTheWalletCouldWriteNothing`, `TestTheDefaultAcceptsWhatCameWhileTheWalletWasDownAndNothingThatWasLeftWaiting`, `TestNoOfferIsShownUntilTheLedgerHasTheDefaultAsOff`

**How it shows.** As [bug 518](518-old-note-of-the-default.md), where the ledger does not have the change to off. The wallet had no anchor, because it owns no account that is numbered or is in the first 200 entries of its history.
Or the ledger had no space for as long as the default was off, or a restore has lost the change, or the release that ran was one that writes no changes.

**Promise broken.** Nobody is paid without accepting, or having chosen automatic acceptance for future offers.

**Cause.** In both of these runs the wallet starts with the same disk and the same ledger.

| | First run | Second run |
|---|---|---|
| 1 | The default is on. The wallet stops | The default is on. The wallet stops, and its disk is copied |
| 2 | An offer comes | It runs with the default off, and writes nothing. An offer comes, and is left unanswered |
| 3 | It starts | It starts from the copy, with the default on |
| Signing is | promised | forbidden |

**What was tried.** Asking in both runs. That refunds payments at an ordinary restart ([bug 550](550-restart-refunds-automatic-payments.md)), which is worse. A wallet that owns an account and has not used it could be helped by a request that lists its accounts, which ledgers lack.

**The fix.** The default is [a row](../rows.md), which needs no account and exists only while the default is on. So to turn it off is a deletion, which a full ledger takes, and the wallet shows no offer until that has committed. The two runs now leave different ledgers. After a restore, the default is suspended.
