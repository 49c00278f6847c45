# 87. A full disk ends a wallet that has Open Payments on, even if nobody uses Open Payments

- State: fixed
- Class: D
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAWalletWithAFullDiskGoesOnPaying`, `TestAFullDiskDoesNotStopOpenPayments`

**How it showed.** Writes to a wallet's files began to fail. Within 10 s of an ordinary payment the process exited, though nobody used Open Payments.

**Cause.** Open Payments saves its place in the ledger's history. Pebble meets a failed write with `Logger.Fatalf`, which by default ends the process.

**The fix.** The store's logger is a fuse (`fuse.go`). `Fatalf`, in any goroutine, or a panic in a write, blows it. The call under way gets 504, the loops stop, later calls get 503, and the store is not touched again. A wallet that cannot open the store for lack of room starts without it.

**What it costs.** Open Payments stays off until a restart, and offers to its bills go unanswered until they expire. The failed store's memory and files stay held until then.

**The tests.** The first, with real processes, failed without the fix and passes with it. The second, written with the fix, also starts on a full disk, and checks that a confirmed bill is there afterwards.

**Since then.** The mechanism of this fix has been replaced, and some of its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
