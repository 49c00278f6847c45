# 892. At a wallet with only named accounts, an old disk brings back a revoked token without consent

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the fixes
- Tests: `TestAnOldDiskBringsBackNoTokenAtAWalletWithNoHistory`

**How it showed.** Accounts are opened by name, as in the ledger's guide, so there is no account 0. A token without consent is revoked, and gets 401. After an old disk it gets 200 again. With an account 0 it stays at 401. The last release did the same, with or without one.
The application's guide warned of it, but no step of the ledger's guide opens that account.

A token that the last release ended comes back too, even with an account 0, if a disk from before its end is put back after the upgrade.

**Promise broken.** Confirmed data is not lost (P14). This is what the fix of [bug 822](822-token-without-consent-comes-back.md) leaves.

**Cause.** The serial number was written in account 0, and `inscribe` takes `unknown_account` for success. An upgrade wrote no first serial number.

**The fix.** The serial numbers, and the register of [bug 825](825-lost-disk-then-a-restore.md), go in the wallet's anchor, as its other notes do ([bug 641](641-named-accounts-leave-no-mark.md)).
Without numbered accounts, that is the first account that it owns in its history (`openpayments/anchor.go`). While it has none, only the disk's number goes up, and that is written within about a second of its getting one.
A disk that has an ended token and no serial number is an earlier release's. The wallet then writes a first number, in the background after its start.

**What it costs.** A wallet with only named accounts now bears the costs of bugs 822, 825 and 827. After a start, its Open Payments waits for the search for the anchor: a page of history, and a balance for each account up to the first that it owns.
If the earlier release had ended a token in the day before the upgrade, a disk from before the upgrade loses all its tokens without consent, as any old disk does. That includes going back a release with such a disk and upgrading again.

**What it does not cover.** A wallet with no anchor is [bug 898](898-no-anchor-yet.md). So is a token that the earlier release ends after a rollback, on a disk that has a serial number already.

**The tests.** Each fails without the fix. On real processes with named accounts, the revoked token got 200 after an old disk, and now gets 401.

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
