# 515. A wallet that has never been paid, and has lost its disk, lists a forgery made with its stolen key as a payment

- State: open
- Class: B
- Takes: a hostile member and a lost disk
- Found by: a review of the known gaps
- Tests: `TestAWalletThatWasNeverPaidBelievesNoForgeryAfterLosingItsDisk`

**How it shows.** The wallet has run under this release, and has written no record. While it is down, a thief of its key settles an escrow with a forged letter. It starts with no disk, and lists that as a payment from the sender that the thief named.

**Promise broken.** History lists each payment truly.

**Cause.** The fix of [bug 460](460-upgrade-rewrites-history-after-a-theft.md) believes what settled before the ledger's first record, and before the cursor in `seen.json`. With neither, the wallet takes itself to have just been upgraded.

**A way to fix it.** No fix has been tried. The wallet could leave a mark on the ledger at its first start. It needs an account of its own to write that in.
