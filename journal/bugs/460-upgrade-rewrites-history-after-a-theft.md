# 460. The upgrade rewrites a receiver's history if a wallet's key was ever reported stolen

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestTheUnrecordedHistoryIsFixedOnceAtTheUpgrade`, `TestOnlyWhatWasListedBeforeRecordsStandsDespiteATheft`

**How it showed.** Under the last release a wallet reported its key as stolen since a day ago. After the upgrade, that day's incoming payments had other IDs, the connector as their sender, and no memo.
Those from a named account of the same wallet were gone, and so were the refunded ones. If it was the sender's wallet that had reported the theft, only the refunded ones were gone. It showed in 2 runs of 2 for each wallet, on real processes.

**Cause.** The fix of [bug 55](055-revoked-key-forges-letters.md) does not believe an escrow that has no record, if a thief could have sealed its letter. No payment from before the upgrade has a record. An entry does not say when a theft was reported, so it cannot tell the two apart.

**The fix.** What settled before this release first followed the ledger is listed as the earlier one listed it, and is then recorded (`receive/legacy.go`). That part of history ends at the ledger's first record,
or at the cursor where the wallet first began if that is sooner. The wallet notes that cursor in `seen.json`, since a wallet that has never been paid has no record. Every later escrow is judged as bug 55 requires.

**What it costs.** A forgery that an earlier release listed as a payment stays one. When a process first meets such a doubtful escrow from before its start, it reads history forwards as far as the first record, and that escrow's page of history waits. We did not time this on a long history.
`seen.json` has a new field, which is written in the background just after the wallet first serves. A wallet that has no record on its ledger, and has also lost its disk, is in the same state as one that has just been upgraded. It takes a forgery from before that start for a payment, as the last release did.
A wallet that is rolled back and upgraded again judges the payments in between by bug 55's rule.

**The tests.** The first fails without the fix, and also has three forgeries that must not be believed. The case that first showed the bug was rerun once for each wallet, and the histories were the same before and after the upgrade.

**What is left.** See [bug 515](515-never-paid-wallet-believes-forgery.md).

**What is left.** See [bug 516](516-rollback-and-theft-rewrite-history.md).

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
