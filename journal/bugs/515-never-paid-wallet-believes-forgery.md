# 515. A wallet that has never been paid, and has lost its disk, lists a forgery made with its stolen key as a payment

- State: fixed
- Class: B
- Takes: a hostile member and a lost disk
- Found by: a review of the known gaps
- Tests: `TestAWalletThatBeganOnAnEmptyLedgerBelievesNoForgeryAfterLosingItsDisk`

**How it showed.** The wallet has run under this release, and has written no record. While it is down, a thief of its key settles an escrow with a forged letter. It starts with no disk, and lists that as a payment from the sender that the thief named.

**Promise broken.** History lists each payment truly.

**Cause.** The fix of [bug 460](460-upgrade-rewrites-history-after-a-theft.md) believes what settled before the ledger's first record, and before the cursor in `seen.json`. With neither, the wallet takes itself to have just been upgraded.

**The fix.** At each start the wallet leaves a record that names no escrow, in a fixed slot of account 0 (`markLegacy`). What settles after the first of those is never taken for an earlier release's.
A wallet that has only named accounts does so as soon as it learns of one that it owns: at its first order, invitation or reading of a balance.

**What it costs.** One command at each start, and one voided slot for each account that is used so. The note is an ordinary record, so the last release reads it, and gains by it too.
A ledger whose wallet has run is no longer empty, so the benchmark allows that one slot on a network that must be unused. An earlier `relay-lab bench` refuses such a network.

**Later.** [Bug 641](641-named-accounts-leave-no-mark.md) has two more cases. A wallet that can write nothing is [bug 646](646-no-mark-and-a-lost-disk.md), which is open.

**The tests.** The first failed without the fix, and passes with it. The second was written with the fix.

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
