# 111. One stranger with no account makes every Open Payments payment at a wallet take over five seconds

- State: fixed
- Class: E
- Takes: a hostile stranger
- Found by: the opening review
- Tests: `TestAStrangersGrantsDoNotStopOthersPayments`, `TestTheNextProcessHasEveryConfirmedTurnAndTheLastConfirmsNothing`

**How it showed.** With a disk that takes 10 ms to sync, one stranger kept 128 requests for grants under way. An honest payment went from 22 ms to over 5 s.

**Cause.** The store had one lock, held across each sync, so every turn waited for 128 syncs. A payment takes several turns.

**The fix.** The lock is no longer held for the sync, and one sync serves all the turns that came before it. A turn still returns only once all that it wrote or read is on the disk. So it waits for about two syncs, however many addresses write, and so do the wallet's own loops.

**What it costs.** No format changes. Under a flood each turn, a read too, waits for those syncs.

**The tests.** The first failed without the fix, and passed five runs of five with it. The second, written with the fix, checks that a shared sync loses nothing in a power cut. Under the flood a payment took 89 to 105 ms, and 36 ms without it.

**Since then.** The mechanism of this fix has been replaced, and some of its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
