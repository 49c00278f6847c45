# 646. A wallet that has left no record on its ledger, and has lost its disk, lists a forgery made with its stolen key as a payment

- State: fixed
- Class: B
- Takes: a hostile member and a lost disk
- Found by: a tester of the fixes
- Tests: `TestAWalletThatBeganOnAnEmptyLedgerBelievesNoForgeryAfterLosingItsDisk`, `TestOnlyWhatWasListedBeforeRecordsStandsDespiteATheft`

**How it shows.** As [bug 515](515-never-paid-wallet-believes-forgery.md), where the wallet left no mark. Its accounts all have names, nobody has asked about one, and none is in the first 200 entries of its history.
Or its ledger has never had space, or only the last release has run, and has never been paid.

**Promise broken.** History lists each payment truly.

**Cause.** The wallet cannot tell these two runs apart.

| | First run | Second run |
|---|---|---|
| 1 | A release that keeps no records runs | A release that keeps records runs, and writes nothing |
| 2 | An honest payment settles, and is listed | It is down, and a thief's forgery settles |
| 3 | The theft is reported, and the disk is lost | The theft is reported, and the disk is lost |
| The escrow is | a payment | no payment |

The ledger, the directory and the disk are the same in both, since the thief has the key. The wallet lists the escrow, as the earlier release did.

**What was tried.** Leaving a mark, and finding an account for it in history ([bug 641](641-named-accounts-leave-no-mark.md)). Believing neither run would bring back [bug 460](460-upgrade-rewrites-history-after-a-theft.md).
An account with no history could be found by a request that lists a member's accounts, which ledgers lack.

**The fix.** The end of the unrecorded history is [a row](../rows.md), which needs no account. It is fixed once, and the wallet serves nobody until it has committed. Whatever the last release would have listed at the moment of the upgrade stays listed.
