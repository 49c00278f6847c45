# 898. At a wallet whose named accounts have no history yet, an old disk brings back a revoked token without consent

- State: fixed
- Class: A
- Takes: an ordinary fault, at a wallet that nobody has used
- Found by: a developer
- Tests: `TestAnOldDiskBringsBackNoTokenAtAWalletWithNoHistory`

**How it showed.** A wallet has only named accounts, and none has had a payment, a key or a bill. A token without consent is revoked, and the wallet comes back with an old disk. The token works again, given its client's key. The last release did the same at any wallet.
By reading, the same goes for a wallet that only watches all the accounts in the first 200 entries of its history. It also goes for a token that the last release ends after a rollback, if the disk has a serial number by then, since that release does not raise it.

**Promise broken.** Confirmed data is not lost (P14).

**Cause.** The wallet has no anchor: it knows of no account of its own that every one of its disks would look in. A ledger cannot list a member's accounts, as in [bug 646](646-no-mark-and-a-lost-disk.md).

**What was tried.** The fix of [bug 892](892-no-account-zero.md), which leaves this. Then two changes were built and run against the tests of anchors. Neither was kept.

| With no anchor, the wallet | How it failed |
|---|---|
| drops all grants without consent at each start (`recallEndings`) | After a plain restart, a token that was never revoked got 401. That loses what was confirmed, and on a commoner fault. |
| does not confirm a token's end (`raiseSerial`) | Revoking got 503, which also fails `TestASerialNumberIsWrittenOnceThereIsAnAnchor`. By reading, so would rotating, and for good at a wallet that never gets an anchor. |

**Why the wallet's disk cannot be enough.** Take two runs. In one, a token is issued and the wallet restarts. In the other, it is issued, the disk is copied, it is revoked, and the wallet starts with the copy.
Unless the revocation wrote somewhere else, the wallet sees the same in both, yet must honour the token in only the first. So it must do one of the two things above, or have a place to write.
Such a token names no account. A place would take a request that lists a member's accounts, or a setting that names the anchor. Neither was built, and either must agree with the anchors that wallets have already.

**The fix.** Rows belong to the wallet's firm, and need no account. A revocation is a row like any other. See [Open Payments on rows](../open-payments-on-rows.md).
