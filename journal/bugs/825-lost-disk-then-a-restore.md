# 825. After a lost disk, a later restore brings back an idle account's revoked grant or withdrawn key

- State: open
- Class: B
- Takes: an operator's act, after the wallet's disk was lost
- Found by: a tester of the fixes
- Tests: `TestAnIdleAccountsRevocationOutlivesALostDiskAndThenARestore`

**How it shows.** The ledger is backed up, and a grant is revoked or a key withdrawn. The wallet loses its disk and serves on, but nobody uses that account's grants or keys. Then the ledger is restored, with the wallet's folder kept. The grant pays again, and the key is served.
In an account that was used, the same goes for a key whose ID had dropped off its list of 31 ([bug 824](824-withdrawn-key-left-off-the-list.md)).
The release before gave 401 and no key, since its empty disk had no grants or keys at all.

**Promise broken.** Even after a lost disk, no revoked token with consent works (P35).

**Cause.** An empty disk reads an account from the ledger only when a request names it. Until then the ledger has the only record of the ending, and the restore takes that. From there on this is [bug 642](642-ledger-and-disk-back-together.md).

**Why the fix of [bug 821](821-keys-and-grants-lost-with-the-disk.md) is kept.** It brought this, but the old bug was worse. One ordinary fault lost every confirmed key and grant of every account.
This takes that fault and also a restore to before the ending, and whoever uses the grant still needs its client's key and stays within its limit.

**A way to fix it.** Not tried. An empty disk could read every account's roll and lists in the background, which needs a list of the accounts that have any. That would narrow the window to the length of the reading, but not close it.
After both faults, the provider can change its token, which ends every key and consent.
