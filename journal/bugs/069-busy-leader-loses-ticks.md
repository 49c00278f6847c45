# 69. A busy leader with rounds of 130 ms misses its heartbeats, and is deposed again and again with no fault

- State: fixed
- Class: E
- Takes: plain use
- Found by: the opening review
- Tests: `TestALeaderWhoseRoundsAreShorterThanAHeartbeatIsNotDeposed`, `TestABusyNodeGetsATickInEachRoundThatOutlastsOne`

**How it showed.** A leader always had input and work waiting, but made no entry. Its followers heard nothing for 700 ms, and replaced it, again and again.

**Cause.** The shell took a tick only if its `select` picked that case, which it does at random among all that are ready. Every other source was drained in each round.
So a busy node got a tick in one round of three to five, and a heartbeat needs two. Idle followers counted every tick.

**The fix.** The shell looks for a tick in every round.

**What it costs.** A busy follower or notary now counts time as fast as an idle one, while its rounds are shorter than a tick.
A round still brings at most one tick's worth of the time that it took, so that a pause does not look like others' silence. A leader whose rounds take over 350 ms is therefore still replaced.

We ran `meridian` (seed 23, 3 million payments an hour, 20 s) on three cores of a busy machine, which is several times what they can carry. The runs vary too much to show a cost, or to rule one out.
No run had any other kind of breach.

| | Paid, % | Timely signatures left unpaid |
|---|---|---|
| Before the fixes of bugs 1, 4, 5, 8, 25, 26 and this | 18, 23, 12, 41, 14 | 10, 26, 21, 0, 72 |
| With this one alone | 17, 12 | 62, 172 |
| With the others alone | 24, 11 | 103, 114 |
| With all | 14, 15, 20, 14 | 119, 50, 12, 100 |

We then ran ccfae1d and d626438, which has all these fixes, side by side: seed 23, 6 million an hour, 20 s, each on four cores of its own, changing cores between runs. The fixes did not make it worse.

| | Paid, % | Timely signatures left unpaid |
|---|---|---|
| ccfae1d | 27, 26, 17 | 3, 2, 20 |
| d626438 | 22, 22, 22 | 0, 1, 6 |

**The tests.** Without the fix, "with rounds of 130 ms and no fault, the ledger went through 11 terms in 15 s". With it that test passed five runs of five.
The second test takes a fifth of a second. Without the fix, 35 of its 51 rounds had no tick.
