# 871. One customer's dust that names an unknown bill delays everybody's bills

- State: fixed
- Class: D
- Takes: a hostile stranger
- Found by: a tester of the clients
- Tests: `TestDustDelaysNoOtherBill`

**How it showed.** A wallet and its ledger's replicas were 30 ms apart. One customer sent 40 orders of 1 JPY a second, whose memo named a bill that did not exist. Honest payments to other accounts' bills took up to 28 s, against 0.5 s without the dust.
This came with the fix of [bug 773](773-bills-lost-with-the-disk.md).

**Promise broken.** One party's flood slows nobody else (P51, P52).

**Cause.** The wallet looks on the ledger for a bill that its disk lacks, and all other offers waited for that read.

**The fix.** That of [bug 870](870-older-bills-answered-one-at-a-time.md): such an offer is put aside, among those of its own receiver.

**What it costs.** Each such offer still costs a read of the ledger, and more of those can now be under way at once: 16 for each account that is sent dust.

**The test.** It fails without the fix and passes with it. On real processes the same attack, at 40 orders a second, now leaves the slowest honest payment under a second.

**What this fix left.** Enough dust, spread over many receivers, still delayed everybody's bills, and sooner than in the last release (bd3c8e13). One customer sent it to 900 receivers, and each figure is from one run.

| Each way, dust a second, length | bd3c8e13 | With this fix | With that of bug 875 too |
|---|---|---|---|
| 30 ms, 500, 12 s | slowest bill 0.8 s | 2.5 s | not run |
| 60 ms, 400, 25 s | slowest bill 0.76 s | 6.6 s | 1.2 s |
| 60 ms, 400, 60 s | 48 paid, 1 refunded | 9 paid, 1 refunded | 63 paid, none refunded, slowest 1.2 s |

In the last row, the first two runs paid one bill after another, and the third started one every second.
The cause is probably [bug 874](874-busy-ledger-stops-all-bills.md): dust is now declined at once, so the history grows at once, where before it grew only as the dust expired. That [bug 875](875-history-read-one-page-at-a-time.md)'s fix removes most of the delay supports this.
Bills under this load are still slower than in bd3c8e13's shorter run, and more dust should still reach the limit of bug 874, which is open.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
