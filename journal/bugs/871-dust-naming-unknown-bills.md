# 871. One customer's dust that names an unknown bill delays everybody's bills

- State: fixed
- Class: D
- Takes: a hostile stranger
- Found by: a tester of the clients
- Tests: `TestDustThatNamesUnknownBillsDelaysNoOtherBill`

**How it showed.** A wallet and its ledger's replicas were 30 ms apart. One customer sent 40 orders of 1 JPY a second, whose memo named a bill that did not exist. Honest payments to other accounts' bills took up to 28 s, against 0.5 s without the dust.
This came with the fix of [bug 773](773-bills-lost-with-the-disk.md).

**Promise broken.** One party's flood slows nobody else (P51, P52).

**Cause.** The wallet looks on the ledger for a bill that its disk lacks, and all other offers waited for that read.

**The fix.** That of [bug 870](870-older-bills-answered-one-at-a-time.md): such an offer is put aside, among those of its own receiver.

**What it costs.** Each such offer still costs a read of the ledger, and more of those can now be under way at once: 16 for each account that is sent dust.

**The test.** It fails without the fix and passes with it. On real processes the same attack now leaves the slowest honest payment under a second.
