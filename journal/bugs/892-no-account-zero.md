# 892. At a wallet with only named accounts, an old disk brings back a revoked token without consent

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the fixes
- Tests: `TestAnOldDiskBringsBackNoTokenAtAWalletWithNamedAccounts`

**How it shows.** Accounts are opened by name, as in the ledger's guide, so there is no account 0. A token without consent is revoked, and gets 401. After an old disk it gets 200 again. With an account 0 it stays at 401. The last release did the same, with or without one.
The application's guide warns of it, but no step of the ledger's guide opens that account.

A token that the last release ended comes back too, even with an account 0, if a disk from before its end is put back after the upgrade.

**Promise broken.** Confirmed data is not lost (P14). This is what the fix of [bug 822](822-token-without-consent-comes-back.md) leaves.

**Cause.** The serial number is written in account 0, and `inscribe` takes `unknown_account` for success. An upgrade writes no first serial number.

**A way to fix it.** Not tried. The wallet could keep the number in another account that it owns, or drop its grants without consent at each start if it has nowhere to keep it.
