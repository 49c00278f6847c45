# 641. A wallet whose named accounts nobody has used, or whose ledger was full at its start, still believes a forgery after losing its disk

- State: fixed
- Class: B
- Takes: a hostile member and a lost disk
- Found by: a tester of the fixes
- Tests: `TestAWalletThatBeganOnAnEmptyLedgerBelievesNoForgeryAfterLosingItsDisk`

**How it showed.** As [bug 515](515-never-paid-wallet-believes-forgery.md). The wallet has only named accounts, one of which is funded, and nobody has read a balance or ordered. It leaves no mark. By reading, it also gave up on its mark after one `disk_full`.

**Promise broken.** History lists each payment truly.

**Cause.** It learnt of accounts only from its customers' calls, and tried each account once.

**The fix.** It looks for an account that it owns in the first page of its history (`receive/anchor.go`), and again when that grows. After `disk_full` it tries again every second. A wallet that can still write nothing is [bug 646](646-no-mark-and-a-lost-disk.md).

**What it costs.** With no numbered accounts, a page of history and some balances at each start. One refused command a second while the ledger is full.

**The tests.** Each fails without its part of the fix, and passes with it. The first case was rerun once on real processes, with an earlier release's payment in place of a forgery, and came out right.

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
