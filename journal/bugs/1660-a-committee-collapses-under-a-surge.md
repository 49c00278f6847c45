# 1660. A committee that a surge has put half a second behind does far less than it could, for some ten seconds

- State: open
- Class: E
- Takes: overload, with the notaries as the bottleneck
- Found by: the simulator
- Tests: `TestASurgeIsCarriedAtTheNotariesCapacity`

**How it showed.** Add `"notaries": {1200, []string{"N0", "N1", "N2", "N3"}, 1000}` to the cases of `TestASurgeIsCarriedAtCapacityWhereverTheBottleneckIs`. The committee carries 500 a second with ease, and at half of that cost it carried 2,000.
Offered 4,000 a second for 10 s, it paid 1,281. The wallet had let in only some 900 when it narrowed its window, and yet payments took up to 6 s until the surge had ended. The audit found no breach while it ran.

**Cause.** Not fully traced. Once verdicts are 0.4 s late, each ledger asks every member about each payment. In the worst 2 s one member was sent 713 KB of questions and 235 KB of answers to decide.
The simulator charges by the byte and has no real log, so real notaries may fare better or worse.

**Since then.** With those questions rationed, the same case pays 2,844, and all the inward payments. It still fails.
With [the fixes of bug 1010](../notaries-behind.md) it pays 2,872, and a second afterwards 56% are prompt, where none were. The log makes 25 blocks a second meanwhile, where it had made 2. We take that for the cost, and have not shown it.
