# 6360. With one slow leader, wallet or notary, many payments take over a second

- State: open
- Class: E
- Family: overload
- Takes: one slow machine, at four fifths of the top rate
- Found by: a review (K36)
- Tests: `TestPaymentsArePromptSoonAfterAMachineTurnsSlow`

**How it shows.** `laggards` wants 99% paid within a second, from 3 s after a machine has turned slow. In [its first trial](../laggards.md#the-first-trial), 59 to 94% were. Later changes met the marks in single runs on `small`, but `meridian` at 61 million an hour still met only seven of ten, and [an independent check](../the-last-independent-check.md) missed in all three of its runs.
The test repeats one of those, at a rate that follows the cores. On four busy cores it failed: 59, 98 and 97% were prompt with the wrong clock, the slow notary and the stalling connector, and it met the other marks.

**Cause,** partly traced. A role moves within about 2 s, but its backlog must then be paid with a fifth of the capacity. A slow notary has no role to lose, and a wallet without a standby cannot leave its machine. In one run the lead moved in 0.9 s and only 17% were prompt, which was not traced.

**The fix to try.** Trace that run first. Then have a notary on a crowded machine tell wallets so, as a connector does.
