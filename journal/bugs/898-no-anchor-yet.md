# 898. At a wallet whose named accounts have no history yet, an old disk brings back a revoked token without consent

- State: open
- Class: A
- Takes: an ordinary fault, at a wallet that nobody has used
- Found by: a developer
- Tests: `TestAnOldDiskBringsBackNoTokenAtAWalletWithNoHistory`

**How it shows.** A wallet has only named accounts, and none has had a payment, a key or a bill. A token without consent is revoked, and the wallet comes back with an old disk. The token works again, given its client's key. The last release did the same at any wallet.
By reading, the same goes for a wallet that only watches all the accounts in the first 200 entries of its history. It also goes for a token that the last release ends after a rollback, if the disk has a serial number by then, since that release does not raise it.

**Promise broken.** Confirmed data is not lost (P14).

**Cause.** The wallet has no anchor: it knows of no account of its own that every one of its disks would look in. A ledger cannot list a member's accounts, as in [bug 646](646-no-mark-and-a-lost-disk.md).

**What was tried.** The fix of [bug 892](892-no-account-zero.md), which leaves this. Dropping all such tokens at each start was not built, since a plain restart would then lose what was confirmed.
