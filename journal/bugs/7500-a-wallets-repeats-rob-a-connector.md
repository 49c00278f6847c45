# 7500. A wallet's repeated records stall its ledger, and an honest connector loses money

- State: fixed
- Class: A
- Takes: a dishonest wallet, on a ledger that has been busy
- Found by: an independent trial
- Tests: `TestCommandsThatNameOldEscrowsKeepEveryRoundShort`, `TestARecordCannotBeALaterAttempt`

**How it showed.** A wallet had 20 universal payments open. Just before they were accepted, it sent its ledger 160 `Receive` commands, of 3.5 MB in all, whose records named slots that it had filled earlier.
They changed nothing, but the replicas were silent for 17 s. The connector had paid the merchant, and all 20 of its claims were late. With the fix, no replica is silent for 1.5 s, and it loses none.

**Cause.** To find a settled escrow reads a block, and since [the history refers to the log](../write-once.md), one or two whole entries. Every replica did that as it applied a command. The leader charged a record only its 68 bytes, so one entry held 7,500 look-ups, and a claim cannot overtake what is in the log.
The last release stalled for 6.5 s, on blocks alone. Every command that names a slot or an escrow had the same fault, and so did second attempts and returns, which read earlier escrows.

**The fix.** The leader asks the index whether a command names anything that has settled. If so, it does that reading first, in the caller's turn, and about 8 MB in a round (`lookups.go`).

| What it finds | What follows |
|---|---|
| The command repeats one whose escrow has settled. | It is not logged. It is answered when the next entry is applied, as a refusal for space is, so a deposed leader or wallet gets no answer from it. |
| Some records of a `Receive` have their slots filled. | They are taken out of the command, and put into its reply. One command's reading may take several rounds. |
| It needs older escrows, as a second attempt does. | It is logged. One member may have 16 MB of such reading on its way to the book, and all together about 32 MB. |

A slot may be filled between that check and the command's turn. Its record is then recent, and such commands are bounded by their room, in which a record now counts as much as a `Void`.
A record that is a later attempt is refused as malformed, since no wallet sends one, and each could read 15 escrows. A look-up no longer decodes a record that is beyond the horizon. The book's results are as they were, so old logs replay as before.

**Not chosen.** A flat charge for each look-up must assume a megabyte, which would slow the honest repeats after a failover a hundredfold. Checksums for parts of an entry would make a look-up cheaper, but need a new format, and would bound nothing.

**A wrong guess.** We first read each repeat again for its answer, and counted that among the 16 MB. The answer is now kept, unless a restore may have put another escrow in the slot.

**Cost.** The leader asks the index once more for each slot. `lab/cost` counts no more digests for an atomic payment, 35.5 against 35.0 for a universal one, and under 1% more bytes allocated.
In two pairs of short runs of `small` by turns, on a busy machine, the ledgers took 386 and 432 µs of CPU for a payment, against 398 and 419. That is within their noise.

**Left out.** A leader also read a payment's record when it showed its wallet a new escrow. That was [7511](7511-new-escrows-stall-the-leader.md).

**Why it was missed.** The simulator's cores take no time, and its histories fit in memory. `lab/flood` sends fresh slots, or the same few. `lab/life`, `lab/check` and the audit have no dishonest wallet on a large history. The new test counts the bytes that each round loads: up to 131 MB without the fix, and under 32 MB with it.
