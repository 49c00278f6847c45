# 414. When notaries share too few cores, a flood of made-up payments makes refunds seconds late

- State: open
- Class: E
- Family: griefers
- Takes: a hostile member
- Found by: a review of the known gaps
- Tests: `TestMadeUpPaymentsDelayNobodyOnTwoCores`

**How it shows.** Seven notaries, the rest of a small network and six attackers share two cores. In one run, other customers' refunds came up to 8.2 s after their deadlines, accepted payments took a median of 5.9 s, and 21 of 70 were refused. On eight cores the same attack passes. No money is lost.

    RELAY_SLOW=1 RELAY_OPEN_BUGS=1 taskset -c 0,1 go test ./lab/attacks -run OnTwoCores

**Promise broken.** The brief: a verdict exists within a fixed bound after the deadline. notary.md now assumes a processor for each notary, but that was written after this failure, and the notaries spend the time themselves: they use four fifths of the two cores.

**Cause.** Each stage gives unvouched work a share of a window, and a window is no rate. Reading, hashing and looking up that work takes all the CPU that there is.
A starved node also charges a sender at most 50 µs for an input, since it cannot tell a dear one from a wait for a CPU.

**What was tried.** [Pacing the log](../fixed-shares.md#two-cores-again), at a fixed rate and by strain. The first mended dust and not made-up payments, and would keep a large payer's refunds waiting for minutes. The second mended neither.

**A way to fix it.** Charge every unvouched input, at every stage, to one budget of processor time that shrinks with the member's share of the machine.

**With credits.** Its test still fails: refunds came up to 6.2 s late, and accepted payments took a median of 5.7 s. Credits bind only honest wallets.

**At the last check.** It is not closed. Its test failed again, with refunds up to 6.0 s late and a median of 5.6 s for accepted payments.
