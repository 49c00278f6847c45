# 1660. A committee that a surge has put half a second behind does far less than it could, for some ten seconds

- State: open
- Class: E
- Family: overload
- Takes: overload, with the notaries as the bottleneck
- Found by: the simulator
- Tests: `TestASurgeIsCarriedAtTheNotariesCapacity`

**How it showed.** Add `"notaries": {1200, []string{"N0", "N1", "N2", "N3"}, 1000}` to the cases of `TestASurgeIsCarriedAtCapacityWhereverTheBottleneckIs`. The committee carries 500 a second with ease, and at half of that cost it carried 2,000.
Offered 4,000 a second for 10 s, it paid 1,281. The wallet had let in only some 900 when it narrowed its window, and yet payments took up to 6 s until the surge had ended. The audit found no breach while it ran.

**Cause.** Not fully traced. Once verdicts are 0.4 s late, each ledger asks every member about each payment. In the worst 2 s one member was sent 713 KB of questions and 235 KB of answers to decide.
The simulator charges by the byte and has no real log, so real notaries may fare better or worse.

**Since then.** With those questions rationed, the same case pays 2,844, and all the inward payments. It still fails.
With [the fixes of bug 1010](../notaries-behind.md) it pays 2,872, and a second afterwards 56% are prompt, where none were. The log makes 25 blocks a second meanwhile, where it had made 2. We take that for the cost, and have not shown it.

**A second attempt.** One member can handle 770 KB a second here. We counted what it sends to ledgers: 69 KB of leaves a second before the surge, and during it up to 399 KB, beside up to 718 KB of whole certificates.
It never says that it is behind, since the wallet has let in only 702 and that takes 1,024. Ledgers also ask with no ration once they have every vote and no leaf, which happened 2,223 times in the second run below.

| Ledgers ask | Paid | Within a second, where the test wants 8,500 |
|---|---|---|
| As they do | 2,795 | 1,125 |
| About late votes only after 1.5 s | 3,141 | 1,607 |
| About a missing leaf only within the ration | 3,669 | 400 |
| With both changes | 3,834 | 2,376 |

So questions are a small part of it, and neither change was kept: each would delay verdicts when a carrier fails. With both, the member still sent some 400 KB of leaves a second.
By reading, a batch whose votes are late is decided by the log, whose leaves go out again with their acceptances. That fallback is what a fix must make cheaper or rarer, and we had no time for it.

**With credits.** [They](../credits.md) did not close it: the test pays 2,797.

**With credits that follow the beat.** The test pays 4,871, and 2,699 within a second. With only 500 payments under way, a member's leaves grew from 744 KB to 2,566 KB in 2 s, and it sent 1,709 KB of verdicts besides.

**With [gathered votes](../gathered-votes.md).** No batch falls back to the log any more, and the test pays 5,357, of which 2,990 within a second. It still fails, and the rest is not traced.

**After [the changes for the start](../the-start.md), and many others.** It pays 8,383, of which 6,574 within a second. Only 221 of the 500 inward payments are that prompt, so it still fails. We do not know which change gained that.

**At the last check.** It is not closed. Its test paid 7,484, of which 5,351 within a second, and 333 of the 500 inward payments were that prompt.
