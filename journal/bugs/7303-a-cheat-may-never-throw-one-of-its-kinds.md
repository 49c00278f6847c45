# 7303. A test demands every kind of cheat, and dice may leave one out

- State: fixed
- Class: E
- Takes: a busy machine, on which there are fewer batches
- Found by: an independent trial
- Tests: `TestPromisesHoldWithACheatingCarrier`

**How it showed.** `lacks [votes_withheld]`, in its one run on overloaded cores. On quiet cores the rarest kind came 5 to 10 times, which makes about one failure in a thousand.

**Cause.** The test's. Dice chose how the notary voted on each batch, from payments' IDs that differ in each run.

**The fix.** On real processes the notary takes its cheats in turn, as a voter and as a carrier, so four batches in each part show them all. It cheats on the same batches as before. The test's limits, workload and demands are unchanged, and the simulator keeps its dice.
We first turned only the vote. An independent reader found that weaker, since a leaked vote no longer came with a contrary observation. So the turn now chooses the cheat of the batch's first payment, which both follow, as that reader proposed.
